package io.ruthven.state;

import static io.ruthven.state.Commands.OPTION;
import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createCancel;
import static io.ruthven.state.Commands.createCorrection;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static io.ruthven.state.Commands.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.RowChange;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each change belongs to one trade date and is in the units of one date, whatever the order of arrival. */
class TradeDateRulesTest {
    private static final Execution IN_ACCOUNT_2 = new Execution(2, STOCK, BigDecimal.ONE, BigDecimal.ONE, 0);
    private static final Split SPLIT = new Split(createBackOfficeId(1, "split"), STOCK, 2, 1, "2 for 1");

    private final StateFixture state = new StateFixture();

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void splitIgnoresAFillThatWasCancelledUnderAClosedDate(int cancelVersion) {
        StateFixture upgraded = new StateFixture(cancelVersion);
        upgraded.requireApplied(
                createFill("held", "11", "0"),
                createFill(createId(5, "mistyped"), STOCK, "3", "0"),
                new Cancel(createId("bust"), createId(5, "mistyped")));
        upgraded.closeDatesBefore(1);
        upgraded.requireApplied(createGenesis(3), new Checkpoint(), SPLIT);

        assertThat(upgraded.getRows()).containsExactly(createRow(STOCK, "22", "0"));
    }

    @Test
    void cancelOfACorrectedFillAppliesInEveryOrderThatAcceptsIt() {
        Correction correction = new Correction(createId("9"), createId("8"), IN_ACCOUNT_2);
        Cancel cancel = new Cancel(createId("10"), createId("8"), 2, STOCK, false);
        Fill fill = createFill("8", "1", "1");
        for (List<Command> order :
                List.<List<Command>>of(List.of(correction, cancel, fill), List.of(cancel, fill, correction))) {
            StateFixture ordered = new StateFixture();
            order.forEach(ordered::requireApplied);

            assertThat(ordered.getNonZeroRows()).isEmpty();
        }
    }

    @Test
    void backdatedCancelLeavesNoPositionOnItsDate() {
        state.requireApplied(
                createFill("fill", "1", "1"),
                new Correction(createId(1, "correction"), createId("fill"), IN_ACCOUNT_2),
                new Cancel(createId("bust"), createId("fill")));

        assertThat(state.getRowsOfDate(0)).isEmpty();
        assertThat(state.getNonZeroRows()).isEmpty();
    }

    @Test
    void groupedCancelNeedsTheDateOfItsFill() {
        state.requireRejected(
                Group.of(createFill("a", "1", "1"), new Cancel(createId(1, "x"), createId(1, "a"), 0, 0, true)),
                Reason.ORIGINAL_DATE_REQUIRED);
    }

    @Test
    void pendingCorrectionThatCannotApplyDoesNotRejectItsFill() {
        state.requireApplied(
                new Split(SPLIT.id(), STOCK, 1, 10, "1 for 10"),
                createCorrection("c", "a", "105", "1"),
                createFill("a", "100", "1"));

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "10", "-100"));
        assertThat(state.machine.getPendingAmendments()).hasSize(1);
    }

    @Test
    void expiryAndItsReversalHoldOnEachTradeDate() {
        Expiry expiry = new Expiry(createBackOfficeId("expiry"), STOCK, BigDecimal.valueOf(2), "final");
        state.requireApplied(
                createFill("a", "100", "1"),
                createFill("b", "40", "1"),
                new Cancel(createId(1, "x"), createId("b")),
                expiry);

        assertThat(state.getRowsOfDate(0)).containsExactly(createRow(STOCK, "0", "140"));
        assertThat(state.getRows()).containsExactly(createRow(STOCK, "0", "100"));

        state.requireApplied(new Reversal(createBackOfficeId("undo"), expiry.id(), "error"));

        assertThat(state.getRowsOfDate(0)).containsExactly(createRow(STOCK, "140", "-140"));
        assertThat(state.getRows()).containsExactly(createRow(STOCK, "100", "-100"));
        state.assertCutIsRebuiltExactly();
    }

    @Test
    void secondExpiryDeliversInTheUnitsOfTheFirst() {
        Expiry.Delivery delivery = new Expiry.Delivery(STOCK, BigDecimal.ONE, BigDecimal.ZERO);
        Expiry second = new Expiry(createBackOfficeId(1, "second"), OPTION, BigDecimal.ZERO, delivery, "merger");
        for (List<Command> order : List.<List<Command>>of(List.of(SPLIT, second), List.of(second, SPLIT))) {
            StateFixture ordered = new StateFixture();
            ordered.requireApplied(
                    new Expiry(createBackOfficeId("first"), OPTION, BigDecimal.ZERO, delivery, "merger"),
                    createFill(createId("late"), OPTION, "100", "0"));
            order.forEach(ordered::requireApplied);

            assertThat(ordered.getNonZeroRows()).containsExactly(createRow(STOCK, "200", "0"));
        }
    }

    @Test
    void splitIsReversedOnlyUnderItsExDateAndItsResendSaysSo() {
        long position = state.requireApplied(SPLIT);
        state.requireRejected(new Reversal(createBackOfficeId(2, "undo"), SPLIT.id(), "error"), Reason.NOT_REVERSIBLE);
        state.requireApplied(new Reversal(createBackOfficeId(1, "undo"), SPLIT.id(), "error"));
        Result expected = new Result(Status.DUPLICATE, position, Reason.ALREADY_REVERSED);

        assertThat(state.admitCommand(SPLIT)).contains(expected);
        assertThat(state.applyCommand(SPLIT)).isEqualTo(expected);
    }

    @Test
    void retiredRowDoesNotOpenAgain() {
        state.requireApplied(createFill("a", "1", "5"), createFill("b", "-1", "7"));
        state.closeDatesBefore(1);
        state.requireApplied(new Retirement(createBackOfficeId(1, "rows"), STOCK, false, "year end"));

        state.requireRejected(createOpening(1, 2), Reason.ROW_HAS_BALANCE);
        state.requireApplied(createOpening(2, 2));
    }

    @Test
    void cancelWithAnotherQuantityIsAConflict() {
        Cancel whole = new Cancel(createId("x"), createId("a"), 0, 0, false, BigDecimal.TEN);
        Cancel partial = new Cancel(createId("x"), createId("a"), 0, 0, false, BigDecimal.ONE);
        long position = state.requireApplied(createFill("a", "10", "1"), whole);

        assertThat(state.admitCommand(partial)).contains(Result.ofConflict(position));
        assertThat(state.applyCommand(partial)).isEqualTo(Result.ofConflict(position));
        assertThat(state.applyCommand(whole)).isEqualTo(Result.ofDuplicate(position));
        assertThat(state.applyCommand(whole.downgradeTo(2))).isEqualTo(Result.ofDuplicate(position));
    }

    @Test
    void pendingCancelKeepsItsQuantityAcrossARestart() {
        state.requireApplied(new Cancel(createId("x"), createId("a"), 0, 0, false, BigDecimal.TEN));
        state.restartMachine(1);
        state.requireApplied(createFill("a", "100", "1"));

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "100", "-100"));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void openingsAndAllSplitsOfVersion1HoldAfterTheUpgrade(int nextVersion) {
        StateFixture upgraded = new StateFixture(1);
        upgraded.requireApplied(
                SPLIT,
                new Split(createBackOfficeId(2, "second"), STOCK, 3, 1, "3 for 1"),
                createOpening(2, 3),
                createGenesis(nextVersion),
                new Checkpoint(),
                createGenesis(3));
        upgraded.restartMachine(1);

        upgraded.requireRejected(new Fill(createId("included"), IN_ACCOUNT_2), Reason.ROW_HAS_BALANCE);
        upgraded.requireApplied(createFill("late", "10", "1"));
        assertThat(upgraded.getRows()).contains(createRow(STOCK, "60", "-10"));
    }

    @Test
    void reversalOfASplitOfVersion1KeepsTheEarlierOne() {
        StateFixture upgraded = new StateFixture(1);
        Split repeat = new Split(createBackOfficeId(1, "repeat"), STOCK, 2, 1, "2 for 1");
        upgraded.requireApplied(
                createFill("a", "100", "1"),
                SPLIT,
                repeat,
                createGenesis(3),
                new Reversal(createBackOfficeId(1, "undo"), repeat.id(), "error"));

        upgraded.requireRejected(createCancel("x", "a"), Reason.ORIGINAL_BEFORE_SPLIT_OR_EXPIRY);
    }

    @Test
    void rowThatWasRetiredWithoutCashDoesNotOpenAgain() {
        state.requireApplied(createFill("a", "1", "5"), createFill("b", "-1", "5"));
        state.closeDatesBefore(1);
        state.requireApplied(new Retirement(createBackOfficeId(1, "rows"), STOCK, false, "year end"));
        state.restartMachine(1);

        state.requireRejected(createOpening(1, 2), Reason.ROW_HAS_BALANCE);
        state.requireApplied(createOpening(2, 2));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void backdatedCancelRemovesEachDatesContentsOfVersion2(int fillIndex) {
        StateFixture upgraded = new StateFixture(2);
        List<Command> trades = new ArrayList<>(List.of(
                createCorrection("first", "a", "70", "0"),
                new Correction(createId(1, "second"), createId("first"), IN_ACCOUNT_2)));
        trades.add(fillIndex, createFill("a", "100", "0"));
        trades.forEach(upgraded::requireApplied);
        upgraded.requireApplied(createGenesis(3));
        upgraded.restartMachine(1);

        upgraded.requireApplied(createCancel("x", "a"));

        assertThat(upgraded.getRowsOfDate(0)).isEmpty();
        assertThat(upgraded.getNonZeroRows()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void correctionHoldsUntilTheDateOfACancelFromBeforeTheUpgrade(int version) {
        StateFixture upgraded = new StateFixture(version);
        upgraded.requireApplied(
                createFill("a", "100", "0"),
                new Cancel(createId(1, "x"), createId("a")),
                createGenesis(3),
                new Checkpoint(),
                createCorrection("c", "a", "70", "0"));

        assertThat(upgraded.getRowsOfDate(0)).containsExactly(createRow(STOCK, "70", "0"));
        assertThat(upgraded.getNonZeroRows()).isEmpty();
    }

    @Test
    void retiringTheInstrumentOfALosingCorrectionChangesNoPosition() {
        state.requireApplied(
                new Expiry(createBackOfficeId("expiry"), OPTION, BigDecimal.ZERO, "final"),
                createFill(createId(1, "a"), STOCK, "100", "0"),
                new Correction(createId(1, "2"), createId(1, "a"), IN_ACCOUNT_2),
                new Correction(
                        createId(1, "1"),
                        createId(1, "a"),
                        new Execution(1, OPTION, BigDecimal.TEN, BigDecimal.ONE, 0)));
        List<RowChange> rows = state.getRows();
        state.closeDatesBefore(1);

        state.requireApplied(new Retirement(createBackOfficeId(1, "retire"), OPTION, true, "expired"));

        assertThat(state.getRows()).isEqualTo(rows);
        state.requireApplied(new Cancel(createId(1, "x"), createId(1, "1")));
        assertThat(state.getNonZeroRows()).isEmpty();
    }

    @Test
    void chainThatVersion2CorrectedInOrderNeedsNoScan() {
        StateFixture upgraded = new StateFixture(2);
        upgraded.requireApplied(
                createFill("a", "100", "1"),
                createCorrection("first", "a", "70", "1"),
                new Correction(createId(1, "second"), createId("first"), IN_ACCOUNT_2),
                createGenesis(3));
        upgraded.replaceCursors(() -> {
            throw new AssertionError("apply opened a cursor");
        });

        upgraded.requireApplied(createCancel("x", "a"));

        assertThat(upgraded.getRowsOfDate(0)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void expiryClosesARowWithALaterOpeningUnderThatDate(int openingQuantity) {
        Expiry expiry = new Expiry(
                createBackOfficeId("expiry"),
                STOCK,
                BigDecimal.ONE,
                new Expiry.Delivery(OPTION, BigDecimal.ONE, BigDecimal.ZERO),
                "merger");
        state.requireApplied(
                new OpeningPosition(
                        createBackOfficeId(1, "opening"),
                        1,
                        STOCK,
                        BigDecimal.valueOf(openingQuantity),
                        BigDecimal.ZERO,
                        "opening"),
                createFill(createId(1, "a"), STOCK, "5", "0"));
        state.restartMachine(1);
        state.requireApplied(expiry);
        String quantity = Integer.toString(openingQuantity + 5);
        assertThat(state.getRows()).containsExactly(createRow(STOCK, "0", quantity), createRow(OPTION, quantity, "0"));
        assertThat(state.getRowsOfDate(0)).isEmpty();

        state.requireApplied(new Reversal(createBackOfficeId("undo"), expiry.id(), "error"));
        assertThat(state.getNonZeroRows()).containsExactly(createRow(STOCK, quantity, "0"));
        assertThat(state.getRowsOfDate(0)).isEmpty();
        state.assertCutIsRebuiltExactly();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void correctionOfAFillThatArrivesAfterASplitHasOneEffectInEveryOrder(int correctionIndex) {
        List<Command> commands = new ArrayList<>(List.of(SPLIT, createFill("a", "100", "0")));
        commands.add(correctionIndex, createCorrection("c", "a", "70", "0"));
        commands.forEach(state::requireApplied);
        assertThat(state.getRowsOfDate(0)).containsExactly(createRow(STOCK, "70", "0"));
        assertThat(state.getRows()).containsExactly(createRow(STOCK, "140", "0"));

        state.requireApplied(new Reversal(createBackOfficeId(1, "undo"), SPLIT.id(), "error"));
        assertThat(state.getRows()).containsExactly(createRow(STOCK, "70", "0"));
    }

    @Test
    void fillThatWasBookedBeforeASplitIsNotAmended() {
        long position = state.requireApplied(createFill("a", "100", "0"), SPLIT);
        state.requireRejected(createCancel("x", "a"), Reason.ORIGINAL_BEFORE_SPLIT_OR_EXPIRY, position);
    }

    /** An adjustment may have replaced the rejected cancel. */
    @Test
    void cancelThatVersion2RejectedForASplitIsStillRejectedAfterTheUpgrade() {
        StateFixture upgraded = new StateFixture(2);
        long position = upgraded.requireApplied(SPLIT);
        upgraded.requireApplied(createFill("a", "100", "0"));
        upgraded.requireRejected(createCancel("x", "a"), Reason.ORIGINAL_BEFORE_SPLIT_OR_EXPIRY, position);
        upgraded.requireApplied(createGenesis(3));
        upgraded.requireRejected(createCancel("x", "a"), Reason.ORIGINAL_BEFORE_SPLIT_OR_EXPIRY, position);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "2, false", "1, true", "2, true"})
    void splitConvertsNoNewUnitsThatAReversedExpiryHadClosed(int reversalDayOffset, boolean isSecondExpiry) {
        Expiry first = new Expiry(createBackOfficeId("first"), STOCK, BigDecimal.ZERO, "mistake");
        Expiry closing =
                new Expiry(createBackOfficeId(isSecondExpiry ? 1 : 0, "closing"), STOCK, BigDecimal.ZERO, "mistake");
        state.requireApplied(
                createFill("old", "100", "0"),
                first,
                createFill(createId(1, "new"), STOCK, "7", "0"),
                closing,
                new Reversal(createBackOfficeId(reversalDayOffset, "undo-closing"), closing.id(), "error"),
                new Reversal(createBackOfficeId(reversalDayOffset, "undo-first"), first.id(), "error"),
                SPLIT);

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "207", "0"));
        assertThat(state.getRowsOfDate(1)).isEqualTo(reversalDayOffset == 2 ? List.of() : state.getRows());
    }

    private static OpeningPosition createOpening(int accountId, int dayOffset) {
        return new OpeningPosition(
                createBackOfficeId(dayOffset, "opening"),
                accountId,
                STOCK,
                BigDecimal.ZERO,
                BigDecimal.valueOf(2),
                "opening");
    }

    private static Genesis createGenesis(int version) {
        return new Genesis(new UUID(1, 2), 0, version);
    }
}
