package io.ruthven.export;

import io.ruthven.csv.CsvOutput;
import io.ruthven.export.ExportColumn.Amount;
import io.ruthven.export.ExportColumn.InstrumentDecimal;
import io.ruthven.export.ExportColumn.Owned;
import io.ruthven.export.ExportColumn.Owner;
import io.ruthven.export.ExportColumn.RowDecimal;
import io.ruthven.export.ExportColumn.Text;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowCodec;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of a cut, or of its slices, as RFC 4180 CSV in UTF-8 with LF line ends. An instance formats the
 * instruments once, and is thread-safe.
 */
public final class CsvExporter {
    private final Valuation instruments;
    private final UnaryOperator<String> textFormatter;

    /** Only the runs of instrument columns are formatted. */
    private final List<ColumnRun> runs = new ArrayList<>();

    private CsvExporter(List<ExportColumn> columns, Valuation instruments, UnaryOperator<String> textFormatter) {
        this.instruments = instruments;
        this.textFormatter = textFormatter;
        for (int start = 0, end = 0; start < columns.size(); start = end) {
            if (columns.get(end++) instanceof RowDecimal decimal) {
                runs.add(new ColumnRun(List.of(decimal), decimal.amount()));
                continue;
            }
            Owner owner = ((Owned) columns.get(start)).owner();
            while (end < columns.size() && columns.get(end) instanceof Owned next && next.owner() == owner) {
                end++;
            }
            ColumnRun run = new ColumnRun(columns.subList(start, end), null);
            runs.add(run.hasAccountFields ? run : run.formatFields(instruments));
        }
    }

    /** Writes a header, {@link ExportColumn#EXPORTED} and the attributes, with text that a spreadsheet does not evaluate. */
    public static void exportCut(Cut cut, OutputStream output) throws IOException {
        createExporter(new Valuation(cut)).writeFile(RowSource.of(cut), output);
    }

    static Exporter createExporter(Valuation valuation) {
        List<ExportColumn> columns =
                ExportColumn.appendAttributes(ExportColumn.EXPORTED, valuation.getAttributeNames());
        String header = columns.stream().map(ExportColumn::name).collect(Collectors.joining(",", "", "\n"));
        CsvExporter exporter = new CsvExporter(columns, valuation, CsvExporter::formatSpreadsheetText);
        return (rows, encoderCount, output) -> {
            output.write(header.getBytes(StandardCharsets.UTF_8));
            exporter.writeRows(rows, encoderCount, output);
        };
    }

    /**
     * Returns a writer of {@link ExportColumn#PUBLISHED} for a database, for the cut of which {@code part} holds any slices.
     * Text is unchanged and always quoted, so that only a null is an empty field.
     */
    public static CsvExporter forSlices(Cut part) {
        return new CsvExporter(
                ExportColumn.appendAttributes(ExportColumn.PUBLISHED, part),
                new Valuation(part),
                CsvExporter::quoteText);
    }

    /** Writes the rows of {@code slice}, without a header. */
    public void writeSlice(Cut slice, int encoderCount, OutputStream output) throws IOException {
        writeRows(RowSource.of(slice), encoderCount, output);
    }

    private void writeRows(RowSource rows, int encoderCount, OutputStream output) throws IOException {
        rows.processBlocks(RowCodec.CHUNK_ROW_COUNT, true, encoderCount, () -> new ChunkEncoder(output));
    }

    private static String formatSpreadsheetText(String text) {
        String escaped = CsvOutput.escapeFormula(text);
        boolean needsQuotes =
                escaped.contains(",") || escaped.contains("\"") || escaped.contains("\n") || escaped.contains("\r");
        return needsQuotes ? quoteText(escaped) : escaped;
    }

    private static String quoteText(String text) {
        return '"' + text.replace("\"", "\"\"") + '"';
    }

    /** One amount, or adjacent fields that are formatted once per account or instrument. Each field ends in a comma. */
    private final class ColumnRun {
        private final List<ExportColumn> columns;
        private final @Nullable Amount amount;
        private final boolean hasAccountFields;
        private final ByteWriter bytes = new ByteWriter();
        private int[] offsets = {};

        ColumnRun(List<ExportColumn> columns, @Nullable Amount amount) {
            this.columns = columns;
            this.amount = amount;
            hasAccountFields = columns.get(0) instanceof Owned owned && owned.owner() == Owner.ACCOUNT;
        }

        /** Returns a copy with the fields of every owner in {@code valuation}. */
        ColumnRun formatFields(Valuation valuation) {
            ColumnRun run = new ColumnRun(columns, null);
            int ownerCount = valuation.countOwners(hasAccountFields ? Owner.ACCOUNT : Owner.INSTRUMENT);
            run.offsets = new int[ownerCount + 1];
            MutableDecimal value = new MutableDecimal();
            for (int index = 0; index < ownerCount; index++) {
                for (ExportColumn column : columns) {
                    if (column instanceof ExportColumn.Id id) {
                        MutableDecimal.writeText(run.bytes, valuation.getOwnerId(id.owner(), index), 0);
                    } else if (column instanceof Text text) {
                        byte[] field = textFormatter
                                .apply(text.reader().readText(valuation, index))
                                .getBytes(StandardCharsets.UTF_8);
                        run.bytes.writeRaw(field, 0, field.length);
                    } else if (valuation
                            .getTerms(((InstrumentDecimal) column).term())
                            .loadValue(index, value)) {
                        value.writeText(run.bytes);
                    }
                    run.bytes.writeByte(',');
                }
                run.offsets[index + 1] = run.bytes.getLength();
            }
            return run;
        }

        void writeFields(ValuedRow row, ByteWriter output) {
            if (amount == null) {
                int index = hasAccountFields ? row.getAccountIndex() : row.getInstrumentIndex();
                output.writeRaw(bytes.getArray(), offsets[index], offsets[index + 1] - offsets[index]);
                return;
            }
            MutableDecimal value = row.findAmount(amount);
            if (value != null) {
                value.writeText(output);
            }
            output.writeByte(',');
        }
    }

    private final class ChunkEncoder implements RowSource.Encoder {
        private final ValuedRow valued = new ValuedRow(instruments);
        private final ColumnRun[] formattedRuns = new ColumnRun[runs.size()];
        private final OutputStream output;
        private final ByteWriter text = new ByteWriter();

        ChunkEncoder(OutputStream output) {
            this.output = output;
        }

        @Override
        public void encodeBlock(RowBlock block) {
            Valuation valuation = instruments.withAccountsOf(block);
            Arrays.setAll(
                    formattedRuns,
                    index -> runs.get(index).hasAccountFields
                            ? runs.get(index).formatFields(valuation)
                            : runs.get(index));
            text.clear();
            valued.forEachRow(block, 0, this::encodeRow);
        }

        @Override
        public void writeBlock() throws IOException {
            output.write(text.getArray(), 0, text.getLength());
        }

        private void encodeRow() {
            for (ColumnRun run : formattedRuns) {
                run.writeFields(valued, text);
            }
            text.getArray()[text.getLength() - 1] = '\n';
        }
    }
}
