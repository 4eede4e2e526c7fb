package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.ShardAddress;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.client.transport.Dialer;
import io.ruthven.consensus.RaftSettings;
import io.ruthven.consensus.ResumeRecord;
import io.ruthven.history.HistorySettings;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CheckpointSlices;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SetRetention;
import io.ruthven.protocol.handshake.Token;
import io.ruthven.protocol.slice.SliceRetention;
import io.ruthven.server.Replica;
import io.ruthven.server.backup.OfflineBackup;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.PrincipalRegistry;
import io.ruthven.server.security.Role;
import io.ruthven.server.sequencer.admission.RestoredPlacement;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.settings.FeedLimits;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.server.settings.ShardSettings;
import io.ruthven.server.store.Backup;
import io.ruthven.server.store.BackupDownload;
import io.ruthven.server.store.FileSource;
import io.ruthven.server.store.RemoteFileSource;
import io.ruthven.server.store.StoreSettings;
import io.ruthven.shard.ShardLimits;
import io.ruthven.shard.ShardServer;
import io.ruthven.shard.file.SliceBackup;
import io.ruthven.shard.file.SliceCollector;
import io.ruthven.shard.file.SliceDownload;
import io.ruthven.shard.file.SliceFileName;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.fault.ShardFaultInjector;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.simulator.platform.SimulatedProcess;
import io.ruthven.simulator.workload.ShardOperator;
import io.ruthven.simulator.workload.SliceFileAudit;
import io.ruthven.simulator.workload.Workload;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.MemoryDirectory;
import io.ruthven.storage.log.LogReader;
import io.ruthven.storage.sealed.SealedFileNames;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backs up a sharded cluster after a random workload under faults, and restores it to other shard servers. */
class ShardedBackupScenarioTest {
    private static final int SLICE_COUNT = 8;
    private static final int FIRST_RESTORED_SHARD_ID = 40;
    private static final UUID RESTORED_ID = new UUID(7, 7);

    private final MemoryDirectory backupDisk = new MemoryDirectory(1);
    private final Map<Long, String> expectedChecksums = new TreeMap<>();
    private SimulatedCluster cluster;
    private SimulatedClient operator;
    private Workload workload;

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void backupUnderFaultsRestoresEveryCut(long seed) {
        runWorkload(seed);
        submitCommand(new CheckpointSlices(SliceRetention.BACKUP));
        cluster.runFor(Duration.ofMillis(seed % 2 * 500));
        long position = downloadVoterFiles();
        CompletableFuture<Boolean> download = startSliceDownload(position);
        cluster.runUntil(
                "part of the backup",
                () -> download.isDone() || !SliceFileName.listNames(backupDisk).isEmpty());
        cluster.getScheduler().drawElement(cluster.getShards()).eraseDisk();
        assertThat(cluster.awaitResult(download)).isTrue();

        assertRestores(position, 3 + (int) seed % 3);
    }

    @ParameterizedTest
    @ValueSource(longs = {4, 5})
    void offlineBackupNeedsTheFilesThatNoHistoryRebuilds(long seed) {
        runWorkload(seed);
        long earlierPosition = downloadVoterFiles();
        assertThat(cluster.awaitResult(startSliceDownload(earlierPosition))).isTrue();
        MemoryDirectory earlierBackup = backupDisk.copyImage();
        closeDate();
        new SliceFileAudit(cluster).awaitDurableFiles();
        recordCuts();
        cluster.runFor(Duration.ofSeconds(1));
        cluster.getReplicas().forEach(SimulatedReplica::losePower);

        assertThatThrownBy(() -> takeOfflineBackup(List.of(), true))
                .hasMessageContaining("nothing else has those rows");
        assertThatThrownBy(() -> takeOfflineBackup(List.of(earlierBackup), false))
                .hasMessageContaining("--rebuild-missing-slices");
        assertRestores(
                seed % 2 == 0
                        ? takeOfflineBackup(List.of(earlierBackup), true)
                        : takeOfflineBackup(
                                cluster.getShards().stream()
                                        .skip(1)
                                        .<DataDirectory>map(SimulatedShardServer::getDisk)
                                        .toList(),
                                false),
                3);
    }

    @Test
    void omittedHistoryEndsAtAStableSliceCheckpoint() {
        startCluster(1);
        List<Long> pins = Stream.generate(this::closeDate).limit(4).toList();
        new SliceFileAudit(cluster).awaitDurableFiles();
        recordCuts();
        cluster.listShards(cluster.getShards().get(0).getFailureDomain()).forEach(SimulatedShardServer::kill);
        long unstablePosition = closeDate();
        closeDate();
        submitCommand(new Checkpoint());
        cluster.runFor(Duration.ofMillis(300));
        cluster.getReplicas().forEach(SimulatedReplica::losePower);
        List<DataDirectory> sources = cluster.getShards().stream()
                .<DataDirectory>map(SimulatedShardServer::getDisk)
                .toList();
        MemoryDirectory disk = cluster.getReplicas().get(0).getDisk();
        MemoryDirectory otherDisk = cluster.getReplicas().get(1).getDisk();
        disk.deleteFile(SealedFileNames.formatName(SealedFileNames.HISTORY, pins.get(1)));
        otherDisk.deleteFile(SealedFileNames.formatName(SealedFileNames.HISTORY, unstablePosition));

        assertThatThrownBy(() -> takeOfflineBackup(otherDisk, true, sources, true))
                .hasMessageContaining("so the rows need it");
        long position = takeOfflineBackup(disk, true, sources, false);

        assertThat(new Backup(backupDisk, position, step -> {})
                        .readRetainedSlices()
                        .historyStart())
                .isEqualTo(pins.get(1));
        assertRestores(position, 3);
    }

    @Test
    void downloadAsksForALaterCheckpointOnceAnotherBackupHasReleasedItsFiles() {
        startCluster(1);
        SliceFileAudit audit = new SliceFileAudit(cluster);
        submitCommand(new CheckpointSlices(SliceRetention.BACKUP));
        audit.awaitDurableFiles();
        long position = downloadVoterFiles();
        submitCommand(new CheckpointSlices(SliceRetention.BACKUP));
        audit.awaitDurableFiles();
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(cluster.awaitResult(startSliceDownload(position))).isFalse();
    }

    private void startCluster(long seed) {
        cluster = new SimulatedCluster(
                new Scheduler(seed),
                3,
                RaftSettings.DEFAULT,
                100,
                SimulatedShardServer.createTopology(4, 3, SLICE_COUNT));
        cluster.bootstrap();
        workload = new Workload(cluster);
        operator = cluster.startClient(ClientSettings.DEFAULT);
    }

    /** Ends with deleted history, and with cuts before and after its start. */
    private void runWorkload(long seed) {
        startCluster(seed);
        ShardFaultInjector faults = new ShardFaultInjector(cluster);
        workload.start(Duration.ofMillis(10));
        faults.start();
        cluster.runFor(Duration.ofSeconds(1));
        faults.stop();
        workload.stop();
        new ShardOperator(cluster).awaitSettledPlacement();
        submitCommand(new SetRetention(0));
        closeDate();
        long deletedPosition = closeDate();
        new SliceFileAudit(cluster).awaitDurableFiles();
        submitCommand(new DeleteHistory(deletedPosition));
        long pastPosition = cluster.awaitResult(
                        operator.submitCommand(workload.getGenerator().createFill()))
                .position();
        assertThat(cluster.awaitResult(operator.createCut("intraday"))).isPresent();
        assertThat(cluster.awaitResult(operator.createCutAt("past", pastPosition, true)))
                .isPresent();
        recordCuts();
    }

    private long closeDate() {
        workload.getGenerator().advanceTradeDate();
        LocalDate date = workload.getGenerator().getTradeDate();
        cluster.awaitResult(operator.submitCommand(workload.getGenerator().createFill()));
        long position = submitCommand(new PinEndOfDay(date, "close-" + date, "", cluster.getCutFormat(), false, true));
        submitCommand(new CloseDates(date, position, "", true));
        workload.getGenerator().advanceTradeDate();
        return position;
    }

    private void recordCuts() {
        for (CutInfo cut :
                cluster.awaitResult(operator.listCuts()).orElseThrow().value()) {
            expectedChecksums.put(
                    cut.position(),
                    cluster.awaitResult(operator.fetchCut(cut.position()))
                            .orElseThrow()
                            .getChecksum());
        }
    }

    private long submitCommand(Command command) {
        Result result = cluster.awaitResult(operator.submitCommand(command));
        assertThat(result.isSuccess()).as("%s: %s", command, result).isTrue();
        return result.position();
    }

    private long downloadVoterFiles() {
        long minPosition = submitCommand(new Checkpoint());
        RuthvenClient client = operator.getUncheckedClient();
        Dialer dialer = new Dialer(client.getPlatform(), client.getConfig());
        List<FileSource> sources = client.getConfig().getReplicaIds().stream()
                .<FileSource>map(id -> new RemoteFileSource(dialer, client.getLoop(), id, client::getClusterId))
                .toList();
        return cluster.awaitResult(new BackupDownload(
                        client.getPlatform(),
                        client.getLoop(),
                        backupDisk,
                        sources,
                        minPosition,
                        Duration.ofSeconds(30),
                        step -> {})
                .downloadFiles());
    }

    private CompletableFuture<Boolean> startSliceDownload(long position) {
        return new SliceDownload(operator.getUncheckedClient(), openSlices(position), Duration.ofSeconds(30))
                .downloadFiles();
    }

    private SliceBackup openSlices(long position) {
        return new SliceBackup(
                backupDisk,
                new Backup(backupDisk, position, step -> {}).readRetainedSlices(),
                Runnable::run,
                step -> {});
    }

    private long takeOfflineBackup(List<DataDirectory> sources, boolean allowsRebuild) {
        return takeOfflineBackup(cluster.getReplicas().get(0).getDisk(), false, sources, allowsRebuild);
    }

    private long takeOfflineBackup(
            DataDirectory disk, boolean omitsHistory, List<DataDirectory> sources, boolean allowsRebuild) {
        SliceBackup.clearDirectory(backupDisk);
        try (SimulatedProcess process = startProcess("backup-" + sources.size() + "-" + allowsRebuild)) {
            return cluster.awaitResult(OfflineBackup.startBackup(
                    process,
                    new OfflineBackup.Source(
                            disk,
                            new LogReader(disk),
                            null,
                            omitsHistory,
                            Map.of(),
                            new SliceCollector(sources, allowsRebuild, backupDisk, Runnable::run, step -> {})),
                    backupDisk,
                    step -> {}));
        }
    }

    private void assertRestores(long position, int serverCount) {
        cluster.getReplicas().forEach(SimulatedReplica::losePower);
        cluster.getShards().forEach(SimulatedShardServer::eraseDisk);
        RuthvenClient client = startRestoredCluster(position, serverCount);

        assertThat(expectedChecksums)
                .hasSizeGreaterThan(3)
                .allSatisfy((cutPosition, checksum) -> assertThat(
                                cluster.awaitResult(client.getCutClient().getCut(cutPosition))
                                        .getChecksum())
                        .isEqualTo(checksum));
        assertThat(cluster.awaitResult(client.getCutClient().createCut("restored", ""))
                        .getRowCount())
                .isEqualTo(cluster.getModel()
                        .getRowsAt(Math.min(position, cluster.getModel().getPosition()))
                        .size());
        long checkpointPosition =
                cluster.awaitResult(client.submit(new CheckpointSlices(false))).position();
        for (int count = 0;
                cluster.awaitResult(client.getSliceStatus(0, 0)).stablePosition() < checkpointPosition;
                count++) {
            assertThat(count)
                    .as("polls until the restored cluster has a stable checkpoint")
                    .isLessThan(100);
            cluster.runFor(Duration.ofMillis(100));
        }
    }

    private RuthvenClient startRestoredCluster(long position, int serverCount) {
        ShardTopology topology = ShardTopology.withDefaultDomains(
                IntStream.range(FIRST_RESTORED_SHARD_ID, FIRST_RESTORED_SHARD_ID + serverCount)
                        .mapToObj(ShardedBackupScenarioTest::createAddress)
                        .toList(),
                SLICE_COUNT);
        ClusterProperties properties = new ClusterProperties(
                List.of(createAddress(1)), List.of(), topology, false, null, "", "operator", Map.of());
        PrincipalRegistry registry = PrincipalRegistry.EMPTY
                .withToken(new Principal("operator", Role.ADMINISTRATOR), new Token("operator"))
                .withToken(Principal.ofReplica(1), new Token(formatHost(1)));
        for (ShardAddress shard : topology.shards()) {
            registry = registry.withToken(Principal.ofShard(shard.getId()), new Token(formatHost(shard.getId())));
        }
        PrincipalRegistry principals = registry;
        MemoryDirectory voterDisk = new MemoryDirectory(2);
        new Backup(backupDisk, position, step -> {}).restoreReplica(voterDisk, 1, List.of(1), RESTORED_ID);
        Replica unusedVoter = new Replica(
                1,
                ClusterConfig.of(() -> properties, new Token(formatHost(1))),
                ReplicaSettings.createSmall(
                        RaftSettings.DEFAULT, 1, 100, StoreSettings.TINY, HistorySettings.TINY, FeedLimits.TINY),
                startProcess(formatHost(1)),
                voterDisk,
                ByteBuffer.allocate(ResumeRecord.SIZE_BYTES),
                () -> principals,
                ReplicaListener.NONE);
        RestoredPlacement.placeCopies(topology.shards(), SLICE_COUNT).forEach((shardId, slices) -> {
            MemoryDirectory disk = new MemoryDirectory(shardId);
            openSlices(position).selectSlices(slices).restoreServer(disk, shardId, RESTORED_ID);
            ShardServer unusedServer = new ShardServer(
                    shardId,
                    ClusterConfig.of(() -> properties, new Token(formatHost(shardId))),
                    new ShardSettings(1, 1, 1, 4, 1L << 30),
                    new ShardLimits(1000, StoreSettings.TINY, 0, 1L << 30),
                    startProcess(formatHost(shardId)),
                    disk,
                    () -> principals);
        });
        SimulatedProcess process = startProcess("restored-client");
        return new RuthvenClient(
                process,
                process.startEventLoop("client", 0),
                ClusterConfig.of(() -> properties, new Token("operator")),
                ClientSettings.DEFAULT);
    }

    private static ReplicaAddress createAddress(int id) {
        return new ReplicaAddress(id, InetSocketAddress.createUnresolved(formatHost(id), 1), null);
    }

    private static String formatHost(int id) {
        return "restored-" + id;
    }

    private SimulatedProcess startProcess(String host) {
        return new SimulatedProcess(cluster.getNetwork(), host, failure -> {
            throw new AssertionError(host + " crashed: " + failure, failure);
        });
    }
}
