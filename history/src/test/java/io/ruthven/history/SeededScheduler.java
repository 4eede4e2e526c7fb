package io.ruthven.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;

/** Interleaves the tasks of single-threaded executors on the calling thread, in an order that a seed determines. */
public final class SeededScheduler {
    private final List<Queue<Runnable>> queues = new ArrayList<>();
    private final SplittableRandom random;

    public SeededScheduler(long seed) {
        random = new SplittableRandom(seed);
    }

    public Executor createExecutor() {
        Queue<Runnable> queue = new ArrayDeque<>();
        queues.add(queue);
        return queue::add;
    }

    public void runTasks(int maxTaskCount) {
        for (int i = 0; i < maxTaskCount; i++) {
            List<Queue<Runnable>> ready =
                    queues.stream().filter(queue -> !queue.isEmpty()).toList();
            if (ready.isEmpty()) {
                return;
            }
            ready.get(random.nextInt(ready.size())).remove().run();
        }
    }

    public void runUntilIdle() {
        runTasks(Integer.MAX_VALUE);
    }
}
