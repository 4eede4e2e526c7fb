package io.ruthven.eod.history;

import de.siegmar.fastcsv.writer.CsvWriter;
import io.ruthven.client.history.HistoryClient;
import io.ruthven.csv.CsvOutput;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Decimals;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ToIntFunction;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Writes a range of the fill history as CSV, with one line per row change and one for an entry that changed none. */
public enum HistoryCsv {
    /** Prefixes an apostrophe to text that a spreadsheet would evaluate. */
    SPREADSHEET,
    VERBATIM,
    /** Verbatim text in concatenated gzip members, which are compressed in parallel. */
    GZIP;

    private static final HistoryColumn[] COLUMNS = HistoryColumn.values();

    /** Complete lines, of which {@code lineCount} are data; with {@link #GZIP}, one gzip member. */
    public record Batch(ByteArrayOutputStream bytes, int lineCount) {
        /** Returns the number of bytes written. */
        public int writeTo(OutputStream output) {
            try {
                bytes.writeTo(output);
                return bytes.size();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Writes the header and the selected entries, and returns the number of data lines. */
    public long exportRange(
            HistoryClient history,
            long firstPosition,
            long lastPosition,
            HistoryFilter filter,
            OutputStream output,
            LongConsumer onProgress) {
        AtomicLong lineCount = new AtomicLong();
        encodeHeader().writeTo(output);
        encodeRange(history, firstPosition, lastPosition, filter, batch -> {
            batch.writeTo(output);
            onProgress.accept(lineCount.addAndGet(batch.lineCount()));
        });
        return lineCount.get();
    }

    public Batch encodeHeader() {
        return encodeBatch(HistoryCsv::writeHeader);
    }

    /** Passes the lines of the selected entries to {@code consumer}, in order. */
    public void encodeRange(
            HistoryClient history,
            long firstPosition,
            long lastPosition,
            HistoryFilter filter,
            Consumer<Batch> consumer) {

        history.scanRange(
                firstPosition,
                lastPosition,
                filter,
                entries -> encodeBatch(csv -> writeEntries(csv, entries, filter)),
                consumer);
    }

    private static int writeHeader(CsvWriter csv) {
        csv.writeRecord(Arrays.stream(COLUMNS).map(HistoryColumn::getLabel).toList());
        return 0;
    }

    private Batch encodeBatch(ToIntFunction<CsvWriter> lineWriter) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (CsvWriter csv = CsvOutput.openWriter(this == GZIP ? new FastGzipOutputStream(bytes) : bytes)) {
            return new Batch(bytes, lineWriter.applyAsInt(csv));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private int writeEntries(CsvWriter csv, List<HistoryEntry> entries, HistoryFilter filter) {
        LineWriter lines = new LineWriter(csv);
        int lineCount = 0;
        for (HistoryEntry entry : entries) {
            Map<HistoryColumn, Object> fields = EntryFields.describeEntry(entry);
            boolean continuation = entry.continuation();
            if (entry.changes().isEmpty()) {
                lines.writeLine(fields, continuation);
                lineCount++;
            }
            for (RowChange change : entry.changes()) {
                if (filter.matchesChange(change)) {
                    lines.writeLine(EntryFields.addChange(fields, change), continuation);
                    continuation = true;
                    lineCount++;
                }
            }
        }
        return lineCount;
    }

    /** Most fields equal those of the previous line, and keep their text. */
    private final class LineWriter {
        private final CsvWriter csv;
        private final @Nullable Object[] values = new Object[COLUMNS.length];
        private final String[] line = new String[COLUMNS.length];

        LineWriter(CsvWriter csv) {
            this.csv = csv;
            Arrays.fill(line, "");
        }

        void writeLine(Map<HistoryColumn, Object> fields, boolean continuation) {
            fields.put(HistoryColumn.CONTINUATION, continuation);
            if (continuation) {
                fields.remove(HistoryColumn.QUANTITY);
            }
            for (int index = 0; index < line.length; index++) {
                Object value = fields.get(COLUMNS[index]);
                if (!Objects.equals(value, values[index])) {
                    values[index] = value;
                    line[index] = formatField(value);
                }
            }
            csv.writeRecord(line);
        }
    }

    private String formatField(@Nullable Object value) {
        if (value instanceof BigDecimal decimal) {
            return Decimals.formatDecimal(decimal);
        }
        if (this == SPREADSHEET && value instanceof String text) {
            return CsvOutput.escapeFormula(text);
        }
        return value == null ? "" : value.toString();
    }

    private static final class FastGzipOutputStream extends GZIPOutputStream {
        FastGzipOutputStream(OutputStream output) throws IOException {
            super(output, 1 << 16);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
