package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.storage.file.MemoryDirectory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
    private static final int SEED_COUNT = 400;

    @Test
    void fixedSeedsPassAndReachEveryFaultAndRecoveryPath() throws InterruptedException {
        Map<Long, Throwable> failures = new TreeMap<>();
        Map<String, Long> counts = new SeedSweep(failures::put)
                .runSeeds(0, SEED_COUNT, Math.min(4, Runtime.getRuntime().availableProcessors()));

        assertThat(failures).isEmpty();
        assertThat(counts)
                .allSatisfy((name, count) -> assertThat(count).as(name).isPositive());
    }

    @Test
    void seedDeterminesTheOrderAndTimeOfEveryEvent() {
        List<Long> fingerprints = computeFingerprints();

        assertThat(computeFingerprints()).isEqualTo(fingerprints).doesNotHaveDuplicates();
    }

    @Test
    void lossOfAcknowledgedFillsIsDetectedAndReproduced() {
        Throwable failure = catchThrowable(SimulationTest::restoreAllDisks);

        assertThat(failure).isInstanceOf(AssertionError.class).hasMessageContaining("leader completeness");
        assertThat(catchThrowable(SimulationTest::restoreAllDisks)).hasMessage(failure.getMessage());
    }

    @Test
    void reorderingOfARetryWithoutSequenceNumbersIsDetected() {
        Scenario scenario = new Scenario(3);
        scenario.commitFills(1);
        scenario.interceptSubmissions((frame, socket) -> {
            ByteWriter writer = new ByteWriter();
            Frame.decode(frame.bytes(), 0, frame.bytes().length).downgradeTo(1).encode(writer);
            socket.accept(writer.toByteArray());
        });
        scenario.separateClientFromLeader(false, true);
        assertThat(scenario.workload.submitFillBeforeItsAccount(scenario.client))
                .isNotDone();

        assertThat(catchThrowable(() -> scenario.commitFills(1))).hasMessageContaining("submission order");
    }

    private static List<Long> computeFingerprints() {
        return LongStream.range(0, 20)
                .mapToObj(seed -> new Simulation(seed).run().getFingerprint())
                .toList();
    }

    /** Exceeds the tolerated number of old disks. */
    private static void restoreAllDisks() {
        Scenario scenario = new Scenario(3);
        List<SimulatedReplica> replicas = scenario.cluster.getReplicas();
        List<MemoryDirectory> backups =
                replicas.stream().map(replica -> replica.getDisk().copyImage()).toList();
        scenario.commitFills(10);
        for (SimulatedReplica replica : replicas) {
            replica.restoreDisk(backups.get(replica.getId() - 1));
            replica.start();
        }
        scenario.auditCluster();
    }
}
