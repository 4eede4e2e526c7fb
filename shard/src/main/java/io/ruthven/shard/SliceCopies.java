package io.ruthven.shard;

import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.position.PagePool;
import io.ruthven.rows.slice.Slice;
import io.ruthven.rows.slice.SliceSnapshot;
import io.ruthven.runtime.Platform;
import io.ruthven.shard.extension.EventTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The copies of one shard server, divided among its row threads. */
final class SliceCopies {
    /** A thread and, by slice, the copies that only it may access. They share {@code pool}. */
    private record RowThread(
            Executor executor, PagePool pool, @Nullable Slice[] copies) {}

    private final List<RowThread> threads = new ArrayList<>();
    private final Executor loop;
    private final int sliceCount;
    private final DivergedCopies diverged;
    private final List<Integer> slices;
    private Watermark dispatched = Watermark.NONE;

    SliceCopies(
            Platform platform, Executor loop, int threadCount, SliceAssignment assignment, DivergedCopies diverged) {
        this.loop = loop;
        this.sliceCount = assignment.sliceCount();
        this.diverged = diverged;
        slices = assignment.slices();
        for (int index = 0; index < Math.min(threadCount, slices.size()); index++) {
            threads.add(
                    new RowThread(platform.startWorkerPool("row-" + index, 1), new PagePool(), new Slice[sliceCount]));
        }
        for (int index = 0; index < slices.size(); index++) {
            RowThread thread = threads.get(index % threads.size());
            thread.copies[slices.get(index)] = new Slice(thread.pool);
        }
    }

    /** Returns the memory of all rows. Thread-safe. */
    long getPageBytes() {
        return threads.stream()
                .mapToLong(thread -> thread.pool.getAllocatedBytes())
                .sum();
    }

    /**
     * Applies the changes of {@code page} and, at a marker, compares each copy with the voters' digest. Then it calls
     * {@code onApplied} on the loop, in the order of the pages.
     *
     * @param onApplied receives by slice the snapshots of the intact copies if {@code takesSnapshots}, and otherwise none
     */
    void applyPage(
            FeedPage page,
            boolean takesSnapshots,
            List<EventTask> tasks,
            Consumer<Map<Integer, SliceSnapshot>> onApplied) {
        dispatched = new Watermark(page.position(), page.term());
        Map<Integer, SliceSnapshot> snapshots = new ConcurrentSkipListMap<>();
        AtomicInteger remainingThreadCount = new AtomicInteger(threads.size());
        for (RowThread thread : threads) {
            thread.executor.execute(() -> {
                for (FeedPage.Section section : page.sections()) {
                    accessCopy(thread, section.slice(), page, section::decodeChanges);
                }
                if (page.event() != null && page.event().isMarker()) {
                    passMarker(thread, page, page.event().bucketDigests(), takesSnapshots ? snapshots : null);
                }
                for (EventTask task : tasks) {
                    for (int index = 0; index < sliceCount; index++) {
                        int slice = index;
                        if (diverged.findDescription(slice) == null) {
                            accessCopy(thread, slice, page, copy -> task.visitCopy(slice, copy));
                        }
                    }
                }
                if (remainingThreadCount.decrementAndGet() == 0) {
                    loop.execute(() -> onApplied.accept(snapshots));
                }
            });
        }
    }

    /** Runs {@code reader} on the row thread of {@code slice} after all dispatched pages, or else {@code onMissing}. */
    void readCopy(int slice, BiConsumer<Watermark, Slice> reader, Runnable onMissing) {
        Watermark watermark = dispatched;
        RowThread thread = threads.get(slices.indexOf(slice) % threads.size());
        thread.executor.execute(() -> {
            Slice copy = thread.copies[slice];
            if (copy == null) {
                onMissing.run();
            } else {
                reader.accept(watermark, copy);
            }
        });
    }

    private void passMarker(
            RowThread thread, FeedPage page, long[] bucketDigests, @Nullable Map<Integer, SliceSnapshot> snapshots) {
        for (int index = 0; index < sliceCount; index++) {
            int slice = index;
            accessCopy(thread, slice, page, copy -> {
                long expected = RowDigest.sumBuckets(bucketDigests, slice, sliceCount);
                long actual = copy.getSummary().rowDigest();
                if (actual != expected) {
                    throw new IllegalStateException("its row digest is " + actual + ", and the voters' is " + expected);
                }
                if (snapshots != null) {
                    snapshots.put(slice, copy.takeSnapshot());
                }
            });
        }
    }

    /** Does nothing unless {@code thread} has an intact copy of {@code slice}, and discards a copy that fails. */
    private void accessCopy(RowThread thread, int slice, FeedPage page, Consumer<Slice> action) {
        Slice copy = thread.copies[slice];
        if (copy == null) {
            return;
        }
        try {
            action.accept(copy);
        } catch (IllegalStateException | MalformedDataException e) {
            thread.copies[slice] = null;
            diverged.addCopy(slice, page.position(), String.valueOf(e.getMessage()));
        }
    }
}
