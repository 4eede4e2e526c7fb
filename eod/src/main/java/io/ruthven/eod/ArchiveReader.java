package io.ruthven.eod;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reversal;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the trades, opening positions and reversals of a {@link FillArchive}, without execution times and a cancel's checks. */
final class ArchiveReader {
    private ArchiveReader() {}

    /** Counts the bookings of {@code file} as the cluster's control totals do. */
    static Map<Integer, Long> countBookingsBySource(Path file) throws IOException {
        try (CsvReader<NamedCsvRecord> csv = CsvReader.builder().ofNamedCsvRecord(FillArchive.openContents(file))) {
            return csv.stream()
                    .filter(line -> !Boolean.parseBoolean(line.getField("continuation"))
                            && !line.getField("action").equals("retirement"))
                    .collect(Collectors.groupingBy(
                            line -> Integer.parseInt(line.getField("source")), Collectors.counting()));
        }
    }

    /** Passes each booking of {@code file} to {@code consumer}, with its position. */
    static void readBookings(Path file, ObjLongConsumer<Booking> consumer) throws IOException {
        try (CsvReader<NamedCsvRecord> csv = CsvReader.builder().ofNamedCsvRecord(FillArchive.openContents(file))) {
            NamedCsvRecord firstLine = null;
            NamedCsvRecord lastLine = null;
            for (NamedCsvRecord line : csv) {
                if (!Boolean.parseBoolean(line.getField("continuation"))) {
                    emitBooking(firstLine, lastLine, consumer);
                    firstLine = line;
                    lastLine = line;
                } else if (firstLine != null
                        && lastLine != null
                        && !addsStatedQuantity(firstLine, lastLine)
                        && line.getField("position").equals(firstLine.getField("position"))
                        && line.getField("fill_id").equals(firstLine.getField("fill_id"))) {
                    lastLine = line;
                }
            }
            emitBooking(firstLine, lastLine, consumer);
        }
    }

    /** The lines after this one come from pending amendments that the booking has attached. */
    private static boolean addsStatedQuantity(NamedCsvRecord firstLine, NamedCsvRecord line) {
        return Boolean.parseBoolean(line.getField("continuation"))
                && line.getField("quantity_change").equals(firstLine.getField("quantity"));
    }

    /** A correction's first line has the row that it leaves, and {@code lastLine} the row that it states. */
    private static void emitBooking(
            @Nullable NamedCsvRecord line, @Nullable NamedCsvRecord lastLine, ObjLongConsumer<Booking> consumer) {
        if (line == null || lastLine == null) {
            return;
        }
        FillId id = parseId(line, "");
        Booking booking = switch (line.getField("action")) {
            case "new" -> new Fill(id, parseExecution(line, line));
            case "cancel" -> new Cancel(id, parseId(line, "original_"));
            case "correct" -> new Correction(id, parseId(line, "original_"), parseExecution(line, lastLine));
            case "reversal" -> new Reversal(id, parseId(line, "original_"), line.getField("reason"));
            case "opening_position" ->
                new OpeningPosition(
                        id,
                        Integer.parseInt(line.getField("account_id")),
                        Integer.parseInt(line.getField("instrument_id")),
                        new BigDecimal(line.getField("quantity")),
                        new BigDecimal(line.getField("cash_change")),
                        line.getField("reason"));
            default -> null;
        };
        if (booking != null) {
            consumer.accept(booking, Long.parseLong(line.getField("position")));
        }
    }

    private static FillId parseId(NamedCsvRecord line, String columnPrefix) {
        return new FillId(
                LocalDate.parse(line.getField(columnPrefix + "trade_date")),
                Integer.parseInt(line.getField("source")),
                line.getField(columnPrefix + "fill_id"));
    }

    private static Execution parseExecution(NamedCsvRecord line, NamedCsvRecord rowLine) {
        return new Execution(
                Integer.parseInt(rowLine.getField("account_id")),
                Integer.parseInt(rowLine.getField("instrument_id")),
                new BigDecimal(line.getField("quantity")),
                new BigDecimal(line.getField("price")),
                0);
    }
}
