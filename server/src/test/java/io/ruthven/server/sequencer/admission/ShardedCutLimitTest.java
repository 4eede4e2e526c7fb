package io.ruthven.server.sequencer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.cut.CutRoot;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ShardedCutLimitTest {
    @Test
    void cutCountsForOneMinute() {
        List<CutInfo> cuts = List.of(createCut(0), createCut(30_000_000));

        assertThat(ShardedCutLimit.isReached(cuts, 59_999_999, 2)).isTrue();
        assertThat(ShardedCutLimit.isReached(cuts, 59_999_999, 3)).isFalse();
        assertThat(ShardedCutLimit.isReached(cuts, 60_000_000, 2)).isFalse();
    }

    @Test
    void cutWithATimeFarInTheFutureBlocksNothing() {
        assertThat(ShardedCutLimit.isReached(List.of(createCut(3_600_000_000L)), 0, 1))
                .isFalse();
    }

    private static CutInfo createCut(long timestampMicros) {
        return new CutInfo(1, new UUID(0, 0), "cut", timestampMicros, CutRoot.FORMAT_VERSION, "", null, 0, "");
    }
}
