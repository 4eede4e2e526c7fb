package io.ruthven.server.warmup;

import io.ruthven.server.sequencer.context.ReplicaActivity;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.settings.ReplicaSettings;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the JVM load, link and compile the code of an election and of a leader, which a follower would otherwise first
 * run in the interpreter during a failover. It repeatedly stops the leader of a temporary in-memory cluster under load.
 * The measurements are in journal/design/failover.md.
 */
public final class WarmUp {
    /** Starts the name of every thread of the temporary cluster, so that its log events can be filtered out. */
    public static final String THREAD_NAME_PREFIX = "warm-up-";

    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /** In a smaller heap, the temporary cluster could take memory that the replica needs. */
    private static final long MIN_HEAP_BYTES = 2L << 30;

    /** A leader that has received fewer submissions has seen administration at most, and no load. */
    private static final int MIN_LOAD_SUBMISSIONS = 1000;

    private static final long POLL_INTERVAL_MS = 100;

    /** What suspends a warm-up, such as a rolling restart, usually continues for a while. */
    private static final long RESUME_DELAY_MS = 30_000;

    /**
     * What the warm-up takes from the real replica.
     *
     * @param listenerFactory creates listeners of the class that the replica uses, because compiled code depends on it
     * @param isReplicaSpare whether no fill waits for the replica; the temporary cluster runs only while this holds
     */
    public record Environment(
            ReplicaSettings settings,
            boolean usesTls,
            Supplier<ReplicaListener> listenerFactory,
            BooleanSupplier isReplicaSpare) {}

    private final Environment environment;
    private final long resumeDelayMs;
    private int remainingRoundCount;

    WarmUp(Environment environment, long resumeDelayMs) {
        this.environment = environment;
        this.resumeDelayMs = resumeDelayMs;
        remainingRoundCount = environment.settings.warmUpRoundCount();
    }

    /** Starts the warm-up on a daemon thread, which an interrupt stops. A failure is only logged. */
    public static Thread startThread(Environment environment) {
        Thread thread =
                new Thread(new WarmUp(environment, RESUME_DELAY_MS)::runAndLogOutcome, THREAD_NAME_PREFIX + "main");
        thread.setDaemon(true);
        thread.start();
        return thread;
    }

    /** Returns whether a stall would delay no fills: the replica follows beside all voters, or leads without load. */
    public static boolean canRunWarmUp(ReplicaActivity activity) {
        return activity.isServing()
                && (activity.isLeader()
                        ? activity.submissionCount() < MIN_LOAD_SUBMISSIONS
                        : activity.isConnectedToAllPeers());
    }

    /** Returns the number of fills that the temporary clusters acknowledged. */
    long runRounds() throws IOException, GeneralSecurityException, InterruptedException, ExecutionException {
        long fillCount = 0;
        while (remainingRoundCount > 0) {
            while (!environment.isReplicaSpare.getAsBoolean()) {
                Thread.sleep(POLL_INTERVAL_MS);
            }
            try (InMemoryCluster cluster = new InMemoryCluster(environment)) {
                cluster.startReplicas();
                fillCount += runRoundsWhileSpare(cluster);
            }
            if (remainingRoundCount > 0) {
                Thread.sleep(resumeDelayMs);
            }
        }
        return fillCount;
    }

    private long runRoundsWhileSpare(InMemoryCluster cluster) throws InterruptedException, ExecutionException {
        WarmUpLoad load = new WarmUpLoad(cluster);
        try {
            load.initializeCluster();
            for (; remainingRoundCount > 0; remainingRoundCount--) {
                load.sendFills();
                int leaderId = load.awaitLeader();
                cluster.stopReplica(leaderId);
                load.sendFills();
                cluster.startReplica(leaderId);
                load.takeCutAndCheckpoint();
                cluster.awaitActiveReplicas();
            }
        } catch (CancellationException e) {
            LOG.info("Suspended the JVM warm-up, because fills depend on this replica");
        }
        return load.getAcknowledgedCount();
    }

    private void runAndLogOutcome() {
        if (Runtime.getRuntime().maxMemory() < MIN_HEAP_BYTES) {
            LOG.info("Skipping the JVM warm-up because the heap limit is below {} MiB", MIN_HEAP_BYTES >> 20);
            return;
        }
        long startNs = System.nanoTime();
        try {
            long fillCount = runRounds();
            long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
            LOG.info("Warmed up the JVM with {} synthetic fills in {} ms", fillCount, elapsedMs);
        } catch (InterruptedException e) {
            LOG.debug("The JVM warm-up was cancelled");
        } catch (IOException | GeneralSecurityException | ExecutionException | RuntimeException e) {
            LOG.warn("The JVM warm-up stopped early, so the first failover may be slower: {}", e.toString());
        }
    }
}
