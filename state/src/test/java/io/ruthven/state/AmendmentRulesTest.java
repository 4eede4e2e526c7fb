package io.ruthven.state;

import static io.ruthven.state.Commands.DATE;
import static io.ruthven.state.Commands.OPTION;
import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createCancel;
import static io.ruthven.state.Commands.createCorrection;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static io.ruthven.state.Commands.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.state.booking.context.RecordDecoder;
import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.history.PrincipalExpander;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AmendmentRulesTest {
    private final StateFixture state = new StateFixture();

    @Test
    void siblingCorrectionsAreOrderedByTimeAndThenByNumericId() {
        state.requireApplied(
                createFill("a", "100", "1"), createTimedCorrection("1000", 60, 5), createTimedCorrection("999", 80, 5));
        assertThat(state.getRows()).containsExactly(createRow(STOCK, "60", "-60"));

        state.requireApplied(createTimedCorrection("1", 40, 6), createTimedCorrection("2000", 20, 4));
        assertThat(state.getRows()).containsExactly(createRow(STOCK, "40", "-40"));
    }

    @Test
    void cancelNeverReversesAFillOfAnotherAccountOrInstrument() {
        long position = state.requireApplied(createFill("a", "1", "1"));
        state.requireRejected(
                new Cancel(createId("x"), createId("a"), 2, STOCK, false), Reason.ORIGINAL_MISMATCH, position);
        state.requireApplied(new Cancel(createId("y"), createId("b"), 1, OPTION, false));
        state.restartMachine(1);
        state.requireApplied(createFill("b", "2", "1"), new Cancel(createId("x"), createId("a"), 1, STOCK, false));

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "2", "-2"));
        assertThat(state.applyCommand(createCancel("y", "b")).reason()).isEqualTo(Reason.PENDING);
    }

    @Test
    void amendmentWithoutOriginalDateIsRefusedIfOnlyAnEarlierDateHasTheId() {
        long position = state.requireApplied(createFill("a", "1", "1"));

        state.requireRejected(
                new Cancel(createId(1, "x"), createId(1, "a"), 0, 0, true), Reason.ORIGINAL_DATE_REQUIRED, position);
        state.requireApplied(
                new Cancel(createId(1, "x"), createId(1, "a")),
                new Cancel(createId(1, "y"), createId(1, "b"), 0, 0, true));
    }

    @Test
    void resendAndCorrectionOfACancelledFillSaySo() {
        Fill fill = createFill("a", "1", "1");
        Result expected = new Result(Status.DUPLICATE, state.requireApplied(fill), Reason.CANCELLED);
        state.requireApplied(createCancel("x", "a"));

        assertThat(state.admitCommand(fill)).contains(expected);
        assertThat(state.applyCommand(fill)).isEqualTo(expected);
        assertThat(state.applyCommand(createCorrection("c", "a", "2", "1")))
                .isEqualTo(new Result(Status.APPLIED, state.machine.getPosition(), Reason.CANCELLED));
    }

    @Test
    void pendingCancelKeepsItsOwnTradeDate() {
        long position = state.requireApplied(new Cancel(createId(1, "x"), createId("a")), createFill("a", "10", "1"));

        assertThat(state.getRowsOfDate(0)).containsExactly(createRow(STOCK, "10", "-10"));
        assertThat(state.getRowsOfDate(1)).isEmpty();
        assertThat(state.machine.getSummary().sources())
                .hasSize(2)
                .allMatch(source -> source.fillCount() == 1 && source.lastPosition() == position);
        state.assertCutIsRebuiltExactly();
    }

    @Test
    void oneSourceCannotExhaustThePendingLimitOfAnother() {
        for (int index = 0; index < 100_000; index++) {
            state.applyCommand(createCancel("x" + index, "a" + index));
        }

        state.requireRejected(createCancel("x", "a"), Reason.TOO_MANY_PENDING);
        state.requireApplied(new Cancel(new FillId(DATE, 2, "x"), new FillId(DATE, 2, "a")));
        state.requireApplied(createFill("a7", "1", "1"), createCancel("x", "a"));
        assertThat(state.getNonZeroRows()).isEmpty();
    }

    @Test
    void historyNamesThePrincipalOfEveryFillAlsoBeyondTheSizeOfItsTable() {
        long firstPosition = state.machine.getPosition() + 1;
        List<String> principals =
                IntStream.range(0, 1100).mapToObj(index -> "user" + index).toList();
        principals.forEach(name -> state.applyBytes(createFill(name, "1", "1").toBytes(), name));
        state.assertCutIsRebuiltExactly();
        state.restartMachine(1);

        PrincipalExpander expander =
                new PrincipalExpander(state.machine.getReferenceData().getPrincipals());
        HistoryCursor cursor = state.history.openCursor(firstPosition, firstPosition + principals.size() - 1);
        List<HistoryEntry> entries = Stream.generate(cursor::readNext)
                .takeWhile(Objects::nonNull)
                .map(record -> RecordDecoder.decodeEntry(expander.expandRecord(record)))
                .toList();
        assertThat(entries.stream().map(HistoryEntry::principal).filter(name -> !name.isEmpty()))
                .isEqualTo(principals);
        assertThat(entries.stream().map(HistoryEntry::timestampMicros).distinct())
                .hasSize(1);
    }

    private static Correction createTimedCorrection(String text, int quantity, long timeMicros) {
        return new Correction(
                createId(text),
                createId("a"),
                new Execution(1, STOCK, BigDecimal.valueOf(quantity), BigDecimal.ONE, timeMicros));
    }
}
