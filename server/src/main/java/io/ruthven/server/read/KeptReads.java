package io.ruthven.server.read;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.wire.CheckedAnswers;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadKey;
import io.ruthven.protocol.wire.ReadPage;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.Clock;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The paged reads of one server, within its {@link ReadLimits}. No method blocks; workers encode the pages. Thread-safe. */
public final class KeptReads {
    /** A client holds two pages of every slice. */
    private static final int ALL_SLICES_PAGE_BYTES = 4 << 20;

    private static final int MAX_PAGE_BYTES = 128 << 10;

    /** What a slice counts against the limit, beyond its entries. */
    private static final int SLICE_OVERHEAD_BYTES = 512;

    private final String serverName;
    private final ReadLimits limits;
    private final Executor workers;
    private final Clock clock;
    private final AtomicLong keptBytes = new AtomicLong();

    /** Guarded by this. */
    private final Map<ReadKey, KeptRead> reads = new LinkedHashMap<>();

    public KeptReads(String serverName, ReadLimits limits, Executor workers, Clock clock) {
        this.serverName = serverName;
        this.limits = limits;
        this.workers = workers;
        this.clock = clock;
    }

    /** Starts to encode {@code sources}, which are some of {@code sliceCount}. {@code onEncoded} runs once all are closed. */
    public synchronized void addRead(
            ReadKey key, Watermark watermark, int sliceCount, Collection<SliceSource> sources, Runnable onEncoded) {
        if (sources.isEmpty()) {
            onEncoded.run();
            return;
        }
        KeptRead read = new KeptRead(key, watermark, sliceCount, sources, onEncoded);
        KeptRead replaced = reads.put(key, read);
        if (replaced != null) {
            replaced.close();
        }
        read.encodeAhead();
    }

    public void answerPages(Query.ReadPages query, Responder responder) {
        KeptRead read = findRead(query.key());
        if (read == null) {
            failAsMissing(query, responder);
            return;
        }
        read.lastRequestNs = clock.getMonotonicNs();
        if (query.releasesRead()) {
            removeRead(read);
        }
        if (query.slices().isEmpty()) {
            responder.respond(CheckedAnswers.createAnswer(read.watermark, new ByteWriter().writeVarLong(0)));
        } else {
            workers.execute(() -> read.sendPages(query, responder));
        }
    }

    /** Must be called every few tens of milliseconds, unless it has returned false and no read has been added since. */
    public synchronized boolean handleTimeouts(long nowNs) {
        if (reads.isEmpty()) {
            return false;
        }
        for (KeptRead read : List.copyOf(reads.values())) {
            if (nowNs - read.lastRequestNs > limits.idleTimeoutNs()) {
                removeRead(read);
            } else if (read.openSourceCount.get() > 0) {
                read.encodeAhead();
            }
        }
        return true;
    }

    public long getKeptBytes() {
        return keptBytes.get();
    }

    private synchronized @Nullable KeptRead findRead(ReadKey key) {
        return reads.get(key);
    }

    private synchronized void removeRead(KeptRead read) {
        if (reads.remove(read.key, read)) {
            read.close();
        }
    }

    private void failAsMissing(Query.ReadPages query, Responder responder) {
        responder.fail(
                ErrorCode.NOT_FOUND,
                serverName + " does not keep page " + query.pageIndex() + " of the read at position "
                        + query.key().position() + ": it has restarted, the read was idle for "
                        + limits.idleTimeoutNs() / 1_000_000 + " ms, or reads exceeded the limit of "
                        + limits.maxKeptBytes() + " bytes; take a cut for an answer of that size");
    }

    private record SliceTask(KeptSlice slice, AtomicBoolean isScheduled) {}

    private final class KeptRead {
        final ReadKey key;
        final Watermark watermark;
        final Map<Integer, SliceTask> tasks = new TreeMap<>();
        final AtomicInteger openSourceCount;
        volatile long lastRequestNs = clock.getMonotonicNs();
        volatile boolean isClosed;

        KeptRead(
                ReadKey key, Watermark watermark, int sliceCount, Collection<SliceSource> sources, Runnable onEncoded) {
            this.key = key;
            this.watermark = watermark;
            AtomicInteger remainingCount = new AtomicInteger(sources.size());
            openSourceCount = remainingCount;
            int pageBytes = Math.min(MAX_PAGE_BYTES, ALL_SLICES_PAGE_BYTES / sliceCount);
            for (SliceSource source : sources) {
                KeptSlice slice = new KeptSlice(source, pageBytes, keptBytes::addAndGet, () -> {
                    if (remainingCount.decrementAndGet() == 0) {
                        onEncoded.run();
                    }
                });
                tasks.put(source.slice(), new SliceTask(slice, new AtomicBoolean()));
            }
            keptBytes.addAndGet((long) tasks.size() * SLICE_OVERHEAD_BYTES);
        }

        void encodeAhead() {
            tasks.values().forEach(this::schedulePage);
        }

        /** Each task encodes one page, so that a long answer does not delay the others. */
        void schedulePage(SliceTask task) {
            if (!isClosed
                    && task.slice.needsPage(limits.readAheadBytes() / tasks.size(), limits.maxCopiedBytes())
                    && task.isScheduled.compareAndSet(false, true)) {
                workers.execute(() -> {
                    if (!isClosed && task.slice.encodePage() && keptBytes.get() > limits.maxKeptBytes()) {
                        removeRead(this);
                    }
                    task.isScheduled.set(false);
                    schedulePage(task);
                });
            }
        }

        void sendPages(Query.ReadPages query, Responder responder) {
            ByteWriter answer = new ByteWriter().writeVarLong(query.slices().size());
            for (int slice : query.slices()) {
                SliceTask task = tasks.get(slice);
                ReadPage page = task == null ? null : task.slice.findPage(query.pageIndex());
                if (task == null || page == null) {
                    failAsMissing(query, responder);
                    return;
                }
                page.encode(answer);
                schedulePage(task);
            }
            responder.respond(CheckedAnswers.createAnswer(watermark, answer));
        }

        void close() {
            isClosed = true;
            keptBytes.addAndGet(-(long) tasks.size() * SLICE_OVERHEAD_BYTES);
            workers.execute(() -> tasks.values().forEach(task -> task.slice.close()));
        }
    }
}
