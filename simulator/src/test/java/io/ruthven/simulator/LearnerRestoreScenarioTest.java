package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.ChangeStream;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.consensus.ContradictionException;
import io.ruthven.consensus.RaftSettings;
import io.ruthven.consensus.ResumeRecord;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.handshake.Token;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.server.Replica;
import io.ruthven.server.backup.OfflineBackup;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.PrincipalRegistry;
import io.ruthven.server.security.Role;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.server.store.Backup;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.cluster.SimulatedSubscriber;
import io.ruthven.simulator.model.Row;
import io.ruthven.simulator.platform.SimulatedProcess;
import io.ruthven.storage.file.MemoryDirectory;
import io.ruthven.storage.log.LogReader;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The voters are lost, and a cluster of one voter starts from a learner's disk. Its learner has the same ID. */
class LearnerRestoreScenarioTest {
    private static final int LEARNER_ID = 2;
    private static final Principal OPERATOR = new Principal("operator", Role.ADMINISTRATOR);

    private final Scenario scenario = new Scenario(1);
    private final SimulatedCluster cluster = scenario.cluster;
    private final SimulatedReplica survivor = cluster.addLearners(1).get(0);
    private final MemoryDirectory voterDisk = new MemoryDirectory(1);
    private final List<RuntimeException> fatalErrors = new ArrayList<>();
    private final List<Fill> receivedFills = scenario.commitFills(2 * Scenario.CHECKPOINT_COMMAND_COUNT + 10);
    private final long receivedPosition;
    private final List<Fill> lostFills;
    private SimulatedProcess voter;

    LearnerRestoreScenarioTest() {
        cluster.runFor(Duration.ofSeconds(2));
        receivedPosition = cluster.getModel().getPosition();
        cluster.isolateReplicas(List.of(survivor));
        lostFills = scenario.commitFills(3);
        scenario.leader.losePower();
        survivor.losePower();

        MemoryDirectory backupDisk = new MemoryDirectory(2);
        long position = cluster.awaitResult(OfflineBackup.startBackup(
                startProcess("backup"),
                new OfflineBackup.Source(survivor.getDisk(), new LogReader(survivor.getDisk()), null),
                backupDisk,
                progress -> {}));
        new Backup(backupDisk, position, progress -> {}).restoreReplica(voterDisk, 1, List.of(1), new UUID(7, 7));
        voter = startReplica(1, voterDisk);
    }

    @Test
    void startWithoutASourceKeepsTheEvidenceOfALostLog() {
        survivor.getDisk().listFiles("log").stream()
                .filter(name -> name.startsWith("log/0"))
                .forEach(survivor::deleteFile);

        survivor.start();
        cluster.runFor(Duration.ofSeconds(1));
        survivor.kill();

        assertThat(new LogReader(survivor.getDisk()).getCorruption()).isNotNull();
    }

    /** Each command of the command line without a history file is such a client. */
    @Test
    @Tag("known-issue")
    void newClientWithoutAHistoryTokenReadsNoEarlierPosition() {
        long position =
                cluster.awaitResult(startClient(1).readPositions(1, 0, 0)).position();

        assertThat(position).isGreaterThanOrEqualTo(receivedPosition);
        assertThatThrownBy(() -> assertThat(position)
                        .isGreaterThanOrEqualTo(cluster.getModel().getPosition()))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining(String.valueOf(position));
    }

    @Test
    void onlyFillsThatTheLearnerHadNotReceivedAreLost() {
        RuthvenClient client = startClient(1);

        assertThat(receivedFills)
                .allMatch(fill -> cluster.awaitResult(client.submit(fill)).status() == Status.DUPLICATE);
        assertThat(lostFills)
                .allMatch(fill -> cluster.awaitResult(client.submit(fill)).status() == Status.APPLIED);
    }

    @Test
    void newLearnerServesChangesAndPastCutsFromBeforeTheRestore() {
        startReplica(LEARNER_ID, new MemoryDirectory(3));
        RuthvenClient client = startClient(LEARNER_ID);

        SimulatedSubscriber checker = new SimulatedSubscriber(cluster, scenario.client, 0, 0);
        ChangeStream stream = new ChangeStream(
                client, Runnable::run, ChangeSubscription.after(0).until(receivedPosition));
        while (!stream.isFinished()) {
            checker.checkBatch(cluster.awaitResult(stream.readBatch()));
        }
        long pastPosition = receivedPosition / 2;
        Cut cut = cluster.awaitResult(client.getCutClient().createCutAt("past", pastPosition));
        assertThat(Row.decodeRows(cut)).isEqualTo(cluster.getModel().getRowsAt(pastPosition));

        ChangeSubscription resumed = ChangeSubscription.after(receivedPosition)
                .withHistory(scenario.client.getUncheckedClient().getHistoryToken());
        assertThat(awaitErrorCode(new ChangeStream(client, Runnable::run, resumed).readBatch()))
                .isEqualTo(ErrorCode.HISTORY_CONFLICT);
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void learnerOfTheLostClusterIsRefused() {
        long lastIndex = new LogReader(survivor.getDisk()).getLastIndex();
        startReplica(LEARNER_ID, survivor.getDisk());

        assertThat(awaitErrorCode(startClient(LEARNER_ID).readPositions(1, 0, 0)))
                .isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(new LogReader(survivor.getDisk().copyImage()).getLastIndex()).isEqualTo(lastIndex);
        assertThat(fatalErrors).isEmpty();
    }

    /** The voter's new log is shorter or longer than the learner's. */
    @ParameterizedTest
    @ValueSource(ints = {0, 6})
    void learnerStopsIfTheVotersHaveLostItsEntries(int laterFillCount) {
        MemoryDirectory learnerDisk = new MemoryDirectory(3);
        SimulatedProcess learner = startReplica(LEARNER_ID, learnerDisk);
        commitFills(1);
        MemoryDirectory oldDisk = voterDisk.copyImage();
        commitFills(5);
        cluster.runFor(Duration.ofSeconds(2));
        learner.close();
        voter.close();
        voter = startReplica(1, oldDisk);
        commitFills(laterFillCount);
        startReplica(LEARNER_ID, learnerDisk);

        assertThat(awaitErrorCode(startClient(LEARNER_ID).readPositions(1, 0, 0)))
                .isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(fatalErrors).singleElement().isInstanceOf(ContradictionException.class);
    }

    private void commitFills(int fillCount) {
        RuthvenClient client = startClient(1);
        for (int count = 0; count < fillCount; count++) {
            assertThat(cluster.awaitResult(client.submit(scenario.createFill())).isSuccess())
                    .isTrue();
        }
    }

    private ErrorCode awaitErrorCode(CompletableFuture<?> call) {
        return cluster.awaitResult(call.handle(
                (value, failure) -> RequestFailedException.fromCause(failure).getCode()));
    }

    private SimulatedProcess startReplica(int id, MemoryDirectory disk) {
        PrincipalRegistry principals = PrincipalRegistry.EMPTY
                .withToken(OPERATOR, new Token(OPERATOR.name()))
                .withToken(Principal.ofLearner(LEARNER_ID), new Token("restored-" + LEARNER_ID));
        SimulatedProcess process = startProcess("restored-" + id);
        Replica unused = new Replica(
                id,
                createConfig("restored-" + id),
                ReplicaSettings.createSmall(RaftSettings.DEFAULT, 1, 40),
                process,
                disk,
                ByteBuffer.allocate(ResumeRecord.SIZE_BYTES),
                () -> principals,
                ReplicaListener.NONE);
        return process;
    }

    private RuthvenClient startClient(int replicaId) {
        SimulatedProcess process =
                startProcess("restored-client-" + cluster.getRandom().nextLong());
        return new RuthvenClient(
                process,
                process.startEventLoop("client", 0),
                createConfig(OPERATOR.name()),
                ClientSettings.DEFAULT.withReplica(replicaId));
    }

    private SimulatedProcess startProcess(String host) {
        return new SimulatedProcess(cluster.getNetwork(), host, fatalErrors::add);
    }

    private static ClusterConfig createConfig(String token) {
        ReplicaAddress learner =
                new ReplicaAddress(LEARNER_ID, InetSocketAddress.createUnresolved("restored-" + LEARNER_ID, 1), null);
        return ClusterConfig.of(
                Map.of(1, InetSocketAddress.createUnresolved("restored-1", 1)),
                List.of(new LearnerAddress(learner, LearnerAddress.DEFAULT_SITE)),
                new Token(token));
    }
}
