package io.ruthven.faults;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.faults.check.History;
import io.ruthven.faults.check.Script;
import io.ruthven.faults.inject.Fault;
import io.ruthven.faults.inject.FaultyCluster;
import io.ruthven.faults.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** Records histories at a size that suits two cores. Cuts still have several chunks, and checkpoints are frequent. */
public final class SmallCluster {
    private static final int OPERATIONS_PER_SECOND = 10_000;
    private static final int CHECKPOINT_COMMAND_COUNT = 30_000;

    private SmallCluster() {}

    /** Injects each of {@code faults} at the current leader, under load. */
    public static History recordHistory(Path directory, int replicaCount, Fault... faults)
            throws IOException, InterruptedException {
        return recordHistory(directory, replicaCount, 0, faults);
    }

    /** With learners, it also runs ends of day, deletions of history, past cuts, backups and a restore. */
    static History recordHistory(Path directory, int replicaCount, int learnerCount, Fault... faults)
            throws IOException, InterruptedException {
        return recordHistory(
                directory,
                LocalClusterSettings.DEFAULT.withReplicaCount(replicaCount).withLearnerCount(learnerCount),
                faults);
    }

    static History recordHistory(Path directory, LocalClusterSettings topology, Fault... faults)
            throws IOException, InterruptedException {
        Script script = new Script(1, 6, 1000, 300);
        LocalClusterSettings settings = topology.withServerSetting(
                        "checkpoint_commands", Integer.toString(CHECKPOINT_COMMAND_COUNT))
                .withServerSetting("history_cache_mb", "16")
                .withJvmOptions("-Xms128m", "-Xmx768m", "-XX:TieredStopAtLevel=1");
        try (FaultyCluster cluster = new FaultyCluster(directory, settings);
                Workload workload = new Workload(cluster.startReplicas(), script)) {
            workload.startLoad(OPERATIONS_PER_SECOND, Duration.ofMillis(400));
            if (topology.learnerCount() > 0) {
                workload.startAdministration(cluster.getConfigFile(), directory, Duration.ofSeconds(5));
            }
            // Otherwise the first restarts would only replay the log, and load no checkpoint.
            do {
                workload.waitForProgress();
            } while (workload.getEventCounts().get("applied") < CHECKPOINT_COMMAND_COUNT * 4 / 3);
            workload.recordOutage("no fault", FaultCheck.DEFAULT_MAX_GAP);
            for (Fault fault : faults) {
                cluster.injectFault(
                        fault, 0, Duration.ofSeconds(1), workload::probeMinority, workload::waitForProgress);
                workload.waitForProgress();
                Duration gap = workload.recordOutage(
                        fault.name(),
                        fault.keepsMajority() ? FaultCheck.DEFAULT_MAX_FAILOVER_GAP : FaultCheck.DEFAULT_MAX_GAP);
                System.out.println(fault + ": longest acknowledgement gap " + gap.toMillis() + " ms");
            }
            return workload.finishHistory();
        }
    }
}
