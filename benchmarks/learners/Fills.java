import io.ruthven.cli.bench.JobOptions;
import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.loadgen.cluster.Consumers;
import io.ruthven.loadgen.cluster.RuthvenTarget;
import io.ruthven.loadgen.measure.Latency;
import io.ruthven.loadgen.run.JobSettings;
import io.ruthven.loadgen.run.MainJob;
import io.ruthven.loadgen.run.Period;
import io.ruthven.server.process.HeapTuning;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine;

/**
 * Runs the main job of {@code ruthven bench}, and prints one JSON object for each measured period.
 * Arguments: CONFIG FILLS_PER_SECOND ROW_COUNT PERIOD_SECONDS PERIOD_START_EPOCH_MS...
 */
public final class Fills {
    private static final long PRETOUCH_BYTES = 2L << 30;

    public static void main(String[] arguments) throws InterruptedException {
        JobSettings settings = CommandLine.populateCommand(
                        new JobOptions(),
                        "--rate",
                        arguments[1],
                        "--rows",
                        arguments[2],
                        "--duration",
                        "PT" + arguments[3] + "S")
                .createSettings(Duration.ZERO, ClientSettings.DEFAULT.timeout());
        HeapTuning.startThreads(PRETOUCH_BYTES);
        try (RuthvenTarget target =
                        new RuthvenTarget(RuthvenClient.connect(Path.of(arguments[0])), null, Consumers.SINGLE);
                MainJob job = new MainJob(target, settings, System.err::println)) {
            job.loadBook();
            job.warmUp();
            List<Period> periods = new ArrayList<>();
            for (String startMs : List.of(arguments).subList(4, arguments.length)) {
                long delayMs = Long.parseLong(startMs) - System.currentTimeMillis();
                if (delayMs < 0) {
                    throw new IllegalStateException("period " + periods.size() + " starts " + -delayMs + " ms late");
                }
                Thread.sleep(delayMs);
                periods.add(job.measurePeriod("period " + periods.size()));
            }
            job.finishRun(periods.get(0));
            for (Period period : periods) {
                Latency latency = job.getAckLatency(period);
                System.out.printf(
                        Locale.ROOT,
                        "{\"fills\": %d, \"p50_ms\": %.3f, \"p99_ms\": %.3f, \"p999_ms\": %.3f, \"elections\": %d}%n",
                        latency.count(),
                        latency.p50(),
                        latency.p99(),
                        latency.p999(),
                        period.electionCount());
            }
        }
    }
}
