package io.ruthven.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.number.Int128;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class MutableDecimalTest {
    @Property(seed = "1", tries = 30_000)
    void multiplyAddAndTextEqualBigDecimal(
            @ForAll("generateDecimals") BigDecimal left,
            @ForAll("generateDecimals") BigDecimal right,
            @ForAll("generateDecimals") BigDecimal addend) {
        BigDecimal expected = Decimals.normalize(left.multiply(right).add(addend));
        MutableDecimal actual = toMutable(addend);
        ByteWriter text = new ByteWriter(0);

        actual.setMultiplyAdd(toMutable(left), toMutable(right), actual);
        actual.writeText(text);

        assertThat(actual.toBigDecimal()).isEqualTo(expected);
        assertThat(actual.countIntegerDigits()).isEqualTo(expected.precision() - expected.scale());
        assertThat(new String(text.toByteArray(), StandardCharsets.US_ASCII)).isEqualTo(expected.toPlainString());
    }

    @Provide
    Arbitrary<BigDecimal> generateDecimals() {
        Arbitrary<Integer> exponents = Arbitraries.integers().between(0, 18);
        return Combinators.combine(Arbitraries.longs(), exponents, exponents)
                .as((unscaled, scale, zeroCount) ->
                        BigDecimal.valueOf(unscaled, scale).setScale(scale + zeroCount));
    }

    private static MutableDecimal toMutable(BigDecimal value) {
        Int128 unscaled = Int128.valueOf(value.unscaledValue());
        MutableDecimal decimal = new MutableDecimal();
        decimal.setValue(unscaled.high(), unscaled.low(), value.scale());
        return decimal;
    }
}
