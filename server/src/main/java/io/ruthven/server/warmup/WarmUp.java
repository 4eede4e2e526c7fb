package io.ruthven.server.warmup;

import io.ruthven.server.sequencer.ReplicaListener;
import io.ruthven.server.settings.ReplicaSettings;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the JVM load, link and compile the code of an election and of a leader, which a follower would otherwise first
 * run in the interpreter during a failover. It repeatedly stops the leader of a temporary in-memory cluster under load.
 * The measurements are in journal/failover.md.
 */
public final class WarmUp {
    /** Starts the name of every thread of the temporary cluster, so that its log events can be filtered out. */
    public static final String THREAD_NAME_PREFIX = "warm-up-";

    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /** In a smaller heap, the temporary cluster could take memory that the replica needs. */
    private static final long MIN_HEAP_BYTES = 2L << 30;

    private WarmUp() {}

    /**
     * Starts the warm-up on a daemon thread, which an interrupt stops. A failure is only logged.
     *
     * @param listenerFactory creates listeners of the class that the replica uses, because compiled code depends on it
     */
    public static Thread startThread(ReplicaSettings settings, Supplier<ReplicaListener> listenerFactory) {
        Thread thread = new Thread(() -> runAndLogOutcome(settings, listenerFactory), THREAD_NAME_PREFIX + "main");
        thread.setDaemon(true);
        thread.start();
        return thread;
    }

    /** Returns the number of fills that the temporary cluster acknowledged. */
    static long runRounds(ReplicaSettings settings, Supplier<ReplicaListener> listenerFactory)
            throws IOException, InterruptedException, ExecutionException {
        try (InMemoryCluster cluster = new InMemoryCluster(settings, listenerFactory)) {
            cluster.startReplicas();
            WarmUpLoad load = new WarmUpLoad(cluster);
            load.initializeCluster();
            for (int round = 0; round < settings.warmUpRoundCount(); round++) {
                load.sendFills();
                int leaderId = load.awaitLeader();
                cluster.stopReplica(leaderId);
                load.sendFills();
                cluster.startReplica(leaderId);
                load.takeCutAndCheckpoint();
                cluster.awaitActiveReplicas();
            }
            return load.getAcknowledgedCount();
        }
    }

    private static void runAndLogOutcome(ReplicaSettings settings, Supplier<ReplicaListener> listenerFactory) {
        if (Runtime.getRuntime().maxMemory() < MIN_HEAP_BYTES) {
            LOG.info("Skipping the JVM warm-up because the heap limit is below {} MiB", MIN_HEAP_BYTES >> 20);
            return;
        }
        long startNs = System.nanoTime();
        try {
            long fillCount = runRounds(settings, listenerFactory);
            long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
            LOG.info("Warmed up the JVM with {} synthetic fills in {} ms", fillCount, elapsedMs);
        } catch (InterruptedException e) {
            LOG.debug("The JVM warm-up was cancelled");
        } catch (IOException | ExecutionException | RuntimeException e) {
            LOG.warn("The JVM warm-up stopped early, so the first failover may be slower: {}", e.toString());
        }
    }
}
