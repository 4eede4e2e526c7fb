package io.ruthven.monitor.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.Main;
import io.ruthven.cli.testing.ClusterFixture;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code ruthven monitor} on a thread of this JVM, and its HTTP interface. */
final class RunningMonitor implements AutoCloseable {
    private static final long TIMEOUT_NS = 60_000_000_000L;

    record Event(String name, String id, JsonNode data) {}

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final StringWriter out = new StringWriter();
    private final StringWriter err = new StringWriter();
    private final Thread thread;
    private final String url;

    RunningMonitor(ClusterFixture cluster, Object... options) {
        String[] arguments = Stream.concat(
                        Stream.of(
                                "monitor",
                                "--json",
                                "--listen=127.0.0.1:0",
                                "--config=" + cluster.getCluster().getConfigFile()),
                        Stream.of(options).map(Object::toString))
                .toArray(String[]::new);
        thread = new Thread(() -> Main.runCommand(new PrintWriter(out), new PrintWriter(err), arguments));
        thread.start();
        String result = waitUntil(out::toString, text -> text.contains("}") || !thread.isAlive());
        assertThat(result).as(err.toString()).contains("\"url\"");
        url = JsonMapper.shared().readTree(result).get("url").asString();
    }

    /** Returns the first value of {@code source} that satisfies {@code condition}. */
    static <T> T waitUntil(Supplier<T> source, Predicate<T> condition) {
        long startNs = System.nanoTime();
        for (T value = source.get(); ; value = source.get()) {
            if (condition.test(value)) {
                return value;
            }
            assertThat(System.nanoTime() - startNs)
                    .as("the last value was %s", value)
                    .isLessThan(TIMEOUT_NS);
            LockSupport.parkNanos(10_000_000);
        }
    }

    String getUrl() {
        return url;
    }

    String getMessages() {
        return err.toString();
    }

    HttpResponse<String> sendRequest(String path, String... headers) {
        return http.sendAsync(createRequest(path, headers), HttpResponse.BodyHandlers.ofString())
                .join();
    }

    JsonNode getJson(String path) {
        HttpResponse<String> response = sendRequest(path);
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return JsonMapper.shared().readTree(response.body());
    }

    JsonNode waitForStatus(Predicate<JsonNode> condition) {
        return waitUntil(() -> getJson("v1/status"), condition);
    }

    JsonNode waitForState(String state) {
        return waitForStatus(status -> status.get("state").asString().equals(state));
    }

    JsonNode waitForPosition(long position) {
        return waitForStatus(status -> status.at("/book/position").asLong(0) >= position);
    }

    Subscription subscribe(String... headers) {
        return new Subscription(http.sendAsync(createRequest("v1/events", headers), HttpResponse.BodyHandlers.ofLines())
                .join()
                .body());
    }

    @Override
    public void close() {
        thread.interrupt();
        waitUntil(thread::isAlive, isAlive -> !isAlive);
    }

    private HttpRequest createRequest(String path, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path));
        return (headers.length == 0 ? request : request.headers(headers)).build();
    }

    static final class Subscription implements AutoCloseable {
        private final Stream<String> stream;
        private final Iterator<String> lines;

        private Subscription(Stream<String> stream) {
            this.stream = stream;
            lines = stream.iterator();
        }

        /** Skips the events named status. */
        Event readEvent() {
            Event event;
            do {
                event = readAnyEvent();
            } while (event.name().equals("status"));
            return event;
        }

        Event readAnyEvent() {
            Map<String, String> fields = new HashMap<>();
            for (String line = lines.next(); !line.isEmpty(); line = lines.next()) {
                String[] parts = line.split(": ", 2);
                fields.put(parts[0], parts[1]);
            }
            return new Event(
                    fields.get("event"), fields.get("id"), JsonMapper.shared().readTree(fields.get("data")));
        }

        @Override
        public void close() {
            stream.close();
        }
    }
}
