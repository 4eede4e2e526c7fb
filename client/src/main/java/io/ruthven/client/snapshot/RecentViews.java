package io.ruthven.client.snapshot;

import io.ruthven.protocol.command.CreateCut;
import io.ruthven.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Internal: the views of a book at its newest cuts, and the requests that wait for one. Thread-safe. It completes futures
 * outside its lock.
 */
public final class RecentViews {
    private static final long VIEW_LIFETIME_NS = TimeUnit.SECONDS.toNanos(2);

    /** Each view may hold a copy of every page. */
    private static final int MAX_VIEW_COUNT = 4;

    /** A book that has not reached a cut this long after its commit downloads it. Changing the feed's source takes 100 ms. */
    private static final long CATCH_UP_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Entry(CreateCut command, BookView view) {}

    private record CommandWaiter(CreateCut command, CompletableFuture<Long> position) {}

    private record ViewWaiter(long position, CompletableFuture<Optional<BookView>> view) {}

    private final EventLoop loop;
    private final NavigableMap<Long, Entry> entries = new TreeMap<>();
    private final List<CommandWaiter> commandWaiters = new ArrayList<>();
    private final List<ViewWaiter> viewWaiters = new ArrayList<>();
    private long passedPosition;

    public RecentViews(EventLoop loop) {
        this.loop = loop;
    }

    /** Takes over the reference to {@code view}, which is at the cut of {@code command}. */
    public void addView(CreateCut command, BookView view) {
        long position = view.getWatermark().position();
        List<CommandWaiter> matching;
        synchronized (this) {
            removeView(position);
            entries.put(position, new Entry(command, view));
            if (entries.size() > MAX_VIEW_COUNT) {
                removeView(entries.firstKey());
            }
            matching = commandWaiters.stream()
                    .filter(waiter -> waiter.command.equals(command))
                    .toList();
        }
        matching.forEach(waiter -> waiter.position.complete(position));
        scheduleTask(VIEW_LIFETIME_NS, () -> removeView(position));
    }

    /** Records that no further view will be added up to {@code position}, and answers the requests that wait for one. */
    public void setPassedPosition(long position) {
        List<ViewWaiter> due;
        synchronized (this) {
            passedPosition = position;
            due = viewWaiters.isEmpty()
                    ? List.of()
                    : viewWaiters.stream()
                            .filter(waiter -> waiter.position <= position)
                            .toList();
        }
        due.forEach(this::answerWaiter);
    }

    /** Releases all views. Snapshots keep theirs. */
    public synchronized void removeViews() {
        List.copyOf(entries.keySet()).forEach(this::removeView);
    }

    /**
     * Yields the position of the cut of {@code command}, from the feed or from {@code submitter}, whichever is first. A
     * book that has already seen another worker's equal command submits none.
     */
    CompletableFuture<Long> findPosition(CreateCut command, Supplier<CompletableFuture<Long>> submitter) {
        CommandWaiter waiter = new CommandWaiter(command, new CompletableFuture<>());
        synchronized (this) {
            for (Entry entry : entries.values()) {
                if (entry.command.equals(command)) {
                    return CompletableFuture.completedFuture(
                            entry.view.getWatermark().position());
                }
            }
            commandWaiters.add(waiter);
        }
        var unused = submitter.get().whenComplete((position, failure) -> {
            synchronized (this) {
                commandWaiters.remove(waiter);
            }
            if (failure == null) {
                waiter.position.complete(position);
            } else {
                waiter.position.completeExceptionally(failure);
            }
        });
        return waiter.position;
    }

    /** Yields a reference to the view at {@code position}, or nothing if that has expired or the book is too far behind. */
    CompletableFuture<Optional<BookView>> awaitView(long position) {
        ViewWaiter waiter = new ViewWaiter(position, new CompletableFuture<>());
        synchronized (this) {
            if (position <= passedPosition || entries.containsKey(position)) {
                return CompletableFuture.completedFuture(retainView(position));
            }
            viewWaiters.add(waiter);
        }
        scheduleTask(CATCH_UP_TIMEOUT_NS, () -> answerWaiter(waiter));
        return waiter.view;
    }

    private void answerWaiter(ViewWaiter waiter) {
        Optional<BookView> view;
        synchronized (this) {
            if (!viewWaiters.remove(waiter)) {
                return;
            }
            view = retainView(waiter.position);
        }
        waiter.view.complete(view);
    }

    private Optional<BookView> retainView(long position) {
        return Optional.ofNullable(entries.get(position)).map(entry -> entry.view.retain());
    }

    private synchronized void removeView(long position) {
        Entry entry = entries.remove(position);
        if (entry != null) {
            entry.view.release();
        }
    }

    private void scheduleTask(long delayNs, Runnable task) {
        loop.execute(() -> loop.schedule(delayNs, task));
    }
}
