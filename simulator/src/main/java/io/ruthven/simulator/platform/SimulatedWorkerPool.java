package io.ruthven.simulator.platform;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Starts tasks in submission order. A task takes effect at its end, so tasks of several threads overtake each other. */
final class SimulatedWorkerPool extends SimulatedThread implements Executor {
    private final int threadCount;
    private final long typicalTaskNs;
    private final List<Runnable> tasks = new ArrayList<>();

    SimulatedWorkerPool(SimulatedProcess process, String name, int threadCount, int durationDivisor) {
        super(process, name);
        this.threadCount = threadCount;
        typicalTaskNs = (20_000L << scheduler.getRandom().nextInt(7)) / durationDivisor;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (tasks.size() <= threadCount) {
            scheduleStep(scheduler.drawDelayNs(typicalTaskNs));
        }
    }

    @Override
    void runStep() {
        Runnable task = tasks.remove(scheduler.getRandom().nextInt(Math.min(threadCount, tasks.size())));
        if (tasks.size() >= threadCount) {
            scheduleStep(scheduler.drawDelayNs(typicalTaskNs));
        }
        task.run();
    }
}
