package io.ruthven.loadgen.scenario;

import io.ruthven.loadgen.cluster.RuthvenTarget;
import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.measure.Resources;
import io.ruthven.loadgen.report.BenchmarkResults;
import io.ruthven.loadgen.run.MainJob;
import io.ruthven.loadgen.run.Period;
import io.ruthven.loadgen.run.RiskClient;
import io.ruthven.loadgen.traffic.GatewayGroup;
import io.ruthven.loadgen.verify.VerificationException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** What grows over a trading day: fill IDs and retained cuts. */
public final class RetentionScenarios {
    /** One cut a minute over a trading session of six and a half hours. */
    private static final int CUTS_PER_DAY = 390;

    /** Each takes seconds to rebuild, so fetching all would take longer than the rest of the run. */
    private static final int OLD_CUT_SAMPLE_SIZE = 20;

    /** After this many fills the caches, the memtables and the log of a replica have reached their fixed sizes. */
    private static final long FILLS_UNTIL_STEADY_STATE = 24_000_000;

    private static final Duration SETTLING_TIME = Duration.ofSeconds(2);

    private record MemoryUse(long idCount, long residentBytes, long pageCacheBytes) {
        static MemoryUse measure(MainJob job, RuthvenTarget target) {
            return new MemoryUse(
                    job.getGenerator().getVerifier().getFillCount(),
                    Resources.getMaxResidentBytes(target.getReplicaProcesses().values()),
                    Resources.getPageCacheBytes());
        }

        BenchmarkResults describeGrowthSince(MemoryUse earlier) {
            long addedIdCount = idCount - earlier.idCount;
            return new BenchmarkResults()
                    .put("resident", (double) residentBytes / idCount)
                    .put("resident_growth", (double) (residentBytes - earlier.residentBytes) / addedIdCount)
                    .put("page_cache_growth", (double) (pageCacheBytes - earlier.pageCacheBytes) / addedIdCount)
                    .put("growth_since_ids", earlier.idCount);
        }
    }

    private RetentionScenarios() {}

    /**
     * Compares the main job before and after {@code fillCount} fills that are sent at full speed, with 390 cuts spread
     * over them. A sample of those cuts is then fetched again at peak, and a replica is restarted.
     *
     * @param timeLimit ends the full-speed phase early, at the next cut; the figures state how far it got
     */
    public static BenchmarkResults runFullDay(MainJob job, RuthvenTarget target, long fillCount, Duration timeLimit) {
        job.requireDiskSpace(fillCount);
        Baseline firstMinute = Baseline.measureAfterWarmUp(job);
        job.stopGateways();
        List<MemoryUse> memorySamples = new ArrayList<>(List.of(MemoryUse.measure(job, target)));

        job.reportProgress("Sending %,d fills at full speed, with %d cuts".formatted(fillCount, CUTS_PER_DAY));
        long startNs = System.nanoTime();
        List<RiskClient.Sample> cuts = sendFillsWithCuts(
                job, fillCount, startNs + timeLimit.toNanos(), () -> memorySamples.add(MemoryUse.measure(job, target)));
        long addedIdCount = job.getGenerator().getVerifier().getFillCount()
                - memorySamples.get(0).idCount();
        long fillsPerSecond = Math.round(addedIdCount / Interval.since(startNs).getSeconds());

        job.getGateways().startOpenLoop(job.getSettings().fillsPerSecond());
        job.getSupervisor().sleepUntil(System.nanoTime() + SETTLING_TIME.toNanos());
        Period lastMinute = job.measurePeriod("the end of the day");
        MemoryUse memoryAfter = MemoryUse.measure(job, target);
        long diskBytes = Resources.getDiskBytes(getLeaderDirectory(target));
        BenchmarkResults resourceUse = new BenchmarkResults()
                .put("retained_ids", memoryAfter.idCount())
                .put("retained_cuts", job.getRiskClient().getSamples().size())
                .put("memory_bytes_per_id", memoryAfter.describeGrowthSince(findSteadyState(memorySamples)))
                .put("disk_bytes_per_id", (double) diskBytes / memoryAfter.idCount())
                .put("disk_mb", describeDiskUse(target));

        Collections.shuffle(cuts, new Random(job.getSettings().seed()));
        List<Interval> downloads = new ArrayList<>();
        Period downloadPeriod = job.measurePeriod(
                "downloads of old cuts",
                planned -> cuts.stream()
                        .limit(OLD_CUT_SAMPLE_SIZE)
                        .forEach(cut -> downloads.add(downloadOldCut(target, cut))));
        return firstMinute
                .finishRun(lastMinute)
                .put("full_speed_fills_per_second", fillsPerSecond)
                .putAll(resourceUse)
                .put("old_cut_ms", BenchmarkResults.ofDurations(downloads))
                .put("old_cut_ack_ms", BenchmarkResults.ofLatency(job.getAckLatency(downloadPeriod)))
                .putAll(RecoveryScenarios.measureIdleRestart(job, target));
    }

    private static List<RiskClient.Sample> sendFillsWithCuts(
            MainJob job, long fillCount, long deadlineNs, Runnable afterEachCut) {
        GatewayGroup gateways = job.getGateways();
        long initialCount = gateways.getAcknowledgedCount();
        gateways.startClosedLoop(fillCount, MainJob.FULL_SPEED_IN_FLIGHT);
        List<RiskClient.Sample> cuts = new ArrayList<>();
        while (cuts.size() < CUTS_PER_DAY && System.nanoTime() < deadlineNs) {
            long dueCount = initialCount + fillCount * (cuts.size() + 1) / CUTS_PER_DAY;
            job.getSupervisor()
                    .waitUntil(
                            "acknowledgements",
                            () -> gateways.getAcknowledgedCount() >= dueCount,
                            gateways::getAcknowledgedCount);
            cuts.add(job.getRiskClient().takeCut());
            job.getGenerator().drainObservations();
            afterEachCut.run();
        }
        job.stopGateways();
        return cuts;
    }

    /** Returns the first sample after which only the IDs make memory grow, or the first of all in a short run. */
    private static MemoryUse findSteadyState(List<MemoryUse> samples) {
        long lastIdCount = samples.get(samples.size() - 1).idCount();
        return samples.stream()
                .filter(sample -> sample.idCount() >= FILLS_UNTIL_STEADY_STATE && sample.idCount() <= lastIdCount / 2)
                .findFirst()
                .orElse(samples.get(0));
    }

    private static Interval downloadOldCut(RuthvenTarget target, RiskClient.Sample cut) {
        long startNs = System.nanoTime();
        String checksum = target.downloadCutChecksum(cut.position());
        if (!checksum.equals(cut.checksum())) {
            throw new VerificationException("cut %d: expected checksum %s as first delivered, found %s"
                    .formatted(cut.position(), cut.checksum(), checksum));
        }
        return Interval.since(startNs);
    }

    /** Returns the megabytes in the leader's data directory, by kind of file. */
    public static BenchmarkResults describeDiskUse(RuthvenTarget target) {
        Path directory = getLeaderDirectory(target);
        BenchmarkResults megabytes = new BenchmarkResults().put("total", Resources.getDiskBytes(directory) / 1_000_000);
        for (String name : List.of("log", "history", "index", "checkpoints")) {
            megabytes.put(name, Resources.getDiskBytes(directory.resolve(name)) / 1_000_000);
        }
        return megabytes;
    }

    private static Path getLeaderDirectory(RuthvenTarget target) {
        return target.getLocalReplicas().getDataDirectory(target.getLeader().replicaId());
    }
}
