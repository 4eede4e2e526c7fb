package io.ruthven.cli.eod;

import static io.ruthven.cli.eod.Bookings.applyCommands;
import static io.ruthven.cli.eod.Bookings.createFill;
import static io.ruthven.cli.eod.Bookings.getDate;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalReplica;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.client.RuthvenClient;
import io.ruthven.loadgen.measure.Resources;
import io.ruthven.protocol.command.CutInfo;
import java.io.File;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Ten trade dates with a retention period on replica processes. The heap bound becomes tight with millions of fills per
 * day ({@code -Druthven.fillsPerDay}), because the index grows in units of 8 MiB.
 */
class TenDaysTest {
    private static final int FILLS_PER_DAY = Integer.getInteger("ruthven.fillsPerDay", 40_000);
    private static final int FILLS_PER_BATCH = 20_000;
    private static final long MAX_DISK_BYTES = 70L * FILLS_PER_DAY + (512 << 10);
    private static final long MAX_HEAP_GROWTH_BYTES = 48 << 20;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Long, Path> cutFiles = new HashMap<>();

    @TempDir
    private Path directory;

    @Test
    void diskAndMemoryStayLevelAndRetainedCutsKeepTheirBytes() throws Exception {
        try (ClusterFixture cluster = ClusterFixture.start(directory);
                RuthvenClient client = Bookings.openBook(cluster)) {
            cluster.runJson("source", "define", "--source=7", "--from-date=2026-03-01", "--in-date-order");
            cluster.runJson("cut", "retention", "1s");
            LocalReplica replica = cluster.getCluster().getReplica(1);
            long baselineHeapBytes = 0;
            for (int day = 1; day <= 10; day++) {
                runDay(cluster, client, day);
                baselineHeapBytes = day == 3 ? Resources.measureLiveHeapBytes(replica.getPid()) : baselineHeapBytes;
            }
            for (int attempt = 0; attempt < 300 && measureStateBytes(replica) > MAX_DISK_BYTES; attempt++) {
                Thread.sleep(100);
            }
            long diskBytes = measureStateBytes(replica);
            long heapBytes = Resources.measureLiveHeapBytes(replica.getPid());
            System.out.printf(
                    "disk after day 10: %d B; heap after day 3: %d B, day 10: %d B%n",
                    diskBytes, baselineHeapBytes, heapBytes);
            assertThat(diskBytes).isLessThanOrEqualTo(MAX_DISK_BYTES);
            assertThat(heapBytes).isLessThan(baselineHeapBytes + MAX_HEAP_GROWTH_BYTES);

            // The restart empties the cache of rendered cuts.
            replica.kill();
            replica.start();
            cluster.getCluster().waitUntilActive();
            verifyRetainedCuts(cluster, client.listCuts().join().value());
            assertThat(cluster.runCommand("fills", "export", "--output", directory.resolve("all.csv"))
                            .assertExitStatus(1)
                            .err())
                    .contains("was deleted after end of day archived it");
        }
    }

    private void runDay(ClusterFixture cluster, RuthvenClient client, int day) throws InterruptedException {
        for (int fillCount = 0; fillCount < FILLS_PER_DAY; fillCount += FILLS_PER_BATCH) {
            applyCommands(
                    client,
                    Stream.generate(() -> createFill(day, new UUID(random.nextLong(), random.nextLong()).toString(), 1))
                            .limit(FILLS_PER_BATCH));
            if (fillCount == 0) {
                // Lets the previous day's unpinned cut reach the retention period, so that this cut releases it.
                Thread.sleep(1000);
                Path file = directory.resolve("intraday-" + day + ".cut");
                cutFiles.put(
                        cluster.runJson("cut", "create", "--output", file)
                                .get("position")
                                .asLong(),
                        file);
                if (day == 10) {
                    cluster.runJson("cut", "retention", "1d");
                }
            }
        }
        Path output = directory.resolve("day-" + day);
        long position = cluster.runJson("eod", "--trade-date", getDate(day), "--output-directory", output)
                .get("position")
                .asLong();
        cutFiles.put(position, output.resolve("positions.cut"));
    }

    private void verifyRetainedCuts(ClusterFixture cluster, List<CutInfo> retained) {
        assertThat(retained).as("ten pinned cuts and the last unpinned one").hasSize(11);
        Path file = directory.resolve("again.cut");
        for (CutInfo cut : retained) {
            cluster.runJson("cut", "get", cut.position(), "--replica", 1, "--output", file);
            assertThat(file).hasSameBinaryContentAs(cutFiles.get(cut.position()));
        }
    }

    /** Omits the log, whose segments are preallocated and recycled. */
    private static long measureStateBytes(LocalReplica replica) {
        return Stream.of("history", "index", "checkpoints")
                .flatMap(name -> Stream.of(
                        replica.getDataDirectory().resolve(name).toFile().listFiles()))
                .mapToLong(File::length)
                .sum();
    }
}
