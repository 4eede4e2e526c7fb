package io.ruthven.cli.bench;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.ErrorReporter;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.loadgen.report.BenchmarkResults;
import io.ruthven.loadgen.run.JobSettings;
import io.ruthven.loadgen.verify.VerificationException;
import io.ruthven.server.process.HeapTuning;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionException;

/** A command that runs a benchmark and prints its figures, or {@code verified: false} if an answer is wrong or missing. */
public abstract class BenchmarkCommand extends BaseCommand {
    private static final long PRETOUCH_BASE_BYTES = 768 << 20;

    /** The book, the reference model and two cuts. */
    private static final long PRETOUCH_BYTES_PER_ROW = 64;

    protected abstract BenchmarkResults runBenchmark() throws IOException;

    /** The page faults of a polling generator count as latency of the measured system. */
    protected static void pretouchHeap(JobSettings settings) {
        long byteCount = PRETOUCH_BASE_BYTES
                + PRETOUCH_BYTES_PER_ROW * settings.bookSize().rowCount();
        HeapTuning.startThreads(settings.pollingLoopCount() > 0 ? byteCount : 0);
    }

    @Override
    protected final ExitStatus runCommand() throws IOException {
        try {
            printResults(runBenchmark());
            return ExitStatus.SUCCESS;
        } catch (VerificationException | CompletionException e) {
            printResults(new BenchmarkResults().put("verified", false).put("error", ErrorReporter.describeFailure(e)));
            throw e;
        }
    }

    protected final void printResults(BenchmarkResults figures) {
        printResult(toJson(figures), out -> out.print(figures.formatText()));
    }

    private static JsonObject toJson(BenchmarkResults figures) {
        JsonObject json = new JsonObject();
        figures.getValues().forEach((name, value) -> json.put(name, convertValue(value)));
        return json;
    }

    private static Object convertValue(Object value) {
        if (value instanceof List<?> elements) {
            return elements.stream().map(BenchmarkCommand::convertValue).toList();
        }
        return value instanceof BenchmarkResults nested ? toJson(nested) : value;
    }
}
