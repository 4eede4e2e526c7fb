package io.ruthven.runtime.nio;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * An unbounded queue for many producers and one consumer. It links arrays, so a task costs 4 bytes of garbage where a
 * node of {@link java.util.concurrent.ConcurrentLinkedQueue} costs 24.
 */
final class TaskQueue {
    private static final int CHUNK_LENGTH = 1024;

    private static final class Chunk {
        final AtomicReferenceArray<@Nullable Runnable> tasks = new AtomicReferenceArray<>(CHUNK_LENGTH);
        final AtomicInteger claimedCount = new AtomicInteger();
        final AtomicReference<@Nullable Chunk> next = new AtomicReference<>();
    }

    private Chunk head = new Chunk();
    private int headIndex;
    private final AtomicReference<Chunk> tail = new AtomicReference<>(head);

    /** Thread-safe. */
    void addTask(Runnable task) {
        while (true) {
            Chunk chunk = Objects.requireNonNull(tail.get());
            int index = chunk.claimedCount.getAndIncrement();
            if (index < CHUNK_LENGTH) {
                chunk.tasks.set(index, task);
                return;
            }
            chunk.next.compareAndSet(null, new Chunk());
            tail.compareAndSet(chunk, Objects.requireNonNull(chunk.next.get()));
        }
    }

    boolean isEmpty() {
        return peekTask() == null;
    }

    /** Runs tasks that were added before the call, and returns whether there was any. */
    boolean runTasks() {
        if (isEmpty()) {
            return false;
        }
        for (int count = Math.min(head.claimedCount.get(), CHUNK_LENGTH) - headIndex; count > 0; count--) {
            Runnable task = peekTask();
            if (task == null) {
                break;
            }
            head.tasks.setPlain(headIndex++, null);
            task.run();
        }
        return true;
    }

    /** Also returns null while the producer of the next task has claimed its slot but not yet written it. */
    private @Nullable Runnable peekTask() {
        if (headIndex == CHUNK_LENGTH) {
            Chunk next = head.next.get();
            if (next == null) {
                return null;
            }
            // A dead chunk in the old generation would keep all later ones alive. No producer may follow the self-link.
            tail.compareAndSet(head, next);
            head.next.set(head);
            head = next;
            headIndex = 0;
        }
        return head.tasks.get(headIndex);
    }
}
