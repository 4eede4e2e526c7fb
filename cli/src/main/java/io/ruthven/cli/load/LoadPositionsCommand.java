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
import io.ruthven.protocol.cut.RowKey;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ruthven load positions}. A booking's ID derives from its row, so each row opens once per trade date. */
@Command(
        name = "positions",
        description = {
            "Book opening positions from CSV, a .cut file or the directory of an end-of-day extract.",
            "Columns: account_id, instrument_id, quantity, cash; optional reason, and booking_id to replace a reversed one.",
            "A cut also defines those of its instruments and accounts that the cluster lacks."
        })
final class LoadPositionsCommand extends CsvLoadCommand {

    @Option(
            names = "--trade-date",
            required = true,
            paramLabel = "D",
            description = "The date that they open, YYYY-MM-DD.")
    private LocalDate tradeDate;

    @Option(names = "--reason", paramLabel = "TEXT", description = "For rows without one (default: ${DEFAULT-VALUE}).")
    private String defaultReason = "opening position";

    @Override
    ExitStatus loadFile(List<RuthvenClient> clients) throws IOException {
        Path cutFile = Files.isDirectory(file) ? file.resolve("positions.cut") : file;
        if (!cutFile.toString().endsWith(".cut")) {
            return super.loadFile(clients);
        }
        try (Cut cut = Extract.existsIn(file) ? Extract.readTradeDateView(file) : CutFile.readCut(cutFile)) {
            requireEarlierDates(cut);
            CutReferenceData.defineMissingEntries(clients.get(0), cut);
            return submitCommands(clients, file + ", row ", List.of(consumer -> readRows(cut, consumer)));
        }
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
        Map<Long, Long> lineNumbersByRowKey = new HashMap<>();
        return () -> {
            int accountId = resolver.getAccountId(account);
            int instrumentId = resolver.getInstrumentId(instrument);
            // Two equal lots would otherwise be booked once, the second as a duplicate.
            Long firstLineNumber =
                    lineNumbersByRowKey.putIfAbsent(RowKey.pack(accountId, instrumentId), input.getLineNumber());
            if (firstLineNumber != null) {
                throw instrument.createError(
                        "line " + firstLineNumber + " opens the same account and instrument; sum the two rows");
            }
            return createOpening(
                    bookingId.isEmpty() ? formatId(accountId, instrumentId) : bookingId.getIdText(),
                    accountId,
                    instrumentId,
                    quantity.getDecimal(),
                    cash.getDecimal(),
                    reason.isEmpty() ? defaultReason : reason.getText());
        };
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
            OpeningPosition opening = createOpening(
                    formatId(rows.getAccountId(), instrument.id()),
                    rows.getAccountId(),
                    instrument.id(),
                    BigDecimal.valueOf(rows.getQuantity(), instrument.quantityScale()),
                    rows.getCash().toBigDecimal(instrument.getCashScale()),
                    defaultReason);
            consumer.accept(new InputCommand.Valid(rowNumber, 1, opening));
        }
    }

    private OpeningPosition createOpening(
            String idText, int accountId, int instrumentId, BigDecimal quantity, BigDecimal cash, String reason) {
        FillId id = FillId.ofBackOffice(tradeDate, idText);
        return new OpeningPosition(id, accountId, instrumentId, quantity, cash, reason);
    }

    private static String formatId(int accountId, int instrumentId) {
        return "opening:" + accountId + ":" + instrumentId;
    }
}
