package io.ruthven.simulator.platform;

/** An event loop or worker pool. It runs atomic steps after random delays, unless it is stalled or its process stopped. */
public abstract sealed class SimulatedThread permits SimulatedEventLoop, SimulatedWorkerPool {
    final SimulatedProcess process;
    final Scheduler scheduler;

    private final String name;
    private final Runnable stepEvent = this::onStepDue;
    private long stalledUntilNs;
    private long stepDurationNs;

    SimulatedThread(SimulatedProcess process, String name) {
        this.process = process;
        this.scheduler = process.scheduler;
        this.name = name;
    }

    public String getName() {
        return name;
    }

    /** Runs nothing for {@code durationNs}, like a thread that is descheduled or blocked in a system call. */
    public void stallFor(long durationNs) {
        stalledUntilNs = Math.max(stalledUntilNs, scheduler.getNowNs() + durationNs);
    }

    /** Makes each step wait {@code durationNs} after the previous one. */
    void throttleSteps(long durationNs) {
        stepDurationNs = durationNs;
    }

    abstract void runStep();

    void scheduleStep(long delayNs) {
        scheduler.scheduleEvent(delayNs, stepEvent);
    }

    private void onStepDue() {
        if (!process.isRunning()) {
            return;
        }
        if (process.isPaused()) {
            process.deferUntilResumed(stepEvent);
        } else if (scheduler.getNowNs() < stalledUntilNs) {
            scheduleStep(stalledUntilNs - scheduler.getNowNs());
        } else {
            scheduler.setCurrentHost(process.host);
            try {
                stallFor(stepDurationNs);
                runStep();
            } catch (RuntimeException failure) {
                process.terminateWithFailure(failure);
            }
        }
    }
}
