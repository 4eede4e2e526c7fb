package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.client.snapshot.BookSnapshot;
import io.ruthven.client.snapshot.DivergenceException;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.SnapshotCoverage;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.fault.FaultInjector;
import io.ruthven.simulator.fault.ShardFaultInjector;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.simulator.workload.ShardOperator;
import io.ruthven.simulator.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Live books take snapshots and cuts while voters, shard servers, the network and their own feeds suffer random faults. */
class SnapshotSimulationTest {
    private static final int ROUND_COUNT = 20;

    private final List<CompletableFuture<?>> calls = new ArrayList<>();

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("snapshot.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everySnapshotAndCutEqualsTheModel(long seed) {
        int sliceCount = seed % 3 == 0 ? 1 : 4;
        SimulatedCluster cluster = Simulation.drawCluster(
                new Scheduler(seed),
                sliceCount == 1 ? ShardTopology.UNSHARDED : SimulatedShardServer.createTopology(4, 3, sliceCount));
        cluster.bootstrap();
        ShardOperator operator = new ShardOperator(cluster);
        operator.start();
        Workload workload = new Workload(cluster);
        int workerCount = Math.min(2, sliceCount);
        List<CheckedBook> workers = IntStream.range(0, workerCount)
                .mapToObj(index -> new CheckedBook(
                        cluster, SliceRange.ofWorker(index, workerCount, sliceCount), ClientSettings.DEFAULT))
                .toList();
        FaultInjector voterFaults = new FaultInjector(cluster, workload);
        Optional<ShardFaultInjector> shardFaults =
                cluster.isSharded() ? Optional.of(new ShardFaultInjector(cluster)) : Optional.empty();
        workload.start(Duration.ofMillis(10));
        voterFaults.start();
        shardFaults.ifPresent(ShardFaultInjector::start);

        for (int round = 0; round < ROUND_COUNT; round++) {
            if (seed % 2 == 0 && cluster.getRandom().nextInt(4) == 0) {
                cluster.getScheduler()
                        .drawElement(workers)
                        .damage
                        .scheduleDamage(cluster.getScheduler().drawElement(List.of(FeedDamage.Kind.values())));
            }
            cluster.runFor(Simulation.FAULT_PHASE.dividedBy(ROUND_COUNT));
            for (CheckedBook worker : workers) {
                calls.add(
                        cluster.getRandom().nextInt(4) == 0
                                ? worker.takeCut("round-" + round).thenAccept(Cut::close)
                                : worker.takeSnapshot("round-" + round)
                                        .thenCompose(SnapshotSimulationTest::closeAndConfirm));
            }
        }
        voterFaults.stop();
        shardFaults.ifPresent(ShardFaultInjector::stop);
        workload.stop();
        cluster.awaitHealthyReplicas();
        operator.awaitServingShards();

        cluster.runUntil("the end of all calls", () -> calls.stream().allMatch(CompletableFuture::isDone));
        calls.forEach(call ->
                call.handle((result, failure) -> requireVisibleFailure(failure)).join());
        SnapshotCoverage coverage = new SnapshotCoverage();
        workers.forEach(worker -> coverage.addReceipt(
                cluster.awaitResult(worker.takeSnapshot("last")).getReceipt()));
        assertThat(coverage.requireComplete())
                .isEqualTo(SnapshotCoverage.computeChecksum(
                        cluster.awaitResult(workers.get(0).takeCut("last"))));
        cluster.runFor(Duration.ofSeconds(1));
        workers.forEach(CheckedBook::awaitLogEnd);
    }

    /** One refusal is a majority here, which ends a subscription. */
    @Test
    void bookSubscribesAgainAfterARepeatedPageOfTheOnlyVoter() {
        Scenario scenario = new Scenario(1);
        CheckedBook worker = new CheckedBook(scenario.cluster, SliceRange.ofAll(1), ClientSettings.DEFAULT);
        worker.damage.scheduleDamage(FeedDamage.Kind.REPEATED_PAGE);
        scenario.commitFills(3);
        scenario.cluster.runFor(Duration.ofMillis(100));
        scenario.commitFills(3);

        worker.awaitLogEnd();

        assertThat(worker.damage.getDamageCount()).isOne();
        assertThat(worker.reloadPositions).isEmpty();
    }

    private static CompletableFuture<String> closeAndConfirm(BookSnapshot snapshot) {
        snapshot.close();
        return snapshot.getConfirmation();
    }

    /** A call may fail during faults, but not by a wrong answer, a conflict or a programming error. */
    private static boolean requireVisibleFailure(@Nullable Throwable failure) {
        if (failure != null) {
            assertThat(failure.getCause())
                    .isInstanceOf(RequestFailedException.class)
                    .isNotInstanceOf(DivergenceException.class);
            assertThat(RequestFailedException.fromCause(failure).getCode()).isNotEqualTo(ErrorCode.HISTORY_CONFLICT);
            assertThat(failure.getMessage()).doesNotContain("java.lang.");
        }
        return true;
    }
}
