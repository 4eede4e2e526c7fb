package io.ruthven.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The limits on connections, requests and bodies, through plain sockets. */
@Timeout(120)
class HttpLimitsTest {
    private final List<Socket> sockets = new ArrayList<>();
    private HttpCluster cluster;
    private String authorization;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new HttpCluster(directory, 1, false);
        authorization = "Authorization: Bearer "
                + Files.readString(cluster.getConfig().getCredentialsDirectory().getTokenFile("admin"))
                        .strip() + "\r\n";
    }

    @AfterEach
    void stopCluster() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        cluster.close();
    }

    @Test
    void evictsTheOldestUnauthenticatedConnection() throws IOException {
        Socket admitted = sendText(formatPost("/v1/cuts", 2));
        assertThat(readStatus(admitted)).isEqualTo(100);
        Socket oldest = sendText("");
        for (int count = 0; count < 600; count++) {
            assertThat(readStatus(sendText("GET /health HTTP/1.1\r\n\r\nGET /hea")))
                    .isEqualTo(401);
        }

        assertThat(readStatus(sendText(formatGet("/health")))).isEqualTo(200);
        assertThat(oldest.getInputStream().read()).isEqualTo(-1);
        admitted.getOutputStream().write("{}".getBytes(UTF_8));
        assertThat(readStatus(admitted)).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"1048576, 16", "100, 224"})
    void refusesRequestsBeyondTheBudgetBeforeTheirBodyArrives(int bodyBytes, int admittedCount) throws IOException {
        for (int count = 0; count < admittedCount; count++) {
            assertThat(readStatus(sendText(formatPost("/v1/fills", bodyBytes)))).isEqualTo(100);
        }
        assertThat(readStatus(sendText(formatPost("/v1/fills", bodyBytes)))).isEqualTo(503);
        assertThat(readStatus(sendText(formatGet("/health")))).isEqualTo(200);

        sockets.get(0).close();
        int status;
        do {
            try (Socket socket = sendText(formatPost("/v1/fills", bodyBytes))) {
                status = readStatus(socket);
            }
        } while (status == 503);
        assertThat(status).isEqualTo(100);
    }

    @Test
    void refusesOversizedAndMalformedRequests() throws IOException {
        String head = "POST /v1/fills HTTP/1.1\r\nContent-Type: application/json\r\n" + authorization;
        String manyTokens = "[" + "{},".repeat(30_000) + "{}]";
        assertThat(readStatus(sendText(head + "Content-Length: 8000000\r\n\r\n" + " ".repeat(8_000_000))))
                .isEqualTo(413);
        assertThat(readStatus(sendText(head + "Transfer-Encoding: chunked\r\n\r\n200000\r\n" + " ".repeat(0x200000))))
                .isEqualTo(413);
        assertThat(readStatus(sendText(head + "Content-Length: " + manyTokens.length() + "\r\n\r\n" + manyTokens)))
                .isEqualTo(413);
        for (String request : List.of(
                "nonsense\r\n\r\n",
                head + "Content-Length: many\r\n\r\n",
                formatGet("/v1/positions?account_name=%zz"),
                formatGet("/" + "x".repeat(5000)))) {
            assertThat(readStatus(sendText(request))).as(request).isEqualTo(400);
        }
    }

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        Socket socket =
                sendText(formatGet("/health") + formatGet("/missing") + formatGet("/ready") + "GET / HTTP/1.0\r\n\r\n");
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 404", "HTTP/1.1 200", "HTTP/1.1 401");
    }

    @Test
    void deskReadDoesNotHoldItsTextInMemory() throws Exception {
        String prefix = "\"".repeat(250);
        cluster.loadReferenceData(
                IntStream.rangeClosed(1, 200)
                        .mapToObj(id -> new Account(id, prefix + id, "desk"))
                        .toList(),
                IntStream.rangeClosed(1, 200)
                        .mapToObj(id -> new Instrument(id, prefix + id, BigDecimal.ONE))
                        .toList());
        for (int index = 0; index < 40_000; index++) {
            FillId id = new FillId(LocalDate.of(2027, 1, 8), 1, "F" + index);
            var unused = cluster.getClient()
                    .submit(Fill.of(id, index / 200 + 1, index % 200 + 1, BigDecimal.ONE, BigDecimal.ONE));
        }
        cluster.getClient().flush();
        long previousBytes = countAllocatedBytes();

        Curl.Reply reply = new Curl(cluster, "admin").sendRequest(1, "/v1/positions?desk=desk");

        // A buffered text is allocated twice: in segments, and joined.
        assertThat(countAllocatedBytes() - previousBytes)
                .isBetween(1L, 2L * reply.body().length());
        assertThat(reply.getJson().get("rows").size()).isEqualTo(40_000);
    }

    private static long countAllocatedBytes() {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        return Arrays.stream(threads.dumpAllThreads(false, false))
                .filter(thread -> thread.getThreadName().startsWith("http"))
                .mapToLong(thread -> threads.getThreadAllocatedBytes(thread.getThreadId()))
                .sum();
    }

    private String formatGet(String path) {
        return "GET " + path + " HTTP/1.1\r\n" + authorization + "\r\n";
    }

    /** The replica answers 100 once it has admitted the request. */
    private String formatPost(String path, int bodyBytes) {
        return "POST " + path + " HTTP/1.1\r\n" + authorization
                + "Content-Type: application/json\r\nExpect: 100-continue\r\nContent-Length: " + bodyBytes + "\r\n\r\n";
    }

    private Socket sendText(String text) throws IOException {
        Socket socket = new Socket(
                InetAddress.getLoopbackAddress(),
                cluster.getConfig().getHttpAddress(1).getPort());
        sockets.add(socket);
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }

    private static int readStatus(Socket socket) throws IOException {
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            int next = socket.getInputStream().read();
            assertThat(next).isNotNegative();
            head.append((char) next);
        }
        return Integer.parseInt(head.toString().split(" ", 3)[1]);
    }
}
