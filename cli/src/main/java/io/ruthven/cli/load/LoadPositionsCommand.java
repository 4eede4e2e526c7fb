package io.ruthven.cli.load;

import static io.ruthven.cli.load.BackOfficeCommands.CASH;
import static io.ruthven.csv.booking.Columns.QUANTITY;
import static io.ruthven.csv.booking.ReferenceIndex.ACCOUNT_COLUMN;
import static io.ruthven.csv.booking.ReferenceIndex.INSTRUMENT_COLUMN;

import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.RuthvenClient;
import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.booking.FieldResolver;
import io.ruthven.eod.Extract;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.slice.SliceRange;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ruthven load positions}. The ID of a booking derives from its row or its batch's range, so a load is safe to repeat. */
@Command(
        name = "positions",
        description = {
            "Book opening positions from CSV, a .cut file or the directory of an end-of-day extract.",
            "Columns: account_id, instrument_id, quantity, cash; optional reason, and booking_id to replace a reversed one.",
            "A cut also defines those of its instruments and accounts that the cluster lacks."
        })
final class LoadPositionsCommand extends SortedLoadCommand {
    @Parameters(
            index = "1..*",
            paramLabel = "MORE",
            description = "Further CSV files, which are sorted with the first.")
    private List<Path> moreFiles = List.of();

    @Option(
            names = "--slices",
            paramLabel = "A-B",
            description = "Load only the rows of these slices, so that several processes can share a load.")
    private @Nullable SliceRange slices;

    @Option(
            names = "--trade-date",
            required = true,
            paramLabel = "D",
            description = "The date that they open, YYYY-MM-DD.")
    private LocalDate tradeDate;

    @Option(names = "--reason", paramLabel = "TEXT", description = "For rows without one (default: ${DEFAULT-VALUE}).")
    private String defaultReason = "opening position";

    /** {@code load inspect} sets no option, and parses no row. */
    private OpeningRecords records = new OpeningRecords(LocalDate.EPOCH, defaultReason, bucket -> true);

    @Override
    ExitStatus loadFile(List<RuthvenClient> clients) throws IOException {
        records = new OpeningRecords(tradeDate, defaultReason, selectBuckets(clients.get(0)));
        Path cutFile = Files.isDirectory(file) ? file.resolve("positions.cut") : file;
        if (!cutFile.toString().endsWith(".cut")) {
            return loadFiles(
                    clients, Stream.concat(Stream.of(file), moreFiles.stream()).toList(), records);
        }
        if (!moreFiles.isEmpty()) {
            throw new UsageException(
                    "the cut " + file + " must be the only input, but " + moreFiles.get(0) + " follows it");
        }
        try (Cut cut = Extract.existsIn(file) ? Extract.openTradeDateView(file) : CutFile.openCut(cutFile);
                SortedInput rows = new SortedInput(records)) {
            requireEarlierDates(cut);
            CutReferenceData.defineMissingEntries(clients.get(0), cut);
            rows.beginFile(file + ", row ");
            rows.readSegments(List.of(consumer -> readRows(cut, consumer)), startProgress("lines checked"));
            rows.endFile();
            return submitRows(clients, rows);
        }
    }

    @Override
    ExitStatus submitRows(List<RuthvenClient> clients, SortedInput rows) throws IOException {
        RuthvenClient client = clients.get(0);
        boolean usesBatches = usesBatches(rows);
        CompletableFuture<Boolean> mayFollowBatches = checkEarlierBookings(client);
        return reportRows(clients, rows::formatLocation, report -> {
            submitBatches(
                    clients,
                    rows,
                    report,
                    run -> OpeningBatcher.createBatches(run, records, usesBatches, rows.getLines()));
            BatchedRowFinder finder = new BatchedRowFinder(client, records, report, mayFollowBatches);
            rows.getLines()
                    .submitLines(
                            new CommandSubmitter(clients, createRateLimiter(), report, finder), finder::recordCommand);
        });
    }

    @Override
    String describeRepeat(String firstLocation) {
        return firstLocation + " opens the same account and instrument; sum the two rows";
    }

    @Override
    List<CsvColumn> getRequiredColumns() {
        return List.of(ACCOUNT_COLUMN, INSTRUMENT_COLUMN, QUANTITY, CASH);
    }

    @Override
    RowParser createParser(CsvInput input, FieldResolver resolver) {
        CsvField account = input.getField(ACCOUNT_COLUMN);
        CsvField instrument = input.getField(INSTRUMENT_COLUMN);
        CsvField quantity = input.getField(QUANTITY);
        CsvField cash = input.getField(CASH);
        CsvField reason = input.getField(BackOfficeCommands.REASON);
        CsvField bookingId = input.getField(CsvColumn.ofText("booking_id"));
        // An export of a cut has these too.
        List.of("mark", "profit", "desk").forEach(name -> input.getField(CsvColumn.ofText(name)));
        return RowParser.ofIndependentRows(MAX_SEGMENT_COUNT, () -> {
            int accountId = resolver.getAccountId(account);
            int instrumentId = resolver.getInstrumentId(instrument);
            checkRepeat(input, instrument);
            return new OpeningPosition(
                    records.selectId(bookingId.isEmpty() ? "" : bookingId.getIdText()),
                    accountId,
                    instrumentId,
                    quantity.getDecimal(),
                    cash.getDecimal(),
                    reason.isEmpty() ? defaultReason : reason.getText());
        });
    }

    private IntPredicate selectBuckets(RuthvenClient client) {
        SliceRange range = slices;
        if (range == null) {
            return bucket -> true;
        }
        int sliceCount = client.getSliceMap().join().value().getSliceCount();
        if (range.last() >= sliceCount) {
            throw new UsageException("--slices " + range + " exceeds the cluster's slices 0-" + (sliceCount - 1));
        }
        if (writesResults()) {
            throw new UsageException("--results lists every row, so it cannot be combined with --slices");
        }
        return bucket -> range.containsSlice(bucket % sliceCount);
    }

    /** Completes with false if the trade date certainly has no back-office booking yet. */
    private CompletableFuture<Boolean> checkEarlierBookings(RuthvenClient client) {
        return client.listSources()
                .thenApply(sources -> sources.value().stream()
                        .anyMatch(source -> source.source() == FillId.BACK_OFFICE_SOURCE
                                && source.tradeDate().equals(tradeDate)))
                .exceptionally(failure -> true);
    }

    /** An opening position stands for the dates before its own, so a later fill in it would be booked twice. */
    private void requireEarlierDates(Cut cut) {
        for (SourceStatistics source : cut.decodeSources()) {
            if (!source.tradeDate().isBefore(tradeDate)) {
                throw new UsageException(file + " includes bookings of trade date " + source.tradeDate()
                        + ", which is not before --trade-date " + tradeDate
                        + "; use a later date, or the directory of an earlier end-of-day extract");
            }
        }
    }

    private void readRows(Cut cut, Consumer<InputCommand> consumer) {
        Map<Integer, Instrument> instruments =
                cut.decodeInstruments().stream().collect(Collectors.toMap(Instrument::id, Function.identity()));
        RowCursor rows = cut.openCursor();
        for (long rowNumber = 1; rows.advance(); rowNumber++) {
            Instrument instrument = Objects.requireNonNull(
                    instruments.get(rows.getInstrumentId()), "the cut has a row of an undefined instrument");
            OpeningPosition opening = new OpeningPosition(
                    records.selectId(""),
                    rows.getAccountId(),
                    instrument.id(),
                    BigDecimal.valueOf(rows.getQuantity(), instrument.quantityScale()),
                    rows.getCash().toBigDecimal(instrument.getCashScale()),
                    defaultReason);
            consumer.accept(new InputCommand.Valid(rowNumber, 1, opening));
        }
    }
}
