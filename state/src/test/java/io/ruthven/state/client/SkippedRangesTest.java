package io.ruthven.state.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SkippedRangesTest {
    @ParameterizedTest
    @ValueSource(ints = {2, 7, 3000})
    void retainsExactlyTheUndiscardedRangesWhileGrowingAndShrinking(int windowCount) {
        SkippedRanges ranges = new SkippedRanges();
        for (long start = 0; start < 50_000; start += 10) {
            ranges.addRange(start, start + 2);
            ranges.discardRangesBefore(start - 10L * windowCount + 2);
        }
        assertThat(ranges.getCount()).isEqualTo(windowCount);

        ranges.discardRangesBefore(49_981);

        assertThat(LongStream.range(0, 50_010).filter(ranges::containsSequence))
                .containsExactly(49_980L, 49_981L, 49_990L, 49_991L);
    }
}
