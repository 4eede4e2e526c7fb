package io.ruthven.loadgen.scenario;

import io.ruthven.loadgen.cluster.RuthvenTarget;
import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.measure.Timeline;
import io.ruthven.loadgen.report.BenchmarkResults;
import io.ruthven.loadgen.run.MainJob;
import io.ruthven.loadgen.verify.VerificationException;
import io.ruthven.protocol.wire.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Replicas that stop and return while the main job runs. */
public final class RecoveryScenarios {
    private static final Duration REJOIN_TIMEOUT = Duration.ofMinutes(10);

    /** The default of {@code server.checkpoint_commands}, which is the longest interval. */
    private static final long CHECKPOINT_COMMAND_COUNT = 8_000_000;

    private static final double WORST_PHASE = 0.98;

    /** Both intervals start before the replica's process does. */
    private record Rejoin(Interval untilVoting, Interval untilServing) {}

    private RecoveryScenarios() {}

    /** Kills a follower just before a checkpoint, when it has the most to replay, and restarts it on its data directory. */
    public static BenchmarkResults runRestart(MainJob job, RuthvenTarget target) {
        Baseline baseline = Baseline.measureAfterWarmUp(job);
        int replicaId = selectFollower(target);
        long commandCount = waitUntilCheckpointIsNear(job, target, replicaId);
        target.getLocalReplicas().killReplica(replicaId);
        return measureRejoin(baseline, target, replicaId, "a restart").put("commands_after_checkpoint", commandCount);
    }

    /** Kills a follower and restarts it with an empty data directory. */
    public static BenchmarkResults runRebuild(MainJob job, RuthvenTarget target) {
        Baseline baseline = Baseline.measureAfterWarmUp(job);
        int replicaId = selectFollower(target);
        target.getLocalReplicas().killReplica(replicaId);
        target.getLocalReplicas().deleteDataDirectory(replicaId);
        return measureRejoin(baseline, target, replicaId, "a rebuild");
    }

    /** Stops each replica in turn with SIGTERM, restarts it and waits until it serves. */
    public static BenchmarkResults runRollingRestart(MainJob job, RuthvenTarget target) {
        return Baseline.measureAfterWarmUp(job).compareWith("a rolling restart", planned -> {
            List<Rejoin> rejoins = new ArrayList<>();
            for (int replicaId : target.getReplicaIds()) {
                job.markEvent("replica " + replicaId + " stopped");
                target.getLocalReplicas().stopReplica(replicaId);
                rejoins.add(startAndWaitUntilServing(job, target, replicaId));
            }
            return describeRejoins(rejoins);
        });
    }

    /** Kills the leader of an idle cluster, restarts it and returns how long it took to vote and to serve again. */
    static BenchmarkResults measureIdleRestart(MainJob job, RuthvenTarget target) {
        int replicaId = target.getLeader().replicaId();
        job.reportProgress("Restarting replica " + replicaId);
        target.getLocalReplicas().killReplica(replicaId);
        return describeRejoins(List.of(startAndWaitUntilServing(job, target, replicaId)));
    }

    private static int selectFollower(RuthvenTarget target) {
        int leaderId = target.getLeader().replicaId();
        return target.getReplicaIds().stream()
                .filter(replicaId -> replicaId != leaderId)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("this scenario needs at least 3 replicas"));
    }

    /** Returns the number of commands since the last checkpoint. One that comes early corrects the expected interval. */
    private static long waitUntilCheckpointIsNear(MainJob job, RuthvenTarget target, int replicaId) {
        job.reportProgress("Waiting until the next checkpoint is almost due");
        long intervalCommandCount = CHECKPOINT_COMMAND_COUNT;
        ReplicaStatus status = target.findStatus(replicaId).orElseThrow();
        while (status.appliedPosition() - status.checkpointPosition() < WORST_PHASE * intervalCommandCount) {
            long previousCheckpoint = status.checkpointPosition();
            job.getSupervisor().sleepUntil(Timeline.getNextBucketNs());
            status = target.findStatus(replicaId).orElseThrow();
            if (status.checkpointPosition() > previousCheckpoint) {
                intervalCommandCount = status.checkpointPosition() - previousCheckpoint;
            }
        }
        return status.appliedPosition() - status.checkpointPosition();
    }

    private static BenchmarkResults measureRejoin(Baseline baseline, RuthvenTarget target, int replicaId, String name) {
        MainJob job = baseline.job();
        return baseline.compareWith(
                name,
                planned -> new BenchmarkResults()
                        .put("retained_ids", job.getGenerator().getVerifier().getFillCount())
                        .putAll(describeRejoins(List.of(startAndWaitUntilServing(job, target, replicaId)))));
    }

    private static BenchmarkResults describeRejoins(List<Rejoin> rejoins) {
        List<Interval> untilVoting = rejoins.stream().map(Rejoin::untilVoting).toList();
        List<Interval> untilServing = rejoins.stream().map(Rejoin::untilServing).toList();
        return new BenchmarkResults()
                .put("rejoin_ms", BenchmarkResults.ofDurations(untilVoting))
                .put("serve_ms", BenchmarkResults.ofDurations(untilServing));
    }

    private static Rejoin startAndWaitUntilServing(MainJob job, RuthvenTarget target, int replicaId) {
        long startNs = System.nanoTime();
        target.getLocalReplicas().startReplica(replicaId);
        waitForStatus(job, target, replicaId, "voting", status -> status.role() != ReplicaStatus.Role.RECOVERING);
        Interval untilVoting = Interval.since(startNs);
        waitForStatus(job, target, replicaId, "serving", ReplicaStatus::isServing);
        return new Rejoin(untilVoting, Interval.since(startNs));
    }

    private static void waitForStatus(
            MainJob job, RuthvenTarget target, int replicaId, String description, Predicate<ReplicaStatus> condition) {
        long startNs = System.nanoTime();
        while (target.findStatus(replicaId).filter(condition).isEmpty()) {
            if (System.nanoTime() - startNs > REJOIN_TIMEOUT.toNanos()) {
                throw new VerificationException("replica %d is not %s after %d minutes"
                        .formatted(replicaId, description, REJOIN_TIMEOUT.toMinutes()));
            }
            job.getSupervisor().sleepUntil(Timeline.getNextBucketNs());
        }
        job.markEvent("replica " + replicaId + " is " + description);
    }
}
