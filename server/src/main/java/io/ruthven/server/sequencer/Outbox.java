package io.ruthven.server.sequencer;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Collects one thread's tasks for another thread, so that a batch costs one queue operation and one wake-up. */
public final class Outbox implements Executor {
    private final Executor target;
    private List<Runnable> tasks = new ArrayList<>();

    public Outbox(Executor target) {
        this.target = target;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    public void flush() {
        if (!tasks.isEmpty()) {
            List<Runnable> batch = tasks;
            tasks = new ArrayList<>(batch.size());
            target.execute(() -> batch.forEach(Runnable::run));
        }
    }
}
