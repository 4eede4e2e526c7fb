package io.ruthven.state;

import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static io.ruthven.state.Commands.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Trade;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a later correction nor end of day changes which corrections were sent before a cancel. */
class CancelOrderTest {
    private static final Fill FILL = createFill(createId(1, "a"), STOCK, "100", "0");
    private static final Fill INVALID_FILL = createFill(createId(1, "invalid"), STOCK, "0", "0");

    private static final Correction FIRST = createCorrection(createId(1, "c1"), FILL, 1, 80);
    private static final Correction SECOND = createCorrection(createId(1, "c2"), FIRST, 1, 70);
    private static final Correction THIRD = createCorrection(createId(1, "c3"), SECOND, 1, 60);

    /** Outranks only {@link #FIRST}. */
    private static final Correction ACCOUNT_CORRECTION = createCorrection(createId(1, "late"), FILL, 2, 10);

    private static final Cancel ACCOUNT_CANCEL = new Cancel(createId(1, "x"), FILL.id(), 2, STOCK, false);

    private static final Correction BACKDATED_CORRECTION = createCorrection(createId("c"), FILL, 1, 50);
    private static final Cancel BACKDATED_CANCEL =
            new Cancel(createId("x"), FILL.id(), 0, 0, false, BigDecimal.valueOf(50));

    private StateFixture state = new StateFixture();

    @Test
    void pendingCancelMatchesNoCorrectionThatWasSupersededBeforeIt() {
        List<Trade> trades = new ArrayList<>(List.of(FILL, FIRST, SECOND, THIRD, ACCOUNT_CANCEL));
        forEachPermutation(trades, 0, order -> {
            StateFixture ordered = new StateFixture(3);
            order.forEach(ordered::applyCommand);
            ordered.restartMachine(1);
            ordered.requireApplied(ACCOUNT_CORRECTION);

            boolean isCancelled = order.indexOf(ACCOUNT_CANCEL) < Math.min(order.indexOf(FILL), order.indexOf(SECOND))
                    && order.indexOf(ACCOUNT_CANCEL) < order.indexOf(THIRD);
            assertThat(ordered.getNonZeroRows())
                    .as("%s", order.stream().map(trade -> trade.id().text()).toList())
                    .isEqualTo(isCancelled ? List.of() : List.of(createRow(STOCK, "60", "0")));
        });
    }

    @Test
    void cancelMatchesNoCorrectionThatVersion2SupersededBeforeIt() {
        StateFixture upgraded = new StateFixture(2);

        upgraded.requireApplied(
                SECOND, ACCOUNT_CANCEL, THIRD, FIRST, FILL, new Genesis(new UUID(1, 2), 0, 3), ACCOUNT_CORRECTION);

        assertThat(upgraded.getNonZeroRows()).containsExactly(createRow(STOCK, "60", "0"));
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void firstRejectionCountsAfterItsDateHasClosed(boolean isCorrectionFirst, boolean isFillBeforeClosing) {
        state = new StateFixture(3);
        Trade first = isCorrectionFirst ? BACKDATED_CORRECTION : BACKDATED_CANCEL;
        state.requireRejected(Group.of(INVALID_FILL, first), Reason.ZERO_QUANTITY);
        state.requireApplied(isCorrectionFirst ? BACKDATED_CANCEL : BACKDATED_CORRECTION, first);
        if (isFillBeforeClosing) {
            state.requireApplied(FILL);
        }

        closeFirstDate();
        state.applyCommand(FILL);
        state.requireApplied(createCorrection(createId(1, "b"), FILL, 1, 7));

        assertThat(state.getRows()).containsExactly(createRow(STOCK, isCorrectionFirst ? "0" : "50", "0"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupedCancelOfAClosedDateMatchesOnlyTheCorrectionBeforeIt(boolean isCorrectionFirst) {
        state = new StateFixture(3);
        state.requireApplied(
                isCorrectionFirst
                        ? Group.of(BACKDATED_CORRECTION, BACKDATED_CANCEL)
                        : Group.of(BACKDATED_CANCEL, BACKDATED_CORRECTION));

        closeFirstDate();
        state.requireApplied(FILL, createCorrection(createId(1, "b"), FILL, 1, 7));

        assertThat(state.getRows()).containsExactly(createRow(STOCK, isCorrectionFirst ? "0" : "50", "0"));
    }

    @Test
    void attachedCorrectionKeepsItsIndexInAGroup() {
        Correction missing = createCorrection(createId(1, "b"), FILL, 1, 7);
        Cancel partial = new Cancel(createId(1, "x"), missing.id(), 0, 0, false, BigDecimal.valueOf(80));

        state.requireApplied(Group.of(FILL, partial, FIRST), missing);

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "80", "0"));
    }

    @Test
    void attachedCorrectionOfAClosedDatePrecedesAResentCancel() {
        state = new StateFixture(3);
        Cancel cancel = BACKDATED_CANCEL.withIds(createId(1, "x"), FILL.id());
        state.requireApplied(FILL, BACKDATED_CORRECTION);
        state.requireRejected(Group.of(INVALID_FILL, cancel), Reason.ZERO_QUANTITY);

        closeFirstDate();
        state.requireApplied(cancel);

        assertThat(state.getNonZeroRows()).isEmpty();
    }

    @Test
    void closedCorrectionOfVersion2PrecedesACancelOfVersion3() {
        StateFixture upgraded = new StateFixture(2);
        Correction missing = createCorrection(createId(1, "b"), FILL, 1, 50);
        upgraded.requireApplied(
                FILL,
                BACKDATED_CORRECTION,
                new Genesis(new UUID(1, 2), 0, 3),
                BACKDATED_CANCEL.withIds(createId(1, "x"), missing.id()));

        upgraded.closeDatesBefore(1);
        upgraded.requireApplied(missing);

        assertThat(upgraded.getNonZeroRows()).isEmpty();
    }

    @Test
    void waitingCancelOfAClosedCorrectionIsTriedAgain() {
        state = new StateFixture(3);
        state.requireApplied(
                BACKDATED_CORRECTION,
                SECOND,
                new Cancel(createId(1, "x"), BACKDATED_CORRECTION.id(), 0, 0, false, BigDecimal.valueOf(70)));

        closeFirstDate();
        state.requireApplied(FILL, FIRST);

        assertThat(state.getNonZeroRows()).isEmpty();
    }

    private void closeFirstDate() {
        state.closeDatesBefore(1);
        state.replaceCursors(() -> {
            throw new AssertionError("apply opened a cursor");
        });
    }

    private static Correction createCorrection(FillId id, Trade original, int accountId, int quantity) {
        return new Correction(
                id, original.id(), new Execution(accountId, STOCK, BigDecimal.valueOf(quantity), BigDecimal.ZERO, 0));
    }

    private static void forEachPermutation(List<Trade> trades, int startIndex, Consumer<List<Trade>> consumer) {
        if (startIndex == trades.size()) {
            consumer.accept(trades);
        }
        for (int index = startIndex; index < trades.size(); index++) {
            Collections.swap(trades, startIndex, index);
            forEachPermutation(trades, startIndex + 1, consumer);
            Collections.swap(trades, startIndex, index);
        }
    }
}
