package io.ruthven.client;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.wire.Request;
import io.ruthven.runtime.nio.NioPlatform;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** The bounded, thread-safe hand-off of commands to the event loop. A command counts until it has its result. */
final class CommandQueue {
    private static final int MAX_PENDING_BYTES = 64 << 20;
    private static final int MAX_POOLED_BATCHES = 64;

    private final int maxPendingCommands;
    private final Executor loop;
    private final Runnable onSendable;
    private final ArrayDeque<Runnable> capacityCallbacks = new ArrayDeque<>();
    private final ArrayDeque<CommandBatch> batches = new ArrayDeque<>();
    private final ArrayDeque<CommandBatch> pool = new ArrayDeque<>();
    private final ByteReader reader = new ByteReader(new byte[0]);
    private int pendingCommands;
    private int pendingBytes;
    private int queuedCount;
    private long submittedCount;
    private long completedCount;
    private int waiterCount;
    private boolean isClosed;

    /** {@code onSendable} runs when the queue gets its first command, and when its frame stops being small. */
    CommandQueue(int maxPendingCommands, Executor loop, Runnable onSendable) {
        this.loop = loop;
        this.maxPendingCommands = maxPendingCommands;
        this.onSendable = onSendable;
    }

    synchronized boolean offerCommand(byte[] command, int offset, int length, long token, ResultListener listener) {
        checkFraming(command, offset, length);
        if (isClosed) {
            throw new IllegalStateException("the client is closed");
        }
        if (isFull()) {
            return false;
        }
        CommandBatch batch = batches.peekLast();
        boolean wasEmpty = batch == null;
        boolean wasSmall = hasSmallFrame();
        if (batch == null || !batch.hasCapacityFor(1, length)) {
            batch = pool.isEmpty() ? new CommandBatch() : pool.removeLast();
            batch.setFirstSequence(submittedCount);
            batches.add(batch);
        }
        batch.addCommand(command, offset, length, token, listener);
        submittedCount++;
        pendingCommands++;
        pendingBytes += length;
        queuedCount++;
        if (wasEmpty || (wasSmall && !hasSmallFrame())) {
            onSendable.run();
        }
        return true;
    }

    synchronized void awaitCapacity() {
        waitUntil(() -> !isFull() || isClosed);
    }

    /** Waits until the listener of each command that was submitted before this call has returned. */
    synchronized void awaitResults() {
        long requiredCount = submittedCount;
        waitUntil(() -> completedCount >= requiredCount);
    }

    synchronized void addCapacityCallback(Runnable callback) {
        capacityCallbacks.add(() -> {
            try {
                callback.run();
            } catch (Throwable e) {
                NioPlatform.reportUncaught(e);
            }
        });
        dispatchCapacityCallbacks();
    }

    private void dispatchCapacityCallbacks() {
        while (!capacityCallbacks.isEmpty() && !isFull() && !isClosed) {
            loop.execute(capacityCallbacks.remove());
        }
    }

    /** The wait is bounded by the client's timeout, so an interrupt is left for the caller to see afterwards. */
    private synchronized void waitUntil(BooleanSupplier condition) {
        boolean isInterrupted = false;
        waiterCount++;
        while (!condition.getAsBoolean()) {
            try {
                wait();
            } catch (InterruptedException e) {
                isInterrupted = true;
            }
        }
        waiterCount--;
        if (isInterrupted) {
            Thread.currentThread().interrupt();
        }
    }

    synchronized int getPendingCommandCount() {
        return pendingCommands;
    }

    /** Returns whether the queue has a few commands, to which more could be added. */
    synchronized boolean hasSmallFrame() {
        return queuedCount > 0 && queuedCount < FramePacer.FULL_FRAME_COMMAND_COUNT && !isFull();
    }

    synchronized void drainBatches(Collection<CommandBatch> target, long nowNs) {
        queuedCount = 0;
        for (CommandBatch batch = batches.poll(); batch != null; batch = batches.poll()) {
            batch.markSealed(nowNs);
            target.add(batch);
        }
    }

    synchronized void releaseCapacity(CommandBatch batch) {
        pendingCommands -= batch.getCommandCount();
        pendingBytes -= batch.getByteCount();
        dispatchCapacityCallbacks();
        if (waiterCount > 0) {
            notifyAll();
        }
    }

    /** Records that the listeners of {@code batch} have returned. */
    synchronized void completeBatch(CommandBatch batch, boolean mayReuse) {
        completedCount += batch.getCommandCount();
        if (waiterCount > 0) {
            notifyAll();
        }
        if (mayReuse && pool.size() < MAX_POOLED_BATCHES) {
            batch.clear();
            pool.add(batch);
        }
    }

    synchronized void close() {
        isClosed = true;
        notifyAll();
    }

    private boolean isFull() {
        return pendingCommands >= maxPendingCommands || pendingBytes >= MAX_PENDING_BYTES;
    }

    /** A wrong length prefix would misalign the commands that follow, and so their results. */
    private void checkFraming(byte[] command, int offset, int length) {
        reader.wrap(command, offset, length);
        if (reader.readVarLong() != reader.getRemaining() || length > Request.Submit.MAX_COMMAND_BYTES) {
            throw new IllegalArgumentException("expected one length-prefixed command of at most "
                    + Request.Submit.MAX_COMMAND_BYTES + " bytes; length is " + length);
        }
    }
}
