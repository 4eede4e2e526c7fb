package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.transport.Dialer;
import io.ruthven.consensus.RaftSettings;
import io.ruthven.consensus.ResumeRecord;
import io.ruthven.history.HistorySettings;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.handshake.Token;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.server.Replica;
import io.ruthven.server.backup.OfflineBackup;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.PrincipalRegistry;
import io.ruthven.server.security.Role;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.settings.FeedLimits;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.server.store.Backup;
import io.ruthven.server.store.BackupDownload;
import io.ruthven.server.store.FileSource;
import io.ruthven.server.store.RemoteFileSource;
import io.ruthven.server.store.StoreSettings;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.fault.FaultInjector;
import io.ruthven.simulator.model.Row;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.simulator.platform.SimulatedProcess;
import io.ruthven.simulator.workload.Workload;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.MemoryDirectory;
import io.ruthven.storage.log.LogReader;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Backs up a cluster that has run a random workload under random faults, and starts a new cluster from the backup. */
class BackupScenarioTest {
    private static final Token OPERATOR_TOKEN = new Token("operator");
    private static final int SEED_COUNT = 12;

    private final MemoryDirectory backupDisk = new MemoryDirectory(1);
    private final Map<Fill, Long> acknowledgedPositions = new LinkedHashMap<>();
    private SimulatedCluster cluster;
    private SimulatedClient operator;
    private Workload workload;

    static LongStream listSeeds() {
        return LongStream.range(0, SEED_COUNT);
    }

    @Test
    void backupThatExceedsTheDiskRestoresIntoTheArchive() {
        Scenario scenario = new Scenario(1);
        Cut oldCut = closeDatesAfterCut(scenario, 20);
        // The next checkpoint makes this one redundant.
        long lastClosedPosition = scenario.submitCommand(new Checkpoint()).position();
        List<Fill> openFills = scenario.commitFills(100);
        scenario.runEndOfDay(scenario.workload.getGenerator().getTradeDate());
        long minPosition = scenario.submitCommand(new Checkpoint()).position();
        long position = cluster.awaitResult(startDownload(minPosition)).orElseThrow();
        MemoryDirectory disk = new MemoryDirectory(2);
        MemoryDirectory archive = new MemoryDirectory(3);
        Backup backup = new Backup(backupDisk, position, step -> {
            // The log, which follows the last file, is larger than this whole backup.
            if (step.endsWith(SealedFileNames.formatName(SealedFileNames.CHECKPOINTS, position))) {
                disk.setCapacityBytes(Long.MAX_VALUE);
            }
        });
        disk.setCapacityBytes(
                backup.listFiles().stream().mapToLong(SealedFileInfo::size).sum() / 2);

        backup.restoreReplica(disk, 1, List.of(1), new UUID(7, 7), archive);

        assertThat(SealedFileNames.parseNumber(
                        disk.listFiles(SealedFileNames.CHECKPOINTS).get(0)))
                .as("the first checkpoint on the disk")
                .isLessThanOrEqualTo(lastClosedPosition);
        RuthvenClient client = startRestoredCluster(disk, StoreSettings.TINY.withArchive(archive));
        assertThat(openFills)
                .allMatch(fill -> cluster.awaitResult(client.submit(fill)).status() == Status.DUPLICATE);
        assertThat(cluster.awaitResult(client.getCutClient().getCut(oldCut.getPosition()))
                        .getChecksum())
                .isEqualTo(oldCut.getChecksum());
    }

    /** The archive fails from its create, write, sync or rename of the first file, or of the second. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void fileThatTheArchiveRefusesIsRestoredToTheDisk(int archiveMutationCount) {
        Scenario scenario = new Scenario(1);
        Cut oldCut = closeDatesAfterCut(scenario, 5);
        long minPosition = scenario.submitCommand(new Checkpoint()).position();
        long position = cluster.awaitResult(startDownload(minPosition)).orElseThrow();
        MemoryDirectory disk = new MemoryDirectory(2);
        MemoryDirectory archive = new MemoryDirectory(3);
        List<String> steps = new ArrayList<>();
        Backup backup = new Backup(backupDisk, position, step -> {
            steps.add(step);
            disk.setCapacityBytes(Long.MAX_VALUE);
        });
        disk.setCapacityBytes(0);
        archive.failAfterMutations(archiveMutationCount);

        backup.restoreReplica(disk, 1, List.of(1), new UUID(7, 7), archive);

        assertThat(steps).anyMatch(step -> step.startsWith("the archive has failed: "));
        disk.losePower();
        archive.losePower();
        assertThat(backup.listFiles())
                .allMatch(file -> disk.hasFile(file.name())
                        || archive.listAllFiles().stream().anyMatch(name -> name.contains(file.name())));
        RuthvenClient client = startRestoredCluster(disk, StoreSettings.TINY.withArchive(archive));
        assertThat(cluster.awaitResult(client.getCutClient().getCut(oldCut.getPosition()))
                        .getChecksum())
                .isEqualTo(oldCut.getChecksum());
    }

    /** Returns a cut that precedes {@code dateCount} ends of day. */
    private Cut closeDatesAfterCut(Scenario scenario, int dateCount) {
        cluster = scenario.cluster;
        operator = scenario.client;
        scenario.commitFills(10);
        Cut oldCut = cluster.awaitResult(operator.createCut("old")).orElseThrow();
        for (int day = 0; day < dateCount; day++) {
            scenario.runEndOfDay(scenario.workload.getGenerator().getTradeDate());
            scenario.commitFills(100);
            scenario.workload.getGenerator().advanceTradeDate();
        }
        return oldCut;
    }

    @Test
    void sourceThatFreezesCostsOneTimeoutForAllFiles() {
        Scenario scenario = new Scenario(3);
        cluster = scenario.cluster;
        operator = scenario.client;
        scenario.commitFills(10 * Scenario.CHECKPOINT_COMMAND_COUNT);
        long minPosition = scenario.submitCommand(new Checkpoint()).position();
        CompletableFuture<Optional<Long>> download = startDownload(minPosition);
        cluster.runUntil(
                "the first file",
                () -> !backupDisk.listFiles(SealedFileNames.CHECKPOINTS).isEmpty());
        scenario.followers.get(0).getProcess().setPaused(true);

        cluster.runFor(Duration.ofSeconds(8));

        assertThat(download).isCompletedWithValue(Optional.of(minPosition));
    }

    /** The workload continues, and a source loses power, during the download. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void onlineBackupCompletesUnderLoadAndRestarts(long seed) {
        runWorkload(seed);
        long minPosition =
                cluster.awaitResult(operator.submitCommand(new Checkpoint())).position();
        workload.start(Duration.ofMillis(5));
        CompletableFuture<Optional<Long>> download = startDownload(minPosition);
        cluster.runUntil(
                "the first file",
                () -> !backupDisk.listFiles(SealedFileNames.HISTORY).isEmpty());
        SimulatedReplica source = cluster.getScheduler().drawElement(cluster.getReplicas());
        source.losePower();
        source.start();
        long position = cluster.awaitResult(download).orElseThrow();
        workload.stop();
        assertRestores(position);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void offlineBackupHoldsEverythingOnTheSurvivingDisk(long seed) {
        runWorkload(seed);
        long position = takeOfflineBackup(stopCluster(), false);
        assertThat(position).isGreaterThan(cluster.getModel().getPosition());
        assertRestores(position);
    }

    /** The survivor has missed a deletion that the others have applied to a shared archive. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void offlineBackupOmitsMissingClosedHistoryOnlyOnRequest(boolean lacksEndOfDayCut) {
        Scenario scenario = new Scenario(3);
        cluster = scenario.cluster;
        List<Long> pins = new ArrayList<>();
        for (int count = 0; count < 8; count++) {
            pins.add(scenario.runEndOfDay(scenario.commitFills(30).get(0).id().tradeDate()));
            scenario.workload.getGenerator().advanceTradeDate();
        }
        Fill fill = scenario.createFill();
        acknowledgedPositions.put(fill, scenario.submitCommand(fill).position());
        DataDirectory survivor = stopCluster();
        String name = SealedFileNames.formatName(
                lacksEndOfDayCut ? SealedFileNames.CHECKPOINTS : SealedFileNames.HISTORY, pins.get(1));
        survivor.deleteFile(name);

        assertThatThrownBy(() -> takeOfflineBackup(survivor, false))
                .hasMessageContainingAll(name, "--omit-missing-history");
        assertRestores(takeOfflineBackup(survivor, true));
        assertThat(backupDisk.hasFile(SealedFileNames.formatName(SealedFileNames.CHECKPOINTS, pins.get(0))))
                .isTrue();
        assertThat(backupDisk.hasFile(SealedFileNames.formatName(SealedFileNames.HISTORY, pins.get(3))))
                .isTrue();
    }

    /** The disk of a new learner, which serves before it has copied any cold file. */
    @Test
    void offlineBackupNeedsOnlyTheNewestCheckpoint() {
        Scenario scenario = new Scenario(3);
        cluster = scenario.cluster;
        for (int count = 0; count < 3; count++) {
            scenario.runEndOfDay(scenario.commitFills(30).get(0).id().tradeDate());
            scenario.workload.getGenerator().advanceTradeDate();
        }
        long closingPosition = scenario.submitCommand(new Checkpoint()).position();
        Fill fill = scenario.createFill();
        acknowledgedPositions.put(fill, scenario.submitCommand(fill).position());
        long newestPosition = scenario.submitCommand(new Checkpoint()).position();
        DataDirectory survivor = stopCluster();
        long completePosition = takeOfflineBackup(survivor, false);
        survivor.listFiles(SealedFileNames.CHECKPOINTS).stream()
                .filter(name -> SealedFileNames.parseNumber(name) < newestPosition)
                .forEach(survivor::deleteFile);
        survivor.deleteFile(SealedFileNames.formatName(SealedFileNames.HISTORY, closingPosition));

        assertThat(takeOfflineBackup(survivor, true)).isEqualTo(completePosition);
        assertRestores(completePosition);
    }

    @Test
    void offlineBackupOfALostLogDoesNotFallBackToAnOlderCheckpoint() {
        Scenario scenario = new Scenario(3);
        cluster = scenario.cluster;
        scenario.runEndOfDay(scenario.commitFills(3).get(0).id().tradeDate());
        scenario.workload.getGenerator().advanceTradeDate();
        scenario.commitFills(3);
        String name = SealedFileNames.formatName(
                SealedFileNames.HISTORY,
                scenario.submitCommand(new Checkpoint()).position());
        DataDirectory survivor = stopCluster();
        survivor.deleteFile(name);
        survivor.listFiles("log").stream()
                .filter(file -> SealedFileNames.parseNumber(file) >= 0)
                .forEach(survivor::deleteFile);

        assertThatThrownBy(() -> takeOfflineBackup(survivor, false)).hasMessageContaining(name);
    }

    @Test
    void offlineBackupKeepsSharedCuts() {
        Scenario scenario = new Scenario(3);
        cluster = scenario.cluster;
        Fill fill = scenario.createFill();
        acknowledgedPositions.put(fill, scenario.submitCommand(fill).position());
        List<SimulatedClient> clients = Stream.generate(() -> cluster.startClient(ClientSettings.DEFAULT))
                .limit(20)
                .toList();
        clients.forEach(client -> cluster.awaitResult(client.submitCommand(scenario.createFill())));
        List<CreateCut> requests = clients.stream()
                .map(client -> new CreateCut(client.getHost(), ""))
                .toList();
        List<CompletableFuture<Result>> results = IntStream.range(0, clients.size())
                .mapToObj(index -> clients.get(index).submitCommand(requests.get(index)))
                .toList();
        List<Long> positions = results.stream()
                .map(result -> cluster.awaitResult(result).position())
                .toList();
        assertThat(Set.copyOf(positions)).hasSizeLessThan(requests.size());

        RuthvenClient client = assertRestores(takeOfflineBackup(stopCluster(), false));

        assertThat(requests)
                .map(request -> cluster.awaitResult(client.submit(request)).position())
                .isEqualTo(positions);
    }

    /** Returns one replica's disk. */
    private DataDirectory stopCluster() {
        cluster.runFor(Duration.ofSeconds(1));
        cluster.getReplicas().forEach(SimulatedReplica::losePower);
        return cluster.getScheduler().drawElement(cluster.getReplicas()).getDisk();
    }

    private long takeOfflineBackup(DataDirectory disk, boolean omitsMissingHistory) {
        return cluster.awaitResult(OfflineBackup.startBackup(
                startProcess("backup-" + omitsMissingHistory),
                new OfflineBackup.Source(disk, new LogReader(disk), null, omitsMissingHistory, Map.of()),
                backupDisk,
                progress -> {}));
    }

    /** F36: a backup and an empty voter are downloading the files. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void backupAndTransferCompleteThroughADeletion(long downloadedFileCount) {
        Scenario scenario = new Scenario(3);
        cluster = scenario.cluster;
        operator = scenario.client;
        List<Long> pins = new ArrayList<>();
        for (int count = 0; count < 8; count++) {
            pins.add(scenario.runEndOfDay(scenario.commitFills(3).get(0).id().tradeDate()));
            scenario.workload.getGenerator().advanceTradeDate();
        }
        Fill fill = scenario.createFill();
        acknowledgedPositions.put(fill, scenario.submitCommand(fill).position());
        CompletableFuture<Optional<Long>> download =
                startDownload(scenario.submitCommand(new Checkpoint()).position());
        scenario.followers.get(1).eraseDisk();
        scenario.followers.get(1).start();
        cluster.runUntil("part of the backup", () -> backupDisk.listAllFiles().size() > downloadedFileCount);

        var unused = operator.submitCommand(new ReleaseCut(pins.get(2)));
        assertThat(scenario.submitCommand(new DeleteHistory(pins.get(6))).isSuccess())
                .isTrue();
        long position = cluster.awaitResult(download).orElseThrow();
        cluster.awaitHealthyReplicas();
        scenario.followers.get(0).losePower();
        scenario.followers.get(0).start();

        assertRestores(position);
        assertThat(cluster.awaitResult(operator.fetchCut(pins.get(1)))).isPresent();
        scenario.auditCluster();
        assertThat(cluster.getReplicas())
                .noneMatch(replica -> replica.getDisk()
                        .hasFile(SealedFileNames.formatName(SealedFileNames.CHECKPOINTS, pins.get(2))));
    }

    private CompletableFuture<Optional<Long>> startDownload(long minPosition) {
        return operator.callAsOperator(client -> {
            Dialer dialer = new Dialer(client.getPlatform(), client.getConfig());
            List<FileSource> sources = client.getConfig().getReplicaIds().stream()
                    .<FileSource>map(id -> new RemoteFileSource(dialer, client.getLoop(), id, client::getClusterId))
                    .toList();
            return new BackupDownload(
                            client.getPlatform(),
                            client.getLoop(),
                            backupDisk,
                            sources,
                            minPosition,
                            Duration.ofSeconds(30),
                            progress -> {})
                    .downloadFiles();
        });
    }

    private void runWorkload(long seed) {
        cluster = new SimulatedCluster(new Scheduler(seed), 3, RaftSettings.DEFAULT, 40);
        cluster.bootstrap();
        workload = new Workload(cluster);
        FaultInjector faults = new FaultInjector(cluster, workload);
        workload.start(Duration.ofMillis(10));
        faults.start();
        cluster.runFor(Duration.ofSeconds(2));
        faults.stop();
        workload.stop();
        cluster.awaitHealthyReplicas();
        operator = cluster.startClient(ClientSettings.DEFAULT);
        for (int count = 0; count < 10; count++) {
            Fill fill = workload.getGenerator().createFill();
            Result result = cluster.awaitResult(operator.submitCommand(fill));
            if (result.isSuccess()) {
                acknowledgedPositions.put(fill, result.position());
            }
        }
        cluster.awaitRepairs();
    }

    private RuthvenClient assertRestores(long position) {
        Backup backup = new Backup(backupDisk, position, progress -> {});
        backup.deleteUnlistedFiles();
        backup.verifyFiles();
        assertThat(backup.readSummary().lastFills()).isNotEmpty();
        MemoryDirectory disk = new MemoryDirectory(2);
        backup.restoreReplica(disk, 1, List.of(1), new UUID(7, 7));
        RuthvenClient client = startRestoredCluster(disk, StoreSettings.TINY);
        for (Row row : cluster.getModel()
                .getRowsAt(Math.min(position, cluster.getModel().getPosition()))) {
            PositionRow actual = cluster.awaitResult(client.readPositions(row.accountId(), row.instrumentId(), 0))
                    .value()
                    .get(0);
            assertThat(actual.quantity()).isEqualByComparingTo(row.quantity());
            assertThat(actual.cash()).isEqualByComparingTo(row.cash());
        }
        assertThat(acknowledgedPositions).isNotEmpty().allSatisfy((fill, fillPosition) -> {
            Result result = cluster.awaitResult(client.submit(fill));
            if (result.reason() != Reason.DATE_CLOSED) {
                assertThat(result.status()).isEqualTo(Status.DUPLICATE);
                assertThat(result.position()).isEqualTo(fillPosition);
            }
        });
        return client;
    }

    private RuthvenClient startRestoredCluster(DataDirectory disk, StoreSettings store) {
        ClusterConfig config =
                ClusterConfig.of(Map.of(1, InetSocketAddress.createUnresolved("restored", 1)), OPERATOR_TOKEN);
        PrincipalRegistry principals =
                PrincipalRegistry.EMPTY.withToken(new Principal("operator", Role.ADMINISTRATOR), OPERATOR_TOKEN);
        Replica unused = new Replica(
                1,
                config,
                ReplicaSettings.createSmall(
                        RaftSettings.DEFAULT, 1, 40, store, HistorySettings.TINY, FeedLimits.DEFAULT),
                startProcess("restored"),
                disk,
                ByteBuffer.allocate(ResumeRecord.SIZE_BYTES),
                () -> principals,
                ReplicaListener.NONE);
        SimulatedProcess process = startProcess("restored-client");
        return new RuthvenClient(process, process.startEventLoop("client", 0), config, ClientSettings.DEFAULT);
    }

    private SimulatedProcess startProcess(String host) {
        return new SimulatedProcess(cluster.getNetwork(), host, failure -> {
            throw new AssertionError(host + " crashed: " + failure, failure);
        });
    }
}
