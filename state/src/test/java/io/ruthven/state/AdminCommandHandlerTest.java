package io.ruthven.state;

import static io.ruthven.state.Commands.DATE;
import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createCancel;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static io.ruthven.state.Commands.createPin;
import static io.ruthven.state.Commands.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.EndOfDay;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SetRetention;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.command.Status;
import io.ruthven.state.history.HistorySegment;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class AdminCommandHandlerTest {
    private final StateFixture state = new StateFixture();

    @Test
    void endOfDayPinsOncePerRevision() {
        state.requireRejected(createPin(0, "empty", false, false), Reason.DATE_HAS_NO_FILLS);
        long first = state.requireApplied(createFill("a", "1", "1"), createPin(0, "first", false, false));
        assertThat(state.applyCommand(createPin(0, "again", false, false))).isEqualTo(Result.ofDuplicate(first));
        long second = state.requireApplied(createFill("late", "1", "1"), createPin(0, "restate", true, false));

        assertThat(state.applyCommand(createPin(0, "restate", true, false))).isEqualTo(Result.ofDuplicate(second));
        assertThat(state.machine.getCuts().streamRetainedCuts(0).toList())
                .map(CutInfo::endOfDay)
                .containsExactly(new EndOfDay(DATE, 1, 1), new EndOfDay(DATE, 2, 2));
        assertThat(state.checkpoints).containsOnlyKeys(first, second);
        assertThat(state.cuts
                        .get(state.requireApplied(new CreateCut("next", "")))
                        .getHeader()
                        .previousEndOfDayPosition())
                .isEqualTo(second);
    }

    @Test
    void closingNeedsPinConfirmationAndCompleteArchive() {
        state.requireApplied(
                createFill(createId(-2, "a"), STOCK, "1", "1"),
                createFill(createId(-1, "a"), STOCK, "1", "1"),
                createFill("a", "1", "1"));
        state.requireRejected(new CloseDates(DATE, 0, "", true), Reason.END_OF_DAY_NOT_PINNED);
        state.requireRejected(createPin(0, "pin", false, false), Reason.CLOSES_SEVERAL_DATES);
        long pinned = state.requireApplied(createPin(0, "pin", false, true));
        state.requireRejected(new CloseDates(DATE, pinned, "", false), Reason.CLOSES_SEVERAL_DATES);
        long late = state.requireApplied(createFill(createId(-1, "late"), STOCK, "1", "1"));
        state.requireRejected(new CloseDates(DATE, pinned, "", true), Reason.ARCHIVE_INCOMPLETE);
        state.requireApplied(new CloseDates(DATE, late, "", true));

        assertThat(state.machine.getSummary().sources())
                .map(SourceStatistics::tradeDate)
                .containsExactly(DATE);
    }

    @Test
    void closedDatesChangeNothingAndKeepPendingAmendments() {
        Fill old = createFill(createId(-1, "old"), STOCK, "5", "1");
        long pinned = state.requireApplied(
                old,
                new Correction(
                        createId("fix"), old.id(), createFill("fix", "4", "1").execution()),
                new Cancel(createId("early"), createId(-1, "missing")),
                createPin(0, "pin", false, false));
        state.requireApplied(new CloseDates(DATE, pinned, "", false));
        state.restartMachine(1);

        assertThat(state.applyCommand(old)).isEqualTo(Result.ofUnknown(Reason.DATE_CLOSED));
        assertThat(state.applyCommand(createFill(createId(-9, "new"), STOCK, "1", "1")))
                .isEqualTo(Result.ofUnknown(Reason.DATE_CLOSED));
        state.requireRejected(new Cancel(createId("direct"), old.id()), Reason.ORIGINAL_DATE_CLOSED);
        state.requireRejected(createCancel("indirect", "fix"), Reason.ORIGINAL_DATE_CLOSED);
        assertThat(state.machine.getPendingAmendments()).hasSize(1);
        assertThat(state.getRows()).containsExactly(createRow(STOCK, "4", "-4"));
    }

    @Test
    void version1RetainsFilesWhileAnOpenDateOrACutNeedsThem() {
        StateFixture state = new StateFixture(1);
        long first = state.requireApplied(createFill(createId(-1, "a"), STOCK, "1", "1"), new Checkpoint());
        long cut = state.requireApplied(new CreateCut("cut", ""));
        long second = state.requireApplied(new Checkpoint());
        long pinned = state.requireApplied(createFill("b", "1", "1"), createPin(0, "pin", false, false));
        assertThat(state.listRetainedSegments())
                .map(HistorySegment::endPosition)
                .containsExactly(first, second, pinned);

        long third = state.requireApplied(new CloseDates(DATE, pinned, "", false), new Checkpoint());
        assertThat(state.listRetainedSegments())
                .map(HistorySegment::endPosition)
                .containsExactly(second, pinned, third);
        assertThat(state.listRetainedCheckpoints()).containsExactly(first, pinned, third);

        state.machine.beginEntry(1, StateFixture.START_MICROS + 61_000_000);
        long fourth = state.requireApplied(new SetRetention(60), new Checkpoint());
        assertThat(state.machine.getCuts().isReleased(cut)).isTrue();
        assertThat(state.listRetainedSegments())
                .map(HistorySegment::endPosition)
                .containsExactly(pinned, third, fourth);
        assertThat(state.listRetainedCheckpoints()).containsExactly(pinned, fourth);
        assertThat(state.applyCommand(new CreateCut("cut", ""))).isEqualTo(Result.ofDuplicate(cut));
    }

    @Test
    void repeatedCutRequestConflictsIfItNamesOtherMarks() {
        MarksVersion.of("open", List.of(), List.of()).toCommands().forEach(state::requireApplied);
        long cut = state.requireApplied(new CreateCut("cut", ""));
        MarksVersion.of("close", List.of(), List.of()).toCommands().forEach(state::requireApplied);

        assertThat(state.applyCommand(new CreateCut("cut", ""))).isEqualTo(Result.ofDuplicate(cut));
        assertThat(state.applyCommand(new CreateCut("cut", "open"))).isEqualTo(Result.ofDuplicate(cut));
        assertThat(state.applyCommand(new CreateCut("cut", "close"))).isEqualTo(Result.ofConflict(cut));
    }

    @Test
    void marksVersionIsAtomicAndImmutable() {
        List<Mark> marks = new ArrayList<>();
        for (int id = Integer.MAX_VALUE - 500; id < Integer.MAX_VALUE; id++) {
            state.requireApplied(new PutInstrument(new Instrument(id, "S" + id, BigDecimal.ONE)));
            marks.add(new Mark(id, BigDecimal.valueOf(Long.MAX_VALUE, 9)));
        }
        String name = "v".repeat(256);
        List<Command> commands = MarksVersion.of(name, marks, List.of()).toCommands();
        state.requireApplied(commands.get(2), commands.get(0));
        state.requireRejected(commands.get(3), Reason.MARKS_INCOMPLETE);
        state.requireRejected(new CreateCut("cut", name), Reason.UNKNOWN_MARKS_VERSION);
        state.restartMachine(1);
        long committed = state.requireApplied(commands.get(1), commands.get(3));

        assertThat(commands.stream().map(state::applyCommand)).containsOnly(Result.ofDuplicate(committed));
        assertThat(MarksVersion.of(name, marks.subList(0, 9), List.of()).toCommands().stream()
                        .map(state::applyCommand))
                .containsOnly(Result.ofConflict(committed));
        assertThat(state.cuts
                        .get(state.requireApplied(new CreateCut("cut", "")))
                        .decodeMarks())
                .isEqualTo(marks);
    }

    @Test
    void twoReplicasWithEqualChecksumsConfirmACut() {
        long cut = state.requireApplied(new CreateCut("cut", ""));
        state.requireApplied(createReport(cut, 1, "aa"), createReport(cut, 1, "aa"), createReport(cut, 2, "bb"));
        assertThat(state.confirmedReports).isEmpty();
        state.restartMachine(1);
        state.requireApplied(createReport(cut, 3, "aa"));

        assertThat(state.applyCommand(createReport(cut, 2, "bb")).status()).isEqualTo(Status.CONFLICT);
        assertThat(state.confirmedReports).containsExactly(createReport(cut, 3, "aa"));
        assertThat(state.machine.getCuts().findCut(cut).checksum()).isEqualTo("aa");
    }

    /** The fixture is configured to need two reports. */
    @Test
    void loggedNumberOfReportsOverridesTheConfiguredOne() {
        state.requireApplied(new Genesis(new UUID(7, 7), 0, StateMachine.VERSION).withVoterCount(1));
        state.restartMachine(1);
        long cut = state.requireApplied(new CreateCut("cut", ""));
        state.requireApplied(createReport(cut, 1, "aa"));

        assertThat(state.confirmedReports).containsExactly(createReport(cut, 1, "aa"));
    }

    @Test
    void restoredClusterKeepsIdentitiesAndOldCuts() {
        UUID oldId = state.machine.getClusterId();
        UUID newId = new UUID(7, 7);
        long cut = state.requireApplied(createFill("a", "1", "1"), new CreateCut("old", ""));
        state.machine.beginEntry(5, 0);
        long newCut = state.requireApplied(new Genesis(newId, 99, StateMachine.VERSION), new CreateCut("new", ""));

        assertThat(state.applyCommand(createFill("a", "1", "1")).status()).isEqualTo(Status.DUPLICATE);
        assertThat(state.rebuildCut(cut).getHeader().clusterId()).isEqualTo(oldId);
        assertThat(state.rebuildCut(newCut).getHeader().clusterId()).isEqualTo(newId);
        assertThat(List.of(0L, cut, cut + 1)).map(state.machine::getTermAt).containsExactly(0L, 1L, 5L);
    }

    private static ChecksumReport createReport(long position, int replicaId, String checksum) {
        return new ChecksumReport(ChecksumReport.Subject.CUT, position, replicaId, 0, checksum);
    }
}
