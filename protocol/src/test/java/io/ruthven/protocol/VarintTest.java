package io.ruthven.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class VarintTest {
    @Property(seed = "1", tries = 5000)
    void decodesEveryLengthWhateverFollows(
            @ForAll long bits, @ForAll @IntRange(max = 63) int shift, @ForAll long next) {
        long value = (bits | Long.MIN_VALUE) >>> shift;
        ByteReader reader = new ByteReader(
                new ByteWriter().writeVarLong(value).writeLong(next).toByteArray());

        assertThat(reader.readVarLong()).isEqualTo(value);
        assertThat(reader.readLong()).isEqualTo(next);
    }

    @Property(seed = "2", tries = 20_000)
    void acceptsOnlyTheShortestEncodingWithinTheLimit(
            @ForAll @Size(12) byte[] bytes, @ForAll @IntRange(max = 12) int limit) {
        ByteReader reader = new ByteReader(bytes, 0, limit);
        try {
            byte[] shortest =
                    new ByteWriter().writeVarLong(reader.readVarLong()).toByteArray();
            assertThat(Arrays.copyOf(bytes, reader.getOffset()))
                    .isEqualTo(shortest)
                    .hasSizeLessThanOrEqualTo(limit);
        } catch (MalformedDataException e) {
            assertThatThrownBy(new ByteReader(Arrays.copyOf(bytes, Math.min(limit, 7)))::readVarLong)
                    .isInstanceOf(MalformedDataException.class);
        }
    }
}
