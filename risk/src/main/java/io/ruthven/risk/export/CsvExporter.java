package io.ruthven.risk.export;

import io.ruthven.csv.CsvOutput;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowBatch;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Writes the rows of a cut as RFC 4180 CSV in UTF-8 with LF line ends. Text is formatted once per instrument. */
public final class CsvExporter {
    private static final String HEADER = "account_id,instrument_id,symbol,currency,quantity,cash,mark,profit\n";

    private final Cut cut;
    private final OutputStream output;
    private final Valuation valuation;
    private final byte[][] instrumentFields;

    private CsvExporter(Cut cut, OutputStream output) {
        this.cut = cut;
        this.output = output;
        valuation = new Valuation(cut);
        instrumentFields = valuation.getInstruments().stream()
                .map(CsvExporter::formatInstrument)
                .toArray(byte[][]::new);
    }

    public static void exportCut(Cut cut, OutputStream output) throws IOException {
        CsvExporter exporter = new CsvExporter(cut, output);
        output.write(HEADER.getBytes(StandardCharsets.UTF_8));
        OrderedPipeline.processBlocks(cut.getChunkCount(), () -> exporter.new ChunkEncoder());
    }

    private static byte[] formatInstrument(Instrument instrument) {
        return String.join(
                        ",",
                        "",
                        Integer.toString(instrument.id()),
                        formatText(instrument.symbol()),
                        formatText(instrument.currency()))
                .getBytes(StandardCharsets.UTF_8);
    }

    private static String formatText(String text) {
        String escaped = CsvOutput.escapeFormula(text);
        boolean needsQuotes =
                escaped.contains(",") || escaped.contains("\"") || escaped.contains("\n") || escaped.contains("\r");
        return needsQuotes ? '"' + escaped.replace("\"", "\"\"") + '"' : escaped;
    }

    private final class ChunkEncoder implements OrderedPipeline.BlockEncoder {
        private final RowBatch rows = new RowBatch();
        private final ByteWriter text = new ByteWriter();

        @Override
        public void encodeBlock(int chunkIndex) {
            ValuedRow valued = new ValuedRow(valuation);
            cut.decodeChunk(chunkIndex, rows);
            text.clear();
            for (int row = 0; row < rows.getRowCount(); row++) {
                encodeRow(valued, row);
            }
        }

        @Override
        public void writeBlock() throws IOException {
            output.write(text.getArray(), 0, text.getLength());
        }

        private void encodeRow(ValuedRow valued, int row) {
            valued.loadRow(rows, row);
            MutableDecimal.writeText(text, rows.getAccountId(row), 0);
            byte[] instrument = instrumentFields[valued.getInstrumentIndex()];
            text.writeRaw(instrument, 0, instrument.length);
            encodeField(valued.getQuantity());
            encodeField(valued.getCash());
            encodeField(valued.findMark());
            encodeField(valued.findProfit());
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
