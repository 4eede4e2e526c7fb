package io.ruthven.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksChunk;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.ResetLogTime;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarksTest {
    private static final int FIRST_ID = 1000;
    private static final LocalDate DATE = LocalDate.of(2027, 3, 3);

    /** In UTC this is already the ex-date of the splits. */
    private static final OffsetDateTime CLOSE = DATE.atTime(22, 0).atOffset(ZoneOffset.ofHours(-5));

    private final StateFixture state = new StateFixture();

    MarksTest() {
        setLogTime(CLOSE.plusHours(12));
        for (int id = FIRST_ID; id < FIRST_ID + 600; id++) {
            state.requireApplied(new PutInstrument(new Instrument(id, "S" + id, BigDecimal.ONE)));
        }
    }

    @Test
    void uploadHoldsAtMostTwoMarksPerInstrument() {
        int maxMarkCount = 2 * state.machine.getReferenceData().getInstruments().size();
        List<Mark> marks = List.of(createMark(0, "1"));
        for (int index = 0; index < maxMarkCount; index++) {
            state.requireApplied(new MarksChunk("endless", "checksum", index, marks));
        }
        state.restartMachine(1);

        assertThat(state.applyCommand(new MarksChunk("endless", "checksum", maxMarkCount, marks)))
                .isEqualTo(Result.ofRejected(Reason.MARKS_INCOMPLETE));
        state.requireApplied(new MarksChunk("endless", "checksum", 0, marks));
    }

    @Test
    void cutsUseTheLatestAsOfTime() {
        loadMarks("close", "", CLOSE, createMark(0, "100"));
        loadMarks("same-time", "", CLOSE, createMark(0, "102"));
        assertThat(takeCut("")).containsExactly(createMark(0, "102"));
        loadMarks("intraday", "", null, createMark(0, "90"));
        state.restartMachine(1);
        loadMarks("corrected", "", CLOSE, createMark(0, "101"));

        assertThat(takeCut("")).containsExactly(createMark(0, "90"));
        assertThat(takeCut("corrected")).containsExactly(createMark(0, "101"));
    }

    @Test
    void asOfTimeInTheFutureYieldsToMarksObservedAfterItsLoad() {
        loadMarks("mistyped", "", CLOSE.plusYears(10), createMark(0, "1"));
        loadMarks("close", "", CLOSE, createMark(0, "2"));
        assertThat(takeCut("")).containsExactly(createMark(0, "1"));
        setLogTime(CLOSE.plusHours(14));
        loadMarks("current", "", CLOSE.plusHours(13), createMark(0, "3"));
        assertThat(takeCut("")).containsExactly(createMark(0, "3"));
    }

    @Test
    void marksLoadedBeforeAResetOfLogTimeCountAsLoadedAtTheReset() {
        setLogTime(CLOSE.plusYears(10));
        loadMarks("intraday", "", null, createMark(0, "1"));
        setLogTime(CLOSE.plusHours(12));
        state.requireApplied(new ResetLogTime());
        loadMarks("close", "", CLOSE, createMark(0, "2"));
        assertThat(takeCut("")).containsExactly(createMark(0, "1"));
        loadMarks("current", "", null, createMark(0, "3"));
        assertThat(takeCut("")).containsExactly(createMark(0, "3"));
    }

    @Test
    void splitConvertsEachMarkByItsOwnOriginInEitherArrivalOrder() {
        loadMarks("close", "", CLOSE, createMark(0, "100"), createMark(1, "100"), createMark(2, "100"));
        loadMarks("open", "close", CLOSE.plusHours(11), createMark(1, "26"));
        setLogTime(CLOSE.minusHours(6));
        state.requireApplied(new ResetLogTime());
        loadMarks("undated", "", null, createMark(0, "104"));
        setLogTime(CLOSE.plusHours(12));
        bookSplit(0, 4);
        bookSplit(1, 4);
        bookSplit(2, 3);
        state.restartMachine(1);
        loadMarks("late-close", "", CLOSE, createMark(0, "108"), createMark(2, "99"));
        loadMarks("after", "undated", null, createMark(1, "28"));

        assertThat(takeCut("open"))
                .containsExactly(createMark(0, "25"), createMark(1, "26"), createMark(2, "33.3333333333"));
        assertThat(takeCut("late-close")).containsExactly(createMark(0, "27"), createMark(2, "33"));
        assertThat(takeCut("")).containsExactly(createMark(0, "26"), createMark(1, "28"));
    }

    @Test
    void undatedMarksBeforeTheExDateHaveTheOldUnitsAfterTheSplitIsBooked() {
        setLogTime(CLOSE.minusHours(6));
        state.requireApplied(new ResetLogTime());
        bookSplit(0, 4);
        loadMarks("close", "", null, createMark(0, "100"));
        state.restartMachine(1);
        assertThat(takeCut("")).containsExactly(createMark(0, "25"));
    }

    @Test
    void undatedMarksOfTheExDateHaveNoUnitsIfTheSplitIsBookedAfterThem() {
        loadMarks("intraday", "", null, createMark(0, "25"), createMark(1, "7"));
        bookSplit(0, 4);
        state.restartMachine(1);
        assertThat(takeCut("")).containsExactly(createMark(1, "7"));
        loadMarks("next", "intraday", null, createMark(0, "26"));
        assertThat(takeCut("")).containsExactly(createMark(0, "26"), createMark(1, "7"));
    }

    @Test
    void rowDatesSurviveRestartsAndBases() {
        Mark[] marks = {createMark(0, "100"), createMark(1, "100"), createMark(2, "100")};
        MarksVersion.of("last", List.of(marks), List.of())
                .toDateCommands(Map.of(FIRST_ID, DATE, FIRST_ID + 2, DATE))
                .forEach(state::requireApplied);
        state.restartMachine(1);
        loadMarks("last", "", CLOSE.plusHours(11), marks);
        loadMarks("tick", "last", null, createMark(3, "7"));
        state.restartMachine(1);
        bookSplit(0, 4);
        bookSplit(1, 4);

        assertThat(takeCut("")).containsExactly(marks[1], marks[2], createMark(3, "7"));
    }

    @Test
    void marksFromAFastClockSupersedeAMistypedYear() {
        loadMarks("mistyped", "", CLOSE.plusYears(10), createMark(0, "1"));
        loadMarks("current", "", CLOSE.plusHours(12).plusSeconds(5), createMark(0, "2"));
        assertThat(takeCut("")).containsExactly(createMark(0, "2"));
    }

    @Test
    void marksOfVersion1YieldToALaterCloseButNotToOneBeforeTheirEndOfDay() {
        StateFixture upgraded = new StateFixture(1);
        upgraded.machine.beginEntry(
                1, EpochMicros.fromInstant(CLOSE.plusHours(1).toInstant()));
        upgraded.requireApplied(new PutInstrument(new Instrument(FIRST_ID, "S", BigDecimal.ONE)));
        upgraded.requireApplied(new PinEndOfDay(DATE, "eod", "", CreateCut.FORMAT_VERSION, false, true));
        List<Mark> marks = List.of(createMark(0, "1"));
        MarksVersion.of("intraday", marks, List.of()).toCommands().forEach(upgraded::requireApplied);
        upgraded.machine.beginEntry(
                1, EpochMicros.fromInstant(CLOSE.plusDays(1).plusHours(1).toInstant()));
        upgraded.requireApplied(new Genesis(new UUID(1, 2), 42, 3));

        MarksVersion.of("corrected", marks, List.of()).toCommands("", CLOSE).forEach(upgraded::requireApplied);
        assertThat(upgraded.machine.getSummary().marksVersions()).endsWith("intraday");
        MarksVersion.of("close", marks, List.of())
                .toCommands("", CLOSE.plusDays(1))
                .forEach(upgraded::requireApplied);
        assertThat(upgraded.machine.getSummary().marksVersions()).endsWith("close");
    }

    @Test
    void chainOfChangesEqualsAMapAndKeepsTheCheckpointSmall() {
        SplittableRandom random = new SplittableRandom(1);
        Map<Integer, Mark> expected = new TreeMap<>();
        for (int index = 0; index < 400; index++) {
            Mark[] changes = random.ints(0, 600)
                    .distinct()
                    .limit(index % 50 == 0 ? 300 : 2)
                    .mapToObj(offset -> createMark(offset, Integer.toString(random.nextInt(1000))))
                    .toArray(Mark[]::new);
            loadMarks("v" + index, index == 0 ? "" : "v" + (index - 1), null, changes);
            Stream.of(changes).forEach(mark -> expected.put(mark.instrumentId(), mark));
            if (index % 57 == 0) {
                state.restartMachine(1);
                assertThat(takeCut("")).containsExactlyElementsOf(expected.values());
            }
        }
        assertThat(state.machine.getSummary().marksVersions()).hasSize(16).endsWith("v399");
        assertThat(state.checkpoints.lastEntry().getValue().length).isLessThan(16 * 600 * 12);
    }

    @Test
    void changedRateReplacesItsInverse() {
        ExchangeRate pound = new ExchangeRate("GBP", "USD", BigDecimal.TEN);
        ExchangeRate euro = new ExchangeRate("USD", "EUR", BigDecimal.TEN);
        MarksVersion.of("base", List.of(), List.of(new ExchangeRate("EUR", "USD", BigDecimal.ONE), pound))
                .toCommands()
                .forEach(state::requireApplied);
        MarksVersion.of("next", List.of(), List.of(euro))
                .toCommands("base", null)
                .forEach(state::requireApplied);

        assertThat(state.cuts
                        .get(state.requireApplied(new CreateCut("cut", "")))
                        .decodeExchangeRates())
                .containsExactly(pound, euro);
    }

    @Test
    void storedNameKeepsItsContentsAndTime() {
        long position = loadMarks("close", "", CLOSE, createMark(0, "100")).position();
        for (int index = 0; index < 20; index++) {
            loadMarks("v" + index, "", null, createMark(0, "90"));
        }
        state.restartMachine(1);

        assertThat(state.machine.findMarksToRestore(new CreateCut("cut", "close")))
                .contains("close");
        assertThat(state.machine.findMarksToRestore(new CreateCut("cut", "other")))
                .isEmpty();
        assertThat(loadMarks("close", "", null, createMark(0, "100"))).isEqualTo(Result.ofDuplicate(position));
        assertThat(loadMarks("close", "", CLOSE, createMark(0, "101"))).isEqualTo(Result.ofConflict(position));
        assertThat(loadMarks("close", "", CLOSE.plusDays(1), createMark(0, "100")))
                .isEqualTo(Result.ofConflict(position));
        assertThat(loadMarks("next", "other", null)).isEqualTo(Result.ofRejected(Reason.UNKNOWN_MARKS_VERSION));
        assertThat(takeCut("")).containsExactly(createMark(0, "90"));
    }

    @ParameterizedTest
    @CsvSource({"1,0,25", "1,1,50", "2,0,25", "2,1,50", "2,2,25"})
    void rebookedSplitDoesNotDivideAMarkThatWasLoadedInItsUnits(int version, int loadIndex, String expectedPrice) {
        StateFixture upgraded = new StateFixture(version);
        Split split = new Split(Commands.createBackOfficeId(1, "split"), Commands.STOCK, 2, 1, "ratio");
        List<Command> commands = new ArrayList<>(List.of(
                split,
                new Reversal(Commands.createBackOfficeId(1, "undo"), split.id(), "repair"),
                new Split(Commands.createBackOfficeId(1, "again"), Commands.STOCK, 2, 1, "ratio")));
        commands.addAll(loadIndex, List.of(new Genesis(new UUID(1, 2), 0, 3), new Checkpoint()));
        commands.addAll(
                loadIndex,
                MarksVersion.of("undated", List.of(new Mark(Commands.STOCK, new BigDecimal(50))), List.of())
                        .toCommands("", null));
        commands.forEach(upgraded::requireApplied);

        upgraded.assertCutIsRebuiltExactly();

        assertThat(upgraded.cuts.lastEntry().getValue().decodeMarks())
                .containsExactly(new Mark(Commands.STOCK, new BigDecimal(expectedPrice)));
    }

    private void setLogTime(OffsetDateTime time) {
        state.machine.beginEntry(1, EpochMicros.fromInstant(time.toInstant()));
    }

    private void bookSplit(int offset, int numerator) {
        state.requireApplied(new Split(
                new FillId(DATE.plusDays(1), FillId.BACK_OFFICE_SOURCE, "split-" + offset),
                FIRST_ID + offset,
                numerator,
                1,
                "ratio"));
    }

    private Result loadMarks(String name, String baseVersion, OffsetDateTime asOf, Mark... marks) {
        List<Result> results = MarksVersion.of(name, List.of(marks), List.of()).toCommands(baseVersion, asOf).stream()
                .map(state::applyCommand)
                .toList();
        return results.get(results.size() - 1);
    }

    /** Returns the marks of a new cut, which a rebuild must reproduce. */
    private List<Mark> takeCut(String marksVersion) {
        long position = state.requireApplied(new CreateCut("cut-" + state.machine.getPosition(), marksVersion));
        assertThat(state.rebuildCut(position).getChecksum())
                .isEqualTo(state.cuts.get(position).getChecksum());
        return state.cuts.get(position).decodeMarks();
    }

    private static Mark createMark(int offset, String price) {
        return new Mark(FIRST_ID + offset, new BigDecimal(price));
    }
}
