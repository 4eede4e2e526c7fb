package io.ruthven.server.process;

/**
 * Decides when the sequencer has a CPU of its own: while it is busy, on a machine whose main user is this process.
 * Other processes do not respect the reservation, and a pinned thread cannot evade them.
 */
final class CpuReservationPolicy {
    private static final double MIN_BUSY_SHARE = 0.5;
    private static final double MIN_WAIT_SHARE = 0.05;
    private static final long RELEASE_DELAY_NS = 10_000_000_000L;

    /**
     * Cumulative times.
     *
     * @param waitNs for how long the sequencer was runnable without a CPU
     * @param processTicks the CPU time of this process
     * @param machineTicks the CPU time of all processes, on the CPUs that this one may use
     */
    record Sample(long timeNs, long runNs, long waitNs, long processTicks, long machineTicks) {}

    private Sample previous;
    private boolean isReserved;
    private long lastEligibleNs;

    CpuReservationPolicy(Sample first) {
        previous = first;
    }

    boolean shouldReserve(Sample sample) {
        double intervalNs = (double) (sample.timeNs - previous.timeNs);
        double waitShare = (double) (sample.waitNs - previous.waitNs) / intervalNs;
        boolean isBusy = waitShare + (double) (sample.runNs - previous.runNs) / intervalNs >= MIN_BUSY_SHARE;
        boolean isMainUser =
                2 * (sample.processTicks - previous.processTicks) > sample.machineTicks - previous.machineTicks;
        previous = sample;
        if (isBusy && isMainUser) {
            lastEligibleNs = sample.timeNs;
            isReserved |= waitShare >= MIN_WAIT_SHARE;
        } else {
            isReserved &= sample.timeNs - lastEligibleNs < RELEASE_DELAY_NS;
        }
        return isReserved;
    }
}
