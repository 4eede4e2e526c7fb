package io.ruthven.loadgen.scenario;

import io.ruthven.loadgen.cluster.RuthvenTarget;
import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.measure.Timeline;
import io.ruthven.loadgen.report.Figures;
import io.ruthven.loadgen.run.MainJob;
import io.ruthven.loadgen.verify.VerificationException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Replicas that stop and return while the main job runs. */
public final class RecoveryScenarios {
    private static final Duration REJOIN_TIMEOUT = Duration.ofMinutes(10);

    private RecoveryScenarios() {}

    /** Kills a follower and restarts it on its data directory. */
    public static Figures runRestart(MainJob job, RuthvenTarget target) {
        Baseline baseline = Baseline.measureAfterWarmUp(job);
        return measureRejoin(baseline, target, killFollower(target), "a restart");
    }

    /** Kills a follower and restarts it with an empty data directory. */
    public static Figures runRebuild(MainJob job, RuthvenTarget target) {
        Baseline baseline = Baseline.measureAfterWarmUp(job);
        int replicaId = killFollower(target);
        target.getLocalReplicas().deleteDataDirectory(replicaId);
        return measureRejoin(baseline, target, replicaId, "a rebuild");
    }

    /** Stops each replica in turn with SIGTERM, restarts it and waits until it is ACTIVE. */
    public static Figures runRollingRestart(MainJob job, RuthvenTarget target) {
        return Baseline.measureAfterWarmUp(job).compareWith("a rolling restart", planned -> {
            List<Interval> rejoins = new ArrayList<>();
            for (int replicaId : target.getReplicaIds()) {
                job.markEvent("replica " + replicaId + " stopped");
                target.getLocalReplicas().stopReplica(replicaId);
                rejoins.add(startAndWaitUntilActive(job, target, replicaId));
            }
            return new Figures().put("rejoin_ms", Figures.ofDurations(rejoins));
        });
    }

    private static int killFollower(RuthvenTarget target) {
        int leaderId = target.getLeader().replicaId();
        int followerId = target.getReplicaIds().stream()
                .filter(replicaId -> replicaId != leaderId)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("this scenario needs at least 3 replicas"));
        target.getLocalReplicas().killReplica(followerId);
        return followerId;
    }

    private static Figures measureRejoin(Baseline baseline, RuthvenTarget target, int replicaId, String name) {
        MainJob job = baseline.job();
        return baseline.compareWith(
                name,
                planned -> new Figures()
                        .put("retained_ids", job.getGenerator().getVerifier().getFillCount())
                        .put(
                                "rejoin_ms",
                                Figures.ofDurations(List.of(startAndWaitUntilActive(job, target, replicaId)))));
    }

    private static Interval startAndWaitUntilActive(MainJob job, RuthvenTarget target, int replicaId) {
        long startNs = System.nanoTime();
        target.getLocalReplicas().startReplica(replicaId);
        while (!target.isActive(replicaId)) {
            if (System.nanoTime() - startNs > REJOIN_TIMEOUT.toNanos()) {
                throw new VerificationException(
                        "replica %d is not ACTIVE after %d minutes".formatted(replicaId, REJOIN_TIMEOUT.toMinutes()));
            }
            job.getSupervisor().sleepUntil(Timeline.getNextBucketNs());
        }
        return Interval.since(startNs);
    }
}
