package io.ruthven.state;

import static io.ruthven.state.Commands.OPTION;
import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static io.ruthven.state.Commands.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.prepare.PreparedBatch;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetirementTest {
    /** The highest ID that the fixture leaves free. */
    private static final int CASH = Integer.MAX_VALUE - 1;

    private final StateFixture state = new StateFixture();

    @Test
    void retirementMovesTheCashAndKeepsTheIdTaken() {
        state.requireApplied(createFill(createId("a"), OPTION, "2", "1.5"), createExpiry(0, OPTION));
        state.requireRejected(createRetirement(1, OPTION), Reason.NOT_RETIRABLE);
        state.closeDatesBefore(1);

        long position = state.requireApplied(createRetirement(1, OPTION));

        assertThat(state.getEntries(position))
                .flatMap(HistoryEntry::changes)
                .containsExactly(
                        new RowChange(1, OPTION, BigDecimal.ZERO, new BigDecimal(300), true),
                        createRow(CASH, "0", "-300"));
        assertThat(state.getRows()).containsExactly(createRow(CASH, "0", "-300"));
        state.assertCutIsRebuiltExactly();
        assertThat(state.cuts.lastEntry().getValue().decodeInstruments())
                .map(Instrument::symbol)
                .contains("CASH.USD.9")
                .doesNotContain("OPTION");
        state.restartMachine(1);
        state.requireRejected(createFill(createId(1, "b"), OPTION, "1", "1"), Reason.UNKNOWN_INSTRUMENT);
        state.requireRejected(
                new PutInstrument(new Instrument(OPTION, "OTHER", BigDecimal.ONE)), Reason.INSTRUMENT_RETIRED);
    }

    @Test
    void batchResolvedBeforeARetirementDoesNotUseTheReassignedIndex() {
        state.requireApplied(createFill(createId("a"), OPTION, "1", "0"), createExpiry(0, OPTION));
        state.closeDatesBefore(1);
        ByteWriter fills = new ByteWriter();
        IntStream.range(0, 20)
                .forEach(index ->
                        createFill(createId(1, "f" + index), OPTION, "1", "1").encode(fills));
        PreparedBatch batch = StateFixture.parseBatch(fills.toByteArray());
        state.machine.createResolver().resolveBatch(batch);

        state.requireApplied(
                createRetirement(1, OPTION), new PutInstrument(new Instrument(9, "OPTION", BigDecimal.ONE)));
        state.machine.applyBatch(batch, "");

        assertThat(StateFixture.getResults(batch)).containsOnly(Result.ofRejected(Reason.UNKNOWN_INSTRUMENT));
        assertThat(state.getRows()).isEmpty();
    }

    @Test
    void supersededExpiryOfARetiredInstrumentIsNotReversed() {
        StateFixture upgraded = new StateFixture(1);
        Expiry superseded = createExpiry(1, OPTION);
        upgraded.requireApplied(superseded, createExpiry(0, OPTION), new Genesis(new UUID(1, 2), 0, 2));
        upgraded.closeDatesBefore(1);
        upgraded.requireApplied(createRetirement(1, OPTION));

        upgraded.requireRejected(
                new Reversal(createBackOfficeId(1, "undo"), superseded.id(), "mistake"), Reason.UNKNOWN_INSTRUMENT);
    }

    @Test
    void flatRowOfALiveInstrumentReturnsWithItsNextFill() {
        state.requireApplied(createFill("a", "1", "5"), createFill("b", "-1", "7"));
        state.closeDatesBefore(1);

        state.requireApplied(
                new Retirement(createBackOfficeId(1, "rows"), STOCK, false, "year end"),
                createFill(createId(1, "c"), STOCK, "1", "9"));

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "1", "-9"), createRow(CASH, "0", "2"));
        state.assertCutIsRebuiltExactly();
    }

    @Test
    void checkpointGrowsByLessThanAByteForEachRetiredInstrument() {
        List<Integer> checkpointSizes = new ArrayList<>();
        for (int day = 0; day < 3; day++) {
            int firstId = 1000 * (day + 1);
            for (int id = firstId; id < firstId + 1000; id++) {
                state.requireApplied(
                        new PutInstrument(new Instrument(id, "O" + id, BigDecimal.ONE)),
                        createFill(createId(day, "f" + id), id, "1", "1"),
                        createExpiry(day, id));
            }
            state.closeDatesBefore(day + 1);
            for (int id = firstId; id < firstId + 1000; id++) {
                state.requireApplied(createRetirement(day + 1, id));
            }
            checkpointSizes.add(state.checkpoints.get(state.requireApplied(new Checkpoint())).length);
        }

        assertThat(checkpointSizes.get(2) - checkpointSizes.get(1)).isLessThan(1000);
        assertThat(state.getRows()).containsExactly(createRow(CASH, "0", "-3000"));
    }

    private static Expiry createExpiry(int dayOffset, int instrumentId) {
        return new Expiry(
                createBackOfficeId(dayOffset, "expiry" + instrumentId), instrumentId, BigDecimal.ZERO, "worthless");
    }

    private static Retirement createRetirement(int dayOffset, int instrumentId) {
        return new Retirement(createBackOfficeId(dayOffset, "retire" + instrumentId), instrumentId, true, "expired");
    }
}
