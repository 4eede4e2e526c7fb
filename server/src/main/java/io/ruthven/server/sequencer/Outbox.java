package io.ruthven.server.sequencer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Collects one thread's tasks for another thread, so that a batch costs one queue operation and one wake-up. */
public final class Outbox implements Executor {
    private static final int MAX_RETAINED_BATCH_COUNT = 64;

    private final Executor target;

    /** In the order in which the target runs them, so the first is the next that can be reused. */
    private final ArrayDeque<TaskBatch> flushedBatches = new ArrayDeque<>();

    private TaskBatch open = new TaskBatch();

    public Outbox(Executor target) {
        this.target = target;
    }

    @Override
    public void execute(Runnable task) {
        open.tasks.add(task);
    }

    public void flush() {
        if (open.tasks.isEmpty()) {
            return;
        }
        open.isPending = true;
        target.execute(open);
        if (flushedBatches.size() < MAX_RETAINED_BATCH_COUNT) {
            flushedBatches.add(open);
        }
        open = flushedBatches.element().isPending ? new TaskBatch() : flushedBatches.remove();
    }

    private static final class TaskBatch implements Runnable {
        final List<Runnable> tasks = new ArrayList<>();
        volatile boolean isPending;

        @Override
        public void run() {
            tasks.forEach(Runnable::run);
            tasks.clear();
            isPending = false;
        }
    }
}
