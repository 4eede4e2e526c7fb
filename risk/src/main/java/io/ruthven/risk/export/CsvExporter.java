package io.ruthven.risk.export;

import io.ruthven.csv.CsvOutput;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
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
    private final ByteWriter instrumentFields = new ByteWriter();
    private final int[] instrumentOffsets;

    private CsvExporter(Cut cut, OutputStream output) {
        this.cut = cut;
        this.output = output;
        valuation = new Valuation(cut);
        instrumentOffsets = new int[valuation.getInstruments().size() + 1];
        for (int index = 1; index < instrumentOffsets.length; index++) {
            byte[] fields = formatInstrument(valuation.getInstruments().get(index - 1));
            instrumentOffsets[index] =
                    instrumentFields.writeRaw(fields, 0, fields.length).getLength();
        }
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
            MutableDecimal.writeText(text, valued.getAccountId(), 0);
            int start = instrumentOffsets[valued.getInstrumentIndex()];
            text.writeRaw(
                    instrumentFields.getArray(), start, instrumentOffsets[valued.getInstrumentIndex() + 1] - start);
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
