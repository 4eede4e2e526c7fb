package io.ruthven.export;

import io.ruthven.csv.CsvOutput;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.Cut;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes the rows of a cut as RFC 4180 CSV in UTF-8 with LF line ends.  */
public final class CsvExporter {
    private static final String HEADER =
            "account_id,instrument_id,symbol,currency,quantity,cash,mark,profit,account_name,desk,multiplier\n";

    private final Cut cut;
    private final OutputStream output;
    private final Valuation valuation;
    private final FormattedFields accountIds;
    private final FormattedFields instrumentFields;
    private final FormattedFields accountFields;
    private final FormattedFields multipliers;

    private CsvExporter(Cut cut, OutputStream output) {
        this.cut = cut;
        this.output = output;
        valuation = new Valuation(cut);
        accountIds = new FormattedFields(valuation.getAccounts(), account -> Integer.toString(account.id()));
        instrumentFields = new FormattedFields(
                valuation.getInstruments(),
                instrument -> "," + instrument.id() + "," + formatText(instrument.symbol()) + ","
                        + formatText(instrument.currency()));
        accountFields = new FormattedFields(
                valuation.getAccounts(),
                account -> "," + formatText(account.name()) + "," + formatText(account.desk()));
        multipliers = new FormattedFields(
                valuation.getInstruments(),
                instrument -> "," + instrument.multiplier().toPlainString());
    }

    public static void exportCut(Cut cut, OutputStream output) throws IOException {
        CsvExporter exporter = new CsvExporter(cut, output);
        output.write(HEADER.getBytes(StandardCharsets.UTF_8));
        OrderedPipeline.processBlocks(cut.getChunkCount(), () -> exporter.new ChunkEncoder());
    }

    private static String formatText(String text) {
        String escaped = CsvOutput.escapeFormula(text);
        boolean needsQuotes =
                escaped.contains(",") || escaped.contains("\"") || escaped.contains("\n") || escaped.contains("\r");
        return needsQuotes ? '"' + escaped.replace("\"", "\"\"") + '"' : escaped;
    }

    /** Adjacent fields, formatted once per account or instrument rather than once per row. */
    private static final class FormattedFields {
        private final ByteWriter bytes = new ByteWriter();
        private final int[] offsets;

        <T> FormattedFields(List<T> owners, Function<T, String> formatter) {
            offsets = new int[owners.size() + 1];
            for (int index = 0; index < owners.size(); index++) {
                byte[] fields = formatter.apply(owners.get(index)).getBytes(StandardCharsets.UTF_8);
                offsets[index + 1] = bytes.writeRaw(fields, 0, fields.length).getLength();
            }
        }

        void writeFields(int index, ByteWriter output) {
            output.writeRaw(bytes.getArray(), offsets[index], offsets[index + 1] - offsets[index]);
        }
    }

    private final class ChunkEncoder implements OrderedPipeline.BlockEncoder {
        private final ValuedRow valued = new ValuedRow(valuation);
        private final ByteWriter text = new ByteWriter();

        @Override
        public void encodeBlock(int chunkIndex) {
            text.clear();
            valued.forEachRow(cut, chunkIndex, this::encodeRow);
        }

        @Override
        public void writeBlock() throws IOException {
            output.write(text.getArray(), 0, text.getLength());
        }

        private void encodeRow() {
            accountIds.writeFields(valued.getAccountIndex(), text);
            instrumentFields.writeFields(valued.getInstrumentIndex(), text);
            encodeField(valued.getQuantity());
            encodeField(valued.getCash());
            encodeField(valued.findMark());
            encodeField(valued.findProfit());
            accountFields.writeFields(valued.getAccountIndex(), text);
            multipliers.writeFields(valued.getInstrumentIndex(), text);
            text.writeByte('\n');
        }

        private void encodeField(@Nullable MutableDecimal value) {
            text.writeByte(',');
            if (value != null) {
                value.writeText(text);
            }
        }
    }
}
