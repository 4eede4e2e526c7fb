package io.ruthven.protocol.command;

import io.ruthven.protocol.number.Decimals;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The effect of any number of splits on a price: {@code oldUnits} have become {@code newUnits}. */
public record UnitRatio(BigDecimal oldUnits, BigDecimal newUnits) {
    public static final UnitRatio IDENTITY = new UnitRatio(BigDecimal.ONE, BigDecimal.ONE);

    /** The scale of the mark column in Arrow. */
    private static final int MIN_ROUNDED_SCALE = 10;

    /** The decimals that a rounded mark has beyond the original, from which {@link #restoreMark} recovers that. */
    private static final int GUARD_DIGIT_COUNT = 6;

    private static final MathContext MAX_PRECISION = new MathContext(18, RoundingMode.HALF_EVEN);

    public UnitRatio withSplit(Split split) {
        return new UnitRatio(
                oldUnits.multiply(BigDecimal.valueOf(split.denominator())),
                newUnits.multiply(BigDecimal.valueOf(split.numerator())));
    }

    /** Returns {@code mark} in the new units, or nothing if no mark has exactly that value. */
    public Optional<Mark> convertExactly(Mark mark) {
        if (oldUnits.compareTo(newUnits) == 0) {
            return Optional.of(mark);
        }
        return createMark(mark, () -> mark.price().multiply(oldUnits).divide(newUnits));
    }

    /** Returns {@code mark} in the new units, rounded if it has no exact value, or nothing if it exceeds a mark's range. */
    public Optional<Mark> convertMark(Mark mark) {
        int scale = Math.max(MIN_ROUNDED_SCALE, mark.price().scale() + GUARD_DIGIT_COUNT);
        return convertExactly(mark).or(() -> convertAtScale(mark, Math.min(scale, Decimals.MAX_SCALE)));
    }

    /** Inverts {@link #convertMark}: returns the mark with the fewest decimals that converts to {@code converted}. */
    public Optional<Mark> restoreMark(Mark converted) {
        UnitRatio inverse = new UnitRatio(/* oldUnits= */ newUnits, /* newUnits= */ oldUnits);
        return IntStream.rangeClosed(0, Decimals.MAX_SCALE)
                .mapToObj(scale -> inverse.convertAtScale(converted, scale))
                .flatMap(Optional::stream)
                .filter(candidate -> convertMark(candidate).equals(Optional.of(converted)))
                .findFirst()
                .or(() -> inverse.convertMark(converted));
    }

    private Optional<Mark> convertAtScale(Mark mark, int scale) {
        return createMark(
                mark,
                () -> mark.price()
                        .multiply(oldUnits)
                        .divide(newUnits, scale, RoundingMode.HALF_EVEN)
                        .round(MAX_PRECISION));
    }

    private static Optional<Mark> createMark(Mark original, Supplier<BigDecimal> price) {
        try {
            return Optional.of(new Mark(original.instrumentId(), price.get()));
        } catch (ArithmeticException | InvalidCommandException e) {
            return Optional.empty(); // The quotient does not terminate, or has too many digits for a mark.
        }
    }
}
