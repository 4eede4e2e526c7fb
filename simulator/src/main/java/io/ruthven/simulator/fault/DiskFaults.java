package io.ruthven.simulator.fault;

import io.ruthven.client.RuthvenClient;
import io.ruthven.simulator.cluster.SimulatedArchive;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.MemoryDirectory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The faults that destroy confirmed writes. Each method returns false instead of exceeding the tolerated minority. */
final class DiskFaults {
    private final SimulatedCluster cluster;
    private final Map<Integer, List<MemoryDirectory>> backups = new HashMap<>();
    private CompletableFuture<?> forcedQuorum = CompletableFuture.completedFuture(true);

    DiskFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        cluster.getReplicas().forEach(this::takeBackup);
        cluster.getLearners().forEach(this::takeBackup);
    }

    void takeBackup(SimulatedReplica replica) {
        if (!replica.hasBadDisk()) {
            getBackups(replica).add(replica.getDisk().copyImage());
        }
    }

    boolean restoreBackup(SimulatedReplica replica) {
        if (!mayDamage(replica)) {
            return false;
        }
        replica.restoreDisk(cluster.getScheduler().drawElement(getBackups(replica)));
        return true;
    }

    boolean eraseDisk(SimulatedReplica replica) {
        if (!mayDamage(replica)) {
            return false;
        }
        replica.eraseDisk();
        return true;
    }

    /** Prefers the start of a block, because small records leave the rest of it as padding. */
    boolean flipRandomBit(SimulatedReplica replica, String namePrefix) {
        MemoryDirectory disk = replica.getDisk();
        List<String> names = listNonEmptyFiles(disk, namePrefix);
        if (names.isEmpty() || !mayDamage(replica)) {
            return false;
        }
        SplittableRandom random = cluster.getRandom();
        String name = drawFile(names);
        long blockIndex = drawBlockIndex(disk, name);
        long byteIndex =
                blockIndex * DataFile.BLOCK_BYTES + random.nextInt(random.nextBoolean() ? 64 : DataFile.BLOCK_BYTES);
        replica.flipBit(name, byteIndex * Byte.SIZE + random.nextInt(Byte.SIZE));
        return true;
    }

    /** Copies the block at the same offset of another file, so that the block's own checksum stays valid. */
    boolean misdirectBlock(SimulatedReplica replica) {
        MemoryDirectory disk = replica.getDisk();
        return replaceRandomBlock(
                replica,
                (name, blockIndex) -> readBlock(
                        disk,
                        cluster.getScheduler()
                                .drawElement(listNonEmptyFiles(disk, name.startsWith("log/") ? "log/" : "")),
                        blockIndex));
    }

    /** Models a lost write: the block returns to its contents in an earlier image of the disk. */
    boolean revertBlock(SimulatedReplica replica) {
        return replaceRandomBlock(
                replica,
                (name, blockIndex) ->
                        readBlock(cluster.getScheduler().drawElement(getBackups(replica)), name, blockIndex));
    }

    boolean makeBlockUnreadable(SimulatedReplica replica) {
        return replaceRandomBlock(replica, (name, blockIndex) -> null);
    }

    boolean deleteRandomFile(SimulatedReplica replica) {
        List<String> names = listNonEmptyFiles(replica.getDisk(), "");
        if (names.isEmpty() || !mayDamage(replica)) {
            return false;
        }
        replica.deleteFile(drawFile(names));
        replica.start();
        return true;
    }

    /** Misdirects a block or makes it unreadable. Returns the repair, which is up to the archive's own redundancy. */
    Optional<Runnable> damageArchive(SimulatedArchive archive) {
        MemoryDirectory contents = archive.getContents();
        List<String> names = listNonEmptyFiles(contents, "");
        if (names.isEmpty() || archive.hasDamagedBlock()) {
            return Optional.empty();
        }
        String name = drawFile(names);
        int blockIndex = drawBlockIndex(contents, name);
        byte[] original = readBlock(contents, name, blockIndex);
        contents.replaceBlock(
                name,
                blockIndex,
                cluster.getRandom().nextBoolean() ? null : readBlock(contents, drawFile(names), blockIndex));
        archive.setDamagedBlock(true);
        return Optional.of(() -> {
            if (contents.hasFile(name)) {
                contents.replaceBlock(name, blockIndex, original);
            }
            archive.setDamagedBlock(false);
        });
    }

    /** Restarts the replica, and corrupts its log after the start has verified it and before the replay reads it. */
    boolean flipLogBitBeforeReplay(SimulatedReplica replica) {
        replica.restart();
        return flipRandomBit(replica, "log/");
    }

    /** Forcing a quorum is safe only without old disks, so none is installed while the call is in progress. */
    boolean forceQuorum() {
        if (!forcedQuorum.isDone() || countBadDisks() > 0) {
            return false;
        }
        SimulatedClient operator = cluster.startClient(FaultInjector.SHORT_LIVED_CLIENT);
        forcedQuorum = operator.callAsOperator(RuthvenClient::forceQuorum).thenRun(operator.getProcess()::close);
        return true;
    }

    private boolean replaceRandomBlock(
            SimulatedReplica replica, BiFunction<String, Integer, byte @Nullable []> replacement) {
        MemoryDirectory disk = replica.getDisk();
        List<String> names = listNonEmptyFiles(disk, "");
        if (names.isEmpty() || !mayDamage(replica)) {
            return false;
        }
        String name = drawFile(names);
        int blockIndex = drawBlockIndex(disk, name);
        byte[] contents = replacement.apply(name, blockIndex);
        // Replacing a corrupt block can restore it, and the simulation would wait for the repair of intact contents.
        if (Arrays.equals(contents, readBlock(disk, name, blockIndex)) || replica.isBlockCorrupt(name, blockIndex)) {
            return false;
        }
        replica.replaceBlock(name, blockIndex, contents);
        return true;
    }

    /** Draws a subdirectory first, so that a kind of file with few instances is hit as often as the others. */
    private String drawFile(List<String> names) {
        Map<String, List<String>> namesByKind = names.stream()
                .collect(Collectors.groupingBy(
                        name -> name.substring(0, name.indexOf('/')), TreeMap::new, Collectors.toList()));
        return cluster.getScheduler()
                .drawElement(cluster.getScheduler().drawElement(List.copyOf(namesByKind.values())));
    }

    private int drawBlockIndex(MemoryDirectory disk, String name) {
        return (int) cluster.getRandom().nextLong(disk.openFile(name).getSize() / DataFile.BLOCK_BYTES);
    }

    /** Returns zeros for a block that does not exist. */
    private static byte[] readBlock(MemoryDirectory disk, String name, int blockIndex) {
        byte[] block = new byte[DataFile.BLOCK_BYTES];
        if (disk.hasFile(name)) {
            disk.openFile(name).readOrZero((long) blockIndex * block.length, block, 0, block.length);
        }
        return block;
    }

    private static List<String> listNonEmptyFiles(MemoryDirectory disk, String namePrefix) {
        return disk.listAllFiles().stream()
                .filter(name ->
                        name.startsWith(namePrefix) && disk.openFile(name).getSize() > 0)
                .toList();
    }

    private boolean mayDamage(SimulatedReplica replica) {
        if (replica.isLearner() && !cluster.getRoster().allowsChanges()) {
            return true;
        }
        return forcedQuorum.isDone()
                && (replica.hasBadDisk()
                        || countBadDisks() < cluster.getRoster().getToleratedDiskCount());
    }

    private long countBadDisks() {
        return cluster.getRoster().listPossibleVoters().stream()
                .filter(SimulatedReplica::hasBadDisk)
                .count();
    }

    private List<MemoryDirectory> getBackups(SimulatedReplica replica) {
        return backups.computeIfAbsent(replica.getId(), id -> new ArrayList<>());
    }
}
