package io.ruthven.risk.valuation;

import io.ruthven.protocol.command.Instrument;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;

/** What the integers of a row are worth, for each index in a list of instruments. A missing price counts as zero. Immutable. */
public final class UnitValues {
    final ExactFactors quantityValues;
    final ExactFactors cashValues;

    public UnitValues(List<Instrument> instruments, Prices prices) {
        quantityValues = computeFactors(instruments, prices::getQuantityValue);
        cashValues = computeFactors(instruments, prices::getCashValue);
    }

    /** Like {@link #getCashWord}, returns an opaque value for {@link RowSums}. */
    public long getQuantityWord(int instrument) {
        return quantityValues.getCompact(instrument);
    }

    public long getCashWord(int instrument) {
        return cashValues.getCompact(instrument);
    }

    private static ExactFactors computeFactors(List<Instrument> instruments, Function<Instrument, BigDecimal> factor) {
        return new ExactFactors(instruments.parallelStream().map(factor).toArray(BigDecimal[]::new));
    }
}
