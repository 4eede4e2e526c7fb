package io.ruthven.state;

import static io.ruthven.state.Commands.OPTION;
import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createCorrection;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static io.ruthven.state.Commands.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.DismissPending;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Int128;
import java.math.BigDecimal;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class BookingRulesTest {
    private static final String MAX_QUANTITY = Long.toString(Long.MAX_VALUE);

    private final StateFixture state = new StateFixture();

    @Test
    void rejectionReservesNoIdentityAndIdentityPrecedesValidity() {
        state.requireRejected(Fill.of(createId("a"), 9, STOCK, BigDecimal.ONE, BigDecimal.ONE), Reason.UNKNOWN_ACCOUNT);
        state.requireRejected(createFill(createId("a"), 9, "1", "1"), Reason.UNKNOWN_INSTRUMENT);
        state.requireRejected(createFill("a", "0", "1"), Reason.ZERO_QUANTITY);
        state.requireRejected(createFill("a", "0.5", "2"), Reason.EXCESS_DECIMALS);
        state.requireRejected(createFill("a", "10", "0.0000000001"), Reason.EXCESS_DECIMALS);
        long position = state.requireApplied(createFill("a", "1", "-37.63"));

        assertThat(state.applyCommand(createFill("a", "0", "1"))).isEqualTo(Result.ofConflict(position));
        assertThat(state.getRows()).containsExactly(createRow(STOCK, "1", "37.63"));
    }

    @Test
    void retryWithAnotherExecutionTimeIsDuplicate() {
        long position = state.requireApplied(createFill("a", "1", "10"));
        Fill retry = new Fill(createId("a"), new Execution(1, STOCK, BigDecimal.ONE, BigDecimal.TEN, 123));

        assertThat(state.applyCommand(retry)).isEqualTo(Result.ofDuplicate(position));
    }

    @Test
    void overflowIsExactAndOnlyTheNetOfAGroupCounts() {
        state.requireApplied(createFill("a", MAX_QUANTITY, "0"));
        state.restartMachine(1);
        state.requireRejected(createFill("b", "1", "0"), Reason.OVERFLOW);
        state.requireApplied(
                Group.of(createFill("b", "5", "0"), createFill("c", "-6", "0")), createFill("d", "1", "0"));

        assertThat(state.getRows()).containsExactly(createRow(STOCK, MAX_QUANTITY, "0"));
    }

    @Test
    void restartKeepsTheBoundsAndOpeningDatesOfRowsAfterAnInstrumentsFirst() {
        BigDecimal maxCash = new Int128(Long.MAX_VALUE, -1).toBigDecimal(9);
        for (int accountId : Commands.ACCOUNT_IDS) {
            boolean isLast = accountId == Integer.MAX_VALUE;
            state.requireApplied(new OpeningPosition(
                    createBackOfficeId(isLast ? 0 : -5, "opening-" + accountId),
                    accountId,
                    STOCK,
                    BigDecimal.ONE,
                    isLast ? maxCash : BigDecimal.ONE,
                    "opening"));
        }
        state.restartMachine(1);

        BigDecimal minusOne = BigDecimal.ONE.negate();
        state.requireRejected(
                Fill.of(createId("overflow"), Integer.MAX_VALUE, STOCK, minusOne, BigDecimal.ONE), Reason.OVERFLOW);
        state.requireRejected(
                Fill.of(createId(-1, "early"), Integer.MAX_VALUE, STOCK, BigDecimal.ONE, BigDecimal.ONE),
                Reason.ROW_HAS_BALANCE);
        state.requireApplied(Fill.of(createId(-1, "late"), 1, STOCK, minusOne, BigDecimal.ONE));
    }

    @Test
    void cashOverflowIsExact() {
        BigDecimal maxCash = new Int128(Long.MAX_VALUE, -1).toBigDecimal(9);
        state.requireApplied(new Adjustment(createBackOfficeId("a"), 1, STOCK, BigDecimal.ZERO, maxCash, "limit"));
        state.requireRejected(createFill("b", "-1", "0.000000001"), Reason.OVERFLOW);
        state.requireApplied(createFill("c", "1", "0.000000001"), createFill("b", "-1", "0.000000001"));

        assertThat(state.getRows()).containsExactly(new RowChange(1, STOCK, BigDecimal.ZERO, maxCash));
    }

    @Test
    void openingPositionAddsToTheDaysFillsButNeverToAnEarlierBalance() {
        state.requireApplied(
                createFill("a", "1", "1"),
                createOpening("first", STOCK),
                createFill(createId(-1, "b"), OPTION, "1", "1"));
        state.restartMachine(3);
        state.requireRejected(createOpening("second", STOCK), Reason.ROW_HAS_BALANCE);
        state.requireRejected(createOpening("third", OPTION), Reason.ROW_HAS_BALANCE);

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "11", "0"), createRow(OPTION, "1", "-100"));
    }

    @Test
    void pendingCorrectionFreezesItsInstrumentUntilDismissed() {
        PutInstrument change = new PutInstrument(new Instrument(STOCK, "STOCK", BigDecimal.TEN));
        assertThat(state.applyCommand(createCorrection("b", "a", "5", "1")).reason())
                .isEqualTo(Reason.PENDING);
        state.requireRejected(change, Reason.INSTRUMENT_HAS_POSITIONS);
        state.requireApplied(new DismissPending(createId("b"), "sent in error"), change, createFill("a", "1", "1"));

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "1", "-10"));
    }

    @Test
    void expiryOfManyRowsIsRecordedWithReasonAndPrincipal() {
        for (int accountId = 10; accountId < 510; accountId++) {
            state.requireApplied(
                    new PutAccount(new Account(accountId, "name", "")),
                    Fill.of(createId("f" + accountId), accountId, OPTION, BigDecimal.ONE, BigDecimal.ONE));
        }
        Expiry expiry = new Expiry(createBackOfficeId("x".repeat(64)), OPTION, BigDecimal.ONE, "r".repeat(1024));
        List<HistoryEntry> entries = state.getEntries(state.requireApplied(expiry));
        long cutPosition = state.requireApplied(new CreateCut("cut", ""));

        assertThat(entries)
                .allMatch(entry ->
                        entry.command().equals(expiry) && entry.principal().equals(StateFixture.PRINCIPAL))
                .flatMap(HistoryEntry::changes)
                .hasSize(500);
        assertThat(state.getNonZeroRows()).isEmpty();
        assertThat(state.rebuildCut(cutPosition).getChecksum())
                .isEqualTo(state.cuts.get(cutPosition).getChecksum());
    }

    @Test
    void longChainsResolveInEitherOrder() {
        StateFixture upgraded = new StateFixture(2);
        for (int depth = 20_000; depth > 0; depth--) {
            upgraded.requireApplied(createCorrection("c" + depth, "c" + (depth - 1), Integer.toString(depth), "1"));
        }
        upgraded.requireApplied(new Genesis(new UUID(1, 2), 0, 3), createFill("c0", "7", "1"));
        for (int depth = 20_001; depth <= 21_000; depth++) {
            upgraded.requireApplied(createCorrection("c" + depth, "c" + (depth - 1), Integer.toString(depth), "1"));
        }

        assertThat(upgraded.getRows()).containsExactly(createRow(STOCK, "21000", "-21000"));
    }

    @Test
    void malformedCommandHarmsNoNeighbour() {
        ByteWriter run = new ByteWriter();
        createFill("a", "1", "1").encode(run);
        run.writeBytes(new byte[] {1, 2, 3});
        createFill("b", "1", "1").encode(run);
        run.writeByte(100);

        assertThat(state.applyBytes(run.toByteArray()))
                .map(Result::reason)
                .containsExactly(Reason.NONE, Reason.MALFORMED, Reason.NONE, Reason.MALFORMED);
    }

    private static OpeningPosition createOpening(String text, int instrumentId) {
        return new OpeningPosition(
                createBackOfficeId(text), 1, instrumentId, BigDecimal.TEN, BigDecimal.ONE, "opening");
    }
}
