package io.ruthven.monitor;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes other threads' reads to the thread that owns the book. They get a tenth of its time, so limits come first. */
final class TaskQueue {
    private static final int IDLE_TIME_FACTOR = 9;

    /** Short tasks run in a row until they have taken this long. */
    private static final long MIN_TURN_NS = 2_000_000;

    private record Task(Function<BookFollower, ?> reader, CompletableFuture<Object> result) {}

    private final Map<Object, Task> tasksByKey = new LinkedHashMap<>();
    private final long maxPauseNs;
    private long nextTurnNs = System.nanoTime();

    TaskQueue(Duration maxPause) {
        maxPauseNs = maxPause.toNanos();
    }

    /** Tasks with equal keys that wait at the same time run once. */
    @SuppressWarnings("unchecked")
    synchronized <T> CompletableFuture<T> addTask(Object key, Function<BookFollower, T> reader) {
        Task task = tasksByKey.computeIfAbsent(key, unused -> new Task(reader, new CompletableFuture<>()));
        return (CompletableFuture<T>) task.result();
    }

    /** Drops a task that has not started, and fails it for all who wait. */
    synchronized void failTask(Object key, RuntimeException cause) {
        Task task = tasksByKey.remove(key);
        if (task != null) {
            task.result().completeExceptionally(cause);
        }
    }

    void runTasks(BookFollower follower) {
        long startNs = System.nanoTime();
        if (startNs - nextTurnNs < 0) {
            return;
        }
        for (Task task; System.nanoTime() - startNs < MIN_TURN_NS && (task = pollTask()) != null; ) {
            try {
                task.result().complete(task.reader().apply(follower));
            } catch (RuntimeException e) {
                task.result().completeExceptionally(e);
            }
        }
        long endNs = System.nanoTime();
        nextTurnNs = endNs + Math.min(maxPauseNs, IDLE_TIME_FACTOR * (endNs - startNs));
    }

    private synchronized @Nullable Task pollTask() {
        return tasksByKey.isEmpty()
                ? null
                : tasksByKey.remove(tasksByKey.keySet().iterator().next());
    }
}
