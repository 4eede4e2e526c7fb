package io.ruthven.cli.load;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.ClientOptions;
import io.ruthven.cli.framework.CsvFormatOptions;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.cli.query.ClusterReferences;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.file.OutputFile;
import io.ruthven.client.load.LoadTotals;
import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.KeyKind;
import io.ruthven.csv.booking.Columns;
import io.ruthven.csv.booking.FieldResolver;
import io.ruthven.csv.booking.InstrumentUnits;
import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.csv.booking.SynonymCheck;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.wire.RequestFailedException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Loads a CSV file with one command per row. It sends none before it has checked all, so a malformed file changes nothing. */
abstract class CsvLoadCommand extends BaseCommand {
    private static final int MAX_CONNECTIONS = 256;
    private static final long MIN_SEGMENT_BYTES = 4 << 20;

    @Parameters(index = "0", paramLabel = "FILE", description = "The input file; /dev/stdin reads a pipe.")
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

    /** Null unless the load has attributes. */
    private @Nullable AttributeColumns attributes;

    interface ResultProducer {
        void produceResults(LoadReport report) throws IOException;
    }

    abstract List<CsvColumn> getRequiredColumns();

    /** Returns the columns of a usual file, by which {@code load inspect} finds the header. */
    List<CsvColumn> getUsualColumns() {
        return getRequiredColumns();
    }

    abstract RowParser createParser(CsvInput input, FieldResolver resolver);

    /** Returns whether the rows are definitions, which may differ from the cluster's. */
    boolean definesReferenceData() {
        return false;
    }

    /** Makes {@link #createAttributeReader} collect the attributes that {@code options} and the mapping name. */
    final void openAttributes(AttributeOwner owner, AttributeOptions options) {
        List<String> names = AttributeColumns.listNames(
                options.names, formatOptions.toCsvOptions().mapping());
        attributes = names.isEmpty() ? null : new AttributeColumns(owner, names, file);
    }

    /** Returns what a parser calls with the ID of each row. */
    final IntConsumer createAttributeReader(CsvInput input) {
        return attributes == null ? id -> {} : attributes.createReader(input);
    }

    /** Returns whether the definition at {@code lineNumber} of the file is known to be applied, once all have results. */
    boolean isDefinitionLoaded(LoadReport report, long lineNumber) {
        return !report.hasFailedLine(lineNumber);
    }

    /** Returns the receiver of the commands of {@code input}, which passes them on to {@code submitter}. */
    CommandSpool.Visitor wrapSubmitter(CommandSubmitter submitter, CheckedInput input, String locationPrefix)
            throws IOException {
        return submitter;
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
        } finally {
            clients.forEach(RuthvenClient::close);
            if (attributes != null) {
                attributes.close();
            }
        }
    }

    ExitStatus loadFile(List<RuthvenClient> clients) throws IOException {
        String locationPrefix = file + ", line ";
        try (CsvInput input = openInput(file);
                CheckedInput commands = new CheckedInput()) {
            return tryResolveRows(createResolver(clients.get(0)), input, commands)
                    ? submitInput(clients, locationPrefix, commands)
                    : reportRowsAsUnknown(clients, List.of(input));
        }
    }

    final CsvInput openInput(Path path) {
        return CsvInput.open(path, formatOptions.toCsvOptions(), getRequiredColumns());
    }

    static FieldResolver createResolver(RuthvenClient client) {
        return new FieldResolver(ClusterReferences.indexAccounts(client), ClusterReferences.indexInstruments(client));
    }

    final RateLimiter createRateLimiter() {
        return new RateLimiter(rowsPerSecond);
    }

    final boolean writesResults() {
        return resultsFile != null;
    }

    /**
     * Fetches the reference data that the rows need, and passes their commands to {@code reader}. Returns false if the
     * cluster is unavailable. A row can cause a further fetch, because an ID column may hold names.
     */
    final boolean tryResolveRows(FieldResolver resolver, CsvInput input, SegmentReader reader) {
        try {
            reader.readSegments(splitInput(input, resolver), startProgress("lines checked"));
            return true;
        } catch (CompletionException e) {
            if (e.getCause() instanceof RequestFailedException failure
                    && failure.getCode().isRetryable()) {
                printMessage("cannot check the file against the cluster's reference data: " + failure.getMessage());
                return false;
            }
            throw e;
        }
    }

    private List<CommandSource> splitInput(CsvInput input, FieldResolver resolver) {
        int segmentCount = createCheckedParser(input, resolver).getMaxSegmentCount();
        input.requireOverridesUsed();
        CompletableFuture<Void> referenceData = CompletableFuture.allOf(
                fetchReferenceData(input, ReferenceIndex.ACCOUNT_COLUMN, resolver.accounts()),
                fetchReferenceData(input, ReferenceIndex.INSTRUMENT_COLUMN, resolver.instruments()));
        List<CommandSource> segments = new ArrayList<>();
        for (Supplier<CsvInput> opener : input.splitRows(segmentCount, MIN_SEGMENT_BYTES)) {
            segments.add(consumer -> {
                try (CsvInput segment = opener.get()) {
                    if (!definesReferenceData()) {
                        segment.refuseUndeclaredValues(formatOptions.formatDraftCommand(Path.of(input.getFileName())));
                    }
                    new CsvCommandReader(segment, createCheckedParser(segment, resolver)).readCommands(consumer);
                }
            });
        }
        referenceData.join();
        return segments;
    }

    /** Runs beside the other table's fetch and the search for segment boundaries. */
    private CompletableFuture<Void> fetchReferenceData(CsvInput input, CsvColumn column, ReferenceIndex index) {
        return input.findRequestedField(column)
                .filter(field -> !definesReferenceData())
                .map(field -> CompletableFuture.runAsync(
                        () -> index.loadEntries(input, field), task -> new Thread(task, "reference-data").start()))
                .orElseGet(CompletableFuture::allOf);
    }

    /** Reads new segments, which have none of the checks that need reference data. */
    final ExitStatus reportRowsAsUnknown(List<RuthvenClient> clients, List<CsvInput> inputs) throws IOException {
        if (attributes != null) {
            attributes.close();
            attributes = null;
        }
        RuthvenClient client = clients.get(0);
        Result result = Result.ofUnknown(
                client.getLeaderId() != 0 && !client.getConfig().getShards().isEmpty()
                        ? Reason.NO_SHARD_SERVER
                        : Reason.NO_QUORUM);
        AtomicReference<String> fileName = new AtomicReference<>();
        return reportRows(clients, lineNumber -> fileName.get() + ", line " + lineNumber, report -> {
            for (CsvInput input : inputs) {
                fileName.set(input.getFileName());
                try (CsvInput rows =
                        input.splitRows(1, MIN_SEGMENT_BYTES).get(0).get()) {
                    while (rows.nextRow()) {
                        report.onResult(rows.getLineNumber(), 1, result);
                    }
                }
            }
        });
    }

    /** Adds the checks that the parser's columns call for, so that no loader can omit them. */
    final RowParser createCheckedParser(CsvInput input, FieldResolver resolver) {
        RowParser parser = createParser(input, resolver);
        if (!definesReferenceData()) {
            input.findRequestedField(ReferenceIndex.INSTRUMENT_COLUMN).ifPresent(instrument -> {
                InstrumentUnits.checkInstrument(input, instrument, resolver.instruments());
                // Beside a symbol, "Instrument" may hold a type of security. An ID leaves no such doubt.
                for (CsvField synonym = instrument.getSynonym();
                        synonym != null && instrument.getKeyKind() != KeyKind.ID;
                        synonym = synonym.getSynonym()) {
                    input.requireEqualSynonym(instrument, synonym);
                }
            });
        }
        SynonymCheck.checkSynonyms(input);
        input.findRequestedField(Columns.QUANTITY)
                .ifPresent(quantity -> input.addRowCheck(() -> {
                    if (!quantity.isEmpty() && quantity.hasCurrencySign()) {
                        throw quantity.createError("expected a number of units, not an amount of money");
                    }
                }));
        return parser;
    }

    private ExitStatus submitInput(List<RuthvenClient> clients, String locationPrefix, CheckedInput input)
            throws IOException {
        return reportRows(clients, lineNumber -> locationPrefix + lineNumber, report -> {
            report.enableRebookingCheck();
            CommandSubmitter submitter = new CommandSubmitter(clients, createRateLimiter(), report);
            input.replayCommands(wrapSubmitter(submitter, input, locationPrefix));
            submitter.waitForResults();
            report.checkRebookings(input, locationPrefix);
        });
    }

    final ExitStatus reportRows(List<RuthvenClient> clients, LongFunction<String> locator, ResultProducer producer)
            throws IOException {
        AttributeColumns columns = attributes;
        try (OutputFile results = resultsFile == null ? null : new OutputFile(resultsFile)) {
            LoadReport report;
            try (OutputStream output = results == null ? null : results.openStream()) {
                report = new LoadReport(locator, this::printMessage, startProgress("rows loaded"), output);
                if (columns != null) {
                    columns.defineNames(clients.get(0));
                    report.trackFailedLines();
                }
                producer.produceResults(report);
            }
            if (results != null) {
                results.commit();
            }
            report.printSummary(clients.get(0));
            JsonObject json = report.toJson();
            boolean areAttributesSet = columns == null || submitAttributes(columns, clients.get(0), report, json);
            printResult(json);
            return ExitStatus.fromSuccess(report.getFailedRowCount() == 0 && areAttributesSet);
        }
    }

    private boolean submitAttributes(
            AttributeColumns columns, RuthvenClient client, LoadReport report, JsonObject json) {
        LoadTotals totals = columns.submitValues(client, lineNumber -> isDefinitionLoaded(report, lineNumber));
        json.put("attributes_applied", totals.appliedRowCount()).put("attributes_failed", totals.failedRowCount());
        if (totals.firstFailure() != null) {
            printMessage("cannot set " + totals.firstFailure() + "; loading the file again is safe");
        }
        return totals.failedRowCount() == 0;
    }

    private void checkOptions() throws IOException {
        if (!(rowsPerSecond > 0)) {
            throw new UsageException("--rate must be positive, not " + rowsPerSecond);
        }
        if (connectionCount < 1 || connectionCount > MAX_CONNECTIONS) {
            throw new UsageException("--connections must be from 1 to " + MAX_CONNECTIONS + ", not " + connectionCount);
        }
    }
}
