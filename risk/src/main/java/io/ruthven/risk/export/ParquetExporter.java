package io.ruthven.risk.export;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowBatch;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of a cut as Parquet, with the columns of the CSV export. A Parquet column has one scale, whereas each
 * instrument has its own, so a first pass finds the narrowest decimal type that holds every value exactly.
 */
public final class ParquetExporter {
    private final Cut cut;
    private final Valuation valuation;
    private final byte[][] symbols;
    private final byte[][] currencies;

    private ParquetExporter(Cut cut) {
        this.cut = cut;
        valuation = new Valuation(cut);
        symbols = encodeTexts(valuation, Instrument::symbol);
        currencies = encodeTexts(valuation, Instrument::currency);
    }

    public static void exportCut(Cut cut, OutputStream output) throws IOException {
        new ParquetExporter(cut).writeFile(output);
    }

    private void writeFile(OutputStream output) throws IOException {
        ColumnWidths widths = new ColumnWidths();
        OrderedPipeline.processBlocks(cut.getChunkCount(), () -> new WidthScanner(widths));
        List<ParquetColumn> columns = List.of(
                ParquetColumn.ofRequired("account_id", ParquetColumn.Type.INT32),
                ParquetColumn.ofRequired("instrument_id", ParquetColumn.Type.INT32),
                ParquetColumn.ofRequired("symbol", ParquetColumn.Type.STRING),
                ParquetColumn.ofRequired("currency", ParquetColumn.Type.STRING),
                widths.quantity.toColumn("quantity", false),
                widths.cash.toColumn("cash", false),
                widths.mark.toColumn("mark", true),
                widths.profit.toColumn("profit", true));
        ParquetWriter writer = new ParquetWriter(output, columns);
        OrderedPipeline.processBlocks(cut.getChunkCount(), () -> new RowGroupEncoder(columns, writer));
        writer.writeFooter();
    }

    private static byte[][] encodeTexts(Valuation valuation, Function<Instrument, String> field) {
        return valuation.getInstruments().stream()
                .map(instrument -> field.apply(instrument).getBytes(StandardCharsets.UTF_8))
                .toArray(byte[][]::new);
    }

    /** The most digits on each side of the decimal point in a set of values. */
    private static final class Width {
        private int integerDigitCount;
        private int scale;

        void includeValue(@Nullable MutableDecimal value) {
            if (value != null) {
                includeDigits(value.countIntegerDigits(), value.getScale());
            }
        }

        void includeWidth(Width other) {
            includeDigits(other.integerDigitCount, other.scale);
        }

        ParquetColumn toColumn(String name, boolean isOptional) {
            return ParquetColumn.ofDecimal(name, integerDigitCount, scale, isOptional);
        }

        private void includeDigits(int otherIntegerDigitCount, int otherScale) {
            integerDigitCount = Math.max(integerDigitCount, otherIntegerDigitCount);
            scale = Math.max(scale, otherScale);
        }
    }

    private record ColumnWidths(Width quantity, Width cash, Width mark, Width profit) {
        ColumnWidths() {
            this(new Width(), new Width(), new Width(), new Width());
        }

        void includeRow(ValuedRow row) {
            quantity.includeValue(row.getQuantity());
            cash.includeValue(row.getCash());
            mark.includeValue(row.findMark());
            profit.includeValue(row.findProfit());
        }

        void includeWidths(ColumnWidths other) {
            quantity.includeWidth(other.quantity);
            cash.includeWidth(other.cash);
            mark.includeWidth(other.mark);
            profit.includeWidth(other.profit);
        }
    }

    private final class WidthScanner implements OrderedPipeline.BlockEncoder {
        private final ColumnWidths totalWidths;
        private final RowBatch rows = new RowBatch();
        private ColumnWidths chunkWidths = new ColumnWidths();

        WidthScanner(ColumnWidths totalWidths) {
            this.totalWidths = totalWidths;
        }

        @Override
        public void encodeBlock(int chunkIndex) {
            ValuedRow valued = new ValuedRow(valuation);
            chunkWidths = new ColumnWidths();
            cut.decodeChunk(chunkIndex, rows);
            for (int row = 0; row < rows.getRowCount(); row++) {
                valued.loadRow(rows, row);
                chunkWidths.includeRow(valued);
            }
        }

        @Override
        public void writeBlock() {
            totalWidths.includeWidths(chunkWidths);
        }
    }

    private final class RowGroupEncoder implements OrderedPipeline.BlockEncoder {
        private final ParquetWriter writer;
        private final ParquetPage[] pages;
        private final RowBatch rows = new RowBatch();

        RowGroupEncoder(List<ParquetColumn> columns, ParquetWriter writer) {
            this.writer = writer;
            pages = columns.stream().map(ParquetPage::new).toArray(ParquetPage[]::new);
        }

        @Override
        public void encodeBlock(int chunkIndex) {
            ValuedRow valued = new ValuedRow(valuation);
            cut.decodeChunk(chunkIndex, rows);
            for (ParquetPage page : pages) {
                page.clear();
            }
            for (int row = 0; row < rows.getRowCount(); row++) {
                encodeRow(valued, row);
            }
        }

        @Override
        public void writeBlock() throws IOException {
            writer.writeRowGroup(rows.getRowCount(), List.of(pages));
        }

        private void encodeRow(ValuedRow valued, int row) {
            valued.loadRow(rows, row);
            pages[0].addInt(rows.getAccountId(row));
            pages[1].addInt(rows.getInstrumentId(row));
            pages[2].addString(symbols[valued.getInstrumentIndex()]);
            pages[3].addString(currencies[valued.getInstrumentIndex()]);
            pages[4].addDecimal(valued.getQuantity());
            pages[5].addDecimal(valued.getCash());
            pages[6].addDecimal(valued.findMark());
            pages[7].addDecimal(valued.findProfit());
        }
    }
}
