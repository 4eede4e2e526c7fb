package io.ruthven.tables.tests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Forwards one request per connection to the shared S3 server, through a {@link Fault}. A character stands for a byte. */
final class S3Proxy implements AutoCloseable {
    private static final Pattern CONTENT_LENGTH = Pattern.compile("(?im)^content-length: (\\d+)");

    private final URI server = URI.create(Services.getShared().s3Endpoint());
    private final ServerSocket listener = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Fault fault;

    @FunctionalInterface
    interface Fault {
        /** Returns what the client receives before the connection closes. {@code server} forwards the request. */
        String respondTo(String requestLine, Callable<String> server) throws Exception;
    }

    S3Proxy(Fault fault) throws IOException {
        this.fault = fault;
        var unused = threads.submit(() -> {
            while (true) {
                Socket client = listener.accept();
                var unusedResult = threads.submit(() -> serveClient(client));
            }
        });
    }

    /** The server never sees a request that matches, as if the client had been killed before it. */
    static S3Proxy refuseRequests(Predicate<String> isRefused) throws IOException {
        return new S3Proxy((line, server) ->
                isRefused.test(line) ? formatResponse(403, "<Error><Code>AccessDenied</Code></Error>") : server.call());
    }

    static String formatResponse(int status, String body) {
        return "HTTP/1.0 " + status + " Status\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    }

    static String getBody(String response) {
        return response.substring(response.indexOf("\r\n\r\n") + 4);
    }

    String getEndpoint() {
        return "http://127.0.0.1:" + listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
    }

    private boolean serveClient(Socket client) throws Exception {
        try (client) {
            InputStream input = new BufferedInputStream(client.getInputStream());
            String head = readHead(input);
            if (head.contains("100-continue")) {
                client.getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1));
            }
            byte[] body = input.readNBytes(findContentLength(head).orElse(0));
            String response =
                    fault.respondTo(head.substring(0, head.indexOf(" HTTP/")), () -> forwardRequest(head, body));
            client.getOutputStream().write(response.getBytes(ISO_8859_1));
            return true;
        }
    }

    /**
     * HTTP/1.0 gets a response without chunks. Under load, SeaweedFS sometimes closes the connection only 120 s after the
     * response, so the end of the stream delimits only a body of unknown length.
     */
    private String forwardRequest(String head, byte[] body) throws IOException {
        try (Socket socket = new Socket(server.getHost(), server.getPort())) {
            String plainHead = head.replaceFirst("HTTP/1.1", "HTTP/1.0").replaceAll("(?im)^connection:.*\r\n", "");
            socket.getOutputStream().write(plainHead.getBytes(ISO_8859_1));
            socket.getOutputStream().write(body);
            InputStream input = new BufferedInputStream(socket.getInputStream());
            String responseHead = readHead(input);
            boolean hasBody = !head.startsWith("HEAD ") && !responseHead.startsWith("HTTP/1.0 204");
            return responseHead
                    + new String(
                            input.readNBytes(
                                    hasBody ? findContentLength(responseHead).orElse(Integer.MAX_VALUE) : 0),
                            ISO_8859_1);
        }
    }

    private static OptionalInt findContentLength(String head) {
        Matcher length = CONTENT_LENGTH.matcher(head);
        return length.find() ? OptionalInt.of(Integer.parseInt(length.group(1))) : OptionalInt.empty();
    }

    private static String readHead(InputStream input) throws IOException {
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
            int value = input.read();
            if (value < 0) {
                throw new EOFException();
            }
            head.append((char) value);
        }
        return head.toString();
    }
}
