package io.ruthven.loadgen.scenario;

import io.ruthven.loadgen.cluster.RuthvenTarget;
import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.measure.Resources;
import io.ruthven.loadgen.report.Figures;
import io.ruthven.loadgen.run.MainJob;
import io.ruthven.loadgen.run.RiskClient;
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

    private static final Duration SETTLING_TIME = Duration.ofSeconds(2);

    private RetentionScenarios() {}

    /** Compares the main job before and after {@code fillCount} fills that are sent at full speed. */
    public static Figures runRetainedIds(MainJob job, RuthvenTarget target, long fillCount) {
        job.requireDiskSpace(fillCount);
        Baseline firstMinute = Baseline.measureAfterWarmUp(job);
        job.stopGateways();
        long idsBefore = job.getGenerator().getVerifier().getFillCount();
        long residentBefore =
                Resources.getMaxResidentBytes(target.getReplicaProcesses().values());
        long pageCacheBefore = Resources.getPageCacheBytes();

        job.reportProgress("Sending %,d fills at full speed".formatted(fillCount));
        Interval prefill = job.sendAtFullSpeed(job.getGateways(), fillCount);
        job.getGateways().startOpenLoop(job.getSettings().fillsPerSecond());
        job.getSupervisor().sleepUntil(System.nanoTime() + SETTLING_TIME.toNanos());
        Figures figures = firstMinute.compareWith("the end of the day", planned -> {
            job.getSupervisor().sleepUntil(planned.endNs());
            return new Figures().put("full_speed_fills_per_second", Math.round(fillCount / prefill.getSeconds()));
        });

        long idCount = job.getGenerator().getVerifier().getFillCount();
        double addedIdCount = (double) (idCount - idsBefore);
        long resident =
                Resources.getMaxResidentBytes(target.getReplicaProcesses().values());
        Figures memoryPerId = new Figures()
                .put("resident", (double) resident / idCount)
                .put("resident_growth", (resident - residentBefore) / addedIdCount)
                .put("page_cache_growth", (Resources.getPageCacheBytes() - pageCacheBefore) / addedIdCount);
        return figures.put("retained_ids", idCount)
                .put("memory_bytes_per_id", memoryPerId)
                .put("disk_bytes_per_id", (double) Resources.getDiskBytes(getLeaderDirectory(target)) / idCount)
                .put("disk_mb", describeDiskUse(target));
    }

    /** Takes 390 cuts spread over {@code fillCount} fills, and fetches each again, in random order, at peak. */
    public static Figures runRetainedCuts(MainJob job, RuthvenTarget target, long fillCount) {
        job.requireDiskSpace(fillCount);
        job.reportProgress("Taking %d cuts over %,d fills".formatted(CUTS_PER_DAY, fillCount));
        List<RiskClient.Sample> cuts = new ArrayList<>();
        while (cuts.size() < CUTS_PER_DAY) {
            job.sendAtFullSpeed(job.getGateways(), fillCount / CUTS_PER_DAY);
            cuts.add(job.getRiskClient().takeCut());
        }
        Collections.shuffle(cuts, new Random(job.getSettings().seed()));
        Figures diskUse = describeDiskUse(target);
        return Baseline.measureAfterWarmUp(job)
                .compareWith(
                        "downloads of old cuts",
                        planned -> new Figures()
                                .put(
                                        "old_cut_ms",
                                        Figures.ofDurations(cuts.stream()
                                                .map(cut -> fetchAgain(target, cut))
                                                .toList()))
                                .put("disk_mb", diskUse));
    }

    private static Interval fetchAgain(RuthvenTarget target, RiskClient.Sample cut) {
        long startNs = System.nanoTime();
        String checksum = target.downloadCutChecksum(cut.position());
        if (!checksum.equals(cut.checksum())) {
            throw new VerificationException("cut %d: expected checksum %s as first delivered, found %s"
                    .formatted(cut.position(), cut.checksum(), checksum));
        }
        return Interval.since(startNs);
    }

    /** Returns the megabytes in the leader's data directory, by kind of file. */
    public static Figures describeDiskUse(RuthvenTarget target) {
        Path directory = getLeaderDirectory(target);
        Figures megabytes = new Figures().put("total", Resources.getDiskBytes(directory) / 1_000_000);
        for (String name : List.of("log", "history", "index", "checkpoints")) {
            megabytes.put(name, Resources.getDiskBytes(directory.resolve(name)) / 1_000_000);
        }
        return megabytes;
    }

    private static Path getLeaderDirectory(RuthvenTarget target) {
        return target.getLocalReplicas().getDataDirectory(target.getLeader().replicaId());
    }
}
