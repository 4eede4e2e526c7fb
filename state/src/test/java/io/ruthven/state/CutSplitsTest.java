package io.ruthven.state;

import static io.ruthven.state.Commands.DATE;
import static io.ruthven.state.Commands.OPTION;
import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.SplitEntry;
import java.math.BigDecimal;
import org.junit.jupiter.api.Test;

class CutSplitsTest {
    private final StateFixture state = new StateFixture();

    @Test
    void cutHasLiveAndRetiredSplitsButNoReversedOne() {
        long retiredPosition = state.requireApplied(new Split(createBackOfficeId(0, "retired"), OPTION, 1, 5, "split"));
        state.requireApplied(new Expiry(createBackOfficeId(0, "expiry"), OPTION, BigDecimal.ZERO, "worthless"));
        state.closeDatesBefore(1);
        state.requireApplied(new Split(createBackOfficeId(1, "reversed"), STOCK, 2, 1, "split"));
        state.requireApplied(
                new Reversal(createBackOfficeId(1, "reversal"), createBackOfficeId(1, "reversed"), "wrong ratio"));
        long livePosition = state.requireApplied(new Split(createBackOfficeId(1, "live"), STOCK, 3, 1, "split"));
        state.requireApplied(new Retirement(createBackOfficeId(1, "retirement"), OPTION, true, "delisted"));

        long position = state.requireApplied(new CreateCut("splits", "", CutRoot.FORMAT_VERSION));

        assertThat(state.cuts.get(position).decodeSplits())
                .containsExactly(
                        new SplitEntry(STOCK, DATE.plusDays(1), 3, 1, livePosition, ""),
                        new SplitEntry(OPTION, DATE, 1, 5, retiredPosition, "OPTION"));
        assertThat(state.rebuildCut(position).getChecksum())
                .isEqualTo(state.cuts.get(position).getChecksum());
    }
}
