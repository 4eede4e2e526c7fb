package io.ruthven.cli.load;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.ClientOptions;
import io.ruthven.cli.framework.CsvFormatOptions;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.cli.query.ClusterReferences;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.file.OutputFile;
import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.booking.ColumnChecks;
import io.ruthven.csv.booking.Columns;
import io.ruthven.csv.booking.FieldResolver;
import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.wire.RequestFailedException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Loads a CSV file with one command per row. It sends none before it has checked all, so a malformed file changes nothing. */
abstract class CsvLoadCommand extends BaseCommand {
    private static final int MAX_CONNECTIONS = 256;
    private static final long MIN_SEGMENT_BYTES = 4 << 20;

    @Parameters(paramLabel = "FILE", description = "The input file; /dev/stdin reads a pipe.")
    Path file;

    @Option(names = "--results", paramLabel = "FILE", description = "Write row,status,position,reason for every row.")
    private @Nullable Path resultsFile;

    @Option(
            names = "--rate",
            paramLabel = "R",
            description = "Rows per second over all connections (default: unlimited).")
    private double rowsPerSecond = Double.POSITIVE_INFINITY;

    @Option(names = "--connections", paramLabel = "C", description = "With 1 (the default), rows apply in file order.")
    private int connectionCount = 1;

    @Mixin
    private CsvFormatOptions formatOptions;

    @Mixin
    private ClientOptions clientOptions;

    private boolean hasStartedSubmitting;

    private interface ResultProducer {
        void produceResults(LoadReport report) throws IOException;
    }

    abstract List<CsvColumn> getRequiredColumns();

    abstract RowParser createParser(CsvInput input, FieldResolver resolver);

    /** Returns whether the rows are definitions, which may differ from the cluster's. */
    boolean definesReferenceData() {
        return false;
    }

    @Override
    protected final ExitStatus runCommand() throws IOException {
        checkOptions();
        List<RuthvenClient> clients = new ArrayList<>();
        try {
            while (clients.size() < connectionCount) {
                clients.add(clientOptions.openClient());
            }
            return loadFile(clients);
        } catch (CompletionException e) {
            if (hasStartedSubmitting
                    || !Files.isRegularFile(file)
                    || !(e.getCause() instanceof RequestFailedException failure
                            && failure.getCode().isRetryable())
                    || file.toString().endsWith(".cut")) {
                throw e;
            }
            printMessage("cannot check the file against the cluster's reference data: "
                    + e.getCause().getMessage());
            return reportRows(clients, file + ", line ", this::reportAllRowsUnknown);
        } finally {
            clients.forEach(RuthvenClient::close);
        }
    }

    ExitStatus loadFile(List<RuthvenClient> clients) throws IOException {
        RuthvenClient client = clients.get(0);
        FieldResolver resolver =
                new FieldResolver(ClusterReferences.indexAccounts(client), ClusterReferences.indexInstruments(client));
        try (CsvInput input = CsvInput.open(file, formatOptions.toCsvOptions(), getRequiredColumns())) {
            int segmentCount = createCheckedParser(input, resolver).getMaxSegmentCount();
            input.requireOverridesUsed();
            List<CommandSource> segments = new ArrayList<>();
            for (Supplier<CsvInput> opener : input.splitRows(segmentCount, MIN_SEGMENT_BYTES)) {
                segments.add(consumer -> {
                    try (CsvInput segment = opener.get()) {
                        new CsvCommandReader(segment, createCheckedParser(segment, resolver)).readCommands(consumer);
                    }
                });
            }
            return submitCommands(clients, file + ", line ", segments);
        }
    }

    final ExitStatus submitCommands(List<RuthvenClient> clients, String locationPrefix, List<CommandSource> segments)
            throws IOException {
        try (CheckedInput input = new CheckedInput()) {
            input.readSegments(segments, startProgress("lines checked"));
            return submitInput(clients, locationPrefix, input);
        }
    }

    /** Adds the checks that the parser's columns call for, so that no loader can omit them. */
    private RowParser createCheckedParser(CsvInput input, FieldResolver resolver) {
        RowParser parser = createParser(input, resolver);
        input.findRequestedField(Columns.QUANTITY).ifPresent(quantity -> ColumnChecks.checkSides(input, quantity));
        if (!definesReferenceData()) {
            input.findRequestedField(ReferenceIndex.INSTRUMENT_COLUMN)
                    .ifPresent(instrument -> ColumnChecks.checkInstrument(input, instrument, resolver.instruments()));
        }
        return parser;
    }

    private ExitStatus submitInput(List<RuthvenClient> clients, String locationPrefix, CheckedInput input)
            throws IOException {
        hasStartedSubmitting = true;
        return reportRows(clients, locationPrefix, report -> {
            CommandSubmitter submitter = new CommandSubmitter(clients, new RateLimiter(rowsPerSecond), report);
            input.replayCommands(submitter);
            submitter.waitForResults();
            report.checkRebookings(input);
        });
    }

    private void reportAllRowsUnknown(LoadReport report) throws IOException {
        try (CsvInput input = CsvInput.open(file, formatOptions.toCsvOptions(), getRequiredColumns())) {
            while (input.nextRow()) {
                report.onResult(input.getLineNumber(), 1, Result.ofUnknown(Reason.NO_QUORUM));
            }
        }
    }

    private ExitStatus reportRows(List<RuthvenClient> clients, String locationPrefix, ResultProducer producer)
            throws IOException {
        try (OutputFile results = resultsFile == null ? null : new OutputFile(resultsFile)) {
            LoadReport report;
            try (OutputStream output = results == null ? null : results.openStream()) {
                report = new LoadReport(locationPrefix, this::printMessage, startProgress("rows loaded"), output);
                producer.produceResults(report);
            }
            if (results != null) {
                results.commit();
            }
            report.printSummary(clients.get(0));
            printResult(report.toJson());
            return ExitStatus.fromSuccess(report.getFailedRowCount() == 0);
        }
    }

    private void checkOptions() throws IOException {
        if (!(rowsPerSecond > 0)) {
            throw new UsageException("--rate must be positive, not " + rowsPerSecond);
        }
        if (connectionCount < 1 || connectionCount > MAX_CONNECTIONS) {
            throw new UsageException("--connections must be from 1 to " + MAX_CONNECTIONS + ", not " + connectionCount);
        }
        if (resultsFile != null && Files.exists(resultsFile) && Files.isSameFile(resultsFile, file)) {
            throw new UsageException("--results " + resultsFile + " would overwrite the input file");
        }
    }
}
