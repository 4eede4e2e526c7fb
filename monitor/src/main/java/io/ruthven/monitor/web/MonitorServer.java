package io.ruthven.monitor.web;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.ruthven.monitor.Monitor;
import io.ruthven.protocol.cut.InvalidSelectionException;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves a monitor over HTTP. Without a token it answers only requests for a loopback name, which no other site's page can send. */
public final class MonitorServer implements AutoCloseable {
    private static final int MAX_STREAM_COUNT = 64;
    private static final int MAX_REQUEST_COUNT = 64;
    private static final Pattern LOOPBACK_HOST =
            Pattern.compile("(localhost|127(\\.\\d{1,3}){3}|\\[[0:]+1\\])(:\\d+)?");
    private static final String JSON = "application/json";
    private static final Map<String, String> RESPONSE_HEADERS = Map.of(
            "Cache-Control", "no-store",
            "X-Content-Type-Options", "nosniff",
            "Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'");

    @FunctionalInterface
    private interface Endpoint {
        void handleRequest(HttpExchange exchange) throws IOException, InterruptedException;
    }

    @FunctionalInterface
    private interface JsonEndpoint {
        Object createBody(Parameters parameters) throws InterruptedException;
    }

    private final HttpServer server;
    private final @Nullable String token;
    private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
            MAX_STREAM_COUNT + MAX_REQUEST_COUNT,
            MAX_STREAM_COUNT + MAX_REQUEST_COUNT,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>());
    private final Semaphore streamPermits = new Semaphore(MAX_STREAM_COUNT);
    private final Map<String, Endpoint> endpointsByPath = new TreeMap<>();

    /**
     * Binds the address, so that a conflict shows before the book is loaded. Requests wait for {@link #startServing}.
     *
     * @param token what each request must present as a bearer token or password, or null for none
     */
    public MonitorServer(InetSocketAddress address, @Nullable String token) throws IOException {
        this.token = token;
        // The JDK's server has no other way to set these. Without the first, an event can wait 40 ms for a delayed ACK.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("sun.net.httpserver.maxReqTime", "10");
        server = HttpServer.create(address, 0);
        threads.allowCoreThreadTimeOut(true);
    }

    public InetSocketAddress getAddress() {
        return server.getAddress();
    }

    public void startServing(Monitor monitor) {
        FigureEndpoints figures = new FigureEndpoints(monitor);
        addResource("/", "index.html", "text/html");
        addResource("/monitor.js", "monitor.js", "text/javascript");
        addResource("/monitor.css", "monitor.css", "text/css");
        addJson("/v1/status", parameters -> monitor.getStatus());
        addJson("/v1/figures", figures::getFigures, "group_by", "where", "sort", "count");
        addJson("/v1/limits", figures::getLimits, "status", "search", "count");
        addJson("/v1/rows", figures::getRows, "account_id", "count");
        addJson("/v1/fills", new FillEndpoint(monitor)::getFills, "account_id", "instrument_id", "until");
        addJson("/v1/profit-history", parameters -> figures.getProfitHistory());
        String idPrefix = Long.toHexString(ThreadLocalRandom.current().nextLong()) + "-";
        endpointsByPath.put("/v1/events", exchange -> streamEvents(exchange, monitor, idPrefix));
        endpointsByPath.put(
                "/metrics",
                exchange -> sendBytes(
                        exchange,
                        HttpURLConnection.HTTP_OK,
                        PrometheusTextFormatWriter.CONTENT_TYPE,
                        Metrics.formatMetrics(monitor)));
        server.createContext("/", this::handleExchange);
        server.setExecutor(threads);
        server.start();
    }

    @Override
    public void close() {
        threads.shutdownNow();
        server.stop(0);
    }

    private void addJson(String path, JsonEndpoint endpoint, String... parameterNames) {
        endpointsByPath.put(path, exchange -> {
            Object body = endpoint.createBody(new Parameters(exchange.getRequestURI(), Set.of(parameterNames)));
            sendBytes(exchange, HttpURLConnection.HTTP_OK, JSON, Json.formatValue(body));
        });
    }

    private void addResource(String path, String name, String mediaType) {
        endpointsByPath.put(path, exchange -> {
            try (InputStream resource = MonitorServer.class.getResourceAsStream(name)) {
                sendBytes(exchange, HttpURLConnection.HTTP_OK, mediaType + "; charset=utf-8", resource.readAllBytes());
            }
        });
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            RESPONSE_HEADERS.forEach(exchange.getResponseHeaders()::set);
            try {
                dispatchRequest(exchange);
            } catch (InvalidSelectionException e) {
                sendError(
                        exchange,
                        HttpURLConnection.HTTP_BAD_REQUEST,
                        "malformed_request",
                        String.valueOf(e.getMessage()));
            } catch (RuntimeException e) {
                RequestFailedException cause = RequestFailedException.fromCause(e);
                int status = cause.getCode() == ErrorCode.NOT_FOUND
                        ? HttpURLConnection.HTTP_NOT_FOUND
                        : HttpURLConnection.HTTP_UNAVAILABLE;
                sendError(exchange, status, cause.getCode().getLabel(), String.valueOf(cause.getMessage()));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void dispatchRequest(HttpExchange exchange) throws IOException, InterruptedException {
        Endpoint endpoint = endpointsByPath.get(exchange.getRequestURI().getRawPath());
        if (token == null && !LOOPBACK_HOST.matcher(getHeader(exchange, "Host")).matches()) {
            sendError(
                    exchange,
                    HttpURLConnection.HTTP_FORBIDDEN,
                    "forbidden",
                    "without --token-file, the Host header must be a loopback name");
        } else if (token != null && !hasToken(exchange, token)) {
            exchange.getResponseHeaders().set("WWW-Authenticate", "Basic realm=\"Ruthven monitor\", charset=\"UTF-8\"");
            sendError(
                    exchange,
                    HttpURLConnection.HTTP_UNAUTHORIZED,
                    "unauthenticated",
                    "present the token of --token-file as a bearer token or a password");
        } else if (endpoint == null) {
            sendError(
                    exchange,
                    HttpURLConnection.HTTP_NOT_FOUND,
                    "not_found",
                    "the paths are " + endpointsByPath.keySet());
        } else if (!exchange.getRequestMethod().equals("GET")) {
            exchange.getResponseHeaders().set("Allow", "GET");
            sendError(
                    exchange, HttpURLConnection.HTTP_BAD_METHOD, "method_not_allowed", "the monitor accepts only GET");
        } else {
            endpoint.handleRequest(exchange);
        }
    }

    private static boolean hasToken(HttpExchange exchange, String expected) {
        String[] parts = getHeader(exchange, "Authorization").split(" +", 2);
        String presented = parts.length == 2 ? parts[1] : "";
        if (parts[0].equalsIgnoreCase("Basic")) {
            try {
                String credentials = new String(Base64.getDecoder().decode(presented), StandardCharsets.UTF_8);
                presented = credentials.substring(credentials.indexOf(':') + 1);
            } catch (IllegalArgumentException e) {
                return false;
            }
        }
        return MessageDigest.isEqual(
                presented.getBytes(StandardCharsets.UTF_8), expected.getBytes(StandardCharsets.UTF_8));
    }

    private void streamEvents(HttpExchange exchange, Monitor monitor, String idPrefix)
            throws IOException, InterruptedException {
        if (!streamPermits.tryAcquire()) {
            throw new RequestFailedException(
                    ErrorCode.OVERLOADED, "the limit of " + MAX_STREAM_COUNT + " event streams is reached");
        }
        try {
            exchange.getResponseHeaders().set("Content-Type", "text/event-stream");
            exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, 0);
            new EventStream(monitor, idPrefix, exchange.getResponseBody())
                    .sendEvents(getHeader(exchange, "Last-Event-ID"));
        } finally {
            streamPermits.release();
        }
    }

    private static String getHeader(HttpExchange exchange, String name) {
        return Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst(name), "");
    }

    private static void sendError(HttpExchange exchange, int status, String code, String message) throws IOException {
        sendBytes(exchange, status, JSON, Json.formatValue(new TreeMap<>(Map.of("error", code, "message", message))));
    }

    private static void sendBytes(HttpExchange exchange, int status, String mediaType, byte[] body) throws IOException {
        exchange.getResponseHeaders().set("Content-Type", mediaType);
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }
}
