package io.ruthven.faults.soak;

import io.ruthven.cli.Main;
import io.ruthven.cli.bench.TemporaryDirectory;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalReplica;
import io.ruthven.client.RuthvenClient;
import io.ruthven.loadgen.measure.Resources;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.wire.Query;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes a backup, restarts a replica and replaces a disk, and measures what must not grow with closed dates. */
final class MaintenanceProbe {
    private static final int TIMED_CUT_COUNT = 20;
    private static final int RESTARTED_REPLICA_ID = 1;
    private static final int REPLACED_REPLICA_ID = 2;

    /** Runs from the first date to the last, so that its heap shows a leak. */
    private static final int OBSERVED_REPLICA_ID = 3;

    private final LocalCluster cluster;
    private final RuthvenClient client;
    private final Path directory;
    private @Nullable Path previousBackup;

    MaintenanceProbe(LocalCluster cluster, RuthvenClient client, Path directory) {
        this.cluster = cluster;
        this.client = client;
        this.directory = directory;
    }

    JsonObject takeSample(int dateNumber) throws IOException {
        JsonObject sample = new JsonObject().put("date", dateNumber);
        measureCuts(sample);
        LocalReplica observed = cluster.getReplica(OBSERVED_REPLICA_ID);
        return sample.put("backup_ms", measureBackupMs())
                .put("restart_ms", measureStartMs(cluster.getReplica(RESTARTED_REPLICA_ID), false))
                .put("replacement_ms", measureStartMs(cluster.getReplica(REPLACED_REPLICA_ID), true))
                .put("live_heap_kb", Resources.measureLiveHeapBytes(observed.getPid()) / 1000)
                .put("checkpoint_kb", measureNewestCheckpointBytes(observed) / 1000)
                .put("summary_bytes", client.query(Query.Table.SUMMARY).join().value().length)
                .put("disk_mb", Resources.getDiskBytes(observed.getDataDirectory()) / 1_000_000);
    }

    private void measureCuts(JsonObject sample) {
        double[] durationsMs = new double[TIMED_CUT_COUNT];
        for (int index = 0; index < TIMED_CUT_COUNT; index++) {
            long startNs = System.nanoTime();
            try (Cut cut = client.getCutClient()
                    .createCut("probe-" + UUID.randomUUID(), "")
                    .join()) {
                durationsMs[index] = getElapsedMs(startNs);
                sample.put("cut_rows", cut.getRowCount()).put("cut_kb", cut.getFileLength() / 1000);
            }
        }
        Arrays.sort(durationsMs);
        sample.put("cut_p50_ms", durationsMs[TIMED_CUT_COUNT / 2]).put("cut_max_ms", durationsMs[TIMED_CUT_COUNT - 1]);
    }

    /** Takes a backup that is incremental to the previous one, and deletes that. */
    double measureBackupMs() {
        Path backup = directory.resolve("backup-" + UUID.randomUUID());
        long startNs = System.nanoTime();
        takeBackup(cluster.getConfigFile(), backup, previousBackup);
        double elapsedMs = getElapsedMs(startNs);
        if (previousBackup != null) {
            TemporaryDirectory.deleteRecursively(previousBackup);
        }
        previousBackup = backup;
        return elapsedMs;
    }

    static void takeBackup(Path configFile, Path backup, @Nullable Path previousBackup) {
        List<String> arguments =
                new ArrayList<>(List.of("backup", "--config=" + configFile, "--output-directory=" + backup));
        if (previousBackup != null) {
            arguments.add("--previous=" + previousBackup);
        }
        StringWriter output = new StringWriter();
        if (Main.runCommand(new PrintWriter(output), new PrintWriter(output), arguments.toArray(String[]::new)) != 0) {
            throw new AssertionError("the backup failed: " + output);
        }
    }

    /** Kills {@code replica}, and returns the time from its next start until it serves. */
    private double measureStartMs(LocalReplica replica, boolean replacesDisk) {
        replica.kill();
        if (replacesDisk) {
            TemporaryDirectory.deleteRecursively(replica.getDataDirectory());
        }
        long startNs = System.nanoTime();
        replica.start();
        cluster.waitUntilActive();
        return getElapsedMs(startNs);
    }

    private static long measureNewestCheckpointBytes(LocalReplica replica) throws IOException {
        try (Stream<Path> files = Files.list(replica.getDataDirectory().resolve("checkpoints"))) {
            return Files.size(files.max(Comparator.naturalOrder()).orElseThrow());
        }
    }

    static double getElapsedMs(long startNs) {
        return Math.round((System.nanoTime() - startNs) / 1e5) / 10.0;
    }
}
