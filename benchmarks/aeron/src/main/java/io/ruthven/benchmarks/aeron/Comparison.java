package io.ruthven.benchmarks.aeron;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.ErrorReporter;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Unmatched;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the peer and Ruthven alternately on the same fills and prints their figures side by side. */
@Command(
        name = "benchmarks/compare",
        mixinStandardHelpOptions = true,
        description = "Compare Ruthven with Aeron Cluster. Other options are the load options of 'ruthven bench'.")
public final class Comparison extends BaseCommand {
    private static final List<String> FIGURES = List.of(
            "cut_ms/max",
            "cut_ms/p50",
            "ack_ms/p50",
            "ack_ms/p99",
            "ack_ms/p999",
            "ack_ms/max",
            "cut_ack_ms/p99",
            "cut_ack_ms/p999",
            "longest_ack_gap_ms",
            "fills_per_second",
            "highest_rate",
            "replica_cores",
            "idle_cores",
            "elections",
            "machine/fdatasync_ms/p50",
            "machine/fdatasync_ms/p99",
            "machine/round_trip_ms/p50",
            "machine/round_trip_ms/p99");

    @Option(names = "--runs", paramLabel = "N", description = "Runs of each system (default: 3).")
    private int runCount = 3;

    @Option(names = "--seed", paramLabel = "S", description = "The seed of the first pair of runs (default: random).")
    private long firstSeed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Unmatched
    private List<String> loadOptions = new ArrayList<>();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Comparison())
                .setExecutionExceptionHandler(new ErrorReporter(false))
                .execute(arguments));
    }

    @Override
    protected ExitStatus runCommand() throws IOException, InterruptedException {
        List<String> peerCommand =
                List.of(AeronProcesses.resolveInCheckout("benchmarks/aeron/run").toString(), "bench");
        List<String> ruthvenCommand =
                List.of(AeronProcesses.resolveInCheckout("bin/ruthven").toString(), "bench");
        List<JsonNode> peerRuns = new ArrayList<>();
        List<JsonNode> ruthvenRuns = new ArrayList<>();
        do {
            long seed = firstSeed + ruthvenRuns.size();
            peerRuns.add(runBenchmark(peerCommand, seed));
            ruthvenRuns.add(runBenchmark(ruthvenCommand, seed));
        } while (ruthvenRuns.size() < runCount);
        List<JsonObject> rows = FIGURES.stream()
                .filter(figure -> ruthvenRuns.get(0).at("/" + figure).isNumber())
                .map(figure -> createRow(figure, getValues(ruthvenRuns, figure), getValues(peerRuns, figure)))
                .toList();
        printResult(new JsonObject().put("first_seed", firstSeed).put("figures", rows));
        return ExitStatus.SUCCESS;
    }

    private JsonNode runBenchmark(List<String> baseCommand, long seed) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(baseCommand);
        command.addAll(List.of("--json", "--seed", Long.toString(seed)));
        command.addAll(loadOptions);
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(Redirect.INHERIT);
        builder.environment().remove("RUTHVEN_CONFIG");
        Process process = builder.start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.waitFor() != 0) {
            throw new CommandFailedException(
                    "the run with seed " + seed + " exited with status " + process.exitValue());
        }
        return JsonMapper.shared().readTree(output);
    }

    private static List<Double> getValues(List<JsonNode> runs, String figure) {
        return runs.stream().map(run -> run.at("/" + figure).asDouble()).toList();
    }

    private static JsonObject createRow(String figure, List<Double> ruthven, List<Double> peer) {
        double ratio = computeMedian(ruthven) / computeMedian(peer);
        return new JsonObject()
                .put("figure", figure.replace('/', '.'))
                .put("ruthven", ruthven)
                .put("aeron", peer)
                .put("ratio_of_medians", Double.isFinite(ratio) ? Math.round(ratio * 1e3) / 1e3 : null);
    }

    private static double computeMedian(List<Double> values) {
        List<Double> sorted = values.stream().sorted().toList();
        return (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
    }
}
