package io.ruthven.loadgen.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class PositionLogTest {
    @Property(seed = "1", tries = 100)
    void returnsEveryAppendedPosition(@ForAll long seed, @ForAll @IntRange(min = 1, max = 3000) int meanRunLength) {
        SplittableRandom random = new SplittableRandom(seed);
        long[] expected = LongStream.iterate(
                        1L << 33,
                        position -> position + (random.nextInt(meanRunLength) == 0 ? random.nextInt(-500, 100_000) : 1))
                .limit(random.nextInt(5000))
                .toArray();
        PositionLog log = new PositionLog();

        LongStream.of(expected).forEach(log::appendPosition);

        assertThat(LongStream.range(0, expected.length).map(log::getPosition).toArray())
                .isEqualTo(expected);
    }
}
