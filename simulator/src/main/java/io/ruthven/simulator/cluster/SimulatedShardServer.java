package io.ruthven.simulator.cluster;

import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.ShardAddress;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.server.security.Principal;
import io.ruthven.server.settings.ShardSettings;
import io.ruthven.server.store.StoreSettings;
import io.ruthven.shard.ShardLimits;
import io.ruthven.shard.ShardServer;
import io.ruthven.simulator.platform.SimulatedProcess;
import io.ruthven.simulator.trace.ShardCounter;
import io.ruthven.storage.file.MemoryDirectory;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One machine: a disk, and the successive processes of the shard server that uses it. */
public final class SimulatedShardServer {
    /** Older cuts may need a rebuild. */
    public static final int MIN_KEPT_CUT_COUNT = 3;

    private static final int MAX_CONNECTION_COUNT = 1000;

    private static final long HEAP_BYTES = 1L << 30;

    /** Each slice is one render task. More slices than this divide the same rows, so they take no longer in total. */
    private static final int MAX_FULL_DURATION_SLICE_COUNT = 64;

    private final SimulatedCluster cluster;
    private final ShardAddress address;
    private final FeedInterceptor feedInterceptor;
    private final Map<UUID, ShardDisk> disksByIncarnation = new HashMap<>();
    private final Map<Integer, Long> maxPublishedPositions = new HashMap<>();
    private ShardDisk disk;

    /** An earlier image of a disk of this server. */
    private ShardDisk oldDisk;

    private SimulatedProcess process;
    private boolean mayBeAbandoned;

    /** A second process with this ID, which started before {@link #process}. */
    private @Nullable SimulatedProcess predecessor;

    SimulatedShardServer(SimulatedCluster cluster, ShardAddress address) {
        this.cluster = cluster;
        this.address = address;
        feedInterceptor = new FeedInterceptor(cluster.getTrace());
        cluster.getNetwork().setHostInterceptor(getHost(), feedInterceptor);
        disk = createDisk();
        oldDisk = createDisk();
        startProcess();
    }

    /** Assigns {@code serverCount} servers in turn to {@code domainCount} failure domains. */
    public static ShardTopology createTopology(int serverCount, int domainCount, int sliceCount) {
        int firstId = 20;
        return new ShardTopology(
                IntStream.range(firstId, firstId + serverCount)
                        .mapToObj(id -> new ShardAddress(
                                new ReplicaAddress(id, InetSocketAddress.createUnresolved(formatHost(id), 1), null),
                                "domain-" + id % domainCount))
                        .toList(),
                sliceCount);
    }

    static String formatHost(int id) {
        return Principal.ofShard(id).name();
    }

    public int getId() {
        return address.getId();
    }

    public String getHost() {
        return formatHost(getId());
    }

    public String getFailureDomain() {
        return address.failureDomain();
    }

    /** Returns the running process, or else the last one. */
    public SimulatedProcess getProcess() {
        return process;
    }

    public FeedInterceptor getFeedInterceptor() {
        return feedInterceptor;
    }

    /** While this is set, the server may stop because the log has forgotten its registration. */
    public void setMayBeAbandoned(boolean mayBeAbandoned) {
        this.mayBeAbandoned = mayBeAbandoned;
    }

    public boolean hasTwoProcesses() {
        return predecessor != null && predecessor.isRunning() && process.isRunning();
    }

    /** Starts a process, unless one is running. */
    public void start() {
        if (!process.isRunning()) {
            restart();
        }
    }

    public void kill() {
        process.close();
        if (predecessor != null) {
            predecessor.close();
            predecessor = null;
        }
    }

    public void restart() {
        kill();
        feedInterceptor.clearAlteredFlag();
        startProcess();
    }

    public void losePower() {
        process.losePower();
        kill();
        disk.losePower();
    }

    /** Kills the process and installs an empty disk. */
    public void eraseDisk() {
        kill();
        disk = createDisk();
    }

    /** Keeps an image of the disk for {@link #restoreOldDisk}. */
    public void saveDisk() {
        oldDisk = disk.copyImage();
    }

    /** Kills the process and installs the saved image. */
    public void restoreOldDisk() {
        kill();
        disk = oldDisk.copyImage();
    }

    public ShardDisk getDisk() {
        return disk;
    }

    /** Returns the disk that a process of this server used, which may be lost by now. */
    public @Nullable ShardDisk findDisk(UUID incarnation) {
        return disksByIncarnation.get(incarnation);
    }

    /** Returns the highest position of a file of {@code slice} that any disk of this server has had. */
    public long getMaxPublishedPosition(int slice) {
        return maxPublishedPositions.getOrDefault(slice, 0L);
    }

    /** Starts a second process on a copy of the disk. It takes over the address. */
    public void startClone() {
        if (predecessor != null) {
            predecessor.close();
        }
        predecessor = process;
        disk = disk.copyImage();
        startProcess();
    }

    @Override
    public String toString() {
        return getHost() + (process.isRunning() ? " is running" : " is down");
    }

    private void startProcess() {
        cluster.getTrace().printEvent(() -> "starting " + getHost());
        SplittableRandom random = cluster.getRandom();
        ShardSettings settings = new ShardSettings(
                random.nextInt(1, 4),
                random.nextInt(1, 4),
                random.nextInt(1, 3),
                MIN_KEPT_CUT_COUNT << random.nextInt(4),
                1L << 30);
        process = new SimulatedProcess(cluster.getNetwork(), getHost(), this::onFatalError);
        process.divideTaskDurations(
                "render", Math.max(1, cluster.getTopology().sliceCount() / MAX_FULL_DURATION_SLICE_COUNT));
        ShardServer server = new ShardServer(
                getId(),
                cluster.createConfig(getHost()),
                settings,
                new ShardLimits(MAX_CONNECTION_COUNT, StoreSettings.TINY, 0, HEAP_BYTES),
                process,
                disk,
                cluster::getPrincipals);
        disksByIncarnation.put(server.getIncarnation(), disk);
    }

    private ShardDisk createDisk() {
        return new ShardDisk(
                new MemoryDirectory(cluster.getRandom().nextLong()),
                name -> maxPublishedPositions.merge(name.slice(), name.position(), Math::max));
    }

    /** A shard server may stop only because another running process has its ID, or its migration was abandoned. */
    private void onFatalError(RuntimeException failure) {
        cluster.getTrace().printEvent(() -> getHost() + " halts: " + failure);
        String type = failure.getClass().getSimpleName();
        boolean isSuperseded = type.equals("SupersededException");
        if (mayBeAbandoned && (isSuperseded || type.equals("MigrationAbandonedException"))) {
            return;
        }
        if (predecessor == null || !isSuperseded) {
            throw new AssertionError("a shard server crashed: " + failure, failure);
        }
        cluster.getTrace().countEvent(ShardCounter.SHARD_SUPERSEDED);
    }
}
