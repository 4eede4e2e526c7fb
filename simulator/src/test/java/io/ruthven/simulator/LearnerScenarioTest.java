package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.changes.LiveBook;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.server.backup.OfflineBackup;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.cluster.SimulatedSubscriber;
import io.ruthven.simulator.platform.SimulatedProcess;
import io.ruthven.storage.file.MemoryDirectory;
import io.ruthven.storage.log.LogReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Learners L and M use the followers, and N uses L. A leads at first. */
class LearnerScenarioTest extends ThreeReplicaFixture {
    private static final Duration FAILOVER_BOUND = Duration.ofSeconds(6);
    private static final ClientSettings SITE = ClientSettings.DEFAULT.withSite(LearnerAddress.DEFAULT_SITE);

    private final List<SimulatedReplica> learners = cluster.addLearners(3);
    private final SimulatedReplica l = learners.get(0);
    private final SimulatedReplica m = learners.get(1);
    private final SimulatedReplica n = learners.get(2);

    @BeforeEach
    void awaitPreferredSources() {
        cluster.runUntil(
                "the preferred sources",
                () -> learners.stream().allMatch(SimulatedReplica::isActive)
                        && learners.stream()
                                .map(SimulatedReplica::getSourceId)
                                .toList()
                                .equals(List.of(b.getId(), c.getId(), l.getId())));
    }

    /** F37. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void learnersCompleteNoQuorum(boolean installsCheckpoint) {
        if (installsCheckpoint) {
            l.eraseDisk();
            scenario.commitFills(3 * Scenario.CHECKPOINT_COMMAND_COUNT);
            for (int start = 0; start < 2; start++) {
                l.kill();
                l.start();
                assertThat(isReadAnswered(cluster, l)).isTrue();
            }
            assertThat(new LogReader(l.getDisk().copyImage()).getBaseIndex()).isPositive();
        }
        SimulatedClient operator = startPinnedClient(cluster, a);
        assertThat(cluster.awaitResult(operator.callAsOperator(client -> client.transferLeadership(l.getId()))))
                .isEmpty();

        cluster.isolateReplicas(List.of(a, l, m, n));
        List<CompletableFuture<Result>> results = List.of(
                operator.submitCommand(scenario.createFill()),
                startPinnedClient(cluster, l).submitCommand(new CreateCut("minority", "")));

        assertThat(isReadAnswered(cluster, l)).isFalse();
        assertThat(results)
                .allSatisfy(result ->
                        assertThat(cluster.awaitResult(result).status()).isEqualTo(Status.UNKNOWN));
        assertThat(List.of(a, l, m, n))
                .allSatisfy(replica -> assertThat(replica.getLeaderTerm()).isZero());
        cluster.getNetwork().healPartition();
    }

    /** F37. */
    @Test
    void singleVoterFeedsItsLearner() {
        Scenario single = new Scenario(1);
        single.commitFills(3);

        assertThat(isReadAnswered(single.cluster, single.cluster.addLearners(1).get(0)))
                .isTrue();
        single.auditCluster();
    }

    /** F38. */
    @Test
    void learnersLeaveASourceThatOnlyTheVotersCannotReach() {
        List<String> voters =
                cluster.getReplicas().stream().map(SimulatedReplica::getHost).toList();

        assertConsumersLeave(
                b,
                () -> cluster.getNetwork()
                        .setPartition((sender, recipient) -> voters.containsAll(List.of(sender, recipient))
                                && List.of(sender, recipient).contains(b.getHost())));
        cluster.getNetwork().healPartition();
    }

    /** F38. */
    @ParameterizedTest
    @CsvSource({"sequencer,700", "bulk,700", "bulk,60000"})
    void learnersLeaveASlowSource(String threadName, long stepMs) {
        assertConsumersLeave(
                b,
                () -> b.getProcess()
                        .throttleThreads(threadName, Duration.ofMillis(stepMs).toNanos()));
        b.kill();
        b.start();
    }

    /** F38. */
    @Test
    void learnersThatReachOnlyEachOtherAreNotCurrent() {
        cluster.isolateReplicas(learners);
        b.kill();
        scenario.commitFills(3);

        assertThat(learners).noneMatch(learner -> isReadAnswered(cluster, learner));
        assertThat(learners)
                .allSatisfy(learner -> assertThat(learner.getSourceId()).isZero());
        assertConsumersLeave(b, cluster.getNetwork()::healPartition);
        b.start();
    }

    @Test
    void learnerThatReachesNoVoterUsesAnotherLearner() {
        List<String> voters =
                cluster.getReplicas().stream().map(SimulatedReplica::getHost).toList();

        assertConsumersLeave(
                b,
                () -> cluster.getNetwork()
                        .setPartition((sender, recipient) -> sender.equals(l.getHost()) && voters.contains(recipient)));
        assertThat(l.getSourceId()).isEqualTo(m.getId());
        cluster.getNetwork().healPartition();
        awaitPreferredSources();
    }

    @Test
    void learnerOfAnIdleClusterReplacesItsCorruptLog() {
        scenario.commitFills(5);
        cluster.runFor(Duration.ofSeconds(1));
        l.flipBit("log/000000000000000001", 400);
        assertThat(new LogReader(l.getDisk().copyImage()).getCorruption()).isNotNull();

        cluster.runFor(Duration.ofSeconds(5));

        assertThat(new LogReader(l.getDisk().copyImage()).getCorruption()).isNull();
        assertThat(l.isHealthy()).isTrue();
    }

    @Test
    void learnersLeaveASourceThatBecomesTheLeader() {
        assertConsumersLeave(
                b,
                () -> cluster.awaitResult(
                        scenario.client.callAsOperator(client -> client.transferLeadership(b.getId()))));

        assertThat(List.of(l.getSourceId(), m.getSourceId())).containsExactlyInAnyOrder(a.getId(), c.getId());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void stalledLearnerHoldsNoLogAndItsClientsMove(int learnerIndex) {
        SimulatedClient client = cluster.startClient(SITE);
        SimulatedSubscriber subscriber = new SimulatedSubscriber(cluster, client, 0, 0).start();
        assertThat(cluster.awaitResult(client.createCut("before"))).isPresent();
        SimulatedReplica stalled = learners.get(learnerIndex);
        stalled.getProcess().setPaused(true);

        assertThat(cluster.awaitResult(client.createCut("during"))).isPresent();
        scenario.commitFills(4 * Scenario.CHECKPOINT_COMMAND_COUNT);
        subscriber.awaitLogEnd();

        assertThat(new LogReader(b.getDisk().copyImage()).getBaseIndex())
                .isGreaterThan(new LogReader(stalled.getDisk().copyImage()).getLastIndex());
        stalled.getProcess().setPaused(false);
    }

    @Test
    void lossOfBothRootsSendsFewLearnersToTheVoters() {
        List<SimulatedReplica> others = cluster.addLearners(6);
        cluster.runFor(FAILOVER_BOUND);
        List.of(l, m).forEach(SimulatedReplica::kill);

        Set<SimulatedReplica> fedByVoters = new HashSet<>();
        for (int step = 0; step < 60; step++) {
            cluster.runFor(FAILOVER_BOUND.dividedBy(60));
            others.stream()
                    .filter(learner -> learner.getSourceId() != 0 && learner.getSourceId() < l.getId())
                    .forEach(fedByVoters::add);
        }

        assertThat(fedByVoters).hasSizeLessThanOrEqualTo(1);
        assertThat(others).allMatch(learner -> isReadAnswered(cluster, learner));
        List.of(l, m).forEach(SimulatedReplica::start);
    }

    @Test
    void liveBookOfASiteEqualsACutAfterFailover() {
        SimulatedClient client = cluster.startClient(SITE);
        Cut firstCut = cluster.awaitResult(client.createCut("first")).orElseThrow();
        List<Long> reloadPositions = new ArrayList<>();
        LiveBook book = LiveBook.start(
                client.getUncheckedClient(),
                firstCut,
                Runnable::run,
                new LiveBook.Listener() {
                    @Override
                    public void onReload(long position) {
                        reloadPositions.add(position);
                    }
                },
                cluster::awaitResult);
        for (SimulatedReplica replica : List.of(a, l, m, n)) {
            replica.losePower();
            scenario.commitFills(20);
            long position = cluster.getModel().getPosition();
            cluster.runUntil("the live book", () -> book.getPosition() >= position);
            replica.start();
        }

        Cut cut = cluster.awaitResult(book.createCut("last", ""));
        assertThat(cut.getChecksum())
                .isEqualTo(cluster.awaitResult(scenario.client.fetchCut(cut.getPosition()))
                        .orElseThrow()
                        .getChecksum());
        assertThat(reloadPositions).isEmpty();
    }

    @Test
    void learnerForwardsOnlyCuts() {
        SimulatedClient client = startPinnedClient(cluster, n);

        assertThat(List.of(scenario.createFill(), new Checkpoint()))
                .allSatisfy(command -> assertThat(
                                cluster.awaitResult(client.getUncheckedClient().submit(command)))
                        .isEqualTo(Result.ofRejected(Reason.FORBIDDEN)));
        assertThat(cluster.awaitResult(
                        client.createCutAt("past", cluster.getModel().getPosition() - 1)))
                .isPresent();
    }

    @Test
    void manyConsumersShareCuts() {
        List<CompletableFuture<Optional<Cut>>> calls = new ArrayList<>();
        List<Long> minPositions = new ArrayList<>();
        for (int index = 0; index < 40; index++) {
            minPositions.add(scenario.submitCommand(scenario.createFill()).position());
            calls.add(startPinnedClient(cluster, learners.get(index % learners.size()))
                    .createCut("shared-" + index));
            cluster.runFor(Duration.ofMillis(20));
        }

        List<Long> positions = calls.stream()
                .map(call -> cluster.awaitResult(call).orElseThrow().getPosition())
                .toList();
        assertThat(positions)
                .zipSatisfy(
                        minPositions, (position, min) -> assertThat(position).isGreaterThan(min));
        assertThat(Set.copyOf(positions)).hasSizeLessThan(12);
    }

    @Test
    void oldAndNewDisksCatchUpAfterHistoryIsDeleted() {
        scenario.commitFills(Scenario.CHECKPOINT_COMMAND_COUNT);
        MemoryDirectory oldDisk = l.getDisk().copyImage();
        long deletedPosition = scenario.deleteHistory();
        scenario.commitFills(3 * Scenario.CHECKPOINT_COMMAND_COUNT);
        l.restoreDisk(oldDisk);
        l.start();

        for (SimulatedReplica learner : List.of(l, cluster.addLearners(1).get(0))) {
            SimulatedClient client = startPinnedClient(cluster, learner);
            new SimulatedSubscriber(cluster, client, 0, deletedPosition).start().awaitLogEnd();
            assertThat(cluster.awaitResult(client.createCutAt(
                            "past-" + learner.getId(), cluster.getModel().getPosition() - 150)))
                    .isPresent();
        }
    }

    @Test
    void removedLearnerLosesItsSource() {
        cluster.setLearnerRegistered(l.getId(), false);
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(isReadAnswered(cluster, l)).isFalse();
        assertThat(isReadAnswered(cluster, n)).isTrue();
        cluster.setLearnerRegistered(l.getId(), true);
    }

    /** The simulator also checks that no read during the fault is stale. */
    private void assertConsumersLeave(SimulatedReplica source, Runnable fault) {
        List<SimulatedSubscriber> subscribers = learners.stream()
                .map(learner -> new SimulatedSubscriber(cluster, startPinnedClient(cluster, learner), 0, 0).start())
                .toList();
        scenario.workload.start(Duration.ofMillis(40));
        fault.run();
        scenario.commitFills(3);
        var reads = learners.stream()
                .map(learner -> startPinnedClient(cluster, learner).readPositions(1, 0, 0))
                .toList();
        cluster.runFor(FAILOVER_BOUND);

        assertThat(reads).allMatch(CompletableFuture::isDone);
        assertThat(learners)
                .allSatisfy(learner -> assertThat(learner.getSourceId()).isNotIn(0, source.getId()));
        long startNs = cluster.getScheduler().getNowNs();
        subscribers.forEach(SimulatedSubscriber::awaitLogEnd);
        assertThat(Duration.ofNanos(cluster.getScheduler().getNowNs() - startNs))
                .isLessThan(Duration.ofSeconds(2));
    }

    private static boolean isReadAnswered(SimulatedCluster cluster, SimulatedReplica replica) {
        return cluster.awaitResult(startPinnedClient(cluster, replica).readPositions(1, 0, 0))
                .isPresent();
    }

    private static SimulatedClient startPinnedClient(SimulatedCluster cluster, SimulatedReplica replica) {
        return cluster.startClient(
                ClientSettings.DEFAULT.withTimeout(Duration.ofSeconds(5)).withReplica(replica.getId()));
    }

    /** A takeover can start at any instant of the repair, and uses the valid prefix of the log. */
    @Test
    void learnerKeepsItsIntactEntriesUntilItsCorruptLogIsReplaced() {
        scenario.commitFills(20);
        cluster.runFor(Duration.ofSeconds(1));
        l.flipBit("log/000000000000000002", 400);
        List<MemoryDirectory> images = new ArrayList<>(List.of(l.getDisk().copyImage()));
        assertThat(readLog(l).getCorruption()).isNotNull();

        for (int elapsedMs = 0; elapsedMs < 5000 && readLog(l).getCorruption() != null; elapsedMs++) {
            long mutationCount = l.getDisk().getMutationCount();
            cluster.runFor(Duration.ofMillis(1));
            if (l.getDisk().getMutationCount() > mutationCount) {
                images.add(l.getDisk().copyImage());
            }
        }

        assertThat(readLog(l).getCorruption()).isNull();
        List<Long> positions = images.stream().map(this::findBackupPosition).toList();
        assertThat(positions).isSorted().doesNotContain(0L);
    }

    @Test
    void learnerThatAnotherLearnerFeedsReplacesItsCorruptLog() {
        scenario.commitFills(5);
        cluster.runFor(Duration.ofSeconds(1));
        SimulatedReplica leaf = learners.get(2);
        assertThat(leaf.getSourceId()).isIn(l.getId(), m.getId());
        leaf.flipBit("log/000000000000000001", 400);
        assertThat(readLog(leaf).getCorruption()).isNotNull();

        cluster.runFor(Duration.ofSeconds(5));

        assertThat(readLog(leaf).getCorruption()).isNull();
    }

    @Test
    void learnerIsDamagedUntilItsReplacedLogIsDurable() {
        scenario.commitFills(5);
        cluster.runFor(Duration.ofSeconds(1));
        l.deleteFile("log/000000000000000001");
        l.start();
        l.getProcess().stallThreads("log-writer", Duration.ofSeconds(5).toNanos());

        cluster.runUntil("the learner", l::isActive);
        assertThat(l.isHealthy()).isFalse();

        cluster.runUntil("the repair", l::isHealthy);
        assertThat(readLog(l).getCorruption()).isNull();
    }

    private static LogReader readLog(SimulatedReplica replica) {
        return new LogReader(replica.getDisk().copyImage());
    }

    private long findBackupPosition(MemoryDirectory disk) {
        SimulatedProcess process = new SimulatedProcess(cluster.getNetwork(), "backup", failure -> {
            throw failure;
        });
        return cluster.awaitResult(OfflineBackup.startBackup(
                process,
                new OfflineBackup.Source(disk, new LogReader(disk), null),
                new MemoryDirectory(1),
                progress -> {}));
    }
}
