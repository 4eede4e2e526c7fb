package io.ruthven.server.sequencer.health;

/**
 * Detects that the sequencer often waits for a core. Such a machine has rare long stalls, which its short ones predict;
 * see journal/design/failover-across-machines.md.
 */
final class CpuContention {
    /** Above the rounding of a blocking loop's timer, and below a time slice of the scheduler. */
    private static final long MIN_LATENESS_NS = 2_000_000;

    /** About 10 s of samples. */
    private static final int AVERAGED_SAMPLE_COUNT = 1000;

    private static final double START_SHARE = 0.1;
    private static final double END_SHARE = 0.03;

    private double lateShare;
    private boolean isContended;

    boolean isContended() {
        return isContended;
    }

    void addSample(long timerLatenessNs) {
        lateShare += ((timerLatenessNs >= MIN_LATENESS_NS ? 1 : 0) - lateShare) / AVERAGED_SAMPLE_COUNT;
        isContended = lateShare >= (isContended ? END_SHARE : START_SHARE);
    }
}
