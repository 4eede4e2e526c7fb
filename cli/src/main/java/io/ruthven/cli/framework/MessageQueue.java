package io.ruthven.cli.framework;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Prints messages on a thread of their own, so that a stalled reader delays no fill or cut. Thread-safe. */
final class MessageQueue {
    /** Further messages are only counted. */
    static final int CAPACITY = 1 << 16;

    private final Consumer<String> printer;
    private final Queue<String> messages = new ArrayDeque<>();
    private long droppedCount;

    /** Null while no thread is printing. */
    private @Nullable CompletableFuture<Void> printing;

    MessageQueue(Consumer<String> printer) {
        this.printer = printer;
    }

    synchronized void addMessage(String message) {
        if (messages.size() < CAPACITY) {
            messages.add(message);
        } else {
            droppedCount++;
        }
        if (printing == null) {
            printing = CompletableFuture.runAsync(this::printMessages, task -> new Thread(task, "messages").start());
        }
    }

    /** Returns a future that completes once every message so far is printed. */
    synchronized CompletableFuture<Void> flush() {
        return printing == null ? CompletableFuture.allOf() : printing.copy();
    }

    private void printMessages() {
        for (String message = takeMessage(); message != null; message = takeMessage()) {
            printer.accept(message);
        }
    }

    private synchronized @Nullable String takeMessage() {
        if (messages.isEmpty() && droppedCount > 0) {
            messages.add(droppedCount + " messages were dropped while standard error was blocked");
            droppedCount = 0;
        }
        if (messages.isEmpty()) {
            printing = null;
        }
        return messages.poll();
    }
}
