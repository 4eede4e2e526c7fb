package io.ruthven.shard;

import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.SliceFile;
import io.ruthven.rows.position.PagePool;
import io.ruthven.rows.slice.Slice;
import io.ruthven.rows.slice.SliceLoader;
import io.ruthven.runtime.Platform;
import io.ruthven.shard.extension.EventTask;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The row threads of one shard server, and the copies on them. Its methods run on the loop. */
final class SliceCopies {
    /** A thread and the pool of its copies. */
    private static final class RowThread {
        final Executor executor;
        final PagePool pool = new PagePool();
        int copyCount;

        /** The copies that have yet to apply a committed plan. Only the thread accesses it. */
        final Set<Copy> unfinishedCopies = new LinkedHashSet<>();

        /** Only the first is running, so a page waits for at most one block. */
        final Queue<Runnable> loads = new ArrayDeque<>();

        RowThread(Executor executor) {
            this.executor = executor;
        }

        void addLoad(Runnable load) {
            loads.add(load);
            if (loads.size() == 1) {
                executor.execute(load);
            }
        }

        void finishLoad() {
            loads.remove();
            if (!loads.isEmpty()) {
                executor.execute(loads.element());
            }
        }
    }

    /** One slice on one row thread. A reload creates another instance. */
    static final class Copy {
        final int slice;
        private final RowThread thread;

        /** The copy already has the pages up to this position. */
        volatile long basePosition;

        /** Only the row thread accesses it. Null before the load and after a failure. */
        private @Nullable Slice contents;

        private volatile long byteCount;

        private Copy(int slice, RowThread thread, long basePosition) {
            this.slice = slice;
            this.thread = thread;
            this.basePosition = basePosition;
        }

        /** Returns the memory of its rows and accounts. */
        long getByteCount() {
            return byteCount;
        }

        private void releaseContents() {
            if (contents != null) {
                contents.releasePages();
                contents = null;
            }
        }
    }

    private final List<RowThread> threads = new ArrayList<>();
    private final Executor loop;
    private final int sliceCount;
    private final DivergedCopies diverged;

    SliceCopies(Platform platform, Executor loop, int threadCount, int sliceCount, DivergedCopies diverged) {
        this.loop = loop;
        this.sliceCount = sliceCount;
        this.diverged = diverged;
        for (int index = 0; index < Math.min(threadCount, sliceCount); index++) {
            threads.add(new RowThread(platform.startWorkerPool("row-" + index, 1)));
        }
    }

    int getSliceCount() {
        return sliceCount;
    }

    /** Returns the memory of all rows. Thread-safe. */
    long getPageBytes() {
        return threads.stream()
                .mapToLong(thread -> thread.pool.getAllocatedBytes())
                .sum();
    }

    /** Returns the slice at position 0. */
    Copy createEmptyCopy(int slice) {
        Copy copy = allocateCopy(slice, 0);
        copy.thread.executor.execute(() -> copy.contents = new Slice(copy.thread.pool));
        return copy;
    }

    /** Reads the file of {@code opener} block by block, so that the other copies of the row thread continue meanwhile. */
    void loadCopy(
            long position,
            SliceFile expected,
            Supplier<SealedFile> opener,
            Consumer<Copy> onLoaded,
            Consumer<String> onDefect) {
        Copy copy = allocateCopy(expected.slice(), position);
        copy.thread.addLoad(new Runnable() {
            private @Nullable SealedFile file;
            private @Nullable SliceLoader loader;

            @Override
            public void run() {
                try {
                    if (loadBlock()) {
                        copy.thread.executor.execute(this);
                        return;
                    }
                    loop.execute(() -> onLoaded.accept(copy));
                } catch (IOException | UncheckedIOException | CorruptFileException | MalformedDataException e) {
                    loop.execute(() -> {
                        discardCopy(copy);
                        onDefect.accept(String.valueOf(e.getMessage()));
                    });
                }
                loop.execute(copy.thread::finishLoad);
                if (file != null) {
                    file.close();
                }
            }

            private boolean loadBlock() throws IOException {
                if (loader == null) {
                    file = opener.get();
                    copy.contents = new Slice(copy.thread.pool);
                    loader = new SliceLoader(file.openStream(IoPacer.UNPACED), copy.contents, expected.summary());
                }
                copy.byteCount = Objects.requireNonNull(copy.contents).getByteCount();
                return loader.loadBlock();
            }
        });
    }

    /**
     * Runs {@code loader} once on each row thread, for those of {@code slices} that the thread gets. {@code onLoaded} receives
     * the copies whose slices it has returned.
     */
    void loadCopies(
            long position,
            List<Integer> slices,
            BiFunction<List<Integer>, PagePool, Map<Integer, Slice>> loader,
            Consumer<List<Copy>> onLoaded) {
        List<Copy> copies =
                slices.stream().map(slice -> allocateCopy(slice, position)).toList();
        Set<Copy> failed = ConcurrentHashMap.newKeySet();
        AtomicInteger remainingThreadCount = new AtomicInteger(threads.size());
        for (RowThread thread : threads) {
            List<Copy> own =
                    copies.stream().filter(copy -> copy.thread.equals(thread)).toList();
            thread.executor.execute(() -> {
                Map<Integer, Slice> loaded = own.isEmpty()
                        ? Map.of()
                        : loader.apply(own.stream().map(copy -> copy.slice).toList(), thread.pool);
                for (Copy copy : own) {
                    copy.contents = loaded.get(copy.slice);
                    if (copy.contents == null) {
                        failed.add(copy);
                    } else {
                        copy.byteCount = copy.contents.getByteCount();
                    }
                }
                if (remainingThreadCount.decrementAndGet() == 0) {
                    loop.execute(() -> {
                        copies.stream().filter(failed::contains).forEach(this::discardCopy);
                        onLoaded.accept(copies.stream()
                                .filter(copy -> !failed.contains(copy))
                                .toList());
                    });
                }
            });
        }
    }

    /** Frees the memory of {@code copy} after the pages that are dispatched. */
    void discardCopy(Copy copy) {
        copy.thread.copyCount--;
        copy.thread.executor.execute(copy::releaseContents);
    }

    /**
     * Applies the changes of {@code page}, compares each copy with the voters' digest at a marker, and lets {@code tasks}
     * visit the intact ones. Then it calls {@code onApplied} on the loop, in the order of the pages.
     *
     * @param copies by slice; the map never changes
     */
    void applyPage(Map<Integer, Copy> copies, FeedPage page, List<EventTask> tasks, Runnable onApplied) {
        AtomicInteger remainingThreadCount = new AtomicInteger(threads.size());
        for (RowThread thread : threads) {
            thread.executor.execute(() -> {
                for (FeedPage.Section section : page.sections()) {
                    accessCopy(thread, copies.get(section.slice()), page, section::decodeChanges);
                }
                FeedEvent event = page.event();
                if (event != null && (event.isMarker() || !tasks.isEmpty())) {
                    copies.values()
                            .forEach(copy -> accessCopy(
                                    thread, copy, page, contents -> passEvent(copy.slice, contents, event, tasks)));
                }
                if (remainingThreadCount.decrementAndGet() == 0) {
                    loop.execute(onApplied);
                }
            });
        }
    }

    /** Runs {@code reader} on the row thread after all dispatched pages, or else {@code onMissing}. */
    void readCopy(Copy copy, Consumer<Slice> reader, Runnable onMissing) {
        copy.thread.executor.execute(() -> {
            if (copy.contents == null) {
                onMissing.run();
            } else {
                reader.accept(copy.contents);
            }
        });
    }

    private Copy allocateCopy(int slice, long basePosition) {
        RowThread thread = Collections.min(threads, Comparator.comparingInt(candidate -> candidate.copyCount));
        thread.copyCount++;
        return new Copy(slice, thread, basePosition);
    }

    private void passEvent(int slice, Slice contents, FeedEvent event, List<EventTask> tasks) {
        if (event.isSliceCheckpoint()) {
            contents.discardStagedChanges();
        }
        if (event.isMarker()) {
            long expected = RowDigest.sumBuckets(event.bucketDigests(), slice, sliceCount);
            long actual = contents.getSummary().rowDigest();
            if (actual != expected) {
                throw new IllegalStateException("its row digest is " + actual + ", and the voters' is " + expected);
            }
        }
        if (diverged.findDescription(slice) == null) {
            tasks.forEach(task -> task.visitCopy(slice, contents));
        }
    }

    /** Does nothing unless {@code copy} is intact, belongs to {@code thread} and lacks {@code page}. Discards a copy that fails. */
    @SuppressWarnings("ReferenceEquality")
    private void accessCopy(RowThread thread, @Nullable Copy copy, FeedPage page, Consumer<Slice> action) {
        if (copy == null || copy.thread != thread || copy.contents == null || page.position() <= copy.basePosition) {
            return;
        }
        try {
            action.accept(copy.contents);
            copy.byteCount = copy.contents.getByteCount();
            if (copy.contents.hasCommittedBucket()
                    && thread.unfinishedCopies.add(copy)
                    && thread.unfinishedCopies.size() == 1) {
                thread.executor.execute(() -> finishPlans(thread));
            }
        } catch (IllegalStateException | MalformedDataException e) {
            copy.releaseContents();
            diverged.addCopy(copy.slice, page.position(), String.valueOf(e.getMessage()));
        }
    }

    /** Applies one bucket per task, so that pages and reads run in between. */
    private static void finishPlans(RowThread thread) {
        Copy copy = thread.unfinishedCopies.iterator().next();
        if (copy.contents != null && copy.contents.hasCommittedBucket()) {
            copy.contents.applyCommittedBucket();
        } else {
            thread.unfinishedCopies.remove(copy);
        }
        if (!thread.unfinishedCopies.isEmpty()) {
            thread.executor.execute(() -> finishPlans(thread));
        }
    }
}
