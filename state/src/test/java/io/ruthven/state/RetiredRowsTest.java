package io.ruthven.state;

import static io.ruthven.state.Commands.OPTION;
import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static io.ruthven.state.Commands.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Status;
import io.ruthven.state.legacy.UnknownResultException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A restart must not change the result of a definition of an instrument whose rows were all retired. */
class RetiredRowsTest {
    private static final PutInstrument NEW_UNITS = new PutInstrument(new Instrument(STOCK, "STOCK", BigDecimal.TEN));
    private static final PutInstrument UNTRADED_UNITS =
            new PutInstrument(new Instrument(OPTION, "UNTRADED", BigDecimal.TEN));

    @Test
    void restoredStateRejectsNewUnits() {
        StateFixture state = createStateWithRetiredRow(StateMachine.VERSION);
        state.requireRejected(NEW_UNITS, Reason.INSTRUMENT_HAS_POSITIONS);

        state.restartMachine(1);

        state.requireRejected(NEW_UNITS, Reason.INSTRUMENT_HAS_POSITIONS);
        state.requireApplied(createFill(createId(1, "c"), STOCK, "1", "9"), UNTRADED_UNITS);
        assertThat(state.getRows()).contains(createRow(STOCK, "1", "-9"));
        state.assertCutIsRebuiltExactly();
    }

    @Test
    void leaderUnderVersion2DoesNotLogNewUnits() {
        assertThat(new StateFixture(2).admitCommand(NEW_UNITS)).isEmpty();
        StateFixture state = createStateWithRetiredRow(2);

        state.restartMachine(1);

        assertThat(state.admitCommand(NEW_UNITS)).contains(Result.ofRejected(Reason.INSTRUMENT_HAS_POSITIONS));
        assertThat(state.admitCommand(new PutInstrument(new Instrument(STOCK, "RENAMED", BigDecimal.ONE))))
                .isEmpty();
    }

    @Test
    void activationGivesRestoredAndRunningReplicasTheSameState() {
        StateFixture running = createStateWithRetiredRow(2);
        running.requireApplied(new Checkpoint());
        StateFixture restored = createStateWithRetiredRow(2);
        restored.restartMachine(1);

        for (StateFixture state : List.of(running, restored)) {
            state.requireApplied(new Genesis(new UUID(1, 2), 0, StateMachine.VERSION));
            state.requireRejected(NEW_UNITS, Reason.INSTRUMENT_HAS_POSITIONS);
            state.requireApplied(new Checkpoint());
        }

        assertThat(restored.checkpoints.lastEntry().getValue())
                .isEqualTo(running.checkpoints.lastEntry().getValue());
    }

    @Test
    void version3KeepsThePositionAtWhichVersion1Ended() {
        StateFixture state = new StateFixture(1);
        long position = state.requireApplied(new Genesis(new UUID(1, 2), 0, 2));

        state.requireApplied(new Genesis(new UUID(1, 2), 0, 3));

        assertThat(state.machine.getActivationPosition()).isEqualTo(position);
    }

    @Test
    void leaderUnderVersion2DoesNotLogNewUnitsThatMayFollowARetirement() {
        StateFixture state = new StateFixture(2);
        state.requireApplied(createFill("a", "1", "5"));

        assertThat(state.admitCommand(NEW_UNITS)).contains(Result.ofRejected(Reason.INSTRUMENT_HAS_POSITIONS));
    }

    @Test
    void replayUnderVersion2RejectsADefinitionInTheTermOfTheRetirement() {
        StateFixture state = createStateWithRetiredRow(2);
        state.restartMachine(1);

        state.requireRejected(NEW_UNITS, Reason.INSTRUMENT_HAS_POSITIONS);
    }

    @Test
    void replayUnderVersion2StopsAtADefinitionWhoseResultIsUnknown() {
        assertThatThrownBy(() -> createRestoredStateInLaterTerm().applyCommand(NEW_UNITS))
                .isInstanceOf(UnsupportedOperationException.class)
                .hasMessageContaining("server.unit_change_results=1:applied");
    }

    @Test
    void replayUnderVersion2GivesADefinitionItsConfiguredResult() {
        for (Status status : List.of(Status.APPLIED, Status.REJECTED)) {
            StateFixture state = createRestoredStateInLaterTerm();
            state.machine.setUnitChangeResults(Map.of(STOCK, status));

            assertThat(state.applyCommand(NEW_UNITS).status()).isEqualTo(status);
        }
    }

    @Test
    void replayUnderVersion2AppliesNewUnitsOfAnInstrumentDefinedAfterTheCheckpoint() {
        createRestoredStateInLaterTerm()
                .requireApplied(
                        new PutInstrument(new Instrument(9, "NEW", BigDecimal.ONE)),
                        new PutInstrument(new Instrument(9, "NEW", BigDecimal.TEN)));
    }

    @Test
    void replayUnderVersion2AppliesNewUnitsOfAnInstrumentThatNeverTraded() {
        createRestoredStateInLaterTerm().requireApplied(UNTRADED_UNITS);
    }

    @Test
    void replayUnderVersion2FindsTheRetirementInAClosedDate() {
        StateFixture state = createStateWithRetiredRow(2);
        state.closeDatesBefore(2);
        state.restartMachine(1);

        state.requireRejected(NEW_UNITS, Reason.INSTRUMENT_HAS_POSITIONS);
    }

    @Test
    void replayUnderVersion2ScansTheHistoryOnlyInThePreload() {
        StateFixture state = createStateWithRetiredRow(2);
        long lastPosition = state.machine.getPosition();
        AtomicInteger scanCount = new AtomicInteger();
        state.replaceCursors(() -> {
            scanCount.incrementAndGet();
            return state.history.openCursor(1, lastPosition);
        });
        Runnable preload = state.machine
                .createEntryPreload(List.of(NEW_UNITS, UNTRADED_UNITS))
                .orElseThrow();
        assertThat(scanCount).hasValue(0);
        preload.run();
        assertThat(scanCount).hasValue(1);

        state.requireRejected(NEW_UNITS, Reason.INSTRUMENT_HAS_POSITIONS);
        state.requireApplied(UNTRADED_UNITS);
        assertThat(scanCount).hasValue(1);
    }

    @Test
    void replayUnderVersion2DoesNotGuessWhatDeletedHistoryHeld() {
        StateFixture state = createStateWithRetiredRow(2);
        state.closeDatesBefore(2);
        long position = state.machine.getPosition() - 1;
        state.closeDatesBefore(3);
        state.requireApplied(new DeleteHistory(position));
        state.restartMachine(1);

        assertThatThrownBy(() -> state.applyCommand(UNTRADED_UNITS)).isInstanceOf(UnknownResultException.class);
    }

    /** The configured result does what a restarted replica of release 0.2.0 did. */
    @Test
    @Tag("known-issue")
    void checkpointWithWronglyReplayedUnitsIsRepaired() {
        StateFixture state = createRestoredStateInLaterTerm();
        Instrument original = state.machine.getReferenceData().findInstrument(STOCK);
        state.machine.setUnitChangeResults(Map.of(STOCK, Status.APPLIED));
        state.requireApplied(NEW_UNITS);
        state.restartMachine(1);
        Instrument restored = state.machine.getReferenceData().findInstrument(STOCK);

        assertThatThrownBy(() -> assertThat(restored).isEqualTo(original))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining(NEW_UNITS.instrument().toString());
    }

    private static StateFixture createRestoredStateInLaterTerm() {
        StateFixture state = createStateWithRetiredRow(2);
        state.restartMachine(1);
        state.machine.beginEntry(2, StateFixture.START_MICROS);
        return state;
    }

    private static StateFixture createStateWithRetiredRow(int version) {
        StateFixture state = new StateFixture(version);
        state.requireApplied(createFill("a", "1", "5"), createFill("b", "-1", "7"));
        state.closeDatesBefore(1);
        state.requireApplied(new Retirement(createBackOfficeId(1, "rows"), STOCK, false, "year end"));
        return state;
    }
}
