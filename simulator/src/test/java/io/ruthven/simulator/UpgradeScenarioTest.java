package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.consensus.RaftSettings;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.command.UpdateAccount;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.simulator.workload.Workload;
import io.ruthven.state.StateMachine;
import io.ruthven.storage.sealed.SealedFileNames;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters that start at state machine version 1. The model gives each command the rules of its own position. */
class UpgradeScenarioTest {
    private final SimulatedCluster cluster =
            new SimulatedCluster(new Scheduler(1), 3, RaftSettings.DEFAULT, Scenario.CHECKPOINT_COMMAND_COUNT);
    private final List<SimulatedReplica> replicas = cluster.getReplicas();

    @Test
    void singleUpgradedVoterLeadsInTheOldFormatsAndCanBeRolledBack() {
        Workload workload = startAtVersion1();
        SimulatedReplica upgraded = replicas.get(1);
        upgraded.restartWithVersion(2);
        for (int attempt = 0; !awaitLeader().equals(upgraded); attempt++) {
            assertThat(attempt).isLessThan(20);
            replicas.get(0).restartWithVersion(1);
            replicas.get(2).restartWithVersion(1);
        }

        assertThat(submitReversal(workload).reason()).isEqualTo(Reason.VERSION_NOT_ACTIVE);
        replicas.get(2).eraseDisk();
        replicas.get(2).start();
        awaitLeader();
        upgraded.restartWithVersion(1);
        auditCluster(workload);
    }

    @Test
    void newClusterLogsNothingUntilItKnowsTheVersionOfEveryVoter() {
        interruptFollowerAtTheFirstElection();
        cluster.bootstrap();
        cluster.runUntil("the genesis", () -> cluster.getModel().getPosition() > 0);

        assertThat(cluster.getModel().getVersion()).isEqualTo(StateMachine.VERSION);
    }

    @Test
    void versionIsActivatedOnlyAfterTheLastVoterIsUpgraded() {
        Workload workload = startAtVersion1();
        for (SimulatedReplica replica : replicas) {
            assertThat(submitReversal(workload).reason()).isEqualTo(Reason.VERSION_NOT_ACTIVE);
            replica.restartWithVersion(2);
            awaitLeader();
        }

        assertThat(submitReversal(workload).reason()).isEqualTo(Reason.ORIGINAL_NOT_FOUND);
        auditCluster(workload);
    }

    @Test
    void version3IsActivatedAfterVersion2UnderLoad() {
        Workload workload = startAtVersion1();
        UpdateAccount update = new UpdateAccount(new Account(1, "unused", ""), Set.of());
        for (int version = 2; version <= 3; version++) {
            for (SimulatedReplica replica : replicas) {
                assertThat(submitCommand(update).reason()).isEqualTo(Reason.VERSION_NOT_ACTIVE);
                replica.restartWithVersion(version);
                awaitLeader();
            }
        }

        assertThat(submitCommand(update).status()).isEqualTo(Status.APPLIED);
        auditCluster(workload);
    }

    /** The restarted voters compute their digests from the rows, and the audit compares the checkpoints of all. */
    @Test
    void version4IsActivatedAfterVersion3UnderLoad() {
        Workload workload = startAtVersion1();
        for (int version = 3; version <= 4; version++) {
            for (SimulatedReplica replica : replicas) {
                assertThat(cluster.getModel().getVersion()).isLessThan(version);
                replica.restartWithVersion(version);
                awaitLeader();
            }
            submitReversal(workload);
            assertThat(cluster.getModel().getVersion()).isEqualTo(version);
        }

        auditCluster(workload);
    }

    /** Slow disks prolong the commit of the new version, and the client loses every response. */
    @Test
    void commandsSubmittedDuringTheActivationKeepTheirOrder() {
        Workload workload = startAtVersion1();
        workload.stop();
        for (SimulatedReplica replica : replicas.subList(0, 2)) {
            replica.restartWithVersion(2);
            awaitLeader();
        }
        SimulatedClient client = cluster.startClient(ClientSettings.DEFAULT);
        cluster.awaitResult(client.callAsOperator(operator -> operator.transferLeadership(1)));
        cluster.awaitResult(client.submitCommand(workload.getGenerator().createFill()));
        replicas.get(2).restartWithVersion(2);
        replicas.forEach(replica -> replica.getProcess().throttleThreads("log-writer", 10_000_000));

        cluster.getNetwork().setPartition((sender, recipient) -> recipient.equals(client.getHost()));
        for (int count = 0; cluster.getModel().isVersion1(); count++) {
            assertThat(count).isLessThan(1000);
            var unused = workload.submitFillBeforeItsAccount(client);
            unused = client.submitCommand(workload.getGenerator().createFill());
            cluster.runFor(Duration.ofMillis(2));
        }

        replicas.forEach(SimulatedReplica::losePower);
        cluster.runFor(Duration.ofSeconds(4));
        replicas.forEach(SimulatedReplica::start);
        cluster.getNetwork().healPartition();
        auditCluster(workload);
    }

    @Test
    void reportOfAnEarlierIncarnationDoesNotCount() {
        Workload workload = startAtVersion1();
        replicas.get(0).restartWithVersion(2);
        replicas.get(2).restartWithVersion(2);
        awaitLeader();
        replicas.get(2).restartWithVersion(1);
        replicas.get(1).restartWithVersion(2);
        awaitLeader();

        assertThat(submitReversal(workload).reason()).isEqualTo(Reason.VERSION_NOT_ACTIVE);
        auditCluster(workload);
    }

    /** F27: C reports version 2 and is rolled back before it applies the activation. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rolledBackVoterStopsBeforeTheActivationAndResumesOnceUpgraded(boolean isEntryCompacted) {
        Workload workload = startAtVersion1();
        SimulatedReplica c = replicas.get(2);
        for (SimulatedReplica replica : replicas.subList(0, 2)) {
            replica.restartWithVersion(2);
            awaitLeader();
        }
        workload.stop();
        cluster.runFor(Duration.ofSeconds(1));
        c.restartWithVersion(2);
        c.getProcess().stallThreads("store-recovery", Duration.ofDays(1).toNanos());
        cluster.runFor(Duration.ofMillis(500));
        c.kill();
        assertThat(submitReversal(workload).reason()).isEqualTo(Reason.ORIGINAL_NOT_FOUND);
        SimulatedClient client = cluster.startClient(ClientSettings.DEFAULT);
        for (int count = 0; isEntryCompacted && count < 20; count++) {
            cluster.awaitResult(client.submitCommand(new Checkpoint()));
        }
        List<String> historyNames = c.getDisk().listFiles(SealedFileNames.HISTORY);

        for (int startCount = 0; startCount < 2; startCount++) {
            c.restartWithVersion(1);
            cluster.runUntil("the halt of C", () -> !c.getProcess().isRunning());
        }
        assertThat(c.getVersionRefusal()).contains("state machine version 2");
        assertThat(c.getDisk().listFiles(SealedFileNames.HISTORY)).isEqualTo(historyNames);
        assertThat(c.getDisk().listFiles("installation"))
                .as("incomplete installations")
                .hasSize(isEntryCompacted ? 1 : 0);

        c.restartWithVersion(2);
        auditCluster(workload);
    }

    private void interruptFollowerAtTheFirstElection() {
        SimulatedReplica leader = cluster.findLeader().orElse(null);
        if (leader == null) {
            cluster.getScheduler().scheduleEvent(10_000, this::interruptFollowerAtTheFirstElection);
            return;
        }
        SimulatedReplica follower = replicas.get(leader.equals(replicas.get(0)) ? 1 : 0);
        follower.kill();
        cluster.getScheduler().scheduleEvent(Duration.ofSeconds(3).toNanos(), () -> {
            assertThat(cluster.getModel().getPosition()).isZero();
            follower.start();
        });
    }

    private Workload startAtVersion1() {
        replicas.forEach(replica -> replica.restartWithVersion(1));
        cluster.bootstrap();
        Workload workload = new Workload(cluster);
        workload.start(Duration.ofMillis(20));
        cluster.runFor(Duration.ofSeconds(1));
        return workload;
    }

    private SimulatedReplica awaitLeader() {
        cluster.awaitHealthyReplicas();
        cluster.runFor(Duration.ofSeconds(1));
        cluster.runUntil("a leader", () -> cluster.findLeader().isPresent());
        return cluster.findLeader().orElseThrow();
    }

    private Result submitReversal(Workload workload) {
        LocalDate date = workload.getGenerator().getTradeDate();
        Reversal reversal =
                new Reversal(FillId.ofBackOffice(date, "probe"), FillId.ofBackOffice(date, "absent"), "probe");
        return submitCommand(reversal);
    }

    private Result submitCommand(Command command) {
        return cluster.awaitResult(cluster.startClient(ClientSettings.DEFAULT).submitCommand(command));
    }

    private void auditCluster(Workload workload) {
        workload.stop();
        new FinalAudit(cluster, workload.getGenerator()).auditCluster();
    }
}
