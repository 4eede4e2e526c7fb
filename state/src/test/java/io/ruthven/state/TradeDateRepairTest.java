package io.ruthven.state;

import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createCancel;
import static io.ruthven.state.Commands.createCorrection;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static io.ruthven.state.Commands.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.history.RowChange;
import java.math.BigDecimal;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TradeDateRepairTest {
    private static final Genesis UPGRADE = new Genesis(new UUID(1, 2), 0, 3);

    private final StateFixture state = createStateWithBackdatedCancel();

    @Test
    void upgradeRepairsTheOpenDateAndChangesNoLiveRowOrEarlierCut() {
        long cutPosition = state.requireApplied(new CreateCut("before", ""));
        List<RowChange> rows = state.getRows();
        assertThat(state.getRowsOfDate(0)).contains(createRow(STOCK, "70", "0"));

        state.requireApplied(UPGRADE);

        assertThat(state.getRowsOfDate(0)).isEmpty();
        assertThat(state.getRows()).isEqualTo(rows);
        assertThat(state.rebuildCut(cutPosition).getChecksum())
                .isEqualTo(state.cuts.get(cutPosition).getChecksum());
        state.assertCutIsRebuiltExactly();
    }

    @Test
    void laterBookingsBeyondTheScanLimitDoNotPreventTheRepair() {
        state.skipPositions(10_000_000);
        state.requireApplied(createFill(createId(1, "later"), STOCK, "1", "0"), UPGRADE);
        assertThat(state.getRowsOfDate(0)).isEmpty();
    }

    @Test
    void preloadReplacesTheScanAndChangesNoRecord() {
        StateFixture unprepared = createStateWithBackdatedCancel();
        long position = unprepared.requireApplied(new Checkpoint(), UPGRADE);
        AtomicInteger recordCount = state.countScannedRecords();
        state.machine.createEntryPreload(List.of(UPGRADE)).orElseThrow().run();
        recordCount.set(0);

        state.requireApplied(UPGRADE);

        // The entry, link and revision of the correction that precedes the scanned positions.
        assertThat(recordCount).hasValue(3);
        assertThat(state.getEntries(position)).hasSize(3).isEqualTo(unprepared.getEntries(position));
    }

    @Test
    void chainWithoutAnErrorKeepsTheAmendmentsThatTheRepairFound() {
        StateFixture upgraded = new StateFixture(1);
        Correction sameDay = createCorrection("g1", "a", "70", "0");
        upgraded.requireApplied(
                new Correction(createId(2, "g2"), createId("a"), sameDay.execution()),
                createFill("a", "100", "0"),
                sameDay,
                UPGRADE,
                createCancel("x", "g1"));
        assertThat(upgraded.getRowsOfDate(0)).isEmpty();
    }

    @Test
    void correctionThatChangedNoRowKeepsItsRankAfterTheUpgrade() {
        StateFixture upgraded = new StateFixture(2);
        upgraded.requireApplied(
                createFill("a", "100", "0"),
                createCorrection("g2", "a", "100", "0"),
                new Correction(
                        createId(1, "g3"),
                        createId("a"),
                        createFill("a", "50", "0").execution()),
                UPGRADE,
                createCorrection("g1", "a", "70", "0"));
        assertThat(upgraded.getRowsOfDate(0)).containsExactly(createRow(STOCK, "100", "0"));
    }

    @Test
    void upgradeRepairsAFillThatASplitHasConverted() {
        state.requireApplied(createAction(true, 1, "split"), UPGRADE);

        assertThat(state.getRowsOfDate(0)).isEmpty();
        assertThat(state.getRowsOfDate(1)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1,true", "1,false", "2,true", "2,false"})
    void repairBeforeAnActionGivesThePositionsOfVersion3(int version, boolean isSplit) {
        Booking action = createAction(isSplit, 1, "action");
        Command[] commands = {
            createFill("a", "100", "1"),
            new Correction(
                    createId(1, "g2"), createId("a"), createFill("a", "50", "2").execution()),
            createCorrection("g1", "a", "71", "3"),
            action
        };
        StateFixture upgraded = new StateFixture(version);
        StateFixture expected = new StateFixture();
        upgraded.requireApplied(commands);
        expected.requireApplied(commands);

        upgraded.requireApplied(UPGRADE);
        assertEqualDates(upgraded, expected);
        upgraded.requireApplied(createReversal(action));
        expected.requireApplied(createReversal(action));
        assertEqualDates(upgraded, expected);
        upgraded.assertCutIsRebuiltExactly();
    }

    @Test
    @Tag("known-issue")
    void upgradeRepairsAClosedDate() {
        state.closeDatesBefore(1);
        state.requireApplied(UPGRADE);
        assertThatThrownBy(() -> assertThat(state.getRowsOfDate(0)).isEmpty())
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("quantity=70");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Tag("known-issue")
    void upgradeRepairsAnActionThatChangedALaterDatedBooking(boolean isSplit) {
        StateFixture upgraded = createStateWithLateAction(2, isSplit);

        assertThatThrownBy(() -> assertEqualDates(upgraded, createStateWithLateAction(3, isSplit)))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining(isSplit ? "quantity=121" : "quantity=58");
    }

    @ParameterizedTest
    @CsvSource({"1,true", "1,false", "2,true", "2,false"})
    void bookingAnActionAgainRepairsItsDate(int version, boolean isSplit) {
        StateFixture upgraded = createStateWithLateAction(version, isSplit);

        upgraded.requireApplied(createReversal(createAction(isSplit, 1, "action")), createAction(isSplit, 1, "again"));

        assertEqualDates(upgraded, createStateWithLateAction(3, isSplit));
    }

    private static StateFixture createStateWithLateAction(int version, boolean isSplit) {
        StateFixture state = new StateFixture(version);
        state.requireApplied(
                createFill("a", "100", "1"),
                new Correction(
                        createId(2, "b"),
                        createId("a"),
                        createFill("a", "42", "2").execution()),
                createAction(isSplit, 1, "action"));
        state.applyCommand(UPGRADE);
        return state;
    }

    private static void assertEqualDates(StateFixture actual, StateFixture expected) {
        for (int day = 0; day < 3; day++) {
            assertThat(actual.getRowsOfDate(day)).as("date %d", day).isEqualTo(expected.getRowsOfDate(day));
        }
    }

    private static Booking createAction(boolean isSplit, int day, String text) {
        return isSplit
                ? new Split(createBackOfficeId(day, text), STOCK, 3, 2, "3 for 2")
                : new Expiry(createBackOfficeId(day, text), STOCK, BigDecimal.TEN, "merger");
    }

    private static Reversal createReversal(Booking action) {
        return new Reversal(FillId.ofBackOffice(action.id().tradeDate(), "undo"), action.id(), "error");
    }

    private static StateFixture createStateWithBackdatedCancel() {
        StateFixture state = new StateFixture(2);
        state.requireApplied(
                createFill("a", "100", "0"),
                createCorrection("b", "a", "70", "0"),
                new Correction(
                        createId(1, "c"), createId("b"), new Execution(2, STOCK, BigDecimal.ONE, BigDecimal.ONE, 0)),
                createCancel("x", "a"));
        return state;
    }
}
