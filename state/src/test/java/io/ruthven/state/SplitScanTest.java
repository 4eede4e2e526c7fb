package io.ruthven.state;

import static io.ruthven.state.Commands.DATE;
import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static io.ruthven.state.Commands.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.state.position.PositionSettings;
import io.ruthven.state.position.PositionStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** What a split and its reversal read must not depend on the number of other commands. */
class SplitScanTest {
    private static final Split SPLIT = new Split(createBackOfficeId(1, "split"), STOCK, 2, 1, "2 for 1");

    private StateFixture state = new StateFixture();

    @Test
    void cancelledFillOfAFutureDateDoesNotBlockASplit() throws IOException {
        state.requireApplied(
                createFill("held", "100", "0"),
                createFill(createId(365, "typo"), STOCK, "5", "0"),
                new Cancel(createId(365, "bust"), createId(365, "typo")));
        exceedScanLimit();
        state.requireApplied(SPLIT);

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "200", "0"));
    }

    @Test
    void splitIsReversedLongAfterItWasBooked() throws IOException {
        state.requireApplied(createFill("held", "100", "0"), SPLIT);
        exceedScanLimit();
        state.requireApplied(
                createFill("late", "5", "0"), new Reversal(createBackOfficeId(1, "undo"), SPLIT.id(), "error"));

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "105", "0"));
    }

    @Test
    void splitFindsADistantBackdatedCancelOfVersion2() throws IOException {
        state = new StateFixture(2);
        state.requireApplied(createFill("held", "100", "0"), createFill(createId(365, "typo"), STOCK, "5", "0"));
        exceedScanLimit();
        state.requireApplied(
                new Cancel(createId("bust"), createId(365, "typo")), new Genesis(new UUID(1, 2), 0, 3), SPLIT);

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "200", "0"));
    }

    /** Continues from a checkpoint that lies 10 million positions later, in a segment of the first date. */
    private void exceedScanLimit() throws IOException {
        byte[] checkpoint = state.checkpoints.get(state.requireApplied(new Checkpoint()));
        ReplicatedState later = StateSnapshot.readState(
                new ByteArrayInputStream(checkpoint),
                state.history,
                new PositionStore(PositionSettings.createSmall(1), Runnable::run),
                () -> {});
        later.getCatalogs().getLog().advancePosition(10_000_000);
        later.getCatalogs().addCheckpoint((int) DATE.toEpochDay());
        state.onCheckpoint(new StateSnapshot(later));
        state.machine =
                StateFixture.restoreMachine(state.checkpoints.lastEntry().getValue(), state.history, 1);
    }
}
