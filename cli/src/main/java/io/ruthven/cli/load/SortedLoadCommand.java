package io.ruthven.cli.load;

import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.load.sort.SortedRun;
import io.ruthven.client.RuthvenClient;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.booking.FieldResolver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import picocli.CommandLine.Option;

/** Loads files whose rows do not depend on each other, so that they can be parsed in parallel, sorted and sent in batches. */
abstract class SortedLoadCommand extends CsvLoadCommand {
    static final int MAX_SEGMENT_COUNT = Math.min(16, Runtime.getRuntime().availableProcessors());

    @Option(
            names = "--min-batched-rows",
            paramLabel = "N",
            description = "Send an input of at least N rows in sorted batches (default: ${DEFAULT-VALUE}).")
    private long minBatchedRowCount = 100_000;

    /** While a file is read again, the line at which to fail and the location of its earlier equal. */
    private long repeatedLineNumber;

    private String firstLocation = "";

    /** Describes a row that has the key of the one at {@code firstLocation}, such as "line 7". */
    abstract String describeRepeat(String firstLocation);

    abstract ExitStatus submitRows(List<RuthvenClient> clients, SortedInput rows) throws IOException;

    final boolean usesBatches(SortedInput rows) {
        return rows.countRows() >= minBatchedRowCount;
    }

    final boolean isRereading() {
        return repeatedLineNumber != 0;
    }

    /** Sends the batches that {@code batcher} makes of each run, on any thread, and waits for their results. */
    final void submitBatches(
            List<RuthvenClient> clients,
            SortedInput rows,
            LoadReport report,
            Function<SortedRun, List<BatchSubmitter.Batch>> batcher) {
        BatchSubmitter submitter = new BatchSubmitter(clients.get(0), createRateLimiter(), report, rows.getLines());
        rows.readRuns(batcher, batches -> batches.forEach(submitter::submitBatch));
        submitter.awaitAllResults();
    }

    /** The parser calls this for each row. */
    final void checkRepeat(CsvInput input, CsvField keyField) {
        if (input.getLineNumber() == repeatedLineNumber) {
            throw keyField.createError(describeRepeat(firstLocation));
        }
    }

    final ExitStatus loadFiles(List<RuthvenClient> clients, List<Path> paths, SortedInput.Encoder encoder)
            throws IOException {
        Map<Long, CsvInput> inputsByLineOffset = new LinkedHashMap<>();
        try (SortedInput rows = new SortedInput(encoder)) {
            FieldResolver resolver = createResolver(clients.get(0));
            boolean isResolved = true;
            for (Path path : paths) {
                CsvInput input = openInput(path);
                inputsByLineOffset.put(rows.beginFile(path + ", line "), input);
                isResolved = isResolved && tryResolveRows(resolver, input, rows);
                if (isResolved) {
                    rows.endFile();
                }
            }
            if (!isResolved) {
                return reportRowsAsUnknown(clients, List.copyOf(inputsByLineOffset.values()));
            }
            Optional<SortedInput.Repeat> repeat = rows.findFirstRepeat();
            if (repeat.isPresent()) {
                long lineOffset = rows.getLineOffset(repeat.get().lineNumber());
                refuseRepeat(repeat.get(), rows, Objects.requireNonNull(inputsByLineOffset.get(lineOffset)), resolver);
            }
            return submitRows(clients, rows);
        } finally {
            inputsByLineOffset.values().forEach(CsvInput::close);
        }
    }

    /** Reads the file again, because the error names the field and its value as the file spells them. */
    private void refuseRepeat(SortedInput.Repeat repeat, SortedInput rows, CsvInput input, FieldResolver resolver) {
        long lineOffset = rows.getLineOffset(repeat.lineNumber());
        repeatedLineNumber = repeat.lineNumber() - lineOffset;
        firstLocation = repeat.firstLineNumber() > lineOffset
                ? "line " + (repeat.firstLineNumber() - lineOffset)
                : rows.formatLocation(repeat.firstLineNumber());
        tryResolveRows(resolver, input, () -> command -> {});
        throw new CommandFailedException(
                rows.formatLocation(repeat.lineNumber()) + ": " + describeRepeat(firstLocation));
    }
}
