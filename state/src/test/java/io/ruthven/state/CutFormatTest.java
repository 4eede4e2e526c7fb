package io.ruthven.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.StartSharding;
import org.junit.jupiter.api.Test;

/** A position has one cut format. */
class CutFormatTest {
    private final StateFixture state = new StateFixture();

    @Test
    void format2NeedsVersion4() {
        new StateFixture(3).requireRejected(new CreateCut("cut", "", 2), Reason.UNSUPPORTED_VERSION);
        state.requireRejected(new CreateCut("cut", "", 3), Reason.UNSUPPORTED_VERSION);
    }

    @Test
    void shardedClusterTakesOnlyFormat2() {
        StateFixture sharded = new StateFixture(StateMachine.VERSION, new StartSharding(4));

        sharded.requireRejected(new CreateCut("cut", "", 1), Reason.CUT_FORMAT_2_REQUIRED);
        sharded.requireApplied(new CreateCut("cut", "", 2));
    }

    @Test
    void repeatedRequestForAnotherFormatIsAConflictAlsoAfterARestart() {
        long position = state.requireApplied(new CreateCut("cut", "", 2));
        state.restartMachine(1);

        assertThat(state.applyCommand(new CreateCut("cut", "", 2))).isEqualTo(Result.ofDuplicate(position));
        assertThat(state.applyCommand(new CreateCut("cut", "", 1))).isEqualTo(Result.ofConflict(position));
    }

    @Test
    void version3IgnoresTheFormatOfARepeatedRequest() {
        StateFixture old = new StateFixture(3);
        long position = old.requireApplied(new CreateCut("cut", "", 1));

        assertThat(old.applyCommand(new CreateCut("cut", "", 2))).isEqualTo(Result.ofDuplicate(position));
    }

    @Test
    void onlyRequestsOfEqualFormatShareACut() {
        state.machine.beginSharedCuts();
        long first = state.requireApplied(new CreateCut("a", "", 1));
        long second = state.requireApplied(new CreateCut("b", "", 2));

        assertThat(state.applyCommand(new CreateCut("c", "", 1))).isEqualTo(Result.ofDuplicate(first));
        assertThat(state.applyCommand(new CreateCut("d", "", 2))).isEqualTo(Result.ofDuplicate(second));
    }
}
