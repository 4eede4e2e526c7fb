package io.ruthven.cli.bench;

import io.ruthven.client.file.OutputFile;
import io.ruthven.loadgen.run.Supervisor;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code ruthven monitor} in its own JVM, with limits that are derived from its figures. */
final class MonitorProcess {
    private final Path limitsFile;
    private final Supervisor supervisor;
    private final ClientProcess process;
    private final StringBuilder limits = new StringBuilder("scope,key,measure,warning,limit\n");
    private final URI url;
    private int limitCount;

    /** Returns once the monitor has loaded the book. It has no limits, and is killed when {@code directory} is closed. */
    MonitorProcess(Path configFile, TemporaryDirectory directory, Supervisor supervisor) throws IOException {
        this.supervisor = supervisor;
        limitsFile = Files.writeString(directory.getPath().resolve("limits.csv"), limits);
        process = new ClientProcess(configFile, "monitor", "--limits=" + limitsFile, "--listen=127.0.0.1:0");
        directory.addStopAction(process::killProcess);
        url = URI.create(process.readFirstResult().get("url").asString());
    }

    URI getUrl() {
        return url;
    }

    Path getLimitsFile() {
        return limitsFile;
    }

    ProcessHandle getHandle() {
        return process.getHandle();
    }

    int getLimitCount() {
        return limitCount;
    }

    InputStream openStream(String path) {
        try {
            return url.resolve(path).toURL().openConnection(Proxy.NO_PROXY).getInputStream();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    JsonNode getJson(String path) {
        return JsonMapper.shared().readTree(openStream(path));
    }

    /** Returns the seconds that the monitor has spent in each phase. */
    Map<String, Double> readPhaseSeconds() throws IOException {
        try (InputStream metrics = openStream("metrics")) {
            return Pattern.compile("ruthven_monitor_phase_seconds\\{phase=\"(\\w+)\"} (\\S+)")
                    .matcher(new String(metrics.readAllBytes(), StandardCharsets.UTF_8))
                    .results()
                    .collect(Collectors.toMap(match -> match.group(1), match -> Double.parseDouble(match.group(2))));
        }
    }

    /** Waits for a summary of the book that satisfies {@code condition}, and returns it. */
    JsonNode waitForBook(String description, Predicate<JsonNode> condition) {
        supervisor.waitUntil(
                description, () -> condition.test(getJson("v1/status").path("book")));
        return getJson("v1/status").get("book");
    }

    /**
     * Limits the gross and net exposure of each value of {@code scope}, and for the largest {@code lossLimitCount} also the day's loss.
     *
     * @param headroom gives the ratio of a limit to the current figure
     */
    void addLimits(String scope, int lossLimitCount, DoubleSupplier headroom) {
        boolean isFirm = scope.equals("firm");
        JsonNode answer = getJson(isFirm ? "v1/figures" : "v1/figures?count=100000&group_by=" + scope);
        int index = 0;
        for (JsonNode group : isFirm ? List.of(answer.get("total")) : answer.get("groups")) {
            String prefix = scope + "," + group.path("key").path(scope).asString("");
            double gross = group.get("gross_exposure").asDouble();
            addLimit(prefix, "gross_exposure", gross * headroom.getAsDouble());
            addLimit(prefix, "net_exposure", Math.abs(group.get("net_exposure").asDouble()) * headroom.getAsDouble());
            if (index++ < lossLimitCount) {
                addLimit(prefix, "daily_loss", gross * 0.001 * headroom.getAsDouble());
            }
        }
    }

    /** Replaces the limits file, and waits until the monitor has it. */
    void applyLimits() throws IOException {
        OutputFile.writeFile(
                limitsFile, output -> output.write(limits.toString().getBytes(StandardCharsets.UTF_8)));
        waitForBook(
                "the monitor's limits",
                book -> book.path("limit_counts")
                                .valueStream()
                                .mapToInt(JsonNode::asInt)
                                .sum()
                        == limitCount);
    }

    private void addLimit(String prefix, String measure, double level) {
        limits.append("%s,%s,%d,%d\n".formatted(prefix, measure, Math.round(0.98 * level), Math.round(level)));
        limitCount++;
    }
}
