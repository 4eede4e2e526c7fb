package io.ruthven.state;

import static io.ruthven.state.Commands.createCancel;
import static io.ruthven.state.Commands.createCorrection;
import static io.ruthven.state.Commands.createFill;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.state.history.HistoryRecord;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cache of recent fills differs between replicas, so it must change neither a result nor a history record. */
class RecentCopyTest {
    private static final Fill FILL = createFill("a", "2", "3");

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void loggedCopyHasTheSameRecordWithAndWithoutTheCache(int version) {
        StateFixture cached = createCachingState(version);
        StateFixture uncached = createCachingState(version);
        cached.requireApplied(new Checkpoint());
        uncached.restartMachine(1);

        for (StateFixture state : List.of(cached, uncached)) {
            long position = state.requireApplied(FILL);
            assertRetryResult(state, FILL, Result.ofDuplicate(position));
        }

        assertThat(readLastValue(cached)).isEqualTo(readLastValue(uncached));
    }

    @Test
    void differentContentsConflict() {
        StateFixture state = createCachingState(2);
        long position = state.requireApplied(FILL);

        assertRetryResult(state, createFill("a", "2", "4"), Result.ofConflict(position));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyOfCancelledFillReportsTheCancel(boolean isCorrected) {
        StateFixture state = createCachingState(2);
        long position = state.requireApplied(FILL);
        if (isCorrected) {
            state.requireApplied(createCorrection("b", "a", "5", "3"));
        }
        state.requireApplied(createCancel("c", isCorrected ? "b" : "a"));

        assertRetryResult(state, FILL, new Result(Status.DUPLICATE, position, Reason.CANCELLED));
    }

    @Test
    void copyOfClosedDateIsUnknown() {
        StateFixture state = createCachingState(2);
        state.requireApplied(FILL);
        state.closeDatesBefore(1);

        assertThat(state.applyCommand(FILL)).isEqualTo(Result.ofUnknown(Reason.DATE_CLOSED));
    }

    @Test
    void copiesKeepTheirPositionsAfterTheRingWraps() {
        StateFixture state = createCachingState(2);
        long firstPosition = state.machine.getPosition() + 1;
        String prefix = "x".repeat(50);
        for (int index = 0; index < 40_000; index++) {
            state.applyCommand(createFill(prefix + index, "1", "1"));
            for (int original : new int[] {index, index / 2}) {
                assertThat(state.admitCommand(createFill(prefix + original, "1", "1")))
                        .hasValue(Result.ofDuplicate(firstPosition + original));
            }
        }
    }

    /** A first duplicate activates the cache. */
    private static StateFixture createCachingState(int version) {
        StateFixture state = new StateFixture(version);
        Fill fill = createFill("first", "1", "1");
        long position = state.requireApplied(fill);
        assertThat(state.applyCommand(fill)).isEqualTo(Result.ofDuplicate(position));
        return state;
    }

    private static void assertRetryResult(StateFixture state, Fill fill, Result expected) {
        assertThat(state.admitCommand(fill)).hasValue(expected);
        assertThat(state.applyCommand(fill)).isEqualTo(expected);
    }

    private static byte[] readLastValue(StateFixture state) {
        long position = state.machine.getPosition();
        HistoryRecord record = state.history.openCursor(position, position).readNext();
        return Arrays.copyOfRange(
                record.getBuffer(), record.getKeyOffset(), record.getValueOffset() + record.getValueLength());
    }
}
