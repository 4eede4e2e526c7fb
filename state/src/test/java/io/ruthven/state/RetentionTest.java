package io.ruthven.state;

import static io.ruthven.state.Commands.DATE;
import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static io.ruthven.state.Commands.createPin;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CreatePastCut;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.CutPage;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SetRetention;
import io.ruthven.protocol.wire.Query;
import io.ruthven.state.catalog.CutListing;
import io.ruthven.state.history.HistorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RetentionTest {
    private StateFixture state = new StateFixture();
    private final List<Long> pins = new ArrayList<>();
    private final List<Long> intradayCuts = new ArrayList<>();

    @Test
    void nothingIsDeletedByDefault() {
        runDays(4, 1);
        intradayCuts.forEach(position -> state.requireApplied(new ReleaseCut(position)));
        state.restartMachine(1);

        assertThat(state.listRetainedSegments())
                .map(HistorySegment::endPosition)
                .containsExactlyElementsOf(state.checkpoints.keySet());
        assertThat(state.listRetainedCheckpoints()).containsAll(pins).hasSize(5);
        assertThat(state.machine.getHotSegments()).hasSize(1);
        assertThat(state.machine.getOldestPosition()).isZero();
    }

    /** A replay cannot repeat an upgrade, because that reads earlier history. */
    @Test
    void noCutIsRebuiltAcrossTheUpgradeToVersion3() {
        state = new StateFixture(1);
        state.requireApplied(new Genesis(new UUID(1, 2), 0, 2), new Checkpoint());
        long upgradeCheckpoint = state.requireApplied(new Genesis(new UUID(1, 2), 0, 3), new Checkpoint());
        long cutPosition = state.requireApplied(new CreateCut("cut", ""));
        state.restartMachine(1);

        assertThat(state.machine.getCheckpoints().getBaseCheckpoint(cutPosition))
                .isEqualTo(upgradeCheckpoint);
    }

    /** F36 and F44. */
    @Test
    void deletionKeepsOpenDatesAndEndOfDayCuts() {
        long futureSegment =
                state.requireApplied(createFill(createId(99, "future"), STOCK, "1", "1"), new Checkpoint());
        runDays(4, 10);
        state.requireRejected(new DeleteHistory(pins.get(3) + 1), Reason.HISTORY_NOT_ARCHIVED);
        state.requireApplied(new DeleteHistory(pins.get(1) + 1));
        state.restartMachine(1);

        assertThat(state.machine.getOldestPosition()).isEqualTo(pins.get(1));
        assertThat(state.listRetainedSegments().get(0).endPosition()).isEqualTo(futureSegment);
        assertThat(state.listRetainedSegments().get(1).startPosition()).isEqualTo(pins.get(1));
        assertThat(state.listRetainedCheckpoints()).containsAll(pins);
        assertRetainedCuts(intradayCuts.subList(20, 40));

        assertThat(state.machine.isCheckpointDue()).isFalse();
        state.requireApplied(new ReleaseCut(pins.get(0)));
        assertThat(state.machine.isCheckpointDue()).isTrue();
        state.restartMachine(1);
        assertThat(state.listRetainedCheckpoints()).startsWith(pins.get(1));
    }

    @Test
    void retentionPeriodReleasesStoredCutsAndMakesACheckpointDue() {
        runDays(6, 10);
        state.requireApplied(
                new ReleaseCut(intradayCuts.get(3)),
                new SetRetention(Duration.ofDays(3).toSeconds()));

        assertRetainedCuts(intradayCuts.subList(30, 60));
        assertThat(state.machine.isCheckpointDue()).isTrue();
        state.restartMachine(1);
        assertThat(state.machine.isCheckpointDue()).isFalse();
        assertThat(state.listRetainedSegments().get(0).startPosition()).isEqualTo(pins.get(2));
    }

    @Test
    void oldCutsLeaveTheCheckpointAndKeepTheirAnswers() {
        runDays(40, 10);
        long released = intradayCuts.remove(1);
        state.requireApplied(new ReleaseCut(released));
        state.restartMachine(1);
        assertRetainedCuts(intradayCuts);
        runDays(20, 10);

        assertRetainedCuts(intradayCuts);
        assertThat(intradayCuts).filteredOn(state.machine.getCuts()::isInMemory).hasSizeLessThan(150);
        assertThat(state.machine.getSummary().endOfDayCuts()).hasSizeBetween(17, 32);
        assertThat(state.applyCommand(new CreateCut("cut-0-1", ""))).isEqualTo(Result.ofDuplicate(released));
        assertThat(state.applyCommand(createPin(0, "again", false, true))).isEqualTo(Result.ofDuplicate(pins.get(0)));
        for (long position : intradayCuts) {
            assertThat(state.rebuildCut(position).getChecksum())
                    .isEqualTo(state.cuts.get(position).getChecksum());
        }
    }

    @Test
    void upgradeRecordsTheGapOfVersion1AndDeletesNothingMore() {
        state = new StateFixture(1);
        runDays(4, 0);
        List<HistorySegment> segments = state.listRetainedSegments();
        state.requireApplied(new Genesis(state.machine.getClusterId(), 0, 2));
        state.restartMachine(1);
        runDays(2, 0);

        assertThat(state.listRetainedSegments()).containsAll(segments);
        assertThat(state.machine.getOldestPosition()).isEqualTo(pins.get(2));
    }

    @Test
    void cutConfirmedBeforeTheCatalogIsWrittenIsNotStored() {
        long position = state.requireApplied(new CreateCut("late", ""));
        intradayCuts.add(position);
        for (int index = 0; index < 12; index++) {
            intradayCuts.add(takeConfirmedCut(new CreateCut("cut-" + index, "")));
        }
        state.requireApplied(new Checkpoint());
        confirmCut(position);

        assertRetainedCuts(intradayCuts);
    }

    @Test
    void pastCutRetainsAReleasedStoredCutAgainUntilItsHistoryIsDeleted() {
        runDays(3, 10);
        long position = intradayCuts.get(0);
        state.requireApplied(new ReleaseCut(position));
        state.requireRejected(new CreatePastCut("future", state.machine.getPosition() + 1), Reason.POSITION_IN_FUTURE);
        assertThat(state.applyCommand(new CreatePastCut("again", position))).isEqualTo(Result.ofDuplicate(position));
        assertRetainedCuts(intradayCuts);
        state.restartMachine(1);
        runDays(3, 10);
        assertRetainedCuts(intradayCuts);
        assertThat(state.machine.getCuts().findCut(position).checksum()).isEqualTo("aa");
        assertThat(state.applyCommand(new CreatePastCut("again", position + 1))).isEqualTo(Result.ofConflict(position));

        state.requireApplied(new DeleteHistory(pins.get(0)));
        assertRetainedCuts(intradayCuts.subList(10, 60));
    }

    @Test
    void pastCutAtARetainedCutOutlivesTheRetentionPeriod() {
        long position = takeConfirmedCut(new CreateCut("intraday", ""));
        assertThat(state.applyCommand(new CreatePastCut("past", position))).isEqualTo(Result.ofDuplicate(position));

        state.machine.beginEntry(1, StateFixture.START_MICROS + TimeUnit.DAYS.toMicros(1));
        state.requireApplied(new SetRetention(1));
        state.restartMachine(1);

        assertRetainedCuts(List.of(position));
    }

    @Test
    void pastCutAtARetainedStoredCutIsListedOnce() {
        runDays(3, 10);
        state.applyCommand(new CreatePastCut("past", intradayCuts.get(0)));
        assertRetainedCuts(intradayCuts);

        runDays(3, 10);
        assertRetainedCuts(intradayCuts);
    }

    private void runDays(int dayCount, int cutsPerDay) {
        for (int remaining = dayCount; remaining > 0; remaining--) {
            int day = pins.size();
            state.machine.beginEntry(1, StateFixture.START_MICROS + TimeUnit.DAYS.toMicros(day + 1));
            state.requireApplied(createFill(createId(day, "fill"), STOCK, "1", "1"), new Checkpoint());
            for (int index = 0; index < cutsPerDay; index++) {
                intradayCuts.add(takeConfirmedCut(new CreateCut("cut-" + day + "-" + index, "")));
            }
            pins.add(takeConfirmedCut(createPin(day, "eod-" + day, false, true)));
            state.requireApplied(new CloseDates(DATE.plusDays(day), pins.get(day), "", true));
        }
    }

    private long takeConfirmedCut(Command command) {
        return confirmCut(state.requireApplied(command));
    }

    private long confirmCut(long position) {
        for (int replicaId = 1; replicaId <= 2; replicaId++) {
            state.requireApplied(new ChecksumReport(ChecksumReport.Subject.CUT, position, replicaId, 1, "aa"));
        }
        return position;
    }

    private void assertRetainedCuts(List<Long> expectedIntradayCuts) {
        List<Long> expected = Stream.concat(pins.stream(), expectedIntradayCuts.stream())
                .sorted()
                .toList();
        CutListing listing = new CutListing(state.machine.getCuts());
        CutPage all = listing.readPage(new Query.Cuts(0, CutPage.MAX_CUT_COUNT, false), 0);
        assertThat(all.cuts()).map(CutInfo::position).isEqualTo(expected);
        assertThat(all.retainedCount()).isEqualTo(expected.size());
        assertThat(listing.readPage(new Query.Cuts(Long.MAX_VALUE, 23, true), 0).cuts())
                .map(CutInfo::position)
                .isEqualTo(expected.stream()
                        .sorted(Comparator.reverseOrder())
                        .limit(23)
                        .toList());
    }
}
