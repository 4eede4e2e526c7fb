package io.ruthven.server.sequencer.health;

import io.ruthven.consensus.RaftLog;
import io.ruthven.consensus.RaftNode;
import io.ruthven.protocol.wire.ClusterHealth.Condition;
import java.util.Arrays;

/**
 * Measures how long this voter's work waits for its disk, its CPU and its links. It samples log indexes on a timer, so
 * the fill path pays nothing. The constants are explained in journal/design/slow-replicas.md.
 */
public final class SlownessDetector {
    private static final long WINDOW_NS = 100_000_000;
    private static final int WINDOW_COUNT = 10;

    /** A resource becomes slow when this many windows reach the threshold, which no single stall or burst causes. */
    private static final int MIN_SLOW_WINDOWS = 8;

    private static final int MAX_OUTLIER_WINDOWS = 2;
    private static final int HEADROOM_FACTOR = 5;
    private static final long QUEUE_THRESHOLD_NS = 50_000_000;
    private static final long DISK_THRESHOLD_NS = 20_000_000;
    private static final long TIMER_THRESHOLD_NS = 15_000_000;

    /** A longer heartbeat round waits in a queue of the network, which at a low rate never fills the send window. */
    private static final long MAX_ROUND_TRIP_NS = 150_000_000;

    /** A lag of this length counts at once. */
    private static final long MAX_LAG_NS = 500_000_000;

    private final RaftNode raft;
    private final RaftLog log;
    private final long tickIntervalNs;
    private final QueueDelay diskDelay = new QueueDelay();
    private final QueueDelay linkDelay = new QueueDelay();
    private final QueueDelay transitDelay = new QueueDelay();
    private final QueueDelay lagDelay = new QueueDelay();
    private final DelayHistory disk = new DelayHistory(DISK_THRESHOLD_NS);
    private final DelayHistory link = new DelayHistory(QUEUE_THRESHOLD_NS);
    private final DelayHistory lag = new DelayHistory(QUEUE_THRESHOLD_NS);
    private final DelayHistory cpu = new DelayHistory(TIMER_THRESHOLD_NS);
    private final CpuContention contention = new CpuContention();
    private long lastSampleNs;
    private long windowStartNs;
    private long lagNs;
    private long delayExpiryNs;

    public SlownessDetector(RaftNode raft, RaftLog log, long tickIntervalNs, long nowNs) {
        this.raft = raft;
        this.log = log;
        this.tickIntervalNs = tickIntervalNs;
        lastSampleNs = nowNs;
        windowStartNs = nowNs;
        delayExpiryNs = nowNs;
    }

    /** Must be scheduled every {@code tickIntervalNs}. Returns whether the sample completed a window. */
    public boolean takeSample(long nowNs, long quorumDistanceNs) {
        long durableIndex = log.getDurableIndex();
        lagNs = lagDelay.measureNs(raft.getClusterCommitIndex(), Math.min(durableIndex, raft.getAppliedIndex()), nowNs);
        lag.addSample(lagNs);
        disk.addSample(diskDelay.measureNs(log.getLastIndex(), durableIndex, nowNs));
        link.addSample(Math.max(
                linkDelay.measureNs(log.getLastIndex(), raft.getMajoritySentIndex(), nowNs),
                transitDelay.measureNs(raft.getRound(), raft.getConfirmedRound(), nowNs)
                        - MAX_ROUND_TRIP_NS
                        - quorumDistanceNs));
        long latenessNs = Math.max(0, nowNs - lastSampleNs - tickIntervalNs);
        cpu.addSample(latenessNs);
        contention.addSample(latenessNs);
        if (Math.max(lagNs, latenessNs) >= QUEUE_THRESHOLD_NS) {
            delayExpiryNs = nowNs + WINDOW_COUNT * WINDOW_NS;
        }
        lastSampleNs = nowNs;
        if (nowNs - windowStartNs < WINDOW_NS) {
            return false;
        }
        windowStartNs = nowNs - (nowNs - windowStartNs) % WINDOW_NS;
        lag.closeWindow();
        disk.closeWindow();
        link.closeWindow();
        cpu.closeWindow();
        return true;
    }

    /** Returns whether any sample of the last second had a long delay. Unlike a condition, this needs no persistence. */
    public boolean hasRecentDelay() {
        return lastSampleNs - delayExpiryNs < 0;
    }

    public boolean isCpuContended() {
        return contention.isContended();
    }

    public VoterHealth getHealth() {
        return new VoterHealth(
                raft.getVoterState(),
                getSlowness(),
                lagNs / 1_000_000,
                disk.hasHeadroom() && cpu.hasHeadroom(),
                raft.isUnansweredLeader());
    }

    /** A slow CPU also delays the other measurements, and a slow disk causes lag, so the cause comes first. */
    public Condition getSlowness() {
        if (cpu.isSlow) {
            return Condition.SLOW_CPU;
        }
        if (disk.isSlow) {
            return Condition.SLOW_DISK;
        }
        if (link.isSlow) {
            return Condition.SLOW_LINK;
        }
        return lag.isSlow || lagNs >= MAX_LAG_NS ? Condition.LAGGING : Condition.HEALTHY;
    }

    /** Times one marked index after another on its way through a queue. The result is a lower bound. */
    private static final class QueueDelay {
        private long markedIndex;
        private long markedNs;
        private long waitNs;
        private long previousWaitNs;

        long measureNs(long enqueuedIndex, long completedIndex, long nowNs) {
            if (completedIndex < Math.min(markedIndex, enqueuedIndex)) {
                waitNs = nowNs - markedNs;
            } else {
                previousWaitNs = completedIndex < enqueuedIndex ? waitNs : 0;
                waitNs = 0;
                markedIndex = enqueuedIndex;
                markedNs = nowNs;
            }
            return Math.max(waitNs, previousWaitNs);
        }
    }

    /** The mean delay in each of the latest windows. */
    private static final class DelayHistory {
        private final long thresholdNs;
        private final long[] meansNs = new long[WINDOW_COUNT];
        private int windowIndex;
        private long sumNs;
        private int sampleCount;
        private boolean isSlow;

        DelayHistory(long thresholdNs) {
            this.thresholdNs = thresholdNs;
        }

        void addSample(long delayNs) {
            sumNs += delayNs;
            sampleCount++;
        }

        void closeWindow() {
            meansNs[windowIndex] = sumNs / sampleCount;
            windowIndex = (windowIndex + 1) % WINDOW_COUNT;
            sumNs = 0;
            sampleCount = 0;
            long slowCount = countWindowsFrom(thresholdNs);
            isSlow = isSlow ? slowCount > MAX_OUTLIER_WINDOWS : slowCount >= MIN_SLOW_WINDOWS;
        }

        boolean hasHeadroom() {
            return countWindowsFrom(thresholdNs / HEADROOM_FACTOR) <= MAX_OUTLIER_WINDOWS;
        }

        private long countWindowsFrom(long minMeanNs) {
            return Arrays.stream(meansNs).filter(meanNs -> meanNs >= minMeanNs).count();
        }
    }
}
