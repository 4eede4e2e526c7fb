package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.client.transport.Dialer;
import io.ruthven.consensus.RaftSettings;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CheckpointSlices;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.DropLocalRows;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SetRetention;
import io.ruthven.protocol.command.StartMigration;
import io.ruthven.protocol.slice.SliceRetention;
import io.ruthven.protocol.wire.MigrationStatus;
import io.ruthven.server.backup.OfflineBackup;
import io.ruthven.server.sequencer.admission.RestoredPlacement;
import io.ruthven.server.store.Backup;
import io.ruthven.server.store.BackupDownload;
import io.ruthven.server.store.FileSource;
import io.ruthven.server.store.RemoteFileSource;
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
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backs up a sharded cluster after a random workload under faults, and restores it to other shard servers. */
class ShardedBackupScenarioTest {
    private static final int SLICE_COUNT = 8;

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

    @Test
    void backupOfAMigratedClusterRestoresTheCutsOfBothTopologies() {
        startMigration();
        finishMigration();
        long position = downloadVoterFiles();
        assertThat(cluster.awaitResult(startSliceDownload(position))).isTrue();

        assertRestores(position, 3);
    }

    @Test
    void offlineBackupWithoutSliceFilesRebuildsThemFromTheCheckpointOfTheMigration() {
        startMigration();
        finishMigration();
        cluster.runFor(Duration.ofSeconds(1));
        cluster.getReplicas().forEach(SimulatedReplica::losePower);

        assertRestores(takeOfflineBackup(List.of(), true), 3);
    }

    @Test
    void backupDuringAMigrationRestoresAnUnshardedCluster() {
        startMigration();
        long position = downloadVoterFiles();
        assertThat(new Backup(backupDisk, position, step -> {}).findRetainedSlices())
                .isNull();

        RuthvenClient client = startRestoredCluster(position, 0);

        assertCutsAreRestored(client, position);
        assertThat(cluster.awaitResult(client.getMigrationStatus())).isEqualTo(MigrationStatus.UNSHARDED);
    }

    /** Ends with a stable slice checkpoint, and with cuts of both formats. */
    private void startMigration() {
        startCluster(1, ShardTopology.UNSHARDED);
        bookFillsAndTakeCuts("unsharded");
        cluster.addShardServers(SimulatedShardServer.createTopology(4, 3, SLICE_COUNT));
        submitCommand(new StartMigration(SLICE_COUNT));
        new ShardOperator(cluster).awaitServingShards();
        bookFillsAndTakeCuts("copying");
        new SliceFileAudit(cluster).awaitDurableFiles();
    }

    private void finishMigration() {
        cluster.recordDrop(submitCommand(new DropLocalRows()));
        bookFillsAndTakeCuts("sharded");
    }

    private void bookFillsAndTakeCuts(String requestId) {
        Stream.generate(workload.getGenerator()::createFill).limit(20).forEach(this::submitCommand);
        assertThat(cluster.awaitResult(operator.createCut(requestId))).isPresent();
        closeDate();
        recordCuts();
    }

    private void startCluster(long seed) {
        startCluster(seed, SimulatedShardServer.createTopology(4, 3, SLICE_COUNT));
    }

    private void startCluster(long seed, ShardTopology topology) {
        cluster = new SimulatedCluster(new Scheduler(seed), 3, RaftSettings.DEFAULT, 100, topology);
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

        assertCutsAreRestored(client, position);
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

    private void assertCutsAreRestored(RuthvenClient client, long position) {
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
    }

    private RuthvenClient startRestoredCluster(long position, int serverCount) {
        StandaloneCluster restored = new StandaloneCluster(cluster.getNetwork(), "restored", serverCount, SLICE_COUNT);
        MemoryDirectory voterDisk = new MemoryDirectory(2);
        new Backup(backupDisk, position, step -> {}).restoreReplica(voterDisk, 1, List.of(1), RESTORED_ID);
        restored.startVoter(voterDisk);
        RestoredPlacement.placeCopies(restored.topology.shards(), SLICE_COUNT).forEach((shardId, slices) -> {
            MemoryDirectory disk = new MemoryDirectory(shardId);
            openSlices(position).selectSlices(slices).restoreServer(disk, shardId, RESTORED_ID);
            restored.startShardServer(shardId, disk);
        });
        return restored.startClient();
    }

    private SimulatedProcess startProcess(String host) {
        return StandaloneCluster.startProcess(cluster.getNetwork(), host);
    }
}
