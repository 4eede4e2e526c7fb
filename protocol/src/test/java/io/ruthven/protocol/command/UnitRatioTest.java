package io.ruthven.protocol.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class UnitRatioTest {
    @Test
    void restoresEveryConvertedMark() {
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < 20_000; index++) {
            UnitRatio ratio = new UnitRatio(
                    BigDecimal.valueOf(random.nextInt(1, 200)), BigDecimal.valueOf(random.nextInt(1, 200)));
            Mark mark =
                    new Mark(1, BigDecimal.valueOf(random.nextLong(-1_000_000_000, 1_000_000_000), random.nextInt(13)));
            Mark converted = ratio.convertMark(mark).orElseThrow();
            assertThat(ratio.restoreMark(converted)).as("%s", ratio).contains(mark);
        }
    }
}
