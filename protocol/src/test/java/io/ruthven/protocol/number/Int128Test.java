package io.ruthven.protocol.number;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class Int128Test {
    @Property(seed = "1")
    void addExactAgreesWithBigInteger(
            @ForAll long leftHigh, @ForAll long leftLow, @ForAll long rightHigh, @ForAll long rightLow) {
        Int128 left = new Int128(leftHigh, leftLow);
        Int128 right = new Int128(rightHigh, rightLow);
        BigInteger expected = left.toBigInteger().add(right.toBigInteger());
        if (expected.bitLength() < 128) {
            assertThat(left.addExact(right)).isEqualTo(Int128.valueOf(expected));
        } else {
            assertThatThrownBy(() -> left.addExact(right)).isInstanceOf(ArithmeticException.class);
        }
    }

    @Property(seed = "2")
    void convertsAndEncodesWithoutLoss(@ForAll long high, @ForAll long low) {
        Int128 value = new Int128(high, low);
        ByteWriter writer = new ByteWriter();
        Decimals.writeInt128(writer, value);

        assertThat(value.toBigInteger())
                .isEqualTo(BigInteger.valueOf(high).shiftLeft(64).add(new BigInteger(Long.toUnsignedString(low))));
        assertThat(Decimals.readInt128(new ByteReader(writer.toByteArray()))).isEqualTo(value);
    }

    @Test
    void formatsWithoutExponentOrTrailingZeros() {
        assertThat(Stream.of("1E+3", "1.500", "0.000", "-1E-9", "100.0")
                        .map(BigDecimal::new)
                        .map(Decimals::formatDecimal))
                .containsExactly("1000", "1.5", "0", "-0.000000001", "100");
    }
}
