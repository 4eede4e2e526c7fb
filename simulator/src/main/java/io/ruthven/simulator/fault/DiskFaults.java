package io.ruthven.simulator.fault;

import io.ruthven.client.RuthvenClient;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.MemoryDirectory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** The faults that destroy confirmed writes. Each method returns false instead of exceeding the tolerated minority. */
final class DiskFaults {
    private final SimulatedCluster cluster;
    private final Map<Integer, List<MemoryDirectory>> backups = new HashMap<>();
    private CompletableFuture<?> forcedQuorum = CompletableFuture.completedFuture(true);

    DiskFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        cluster.getReplicas().forEach(this::takeBackup);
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
        List<String> names = disk.listAllFiles().stream()
                .filter(name ->
                        name.startsWith(namePrefix) && disk.openFile(name).getSize() > 0)
                .toList();
        if (names.isEmpty() || !mayDamage(replica)) {
            return false;
        }
        SplittableRandom random = cluster.getRandom();
        String name = cluster.getScheduler().drawElement(names);
        long blockIndex = random.nextLong(disk.openFile(name).getSize() / DataFile.BLOCK_BYTES);
        long byteIndex =
                blockIndex * DataFile.BLOCK_BYTES + random.nextInt(random.nextBoolean() ? 64 : DataFile.BLOCK_BYTES);
        replica.flipBit(name, byteIndex * Byte.SIZE + random.nextInt(Byte.SIZE));
        return true;
    }

    /** Restarts the replica, and corrupts its log after the start has verified it and before the replay reads it. */
    boolean flipLogBitBeforeReplay(SimulatedReplica replica) {
        replica.kill();
        replica.start();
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

    private boolean mayDamage(SimulatedReplica replica) {
        return forcedQuorum.isDone()
                && (replica.hasBadDisk()
                        || countBadDisks() < cluster.getReplicas().size() / 2);
    }

    private long countBadDisks() {
        return cluster.getReplicas().stream()
                .filter(SimulatedReplica::hasBadDisk)
                .count();
    }

    private List<MemoryDirectory> getBackups(SimulatedReplica replica) {
        return backups.computeIfAbsent(replica.getId(), id -> new ArrayList<>());
    }
}
