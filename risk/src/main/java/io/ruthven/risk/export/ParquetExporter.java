package io.ruthven.risk.export;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of a cut as Parquet, with the columns of the CSV export. A Parquet column has one scale, whereas each
 * instrument has its own, so a first pass finds the narrowest decimal type that holds every value exactly.
 */
public final class ParquetExporter {
    /** Each row group repeats the dictionary of symbols, but is also the unit of parallelism. */
    private static final int CHUNKS_PER_ROW_GROUP = 4;

    private final Cut cut;
    private final Valuation valuation;
    private final DictionaryEncoder.Texts symbols;
    private final DictionaryEncoder.Texts currencies;

    private ParquetExporter(Cut cut) {
        this.cut = cut;
        valuation = new Valuation(cut);
        symbols = DictionaryEncoder.Texts.of(valuation.getInstruments(), Instrument::symbol);
        currencies = DictionaryEncoder.Texts.of(valuation.getInstruments(), Instrument::currency);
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
        int groupCount = (cut.getChunkCount() + CHUNKS_PER_ROW_GROUP - 1) / CHUNKS_PER_ROW_GROUP;
        OrderedPipeline.processBlocks(groupCount, () -> new RowGroupEncoder(columns, writer));
        writer.writeFooter();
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
        private final ValuedRow valued = new ValuedRow(valuation);
        private ColumnWidths chunkWidths = new ColumnWidths();

        WidthScanner(ColumnWidths totalWidths) {
            this.totalWidths = totalWidths;
        }

        @Override
        public void encodeBlock(int chunkIndex) {
            chunkWidths = new ColumnWidths();
            valued.forEachRow(cut, chunkIndex, () -> chunkWidths.includeRow(valued));
        }

        @Override
        public void writeBlock() {
            totalWidths.includeWidths(chunkWidths);
        }
    }

    private final class RowGroupEncoder implements OrderedPipeline.BlockEncoder {
        private final ParquetWriter writer;
        private final ValuedRow valued = new ValuedRow(valuation);
        private final NumberEncoder accountId;
        private final NumberEncoder instrumentId;
        private final DictionaryEncoder symbol;
        private final DictionaryEncoder currency;
        private final NumberEncoder quantity;
        private final NumberEncoder cash;
        private final NumberEncoder mark;
        private final NumberEncoder profit;
        private final List<ColumnEncoder> encoders;
        private int rowCount;

        RowGroupEncoder(List<ParquetColumn> columns, ParquetWriter writer) {
            this.writer = writer;
            accountId = new NumberEncoder(columns.get(0));
            instrumentId = new NumberEncoder(columns.get(1));
            symbol = new DictionaryEncoder(columns.get(2), symbols);
            currency = new DictionaryEncoder(columns.get(3), currencies);
            quantity = new NumberEncoder(columns.get(4));
            cash = new NumberEncoder(columns.get(5));
            mark = new NumberEncoder(columns.get(6));
            profit = new NumberEncoder(columns.get(7));
            encoders = List.of(accountId, instrumentId, symbol, currency, quantity, cash, mark, profit);
        }

        @Override
        public void encodeBlock(int groupIndex) {
            encoders.forEach(ColumnEncoder::startRowGroup);
            rowCount = 0;
            int endIndex = Math.min(cut.getChunkCount(), (groupIndex + 1) * CHUNKS_PER_ROW_GROUP);
            for (int chunkIndex = groupIndex * CHUNKS_PER_ROW_GROUP; chunkIndex < endIndex; chunkIndex++) {
                int chunkRowCount = valued.forEachRow(cut, chunkIndex, this::encodeRow);
                encoders.forEach(encoder -> encoder.finishDataPage(chunkRowCount));
                rowCount += chunkRowCount;
            }
            symbol.finishDictionary();
            currency.finishDictionary();
        }

        @Override
        public void writeBlock() throws IOException {
            writer.writeRowGroup(rowCount, encoders);
        }

        private void encodeRow() {
            accountId.addId(valued.getAccountId());
            instrumentId.addId(valued.getInstrumentId());
            symbol.addInstrument(valued.getInstrumentIndex());
            currency.addInstrument(valued.getInstrumentIndex());
            quantity.addDecimal(valued.getQuantity());
            cash.addDecimal(valued.getCash());
            mark.addDecimal(valued.findMark());
            profit.addDecimal(valued.findProfit());
        }
    }
}
