package io.ruthven.cli.bench;

import io.ruthven.cli.local.LocalCluster;
import io.ruthven.client.RuthvenClient;
import io.ruthven.loadgen.cluster.Market;
import io.ruthven.loadgen.run.Supervisor;
import io.ruthven.loadgen.workload.Book;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Keeps the cluster of the demo trading at a low rate, with a monitor, until the process is interrupted. */
final class MonitorDemo {
    private static final int STEPS_PER_SECOND = 10;

    /** About 0.5 GB an hour on each replica's disk. */
    private static final int FILLS_PER_STEP = 100;

    private MonitorDemo() {}

    static void runUntilInterrupted(
            LocalCluster cluster, Book book, TemporaryDirectory directory, Consumer<String> progress)
            throws IOException {
        progress.accept("Restarting the killed processes, and starting the monitor");
        cluster.start();
        try (RuthvenClient client = RuthvenClient.connect(cluster.getConfigFile())) {
            SplittableRandom random = new SplittableRandom();
            Market market = new Market(client, book, random.nextLong());
            market.loadAttributes();
            market.pinEndOfDay();
            market.moveMarks();
            Supervisor supervisor = new Supervisor(client.getSettings().timeout());
            MonitorProcess monitor = new MonitorProcess(cluster.getConfigFile(), directory, supervisor);
            for (String scope : List.of("firm", "desk", "legal_entity", "sector")) {
                monitor.addLimits(
                        scope, scope.equals("sector") ? 0 : Integer.MAX_VALUE, () -> random.nextDouble(0.99, 1.3));
            }
            monitor.addLimits("account_name", 0, () -> random.nextDouble(1, 4));
            monitor.applyLimits();
            progress.accept("The monitor is at " + monitor.getUrl() + " with the limits in " + monitor.getLimitsFile()
                    + ", which you can edit. Press Ctrl-C to stop, and to delete the cluster");
            for (long step = 0; !Thread.currentThread().isInterrupted(); step++) {
                if (step % STEPS_PER_SECOND == 0) {
                    market.moveMarks();
                }
                market.bookFills(FILLS_PER_STEP);
                LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1) / STEPS_PER_SECOND);
            }
        }
    }
}
