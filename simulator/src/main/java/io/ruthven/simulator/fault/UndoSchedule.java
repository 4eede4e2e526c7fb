package io.ruthven.simulator.fault;

import io.ruthven.simulator.platform.Scheduler;
import java.util.ArrayList;
import java.util.List;

/** The actions that end the current faults. Each runs once. */
final class UndoSchedule {
    private final Scheduler scheduler;
    private final List<Runnable> pendingUndos = new ArrayList<>();

    UndoSchedule(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void scheduleUndo(long delayNs, Runnable undo) {
        pendingUndos.add(undo);
        scheduler.scheduleEvent(delayNs, () -> {
            if (pendingUndos.remove(undo)) {
                undo.run();
            }
        });
    }

    void runPendingUndos() {
        pendingUndos.forEach(Runnable::run);
        pendingUndos.clear();
    }
}
