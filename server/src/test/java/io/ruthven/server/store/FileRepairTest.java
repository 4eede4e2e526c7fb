package io.ruthven.server.store;

import static io.ruthven.server.store.StoreFixture.createAtIndex;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.LogEntry;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.SetRetention;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.file.MemoryDirectory;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import io.ruthven.storage.sealed.SealedFileWriter;
import io.ruthven.storage.sealed.VerifiedDirectory;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage that passes a block's own checksum, damage on every replica, and cold files. */
class FileRepairTest {
    private final StoreFixture peer = createAtIndex(40);
    private final List<String> historyNames = peer.directory.listFiles(SealedFileNames.HISTORY);
    private final long cutPosition = peer.cutChecksums.higherKey(peer.checkpointChecksums.firstKey());

    @Test
    void neverReadsBlockOfAnotherFile() {
        for (boolean hasTables : List.of(true, false)) {
            StoreFixture replica = createAtIndex(40, peer);
            byte[] block = new byte[DataFile.BLOCK_BYTES];
            replica.directory.openFile(historyNames.get(2)).read(0, block, 0, block.length);
            DataFile target = replica.directory.openFile(historyNames.get(1));
            target.write(0, block, 0, block.length);
            target.sync();
            if (!hasTables) {
                replica.directory.listFiles("checksums").forEach(replica.directory::deleteFile);
            }
            replica.restart();
            var unused = replica.rebuildCut(cutPosition);
            assertThat(replica.damageCount).isEqualTo(1);
            assertSameAsPeer(replica);
        }
    }

    @Test
    void wrongFileWithValidChecksumsDoesNotSpread() {
        StoreFixture wrong = createAtIndex(40, peer);
        replaceWithValidFile(wrong, historyNames.get(1));
        StoreFixture replica = createAtIndex(0, wrong, peer);
        replica.load(40);
        assertSameAsPeer(replica);
        assertSameAsPeer(wrong);
    }

    @Test
    void version1FileThatWasReplacedIsRefusedWithoutAnyPeer() {
        StoreFixture replica = createAtVersion1();
        replaceWithValidFile(
                replica, replica.directory.listFiles(SealedFileNames.HISTORY).get(1));
        replica.restart();
        replica.fireTimers();

        assertThat(replica.store.getStorageStatus().corruptFileCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void version1FileThatWasNeverListedIsComparedWithTheMajority(boolean arePeersReachableAtStart) {
        StoreFixture intact = createAtVersion1();
        StoreFixture replica = createAtVersion1(intact, createAtVersion1());
        List<FileSource> sources = List.copyOf(replica.sources);
        replaceWithValidFile(
                replica, replica.directory.listFiles(SealedFileNames.HISTORY).get(1));
        replica.directory.listFiles("checksums").forEach(replica.directory::deleteFile);
        if (!arePeersReachableAtStart) {
            replica.sources.replaceAll(source -> request ->
                    CompletableFuture.failedFuture(new RequestFailedException(ErrorCode.UNAVAILABLE, "closed")));
        }
        replica.restart();
        assertThat(replica.damageCount).isEqualTo(arePeersReachableAtStart ? 1 : 0);

        assertThat(replica.state != null).isEqualTo(arePeersReachableAtStart);
        Collections.copy(replica.sources, sources);
        replica.fireTimers();
        intact.applyThrough(50);
        replica.applyThrough(50);
        assertThat(replica.verifyRequiredFiles())
                .containsAll(intact.verifyRequiredFiles().stream()
                        .filter(file -> file.name().startsWith(SealedFileNames.HISTORY))
                        .toList());
    }

    @Test
    void assemblesFileOfWhichNoCopyIsIntact() {
        List<SealedFileInfo> expected = peer.verifyRequiredFiles();
        StoreFixture replica = createAtIndex(40, peer);
        peer.sources.add(replica::serveRequest);
        peer.directory.flipBit(historyNames.get(1), 100);
        replica.directory.flipBit(historyNames.get(1), DataFile.BLOCK_BYTES * Byte.SIZE + 100);
        replica.settings = StoreSettings.DEFAULT.withScrubIntervalNs(StoreSettings.TINY.scrubIntervalNs());
        replica.restart();
        replica.fireTimers();
        peer.fireTimers();
        replica.fireTimers();
        assertThat(peer.verifyRequiredFiles()).isEqualTo(expected);
        assertSameAsPeer(replica);
        assertThat(replica.store.getStorageStatus().repairedFileCount()).isPositive();
    }

    @Test
    void reportsDamageUntilLinkedBackupRepairsIt() {
        String name = historyNames.get(1);
        byte[] contents = new byte[(int) peer.directory.openFile(name).getSize()];
        peer.directory.openFile(name).read(0, contents, 0, contents.length);
        peer.directory.flipBit(name, 100);
        peer.fireTimers();
        assertThat(peer.store.getStorageStatus().corruptFileCount()).isEqualTo(1);
        peer.directory.createFile(FileTransfer.REPAIR_SOURCE + "/" + name).write(0, contents, 0, contents.length);
        peer.fireTimers();
        assertSameAsPeer(createAtIndex(40));
        assertThat(peer.store.getStorageStatus().corruptFileCount()).isZero();
    }

    @Test
    void installsNewerCheckpointIfNoPeerStillHasTheCorruptFile() {
        StoreFixture replica = createAtIndex(20, peer);
        String name = CheckpointFiles.formatName(replica.checkpointChecksums.lastKey());
        replica.sources.set(
                0,
                request -> peer.serveRequest(
                        request instanceof Request.FetchFile fetch
                                        && fetch.name().equals(name)
                                ? new Request.FetchFile("replaced", 0, fetch.length())
                                : request));
        replica.directory.flipBit(name, 100);
        for (int count = 0; count < 60; count++) {
            replica.fireTimers();
        }

        assertThat(replica.appliedIndex).isEqualTo(40);
    }

    @Test
    void requestsCheckpointIfNoPeerHasTheCorruptNewestOne() {
        peer.directory.flipBit(CheckpointFiles.formatName(peer.checkpointChecksums.lastKey()), 100);
        for (int count = 0; count < 60; count++) {
            peer.fireTimers();
        }

        assertThat(peer.checkpointRequestCount).isPositive();
    }

    @Test
    void installsOlderCheckpointIfTheOnlyCopyOfTheNewestIsCorrupt() {
        StoreFixture replica = createAtIndex(0, peer, createAtIndex(30));
        peer.directory.flipBit(CheckpointFiles.formatName(peer.checkpointChecksums.lastKey()), 100);
        replica.load(25);

        assertThat(replica.appliedIndex).isEqualTo(30);
    }

    @Test
    void returnsToAPeersOlderCheckpointIfItsOwnIsIncompleteAndItsLogIsLost() {
        StoreFixture replica = createAtIndex(40, createAtIndex(30));
        replica.directory.deleteFile(historyNames.get(3));
        replica.directory.listFiles("log").forEach(replica.directory::deleteFile);
        replica.restart();
        for (int count = 0; count < 60; count++) {
            replica.fireTimers();
        }

        assertThat(replica.state.metadata().index()).isEqualTo(30);
        replica.applyThrough(40);
        assertSameAsPeer(replica);
    }

    @Test
    void readsAFileWhoseTableCannotBeSaved() {
        peer.directory.listFiles("checksums").forEach(peer.directory::deleteFile);
        peer.directory.setCapacityBytes(0);

        try (SealedFile file = SealedFile.open(new VerifiedDirectory(peer.directory, null, 0), historyNames.get(1))) {
            assertThat(file.getInfo()).isIn(peer.verifyRequiredFiles());
        }
    }

    @Test
    void stopsWhenLogIsDeleted() {
        peer.directory.listFiles("log").forEach(peer.directory::deleteFile);
        assertThatThrownBy(peer::fireTimers)
                .isInstanceOf(CorruptFileException.class)
                .hasMessageContaining("was deleted");
    }

    @Test
    void scrubResumesAfterItsSavedCursor() {
        new ScrubCursor(peer.checkpointChecksums.lastKey(), historyNames.get(0), 0).saveCursor(peer.directory);
        peer.restart();
        peer.directory.flipBit(historyNames.get(0), 100);
        peer.directory.flipBit(historyNames.get(1), 100);
        peer.fireTimers();
        assertThat(peer.damageCount).isEqualTo(1);
        peer.fireTimers();
        assertThat(peer.damageCount).isEqualTo(2);
    }

    @Test
    void loadsWithoutColdFilesAndFetchesThemAfterwards() {
        closeTradeDate(peer);
        StoreFixture replica = createAtIndex(0, peer);
        replica.sources.set(
                0,
                request -> request instanceof Request.FetchFile fetch && historyNames.contains(fetch.name())
                        ? CompletableFuture.failedFuture(new RequestFailedException(ErrorCode.UNAVAILABLE, "closed"))
                        : peer.serveRequest(request));
        replica.load(40);
        assertThat(replica.appliedIndex).isEqualTo(40);
        assertThat(replica.store.getStorageStatus().missingFileCount()).isEqualTo(historyNames.size());
        assertThat(replica.rebuildCut(cutPosition)).isCompletedExceptionally();
        replica.sources.set(0, peer::serveRequest);
        replica.fireTimers();
        assertThat(replica.damageCount).isZero();
        assertSameAsPeer(replica);
    }

    @Test
    void readsColdFilesFromArchiveAndLoadsDuringItsOutage() {
        MemoryDirectory archive = new MemoryDirectory(1);
        peer.settings = StoreSettings.TINY.withArchive(archive);
        peer.restart();
        archive.failAfterMutations(0);
        closeTradeDate(peer);
        assertThat(peer.directory.listFiles(SealedFileNames.HISTORY)).containsAll(historyNames);
        archive.clearFailure();
        peer.fireTimers();
        // Only the segment after the end-of-day cut stays, because it belongs to the open dates.
        List<String> openNames = peer.directory.listFiles(SealedFileNames.HISTORY);
        assertThat(openNames).hasSize(1).doesNotContainAnyElementsOf(historyNames);

        StoreFixture replica = createAtIndex(0, peer);
        replica.settings = peer.settings;
        replica.restart();
        List<String> archivedNames = archive.listAllFiles();
        archivedNames.forEach(name -> archive.renameFile(name, "unmounted/" + name));
        replica.load(40);
        assertThat(replica.appliedIndex).isEqualTo(40);
        assertThat(replica.store.getStorageStatus().isComplete()).isFalse();
        archivedNames.forEach(name -> archive.renameFile("unmounted/" + name, name));
        replica.fireTimers();
        assertSameCuts(replica);
        assertThat(replica.directory.listFiles(SealedFileNames.HISTORY)).isEqualTo(openNames);
    }

    @Test
    void listingDoesNotGrowWithFileCount() {
        StoreFixture longer = createAtIndex(200, peer);
        CompletableFuture<byte[]> listing = longer.serveRequest(new Request.ListFiles(0));
        longer.runTasks();
        assertThat(FileListing.decode(listing.join()).files()).hasSize(1);
    }

    @Test
    void repairsFileThatFailsAReadBeforeAnyCheckpointListsIt() {
        StoreFixture replica = createAtIndex(39, peer);
        String name = historyNames.get(3);
        byte[] commands = StoreFixture.createCommands(++replica.appliedIndex);
        replica.log.append(new LogEntry(replica.appliedIndex, 1, EntryType.COMMAND, commands));
        replica.applyCommands(commands);
        replica.runTasksUntil(() -> replica.directory.hasFile(name));
        replica.directory.flipBit(name, 100);
        CompletableFuture<byte[]> chunk = replica.serveRequest(new Request.FetchFile(name, 0, DataFile.BLOCK_BYTES));
        replica.runTasks();
        assertThat(chunk).isCompletedExceptionally();
        assertSameAsPeer(replica);
    }

    /** F36: power fails after each file operation of a checkpoint that releases history. */
    @Test
    void interruptedDeletionKeepsEveryReferencedFile() {
        releaseHistory(peer, peer::runTasks);
        assertThat(peer.directory.hasFile(historyNames.get(0))).isFalse();
        for (int step = 0; ; step++) {
            StoreFixture replica = createAtIndex(40);
            int mutationCount = step;
            Throwable failure = catchThrowable(
                    () -> releaseHistory(replica, () -> replica.directory.failAfterMutations(mutationCount)));
            replica.restart();
            replica.fireTimers();
            assertThat(replica.damageCount).isZero();
            assertThat(replica.store.getStorageStatus().isComplete()).isTrue();
            if (replica.state.stateMachine().getPosition()
                    == peer.state.stateMachine().getPosition()) {
                assertThat(peer.verifyRequiredFiles()).containsAll(replica.verifyRequiredFiles());
            }
            if (failure == null) {
                break;
            }
            assertThat(failure).hasMessageContaining("(injected)");
        }
    }

    /** F36. */
    @Test
    void unreadableCheckpointReleasesNothing() {
        List<String> names =
                peer.verifyRequiredFiles().stream().map(SealedFileInfo::name).toList();
        peer.directory.replaceBlock(CheckpointFiles.formatName(peer.checkpointChecksums.lastKey()), 0, null);
        peer.restart();
        peer.fireTimers();
        assertThat(peer.state).isNull();
        assertThat(peer.directory.listAllFiles()).containsAll(names);
    }

    private static StoreFixture createAtVersion1(StoreFixture... peers) {
        StoreFixture fixture = new StoreFixture(1, peers);
        fixture.version = 1;
        fixture.applyThrough(40);
        return fixture;
    }

    private static void replaceWithValidFile(StoreFixture replica, String name) {
        try (SealedFileWriter writer = new SealedFileWriter(replica.directory, "scratch/wrong", IoPacer.UNPACED)) {
            for (long size = DataFile.BLOCK_BYTES;
                    size < replica.directory.openFile(name).getSize();
                    size += DataFile.BLOCK_BYTES) {
                writer.appendBlock(new byte[] {7}, 0, 1);
            }
            writer.seal(name);
        }
    }

    private static void releaseHistory(StoreFixture replica, Runnable beforeCheckpoint) {
        closeTradeDate(replica);
        replica.applyCommands(new SetRetention(1).toBytes());
        replica.elapsedMicros = 2_000_000;
        List.copyOf(replica.cutChecksums.keySet()).forEach(position -> {
            replica.applyCommands(new ReleaseCut(position).toBytes());
        });
        beforeCheckpoint.run();
        replica.applyCommands(new CreateCut("last", "").toBytes());
        replica.applyCommands(new Checkpoint().toBytes());
        replica.runTasks();
    }

    private static void closeTradeDate(StoreFixture replica) {
        replica.applyCommands(
                new PinEndOfDay(LocalDate.of(2026, 3, 3), "next", "", CreateCut.FORMAT_VERSION, true, true).toBytes());
        replica.runTasks();
        replica.applyCommands(
                new CloseDates(LocalDate.of(2026, 3, 3), replica.checkpointChecksums.lastKey(), "", true).toBytes());
        replica.runTasks();
        replica.applyCommands(new Checkpoint().toBytes());
        replica.runTasks();
        replica.restart();
    }

    private void assertSameAsPeer(StoreFixture replica) {
        assertThat(replica.verifyRequiredFiles()).isEqualTo(peer.verifyRequiredFiles());
        assertSameCuts(replica);
    }

    private void assertSameCuts(StoreFixture replica) {
        assertThat(replica.store.getStorageStatus().isComplete()).isTrue();
        peer.cutChecksums.forEach((position, checksum) ->
                assertThat(replica.rebuildCut(position)).isCompletedWithValue(checksum.getNow("")));
    }
}
