package io.ruthven.server.store;

import static io.ruthven.server.store.StoreFixture.createAtIndex;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.SetRetention;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.rows.cut.CutSource;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.MemoryDirectory;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import java.io.UncheckedIOException;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class StateStoreTest {
    private final StoreFixture peer = createAtIndex(40);

    /** F11 and F17: power fails after each file operation of two checkpoints and their compactions in turn. */
    @Test
    void restartsWithoutPeersAfterCrashAtEveryStepOfCheckpoint() {
        Set<Long> loadedIndexes = new TreeSet<>();
        for (int step = 0; ; step++) {
            StoreFixture replica = new StoreFixture(step);
            replica.applyThrough(18);
            boolean crashed = runUntilCrash(replica, step, () -> replica.applyThrough(30));
            loadedIndexes.add(replica.appliedIndex);
            assertThat(replica.damageCount).isZero();
            assertConverges(replica);
            if (!crashed) {
                break;
            }
        }
        assertThat(loadedIndexes).containsExactly(10L, 20L, 30L);
    }

    /** F17: power fails after each file operation of a checkpoint installation in turn. */
    @Test
    void restartsWithOldOrNewCheckpointAfterCrashAtEveryStepOfInstallation() {
        Set<Long> loadedIndexes = new TreeSet<>();
        for (int step = 0; ; step++) {
            StoreFixture replica = new StoreFixture(step, peer);
            replica.applyThrough(12);
            boolean crashed = runUntilCrash(replica, step, () -> replica.load(35));
            loadedIndexes.add(replica.appliedIndex);
            assertThat(replica.damageCount).isZero();
            assertThat(replica.appliedIndex).isBetween(replica.log.getBaseIndex(), replica.log.getLastIndex());
            replica.load(35);
            assertConverges(replica);
            if (!crashed) {
                break;
            }
        }
        assertThat(loadedIndexes).containsExactly(10L, 40L);
    }

    /** F12: each checkpoint and history segment in turn is altered, shortened or deleted before a restart. */
    @Test
    void repairsEachCorruptOrMissingFile() {
        List<SealedFileInfo> peerFiles = peer.verifyRequiredFiles();
        for (SealedFileInfo file : peerFiles) {
            List<Consumer<MemoryDirectory>> faults = List.of(
                    directory -> directory.flipBit(file.name(), 100),
                    directory -> directory.flipRandomBit(file.name()),
                    directory -> directory.openFile(file.name()).truncate(file.size() - DataFile.BLOCK_BYTES),
                    directory -> directory.deleteFile(file.name()));
            for (Consumer<MemoryDirectory> fault : faults) {
                StoreFixture replica = createAtIndex(40, peer);
                fault.accept(replica.directory);
                // An older checkpoint is cold, and its absence is indistinguishable from a pending download.
                boolean isAbsentColdFile = file.name().startsWith(SealedFileNames.CHECKPOINTS)
                        && !file.name().equals(getNewestCheckpointName())
                        && !replica.directory.hasFile(file.name());
                replica.restart();
                replica.fireTimers();
                assertThat(replica.damageCount).isEqualTo(isAbsentColdFile ? 0 : 1);
                assertThat(replica.appliedIndex).isEqualTo(40);
                assertConverges(replica);
            }
        }
        assertThat(peer.verifyRequiredFiles()).isEqualTo(peerFiles);
    }

    /** F13: the first source answers with a chunk of another offset, or of an older checkpoint. */
    @Test
    void publishesOnlyFilesWithMatchingLengthAndChecksum() {
        String olderName = CheckpointFiles.formatName(peer.checkpointChecksums.firstKey());
        List<Function<Request.FetchFile, Request>> faults = List.of(
                fetch -> new Request.FetchFile(fetch.name(), 0, fetch.length()),
                fetch -> fetch.offset() == 0 && fetch.name().equals(getNewestCheckpointName())
                        ? new Request.FetchFile(olderName, 0, fetch.length())
                        : fetch);
        for (Function<Request.FetchFile, Request> fault : faults) {
            StoreFixture replica = createAtIndex(0, peer);
            replica.sources.set(
                    0,
                    request -> peer.serveRequest(
                            request instanceof Request.FetchFile fetch ? fault.apply(fetch) : request));
            replica.load(40);
            assertThat(replica.state).isNull();
            assertThat(replica.directory.hasFile(getNewestCheckpointName())).isFalse();
            replica.sources.set(0, peer::serveRequest);
            replica.fireTimers();
            assertConverges(replica);
        }
    }

    @Test
    void loadsCheckpointThatPeerWroteDuringDownload() {
        StoreFixture laterPeer = createAtIndex(60);
        StoreFixture replica = createAtIndex(0, peer, laterPeer);
        replica.sources.clear();
        replica.sources.add(request ->
                (replica.directory.hasFile(getNewestCheckpointName()) ? laterPeer : peer).serveRequest(request));
        replica.load(40);
        assertThat(replica.appliedIndex).isEqualTo(60);
        assertThat(replica.verifyRequiredFiles()).containsAll(laterPeer.verifyRequiredFiles());
    }

    /** F14: a peer's older checkpoint replaces neither a newer one nor the log. */
    @Test
    void ignoresOlderCheckpointOfPeer() {
        StoreFixture stalePeer = createAtIndex(10);
        StoreFixture replica = createAtIndex(28, stalePeer);
        replica.load(10);
        assertThat(replica.appliedIndex).isEqualTo(20);
        replica.load(30);
        assertThat(replica.store.getStatusText()).contains("waiting for a peer").contains("index 30");
        assertThat(stalePeer.servedRequests).isEmpty();
        assertThat(replica.log.getLastIndex()).isEqualTo(28);
    }

    /** F16: the older checkpoints are intact, but the log no longer reaches back to them. */
    @Test
    void fetchesAgainWhenInstalledCheckpointIsCorrupt() {
        StoreFixture replica = createAtIndex(12, peer);
        replica.load(40);
        replica.directory.flipRandomBit(getNewestCheckpointName());
        replica.sources.clear();
        replica.restart();
        assertThat(replica.state).isNull();
        assertThat(replica.store.getStorageStatus().corruptFileCount()).isEqualTo(1);
        replica.sources.add(peer::serveRequest);
        replica.fireTimers();
        assertConverges(replica);
    }

    /** F18: the follower fails in the middle of every file, and the leader supplies only the rest. */
    @Test
    void prefersFollowerAndResumesAtLeader() {
        StoreFixture follower = createAtIndex(40);
        peer.leader = true;
        StoreFixture replica = createAtIndex(3, peer, follower);
        replica.sources.set(
                1,
                request -> request instanceof Request.FetchFile fetch && fetch.offset() > 0
                        ? CompletableFuture.failedFuture(new RequestFailedException(ErrorCode.UNAVAILABLE, "closed"))
                        : follower.serveRequest(request));
        replica.load(40);
        assertThat(peer.servedRequests).isNotEmpty().allMatch(request -> request.offset() > 0);
        assertConverges(replica);
    }

    @Test
    void failsCutVisiblyAndRepairsItsCorruptBaseCheckpoint() {
        StoreFixture replica = createAtIndex(40, peer);
        long basePosition = peer.checkpointChecksums.firstKey();
        replica.directory.flipRandomBit(CheckpointFiles.formatName(basePosition));
        assertThat(replica.rebuildCut(peer.cutChecksums.higherKey(basePosition)))
                .isCompletedExceptionally();
        assertConverges(replica);
    }

    @Test
    void failsCutThatWaitsForCheckpointWhenLoadIntervenes() {
        peer.applyCommands(new Checkpoint().toBytes());
        CompletableFuture<CutSource> cut = peer.store.rebuildCut(peer.cutChecksums.lastKey());
        peer.applyCommands(new Checkpoint().toBytes());
        peer.load(0);
        assertThat(cut).isCompletedExceptionally();
    }

    @Test
    void regeneratesCorruptOpenSegmentFromLog() {
        StoreFixture replica = createAtIndex(30);
        for (int index = 31; index < 400; index++) {
            if (index % StoreFixture.ROUND_LENGTH != 0) {
                replica.applyCommands(StoreFixture.createCommands(index));
                replica.runTasks();
            }
        }
        long basePosition = replica.checkpointChecksums.lastKey();
        replica.directory.flipBit("scratch/history-after-" + basePosition, 100);
        assertThat(replica.rebuildCut(replica.cutChecksums.higherKey(basePosition)))
                .isCompletedExceptionally();
        assertThat(replica.damageCount).isZero();
        assertConverges(replica);
    }

    @Test
    void rebuildsCorruptIndexFileWithoutPeers() {
        StoreFixture replica = createAtIndex(40);
        replica.directory.listFiles(SealedFileNames.INDEX).forEach(replica.directory::flipRandomBit);
        replica.fireTimers();
        replica.restart();
        assertThat(replica.damageCount).isZero();
        assertConverges(replica);
    }

    @Test
    void reloadsWhenTheBackgroundLoadFindsCorruptIndexEntries() {
        StoreFixture replica = createAtIndex(40);
        List<String> indexNames = replica.directory.listFiles(SealedFileNames.INDEX);
        // The second block holds the entries of the first run.
        replica.directory.flipBit(indexNames.get(indexNames.size() - 1), 4096 * Byte.SIZE);
        replica.restart();
        assertThat(replica.damageCount).isZero();
        assertConverges(replica);
    }

    /** F09, found by the scrub instead of a restart. */
    @Test
    void requestsCheckpointUntilCorruptLogSegmentIsCompacted() {
        StoreFixture replica = createAtIndex(4);
        replica.directory.flipBit(replica.directory.listFiles("log").get(0), 400);
        replica.fireTimers();
        assertThat(replica.checkpointRequestCount).isEqualTo(1);
        replica.applyThrough(10);
        replica.fireTimers();
        assertThat(replica.checkpointRequestCount).isEqualTo(1);
    }

    @Test
    void reportsTheSizeOfTheCheckpointThatItWroteOrLoaded() {
        long expectedBytes =
                SealedFile.readInfo(peer.directory, getNewestCheckpointName()).size();
        assertThat(peer.store.getCheckpointBytes()).isEqualTo(expectedBytes);
        peer.restart();
        assertThat(peer.store.getCheckpointBytes()).isEqualTo(expectedBytes);
    }

    @Test
    void deletesCheckpointsOfReleasedCuts() {
        long lastPosition = peer.checkpointChecksums.lastKey();
        peer.applyCommands(new CloseDates(LocalDate.of(2026, 3, 2), lastPosition, "", true).toBytes());
        peer.state.stateMachine().beginEntry(1, StoreFixture.START_MICROS + 2_000_000);
        peer.applyCommands(new SetRetention(1).toBytes());
        peer.cutChecksums.keySet().forEach(position -> peer.applyCommands(new ReleaseCut(position).toBytes()));
        peer.applyThrough(50);
        assertThat(peer.directory.listFiles(SealedFileNames.CHECKPOINTS)).hasSize(2);
        assertThat(peer.directory.listFiles(SealedFileNames.HISTORY)).hasSize(5);
        assertThat(peer.directory.listAllFiles()).noneMatch(name -> name.contains("obsolete"));
        peer.restart();
        assertThat(peer.appliedIndex).isEqualTo(50);
        assertThat(peer.damageCount).isZero();
    }

    @Test
    void servesOnlyWholeBlocksOfListedFiles() {
        String name = getNewestCheckpointName();
        for (Request request : List.of(
                new Request.FetchFile("log/hard-state", 0, 4096),
                new Request.FetchFile("history/../" + name, 0, 4096),
                new Request.FetchFile(name, -4096, 4096),
                new Request.FetchFile(name, 1, 4096),
                new Request.FetchFile(name, 1L << 62, 4096),
                new Request.FetchFile(name, 0, 1 << 30))) {
            assertThat(peer.serveRequest(request)).isCompletedExceptionally();
        }
        peer.runTasks();
        assertThat(peer.damageCount).isZero();
    }

    private String getNewestCheckpointName() {
        return CheckpointFiles.formatName(peer.checkpointChecksums.lastKey());
    }

    private static boolean runUntilCrash(StoreFixture replica, int mutationCount, Runnable action) {
        replica.directory.failAfterMutations(mutationCount);
        try {
            action.run();
            return false;
        } catch (UncheckedIOException e) {
            return true;
        } finally {
            replica.restart();
        }
    }

    /** Asserts the same files and cuts as the peer, and that the first and last fills are known. */
    private void assertConverges(StoreFixture replica) {
        replica.applyThrough(40);
        assertThat(replica.store.getStorageStatus().isComplete()).isTrue();
        assertThat(replica.verifyRequiredFiles()).isEqualTo(peer.verifyRequiredFiles());
        peer.cutChecksums.forEach((position, checksum) ->
                assertThat(replica.rebuildCut(position)).isCompletedWithValue(checksum.getNow("")));
        assertThat(replica.applyCommands(StoreFixture.createCommands(2))).containsOnly(Status.DUPLICATE);
        assertThat(replica.applyCommands(StoreFixture.createCommands(39))).containsOnly(Status.DUPLICATE);
    }

    @Test
    void entryIsSkippedOnlyWithACheckpointThatTwoPeersOffer() {
        StoreFixture ahead = StoreFixture.createAtIndex(StoreFixture.ROUND_LENGTH);
        StoreFixture behind = StoreFixture.createAtIndex(1);
        StoreFixture skipping = new StoreFixture(9, ahead, behind);

        skipping.store.requirePeerCheckpoint(2, "its result is unknown");
        skipping.load(0);
        assertThat(skipping.state).isNull();
        assertThat(skipping.checkpointRequestCount).isOne();

        behind.applyThrough(StoreFixture.ROUND_LENGTH);
        skipping.fireTimers();
        assertThat(skipping.appliedIndex).isEqualTo(StoreFixture.ROUND_LENGTH);
    }

    @Test
    void ignoresStrayFileAmongCheckpoints() {
        StoreFixture replica = createAtIndex(40);
        replica.directory.createFile("scratch/stray").close();
        replica.directory.renameFile("scratch/stray", getNewestCheckpointName() + ".bak");
        replica.restart();
        assertThat(replica.appliedIndex).isEqualTo(40);
        // The fixture verifies every file of that directory.
        replica.directory.deleteFile(getNewestCheckpointName() + ".bak");
        assertConverges(replica);
    }
}
