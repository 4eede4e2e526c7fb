package io.ruthven.export;

import io.ruthven.export.DictionaryEncoder.Values;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.number.Decimals;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of a cut as Parquet, with the columns of the CSV export. A query over several files converts them to
 * the first one's types, so the types are fixed, and that of quantities follows from the reference data. A first pass finds the rare values that need a wider one.
 */
public final class ParquetExporter {
    /** Each row group repeats the dictionaries, but is also the unit of parallelism. */
    private static final int CHUNKS_PER_ROW_GROUP = 4;

    // Each has the 19 integer digits of a 64-bit number, and stays below 38 digits so that Arrow can add two columns.
    private static final ParquetColumn QUANTITY = ParquetColumn.ofDecimal("quantity", 28, 9, false);
    private static final ParquetColumn MULTIPLIER = ParquetColumn.ofDecimal("multiplier", 28, 9, false);
    private static final ParquetColumn CASH = ParquetColumn.ofDecimal("cash", 37, 18, false);
    private static final ParquetColumn MARK = ParquetColumn.ofDecimal("mark", 37, 18, true);
    private static final ParquetColumn PROFIT = ParquetColumn.ofDecimal("profit", 37, 18, true);

    private final Cut cut;
    private final Valuation valuation;
    private final ColumnWidths widths = new ColumnWidths();
    private final Values accountIds;
    private final Values accountNames;
    private final Values desks;
    private final Values instrumentIds;
    private final Values symbols;
    private final Values currencies;
    private final Values marks;
    private final Values multipliers;

    private ParquetExporter(Cut cut) {
        this.cut = cut;
        valuation = new Valuation(cut);
        valuation
                .getInstruments()
                .forEach(instrument -> widths.quantity.includeDigits(
                        0, instrument.quantityScale() > QUANTITY.scale() ? Decimals.MAX_SCALE : 0));
        accountIds = Values.ofIds("account_id", valuation.getAccounts(), Account::id);
        accountNames = Values.ofTexts("account_name", valuation.getAccounts(), Account::name);
        desks = Values.ofTexts("desk", valuation.getAccounts(), Account::desk);
        instrumentIds = Values.ofIds("instrument_id", valuation.getInstruments(), Instrument::id);
        symbols = Values.ofTexts("symbol", valuation.getInstruments(), Instrument::symbol);
        currencies = Values.ofTexts("currency", valuation.getInstruments(), Instrument::currency);
        marks = encodeInstrumentDecimals(MARK, valuation.marks);
        multipliers = encodeInstrumentDecimals(MULTIPLIER, valuation.multipliers);
    }

    public static void exportCut(Cut cut, OutputStream output) throws IOException {
        new ParquetExporter(cut).writeFile(output);
    }

    private void writeFile(OutputStream output) throws IOException {
        OrderedPipeline.processBlocks(cut.getChunkCount(), () -> new WidthScanner(widths));
        ParquetWriter writer = new ParquetWriter(output);
        int groupCount = (cut.getChunkCount() + CHUNKS_PER_ROW_GROUP - 1) / CHUNKS_PER_ROW_GROUP;
        OrderedPipeline.processBlocks(groupCount, () -> new RowGroupEncoder(writer));
        writer.writeFooter(new RowGroupEncoder(writer).listColumns());
    }

    private Values encodeInstrumentDecimals(ParquetColumn standardColumn, DecimalArray decimals) {
        int instrumentCount = valuation.getInstruments().size();
        MutableDecimal value = new MutableDecimal();
        Width width = new Width();
        for (int index = 0; index < instrumentCount; index++) {
            width.includeValue(decimals.loadValue(index, value) ? value : null);
        }
        ParquetColumn column = width.widenColumn(standardColumn);
        return Values.of(column, instrumentCount, (writer, index) -> {
            if (decimals.loadValue(index, value)) {
                column.writeDecimal(value, writer);
            }
        });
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

        ParquetColumn widenColumn(ParquetColumn standardColumn) {
            return standardColumn.widenFor(integerDigitCount, scale);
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
        private final DictionaryEncoder accountId = new DictionaryEncoder(accountIds);
        private final DictionaryEncoder instrumentId = new DictionaryEncoder(instrumentIds);
        private final DictionaryEncoder symbol = new DictionaryEncoder(symbols);
        private final DictionaryEncoder currency = new DictionaryEncoder(currencies);
        private final DecimalEncoder quantity = new DecimalEncoder(widths.quantity.widenColumn(QUANTITY));
        private final DecimalEncoder cash = new DecimalEncoder(widths.cash.widenColumn(CASH));
        private final DictionaryEncoder mark = new DictionaryEncoder(marks);
        private final DecimalEncoder profit = new DecimalEncoder(widths.profit.widenColumn(PROFIT));
        private final DictionaryEncoder accountName = new DictionaryEncoder(accountNames);
        private final DictionaryEncoder desk = new DictionaryEncoder(desks);
        private final DictionaryEncoder multiplier = new DictionaryEncoder(multipliers);
        private final List<ColumnEncoder> encoders = List.of(
                accountId, instrumentId, symbol, currency, quantity, cash, mark, profit, accountName, desk, multiplier);
        private int rowCount;

        RowGroupEncoder(ParquetWriter writer) {
            this.writer = writer;
        }

        List<ParquetColumn> listColumns() {
            return encoders.stream().map(encoder -> encoder.column).toList();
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
            encoders.forEach(ColumnEncoder::finishRowGroup);
        }

        @Override
        public void writeBlock() throws IOException {
            writer.writeRowGroup(rowCount, encoders);
        }

        private void encodeRow() {
            int account = valued.getAccountIndex();
            accountId.addValueOf(account);
            accountName.addValueOf(account);
            desk.addValueOf(account);
            int instrument = valued.getInstrumentIndex();
            instrumentId.addValueOf(instrument);
            symbol.addValueOf(instrument);
            currency.addValueOf(instrument);
            mark.addValueOf(instrument);
            multiplier.addValueOf(instrument);
            quantity.addDecimal(valued.getQuantity());
            cash.addDecimal(valued.getCash());

            profit.addDecimal(valued.findProfit());
        }
    }
}
