package io.ruthven.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.LogEntry;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.SetRetention;
import io.ruthven.protocol.command.Status;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.MemoryDirectory;
import io.ruthven.storage.log.LogSettings;
import io.ruthven.storage.sealed.Blocks;
import io.ruthven.storage.sealed.SealedFileNames;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** The files of closed dates, which only the file list names. */
class ClosedDatesTest {
    private static final LocalDate FIRST_DATE = LocalDate.of(2026, 1, 1);

    private final StoreFixture peer = StoreFixture.createAtIndex(1);

    @Test
    void checkpointAndMemoryDoNotGrowWithClosedDates() {
        runDates(peer, 0, 10);
        List<Integer> expected = countFilesInMemory(peer);
        runDates(peer, 10, 200);

        assertThat(countFilesInMemory(peer)).isEqualTo(expected);
        assertThat(peer.state.stateMachine().getSummary().endOfDayCuts()).hasSizeLessThan(36);
        List<Long> sizes = peer.directory.listFiles(SealedFileNames.CHECKPOINTS).stream()
                .map(name -> peer.directory.openFile(name).getSize())
                .toList();
        assertThat(sizes).isSubsetOf(sizes.subList(0, 60));
        peer.restart();
        assertSameCuts(peer);
    }

    @Test
    void logOffersAtMostEightCheckpointsAlsoAfterARestart() {
        peer.logSettings = new LogSettings(8 << 20, 1, 2, 0, 8 << 10, 8);
        peer.directory.listFiles("log").forEach(peer.directory::deleteFile);
        peer.restart();
        peer.applyThrough(120);
        assertThat(peer.log.getBaseIndex()).isEqualTo(40);

        peer.restart();
        assertThat(peer.log.getBaseIndex()).isEqualTo(40);
    }

    /** F27: release 0.1.0 stops at such a block before it publishes a download. */
    @Test
    void footerOfACheckpointHasItsStateMachineVersion() {
        DataFile file = peer.directory.openFile(CheckpointFiles.formatName(applyCommand(peer, new Checkpoint())));
        byte[] footer = new byte[DataFile.BLOCK_BYTES];
        file.read(file.getSize() - footer.length, footer, 0, footer.length);

        assertThat(Blocks.getFormatVersion(footer, 0)).isEqualTo(4);
    }

    @Test
    void emptyReplicaFetchesEveryListedFile() {
        runDates(peer, 0, 10);
        StoreFixture replica = StoreFixture.createAtIndex(0, peer);
        replica.load(peer.appliedIndex);

        assertThat(replica.verifyRequiredFiles()).isEqualTo(peer.verifyRequiredFiles());
        assertSameCuts(replica);
    }

    /** F36. */
    @Test
    void unreadableFileListReleasesNothingAndIsRepaired() {
        runDates(peer, 0, 10);
        StoreFixture replica = StoreFixture.createAtIndex(1, peer);
        runDates(replica, 0, 10);
        replica.directory
                .listFiles(SealedFileNames.FILE_LIST)
                .forEach(name -> replica.directory.replaceBlock(name, 0, null));
        replica.directory.flipBit(
                replica.directory.listFiles(SealedFileNames.HISTORY).get(0), 100);
        replica.restart();
        replica.fireTimers();

        assertThat(replica.damageCount).isEqualTo(2);
        assertThat(replica.verifyRequiredFiles()).isEqualTo(peer.verifyRequiredFiles());
        assertSameCuts(replica);
    }

    /** F36: power fails after each file operation of the deletion. */
    @Test
    void interruptedDeletionLeavesExactlyTheFilesOfOneCheckpoint() {
        List<Long> pins = runDates(peer, 0, 6);
        List<String> namesBefore = listHistory(peer);
        applyCommand(peer, new DeleteHistory(pins.get(2)));
        for (int mutationCount = 0; ; mutationCount++) {
            StoreFixture replica = StoreFixture.createAtIndex(1);
            runDates(replica, 0, 6);
            replica.directory.failAfterMutations(mutationCount);
            Throwable failure = catchThrowable(() -> applyCommand(replica, new DeleteHistory(pins.get(2))));
            replica.restart();
            replica.fireTimers();

            assertThat(replica.damageCount).isZero();
            if (replica.state.stateMachine().getOldestPosition() == 0) {
                assertThat(listHistory(replica)).containsAll(namesBefore);
            } else {
                assertThat(listHistory(replica)).isEqualTo(listHistory(peer)).doesNotContain(namesBefore.get(0));
            }
            if (failure == null) {
                break;
            }
            assertThat(failure).hasMessageContaining("(injected)");
        }
    }

    @Test
    void retentionPeriodExpiresListedFiles() {
        List<Long> pins = runDates(peer, 0, 10);
        applyCommand(peer, new SetRetention(6));
        assertThat(peer.state.stateMachine().isCheckpointDue()).isTrue();
        applyCommand(peer, new Checkpoint());

        assertThat(peer.state.stateMachine().getOldestPosition()).isEqualTo(pins.get(3));
        assertThat(listHistory(peer)).allMatch(name -> SealedFileNames.parseNumber(name) > pins.get(3));
        assertThat(peer.state.stateMachine().isCheckpointDue()).isFalse();
    }

    /** F36: a restored cluster has the same files as the original, and another cluster ID. */
    @Test
    void deletionFreesTheArchiveOfItsOwnClusterOnly() {
        MemoryDirectory archive = new MemoryDirectory(1);
        StoreFixture restored = StoreFixture.createAtIndex(0);
        restored.clusterId = new UUID(7, 7);
        List<Long> pins = List.of();
        for (StoreFixture replica : List.of(peer, restored)) {
            replica.settings = StoreSettings.TINY.withArchive(archive);
            replica.restart();
            replica.applyThrough(1);
            pins = runDates(replica, 0, 10);
        }
        List<String> namesBefore = archive.listAllFiles();
        applyCommand(restored, new ReleaseCut(pins.get(0)));
        archive.failAfterMutations(1);
        applyCommand(restored, new DeleteHistory(pins.get(2)));
        archive.clearFailure();
        applyCommand(restored, new Checkpoint());

        assertThat(namesBefore)
                .filteredOn(name -> !archive.hasFile(name))
                .as("5 segments and 1 checkpoint")
                .hasSize(6)
                .allMatch(name -> name.startsWith(restored.clusterId + "/"));
        assertThat(restored.rebuildCut(pins.get(1)))
                .isCompletedWithValue(peer.cutChecksums.get(pins.get(1)).getNow(""));
        assertSameCuts(peer);
    }

    @Test
    void unconfirmedCheckpointDeletesNothingFromTheArchive() {
        MemoryDirectory archive = new MemoryDirectory(1);
        peer.settings = StoreSettings.TINY.withArchive(archive);
        peer.restart();
        peer.applyThrough(1);
        List<Long> pins = runDates(peer, 0, 10);
        List<String> namesBefore = archive.listAllFiles();

        peer.confirmsCheckpoints = false;
        applyCommand(peer, new DeleteHistory(pins.get(2)));
        peer.restart();
        assertThat(archive.listAllFiles()).containsAll(namesBefore);

        peer.store.confirmCheckpoint(peer.checkpointChecksums.lastKey());
        peer.runTasks();
        assertThat(namesBefore).anyMatch(name -> !archive.hasFile(name));
    }

    @Test
    void openDatesNeedNoArchiveAndAnOutageDownloadsNoClosedDate() {
        MemoryDirectory archive = new MemoryDirectory(1);
        AtomicBoolean isMounted = new AtomicBoolean(true);
        MemoryDirectory mountPoint = new MemoryDirectory(2);
        DataDirectory mount = (DataDirectory) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {DataDirectory.class}, (proxy, method, arguments) -> {
                    try {
                        return method.getName().equals("isMounted")
                                ? isMounted.get()
                                : method.invoke(isMounted.get() ? archive : mountPoint, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
        mountPoint.failAfterMutations(0);
        runDates(peer, 0, 6);
        StoreFixture replica = StoreFixture.createAtIndex(0, peer);
        replica.settings = StoreSettings.TINY.withArchive(mount);
        replica.restart();
        replica.applyThrough(1);
        runDates(replica, 0, 6);
        long position = applyCommand(replica, new CreateCut("open", ""));
        applyCommand(replica, new Checkpoint());
        applyCommand(replica, new Checkpoint());
        List<String> localNames = listHistory(replica);
        assertThat(localNames).doesNotContain(listHistory(peer).get(0));

        isMounted.set(false);
        replica.restart();
        replica.fireTimers();

        assertThat(replica.rebuildCut(position))
                .isCompletedWithValue(replica.cutChecksums.get(position).getNow(""));
        assertThat(listHistory(replica)).isEqualTo(localNames);
    }

    @Test
    void openDateWhoseSegmentFollowsADroppedCheckpointNeedsNoArchive() {
        MemoryDirectory archive = new MemoryDirectory(1);
        StoreFixture replica = StoreFixture.createAtIndex(0);
        replica.settings = StoreSettings.TINY.withArchive(archive);
        replica.restart();
        replica.applyThrough(1);
        runDates(replica, 0, 5);
        applyCommand(replica, new Checkpoint());
        long position = replica.cutChecksums.lowerKey(runDates(replica, 5, 6).get(0));
        applyCommand(replica, new Checkpoint());
        applyCommand(replica, new Checkpoint());

        replica.settings = StoreSettings.TINY.withArchive(new MemoryDirectory(2));
        replica.restart();

        assertThat(replica.rebuildCut(replica.cutChecksums.firstKey())).isCompletedExceptionally();
        assertThat(replica.store.needsArchive(position)).isFalse();
        assertThat(replica.rebuildCut(position))
                .isCompletedWithValue(replica.cutChecksums.get(position).getNow(""));
    }

    @Test
    void fillWithAMistypedYearKeepsNoLaterClosedDateOnTheDisk() {
        peer.settings = StoreSettings.TINY.withArchive(new MemoryDirectory(1));
        peer.restart();
        peer.applyThrough(1);
        applyCommand(
                peer, Fill.of(new FillId(FIRST_DATE.plusYears(36), 1, "typo"), 1, 1, BigDecimal.ONE, BigDecimal.ONE));

        List<Long> pins = runDates(peer, 0, 8);

        assertThat(listHistory(peer))
                .map(SealedFileNames::parseNumber)
                .contains(pins.get(0))
                .noneMatch(position -> position > pins.get(0) && position <= pins.get(6));
    }

    @Test
    void nightSessionBeforeTheLastEndOfDayNeedsNoArchive() {
        peer.settings = StoreSettings.TINY.withArchive(new MemoryDirectory(1));
        peer.restart();
        peer.applyThrough(1);
        runDates(peer, 0, 5);
        applyCommand(
                peer, Fill.of(new FillId(FIRST_DATE.plusDays(6), 1, "night"), 1, 1, BigDecimal.ONE, BigDecimal.ONE));
        long position = applyCommand(peer, new CreateCut("night", ""));
        applyCommand(peer, new Checkpoint());
        runDates(peer, 5, 6);

        peer.settings = StoreSettings.TINY.withArchive(new MemoryDirectory(2));
        peer.restart();

        assertThat(peer.rebuildCut(position))
                .isCompletedWithValue(peer.cutChecksums.get(position).getNow(""));
    }

    /** Runs one date per second of log time, and returns the positions of their end-of-day cuts. */
    private static List<Long> runDates(StoreFixture replica, int firstDay, int endDay) {
        List<Long> pins = new ArrayList<>();
        for (int day = firstDay; day < endDay; day++) {
            LocalDate date = FIRST_DATE.plusDays(day);
            replica.elapsedMicros = day * 1_000_000L;
            applyCommand(replica, Fill.of(new FillId(date, 1, "fill"), 1, 1, BigDecimal.ONE, BigDecimal.ONE));
            applyCommand(replica, new CreateCut("cut-" + date, ""));
            long pin = applyCommand(
                    replica, new PinEndOfDay(date, "eod-" + date, "", CreateCut.FORMAT_VERSION, false, true));
            applyCommand(replica, new CloseDates(date, pin, "", true));
            applyCommand(replica, new Checkpoint());
            pins.add(pin);
        }
        return pins;
    }

    /** Logs and applies {@code command}, confirms its cut if it takes one, and returns its position. */
    private static long applyCommand(StoreFixture replica, Command command) {
        replica.log.append(new LogEntry(++replica.appliedIndex, 1, EntryType.COMMAND, command.toBytes()));
        replica.runTasks();
        assertThat(replica.applyCommands(command.toBytes())).containsExactly(Status.APPLIED);
        replica.runTasks();
        long position = replica.state.stateMachine().getPosition();
        for (int replicaId = 1; replicaId <= 2 && replica.cutChecksums.containsKey(position); replicaId++) {
            applyCommand(
                    replica,
                    new ChecksumReport(
                            ChecksumReport.Subject.CUT,
                            position,
                            replicaId,
                            1,
                            replica.cutChecksums.get(position).getNow("")));
        }
        return position;
    }

    private static List<Integer> countFilesInMemory(StoreFixture replica) {
        CheckpointHeader header =
                new CheckpointFiles(replica.directory, 2).readHeader(replica.checkpointChecksums.lastKey());
        return List.of(
                header.checkpoints().size(),
                header.segments().size(),
                header.listRecentColdFiles().size(),
                replica.environment
                        .directory()
                        .listExpectedNames()
                        .tailSet(SealedFileNames.CHECKPOINTS)
                        .size());
    }

    private static List<String> listHistory(StoreFixture replica) {
        return replica.directory.listFiles(SealedFileNames.HISTORY);
    }

    private void assertSameCuts(StoreFixture replica) {
        assertThat(replica.store.getStorageStatus().isComplete()).isTrue();
        peer.cutChecksums.forEach((position, checksum) ->
                assertThat(replica.rebuildCut(position)).isCompletedWithValue(checksum.getNow("")));
    }
}
