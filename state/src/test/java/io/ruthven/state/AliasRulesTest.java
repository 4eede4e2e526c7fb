package io.ruthven.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.AliasCheck;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An execution is booked under one of its aliases, and no order's trade is taken for another's. Order 0 is unknown. */
class AliasRulesTest {
    private final StateFixture state = StateFixture.createUpgraded();

    @ParameterizedTest
    @CsvSource({
        "1,1,false,DUPLICATE",
        "1,2,false,REJECTED",
        "1,2,true,REJECTED",
        "0,1,false,REJECTED",
        "0,0,false,REJECTED",
        "0,0,true,DUPLICATE",
        "1,0,true,DUPLICATE"
    })
    void repeatUnderAnAliasIsNeverApplied(
            long firstOrder, long secondOrder, boolean assumesSameOrder, Status expected) {
        long position = state.requireApplied(createGroup(firstOrder, false, createFill("E:5", 10)));
        state.restartMachine(3);

        for (int attempt = 0; attempt < 2; attempt++) {
            Result result = state.applyCommand(createGroup(secondOrder, assumesSameOrder, createFill("E:2", 10)));
            assertThat(result)
                    .isEqualTo(new Result(
                            expected, position, expected == Status.REJECTED ? Reason.AMBIGUOUS_ALIAS : Reason.NONE));
        }
        assertThat(state.getNonZeroRows().get(0).quantity()).isEqualByComparingTo("10");
        state.assertCutIsRebuiltExactly();
    }

    @ParameterizedTest
    @CsvSource({"1,2,10", "-1,-2,10", "1,2,7"})
    void otherOrderUnderTheSameIdentityIsAConflictAndCancelsNothing(long firstOrder, long secondOrder, int quantity) {
        long position = state.requireApplied(createGroup(firstOrder, false, createFill("E:5", 10)));
        Group second = createGroup(secondOrder, true, createFill("E:5", quantity));
        Cancel cancel = new Cancel(createId("C:5"), createId("E:5"), 0, 0, false, BigDecimal.TEN);

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(state.admitCommand(second)).isEmpty();
            assertThat(state.applyCommand(second))
                    .isEqualTo(new Result(Status.CONFLICT, position, Reason.AMBIGUOUS_ALIAS));
            state.restartMachine(3);
        }
        state.requireRejected(createGroup(secondOrder, true, cancel), Reason.AMBIGUOUS_ALIAS, position);
        state.requireApplied(createGroup(firstOrder, true, cancel));
        state.assertCutIsRebuiltExactly();
    }

    @ParameterizedTest
    @CsvSource({"1,1", "0,1", "1,0", "1,-2"})
    void repeatWithoutAContradictingOrderIsADuplicate(long firstOrder, long secondOrder) {
        long position = state.requireApplied(createGroup(firstOrder, false, createFill("E:5", 10)));
        Group repeat = createGroup(secondOrder, false, createFill("E:5", 10));

        assertThat(state.admitCommand(repeat)).contains(Result.ofDuplicate(position));
        assertThat(state.applyCommand(repeat)).isEqualTo(Result.ofDuplicate(position));
    }

    @Test
    void repeatOfTheSameOrderHasTheResultOfAResend() {
        long position = state.requireApplied(createGroup(1, false, createFill("E:5#1", 10), createFill("E:5#2", 20)));
        Group repeat = createGroup(1, false, createFill("E:2#1", 10), createFill("E:2#2", 20));

        assertThat(state.applyCommand(createGroup(1, false, createFill("E:2#1", 10), createFill("E:2#2", 7))))
                .isEqualTo(Result.ofConflict(position));
        state.requireApplied(new Cancel(createId("C"), createId("E:5#2")));
        assertThat(state.applyCommand(repeat)).isEqualTo(new Result(Status.DUPLICATE, position, Reason.CANCELLED));
    }

    /** A repeat order of -1 stands for no repeat. */
    @ParameterizedTest
    @CsvSource({
        "1,-1,1,false,APPLIED",
        "0,-1,1,false,APPLIED",
        "1,-1,0,false,APPLIED",
        "1,-1,2,true,APPLIED",
        "1,-1,2,false,REJECTED",
        "1,2,1,false,APPLIED",
        "1,2,0,true,APPLIED",
        "0,0,0,false,REJECTED",
        "1,2,3,true,REJECTED",
        "0,2,2,true,REJECTED",
        "0,2,1,true,APPLIED"
    })
    void cancelLeavesAFillThatMayBeAnotherOrders(
            long fillOrder, long repeatOrder, long cancelOrder, boolean assumesSameOrder, Status expected) {
        state.requireApplied(createGroup(fillOrder, false, createFill("E:5", 10)));
        if (repeatOrder >= 0) {
            state.applyCommand(createGroup(repeatOrder, false, createFill("E:2", 10)));
        }

        Result result = state.applyCommand(createGroup(
                cancelOrder,
                assumesSameOrder,
                new Cancel(createId("C:2"), createId("E:5"), 0, 0, false, BigDecimal.TEN)));

        assertThat(result.status()).isEqualTo(expected);
        assertThat(state.getNonZeroRows()).hasSize(expected == Status.APPLIED ? 0 : 1);
    }

    @ParameterizedTest
    @CsvSource({"E:2,REJECTED", "E:5,CONFLICT"})
    void historyHasOnlyReasonsOfVersion2(String text, Status expected) {
        long position = state.requireApplied(createGroup(1, false, createFill("E:5", 10)));
        state.applyCommand(createGroup(2, false, createFill(text, 10)));

        assertThat(state.getEntries(position + 1).get(0).result())
                .isEqualTo(new Result(expected, position, Reason.CONTENTS_DIFFER));
    }

    @Test
    void rejectedIdentityCanBeBookedWithoutTheCheck() {
        Group otherOrder = createGroup(2, false, createFill("E:2", 10));
        long firstPosition = state.requireApplied(createGroup(1, false, createFill("E:5", 10)));
        state.requireRejected(otherOrder, Reason.AMBIGUOUS_ALIAS, firstPosition);

        long position = state.requireApplied(createFill("E:2", 10));

        assertThat(state.admitCommand(otherOrder)).contains(Result.ofDuplicate(position));
        assertThat(state.applyCommand(createGroup(1, false, createFill("E:6", 10))))
                .isEqualTo(Result.ofDuplicate(firstPosition));
    }

    @ParameterizedTest
    @CsvSource({"C:2", "C:5"})
    void resentPartialCancelCountsFromItsAmbiguousAttempt(String resentText) {
        Fill fill = createFill("E:5", 20);
        Cancel partial = new Cancel(createId("C:2"), fill.id(), 0, 0, false, BigDecimal.TEN);
        long position = state.requireApplied(createGroup(1, false, fill));
        state.requireRejected(createGroup(2, false, partial), Reason.AMBIGUOUS_ALIAS, position);
        state.requireApplied(
                new Correction(createId("K:5"), fill.id(), createFill("K:5", 10).execution()));

        state.requireRejected(
                createGroup(0, false, partial.withIds(createId(resentText), fill.id())),
                Reason.ORIGINAL_MISMATCH,
                position);
    }

    @Test
    void checkNeedsVersion3AndACodeInEveryId() {
        Group group = createGroup(1, false, createFill("E:2", 10));
        new StateFixture(2).requireRejected(group, Reason.VERSION_NOT_ACTIVE);

        byte[] bytes = group.toBytes();
        bytes[Group.of(createFill("E:2", 10)).toBytes().length] = 3;
        assertThat(state.applyBytes(bytes)).containsExactly(Result.ofRejected(Reason.MALFORMED));
        assertThatThrownBy(
                        () -> createGroup(1, false, createFill("E:2", 1), new Cancel(createId("C"), createId("E:2"))))
                .hasMessageContaining("only fills or only amendments");
    }

    private static Group createGroup(long orderHash, boolean assumesSameOrder, Booking... members) {
        return new Group(List.of(members), new AliasCheck(2, 2, "256", orderHash, 0, assumesSameOrder));
    }

    private static Fill createFill(String text, long quantity) {
        return Fill.of(
                createId(text),
                Commands.ACCOUNT_IDS.get(0),
                Commands.INSTRUMENTS.get(0).id(),
                BigDecimal.valueOf(quantity),
                BigDecimal.ONE);
    }

    private static FillId createId(String text) {
        return new FillId(Commands.DATE, 1, text);
    }
}
