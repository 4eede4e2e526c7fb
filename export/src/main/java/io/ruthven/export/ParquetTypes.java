package io.ruthven.export;

import io.ruthven.export.ExportColumn.Amount;
import io.ruthven.export.ExportColumn.InstrumentDecimal;
import io.ruthven.export.ExportColumn.RowDecimal;
import io.ruthven.export.ExportColumn.Term;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.protocol.number.Decimals;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the Parquet types of the decimal columns. A query over several files converts them to the first one's types, so
 * a column has its standard type unless a value needs a wider one.
 */
final class ParquetTypes {
    private static final int QUANTITY_SCALE = 9;

    /** A published amount with more than 18 decimals keeps at least this many integer digits, or else becomes text. */
    private static final int MIN_INTEGER_DIGIT_COUNT = 12;

    private final Valuation valuation;
    private final boolean usesText;
    private final Map<Amount, Width> widthsByAmount = new EnumMap<>(Amount.class);

    private ParquetTypes(Valuation valuation, boolean usesText) {
        this.valuation = valuation;
        this.usesText = usesText;
        Stream.of(Amount.values()).forEach(amount -> widthsByAmount.put(amount, new Width()));
        if (valuation.getInstruments().stream().anyMatch(instrument -> instrument.quantityScale() > QUANTITY_SCALE)) {
            getWidth(Amount.QUANTITY).includeDigits(0, Decimals.MAX_SCALE);
        }
    }

    private ParquetTypes(ParquetTypes original) {
        valuation = original.valuation;
        usesText = original.usesText;
        original.widthsByAmount.forEach((amount, width) -> widthsByAmount
                .computeIfAbsent(amount, absent -> new Width())
                .includeDigits(width.integerDigitCount, width.scale));
    }

    /** Returns the standard types, which {@link #widenForRows} completes. */
    static ParquetTypes createStandardTypes(Valuation valuation) {
        return new ParquetTypes(valuation, false);
    }

    /** Returns types that also hold every value of {@code rows}, after one pass over them. */
    ParquetTypes widenForRows(RowSource rows, List<ExportColumn> columns, int encoderCount) throws IOException {
        ParquetTypes types = new ParquetTypes(this);
        Amount[] amounts = columns.stream()
                .filter(RowDecimal.class::isInstance)
                .map(column -> ((RowDecimal) column).amount())
                .toArray(Amount[]::new);
        rows.processBlocks(RowCodec.CHUNK_ROW_COUNT, false, encoderCount, () -> types.new WidthScanner(amounts));
        return types;
    }

    /** Returns types that follow from the reference data alone, and so are equal in all slices of a cut. */
    static ParquetTypes deriveFromInstruments(Valuation valuation, boolean usesText) {
        ParquetTypes types = new ParquetTypes(valuation, usesText);
        MutableDecimal unitValue = new MutableDecimal();
        for (int index = 0; index < valuation.getInstruments().size(); index++) {
            Instrument instrument = valuation.getInstruments().get(index);
            int valueScale = valuation.unitValues.loadValue(index, unitValue)
                    ? instrument.quantityScale() + unitValue.getScale()
                    : 0;
            types.getWidth(Amount.CASH).includeDigits(MIN_INTEGER_DIGIT_COUNT, instrument.getCashScale());
            types.getWidth(Amount.MARKET_VALUE).includeDigits(MIN_INTEGER_DIGIT_COUNT, valueScale);
            types.getWidth(Amount.PROFIT)
                    .includeDigits(MIN_INTEGER_DIGIT_COUNT, Math.max(valueScale, instrument.getCashScale()));
        }
        return types;
    }

    ParquetColumn selectType(RowDecimal column) {
        boolean isOptional = column.amount() == Amount.PROFIT || column.amount() == Amount.MARKET_VALUE;
        return selectType(column.name(), column.amount() == Amount.QUANTITY, isOptional, getWidth(column.amount()));
    }

    ParquetColumn selectType(InstrumentDecimal column) {
        DecimalArray decimals = valuation.getTerms(column.term());
        MutableDecimal value = new MutableDecimal();
        Width width = new Width();
        for (int index = 0; index < valuation.getInstruments().size(); index++) {
            width.includeValue(decimals.loadValue(index, value) ? value : null);
        }
        return selectType(column.name(), column.term() == Term.MULTIPLIER, column.term() == Term.MARK, width);
    }

    /** A standard type has the 19 integer digits of a 64-bit number, and stays below 38 so that Arrow can add two columns. */
    private ParquetColumn selectType(String name, boolean isCount, boolean isOptional, Width width) {
        if (usesText) {
            return new ParquetColumn(name, ParquetColumn.Type.STRING, 0, 0, isOptional);
        }
        ParquetColumn standardColumn = isCount
                ? ParquetColumn.ofDecimal(name, 28, QUANTITY_SCALE, isOptional)
                : ParquetColumn.ofDecimal(name, 37, 18, isOptional);
        return standardColumn.widenFor(width.integerDigitCount, width.scale);
    }

    private Width getWidth(Amount amount) {
        return Objects.requireNonNull(widthsByAmount.get(amount));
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

        void includeDigits(int otherIntegerDigitCount, int otherScale) {
            integerDigitCount = Math.max(integerDigitCount, otherIntegerDigitCount);
            scale = Math.max(scale, otherScale);
        }
    }

    private final class WidthScanner implements RowSource.Encoder {
        private final Amount[] amounts;
        private final ValuedRow valued = new ValuedRow(valuation);
        private final Width[] widths;

        WidthScanner(Amount[] amounts) {
            this.amounts = amounts;
            widths = Stream.generate(Width::new).limit(amounts.length).toArray(Width[]::new);
        }

        @Override
        public void encodeBlock(RowBlock block) {
            valued.forEachRow(block, 0, this::scanRow);
        }

        @Override
        public void writeBlock() {
            for (int index = 0; index < amounts.length; index++) {
                getWidth(amounts[index]).includeDigits(widths[index].integerDigitCount, widths[index].scale);
            }
        }

        private void scanRow() {
            for (int index = 0; index < amounts.length; index++) {
                widths[index].includeValue(valued.findAmount(amounts[index]));
            }
        }
    }
}
