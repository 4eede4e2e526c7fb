package io.ruthven.state;

import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createCancel;
import static io.ruthven.state.Commands.createCorrection;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static io.ruthven.state.Commands.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.PendingAmendment;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.command.Trade;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An amendment that precedes its fill has the effect that it would have had directly after the fill. */
class PendingAmendmentTest {
    private static final Fill FILL = createFill("a", "100", "0");
    private static final Correction CORRECTION = createCorrection("c", "a", "50", "0");
    private static final Cancel PARTIAL_CANCEL = createQuantityCancel("a");

    private StateFixture state = new StateFixture();

    @Test
    void partialCancelDoesNotMatchALaterCorrection() {
        for (List<Command> order : List.<List<Command>>of(
                List.of(PARTIAL_CANCEL, FILL, CORRECTION), List.of(PARTIAL_CANCEL, CORRECTION, FILL))) {
            StateFixture ordered = new StateFixture();
            order.forEach(ordered::requireApplied);
            ordered.requireApplied(createCorrection("price", "c", "50", "1"));

            assertThat(ordered.getRows()).containsExactly(createRow(STOCK, "50", "-50"));
            assertThat(ordered.machine.getPendingAmendments()).hasSize(1);
        }
    }

    @Test
    void cancelMatchesTheQuantityOfAnEarlierCorrection() {
        state = new StateFixture(3);
        state.requireApplied(CORRECTION, PARTIAL_CANCEL, FILL);

        assertThat(state.getNonZeroRows()).isEmpty();
    }

    /** Each sequence of up to four of the commands, with repeats, has the same results without its rejected ones. */
    @Test
    void rejectionChangesNoLaterResult() {
        List<Command> commands = List.of(
                FILL, CORRECTION, PARTIAL_CANCEL, createQuantityCancel("c"), createCorrection("c", "a", "0", "0"));
        for (int code = 0; code < 625; code++) {
            StateFixture all = new StateFixture();
            StateFixture accepted = new StateFixture();
            for (int digits = code, index = 0; index < 4; digits /= 5, index++) {
                Command command = commands.get(digits % 5);
                Result result = all.applyCommand(command);
                if (result.status() != Status.REJECTED) {
                    assertThat(accepted.applyCommand(command))
                            .usingRecursiveComparison()
                            .ignoringFields("position")
                            .isEqualTo(result);
                }
            }
            assertThat(accepted.getRows()).isEqualTo(all.getRows());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelThatNamesTheFillCannotStateACorrectedQuantity(boolean wasSentFirst) {
        long position = state.requireApplied(FILL);
        if (wasSentFirst) {
            state.requireRejected(PARTIAL_CANCEL, Reason.ORIGINAL_MISMATCH, position);
        }
        state.requireApplied(CORRECTION);
        state.requireRejected(PARTIAL_CANCEL, Reason.ORIGINAL_MISMATCH, position);

        state.requireApplied(createQuantityCancel("c"));
        assertThat(state.getNonZeroRows()).isEmpty();
    }

    @Test
    void cancelMatchesTheQuantityOfTheCorrectionThatItNames() {
        state.requireApplied(createQuantityCancel("c"), FILL, CORRECTION);

        assertThat(state.getNonZeroRows()).isEmpty();
    }

    @Test
    void correctionThatOverflowsARowDoesNotRejectItsFill() {
        state.requireApplied(
                createFill("held", "1", "0"),
                createCorrection("huge", "a", Long.toString(Long.MAX_VALUE), "0"),
                CORRECTION,
                FILL);

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "51", "0"));
        assertThat(state.machine.getPendingAmendments()).hasSize(1);
        state.assertCutIsRebuiltExactly();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 1000})
    void oneFillAwaitsAtMostAThousandAmendments(int childCount) {
        for (int index = 1000; index > 0; index--) {
            state.requireApplied(createCorrection("n" + index, "n" + (index - 1) / childCount, "7", "0"));
        }

        state.requireRejected(createCancel("x", "n1000"), Reason.TOO_MANY_PENDING);
        state.requireApplied(CORRECTION, createFill("n0", "1", "0"));
        assertThat(state.getRows()).containsExactly(createRow(STOCK, "7", "0"));
        state.requireApplied(createCancel("x", "n1000"));
    }

    @Test
    void resentPartialCancelDoesNotMatchTheCorrectionAfterItsRejection() {
        long fillPosition = state.requireApplied(FILL);
        state.requireRejected(PARTIAL_CANCEL, Reason.ORIGINAL_MISMATCH, fillPosition);
        state.requireApplied(CORRECTION);
        state.restartMachine(1);

        state.requireRejected(PARTIAL_CANCEL, Reason.ORIGINAL_MISMATCH, fillPosition);
        state.assertCutIsRebuiltExactly();
        state.requireApplied(createCancel("x", "a"));
    }

    @Test
    void repairedCancelMatchesACorrectionBeforeItsRejection() {
        state = new StateFixture(3);
        long fillPosition = state.requireApplied(FILL);
        state.requireApplied(CORRECTION);
        state.requireRejected(
                new Cancel(createId("x"), FILL.id(), 0, 0, false, BigDecimal.ONE),
                Reason.ORIGINAL_MISMATCH,
                fillPosition);

        state.requireApplied(PARTIAL_CANCEL);
        assertThat(state.getNonZeroRows()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orderWithinAGroupDecidesWhetherACancelMatches(boolean isCorrectionFirst) {
        Trade first = isCorrectionFirst ? CORRECTION : PARTIAL_CANCEL;
        Trade second = isCorrectionFirst ? PARTIAL_CANCEL : CORRECTION;
        for (List<Command> order : List.<List<Command>>of(
                List.of(Group.of(first, second), FILL), List.of(Group.of(first, second, FILL)))) {
            StateFixture ordered = new StateFixture(3);
            order.forEach(ordered::requireApplied);

            assertThat(ordered.getRows()).containsExactly(createRow(STOCK, isCorrectionFirst ? "0" : "50", "0"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "z"})
    void partialCancelDoesNotMatchASupersededCorrection(String originalText) {
        state.requireApplied(
                CORRECTION, createCorrection("z", "c", "500", "0"), createQuantityCancel(originalText), FILL);

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "500", "0"));
    }

    @Test
    void mismatchingCancelDoesNotBackdateACancellation() {
        long fillPosition = state.requireApplied(PARTIAL_CANCEL, FILL);
        state.requireApplied(new Cancel(createId(1, "y"), FILL.id()));

        state.requireRejected(
                new Cancel(createId("z"), FILL.id(), 2, 0, false), Reason.ORIGINAL_MISMATCH, fillPosition);
        assertThat(state.getRowsOfDate(0)).containsExactly(createRow(STOCK, "100", "0"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resentCancelCountsFromTheRejectionOfItsGroup(boolean followsCorrection) {
        state = new StateFixture(3);
        Fill invalid = createFill("b", "0", "0");
        state.requireApplied(FILL);
        state.requireRejected(
                followsCorrection ? Group.of(invalid, CORRECTION, PARTIAL_CANCEL) : Group.of(invalid, PARTIAL_CANCEL),
                Reason.ZERO_QUANTITY);
        state.requireApplied(CORRECTION);

        state.applyCommand(PARTIAL_CANCEL);

        assertThat(state.getRows()).containsExactly(createRow(STOCK, followsCorrection ? "0" : "50", "0"));
    }

    @Test
    void resentCorrectionCountsFromItsRejection() {
        state = new StateFixture(3);
        Execution execution = new Execution(9, STOCK, BigDecimal.valueOf(100), BigDecimal.ZERO, 0);
        List<Command> file = List.of(
                new Fill(FILL.id(), execution),
                new Correction(
                        CORRECTION.id(),
                        FILL.id(),
                        new Execution(9, STOCK, BigDecimal.valueOf(50), BigDecimal.ZERO, 0)),
                PARTIAL_CANCEL);
        file.forEach(state::applyCommand);
        state.requireApplied(new PutAccount(new Account(9, "late", "")));
        state.restartMachine(1);
        assertThat(file.stream().map(state::applyCommand)).allMatch(Result::isSuccess);
        assertThat(state.getNonZeroRows()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectedAmendmentsKeepTheOrderInWhichTheyWereFirstSent(boolean isCorrectionFirst) {
        state = new StateFixture(3);
        Fill invalid = createFill("b", "0", "0");
        state.requireApplied(FILL);
        state.requireRejected(Group.of(invalid, isCorrectionFirst ? CORRECTION : PARTIAL_CANCEL), Reason.ZERO_QUANTITY);
        state.requireRejected(Group.of(invalid, isCorrectionFirst ? PARTIAL_CANCEL : CORRECTION), Reason.ZERO_QUANTITY);
        state.requireApplied(CORRECTION);
        state.applyCommand(PARTIAL_CANCEL);
        assertThat(state.getRows()).containsExactly(createRow(STOCK, isCorrectionFirst ? "0" : "50", "0"));
    }

    /** That history may be archived or deleted. */
    @ParameterizedTest
    @CsvSource({"cancel, 50", "correction and cancel, 0", "cancel and correction, 50", "group, 50"})
    void pendingAmendmentsOfAClosedDateApplyWithoutItsHistory(String earlyCommands, String expectedQuantity) {
        state = new StateFixture(3);
        Fill fill = createFill(createId(1, "a"), STOCK, "100", "0");
        Cancel cancel = PARTIAL_CANCEL.withIds(PARTIAL_CANCEL.id(), fill.id());
        Correction correction = new Correction(CORRECTION.id(), fill.id(), CORRECTION.execution());
        state.requireApplied(
                switch (earlyCommands) {
                    case "cancel" -> new Command[] {cancel};
                    case "correction and cancel" -> new Command[] {correction, cancel};
                    case "cancel and correction" -> new Command[] {cancel, correction};
                    default -> new Command[] {Group.of(cancel, correction)};
                });
        state.closeDatesBefore(1);
        state.replaceCursors(() -> {
            throw new AssertionError("apply opened a cursor");
        });
        state.requireApplied(fill, new Correction(createId(1, "d"), fill.id(), CORRECTION.execution()));
        assertThat(state.getRows()).containsExactly(createRow(STOCK, expectedQuantity, "0"));
    }

    @Test
    void furtherCancelMustMatchTheFirstOrLastContents() {
        state = new StateFixture(3);
        long fillPosition = state.requireApplied(FILL);
        state.requireApplied(CORRECTION, createCancel("y", "a"));
        state.restartMachine(1);
        state.requireRejected(
                new Cancel(createId("z"), FILL.id(), 2, 0, false), Reason.ORIGINAL_MISMATCH, fillPosition);
        state.requireApplied(
                PARTIAL_CANCEL, new Cancel(createId("z"), FILL.id(), 1, STOCK, false, BigDecimal.valueOf(100)));
    }

    @Test
    void longestChainStateFitsOneRecord() {
        Fill fill = createFill("f".repeat(FillId.MAX_TEXT_LENGTH), "1", "0");
        Execution execution = new Execution(
                Integer.MAX_VALUE,
                Commands.COIN,
                new BigDecimal("-9999999999999.99"),
                new BigDecimal("-9.199999999999999999"),
                4_000_000_000_000_000L);
        state.requireApplied(fill);
        FillId originalId = fill.id();
        for (int day = 0; day < 15; day++) {
            FillId id = createId(day, "c".repeat(FillId.MAX_TEXT_LENGTH));
            state.requireApplied(
                    new Cancel(createId(day, "x".repeat(FillId.MAX_TEXT_LENGTH)), id, 2, 0, false),
                    new Correction(id, originalId, execution));
            originalId = id;
        }
        state.requireApplied(new Cancel(
                createId(15, "x".repeat(FillId.MAX_TEXT_LENGTH)),
                originalId,
                Integer.MAX_VALUE,
                Commands.COIN,
                false,
                execution.quantity()));
        assertThat(state.getNonZeroRows()).isEmpty();
    }

    /** The loader and the HTTP API send such a fill for a row with an undefined name. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void amendmentCountsFromTheRejectionOfItsPlaceholder(boolean isCorrectionFirst) {
        state = new StateFixture(3);
        state.requireApplied(FILL);
        state.requireRejected(createFill(isCorrectionFirst ? "c" : "x", "0", "0"), Reason.ZERO_QUANTITY);
        state.applyCommand(isCorrectionFirst ? PARTIAL_CANCEL : CORRECTION);
        List.of(CORRECTION, PARTIAL_CANCEL).forEach(state::applyCommand);
        assertThat(state.getRows()).containsExactly(createRow(STOCK, isCorrectionFirst ? "0" : "50", "0"));
    }

    @Test
    void cancellationEndsAPendingCancelOfAnotherQuantityButNotOfAnotherAccount() {
        Cancel ofOtherAccount = new Cancel(createId("z"), FILL.id(), 2, 0, false);
        state.requireApplied(ofOtherAccount, PARTIAL_CANCEL, FILL, createCancel("y", "a"));
        assertThat(state.machine.getPendingAmendments())
                .map(PendingAmendment::amendment)
                .containsExactly(ofOtherAccount);
    }

    private static Cancel createQuantityCancel(String originalText) {
        return new Cancel(createId("x"), createId(originalText), 0, 0, false, BigDecimal.valueOf(50));
    }
}
