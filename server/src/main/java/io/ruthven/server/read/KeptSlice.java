package io.ruthven.server.read;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.wire.ReadPage;
import io.ruthven.rows.position.PositionSnapshot;
import io.ruthven.rows.read.EntryEncoder;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The pages of one slice that a client has not passed yet. Its synchronized methods encode, so only workers call them. */
final class KeptSlice {
    private final int slice;
    private final int pageBytes;
    private final LongConsumer byteCounter;
    private final Runnable onEncoded;
    private final Queue<ReadPage> pages = new ArrayDeque<>();

    /** Null once the last page is encoded, or after {@link #close}. */
    private volatile @Nullable SliceSource source;

    private @Nullable EntryEncoder encoder;
    private int firstPageIndex;
    private volatile long keptBytes;

    /** {@code byteCounter} receives each change of the kept bytes, and {@code onEncoded} runs when the source is closed. */
    KeptSlice(SliceSource source, int pageBytes, LongConsumer byteCounter, Runnable onEncoded) {
        this.slice = source.slice();
        this.source = source;
        this.pageBytes = pageBytes;
        this.byteCounter = byteCounter;
        this.onEncoded = onEncoded;
    }

    /** Returns whether to encode a page that no request needs yet. Does not block. */
    boolean needsPage(long readAheadBytes, long maxCopiedBytes) {
        SliceSource current = source;
        if (current == null) {
            return false;
        }
        PositionSnapshot rows = current.rows();
        return keptBytes < readAheadBytes || (rows != null && rows.getCopiedBytes() > maxCopiedBytes);
    }

    /** Drops the earlier pages. Returns null if the page has been dropped, or lies beyond the last. */
    synchronized @Nullable ReadPage findPage(int pageIndex) {
        while (firstPageIndex <= pageIndex && (!pages.isEmpty() || encodePage())) {
            if (firstPageIndex == pageIndex) {
                return pages.element();
            }
            addKeptBytes(-pages.remove().entries().length);
            firstPageIndex++;
        }
        return null;
    }

    /** Returns false if there is no further page. */
    synchronized boolean encodePage() {
        SliceSource current = source;
        if (current == null) {
            return false;
        }
        if (encoder == null) {
            encoder = current.encoderFactory().get();
        }
        ByteWriter entries = new ByteWriter();
        ByteWriter entry = new ByteWriter();
        for (; entries.getLength() < pageBytes && encoder.writeNextEntry(entry); entry.clear()) {
            entries.writeVarLong(entry.getLength()).writeRaw(entry.getArray(), 0, entry.getLength());
        }
        boolean isLast = entries.getLength() < pageBytes;
        pages.add(new ReadPage(slice, isLast, encoder.hasDeskAccount(), entries.toByteArray()));
        addKeptBytes(entries.getLength());
        if (isLast) {
            closeSource();
        }
        return true;
    }

    synchronized void close() {
        closeSource();
        pages.clear();
        addKeptBytes(-keptBytes);
    }

    private void closeSource() {
        SliceSource current = source;
        if (current != null) {
            source = null;
            encoder = null;
            if (current.rows() != null) {
                current.rows().close();
            }
            onEncoded.run();
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // The caller holds the lock.
    private void addKeptBytes(long byteCount) {
        keptBytes += byteCount;
        byteCounter.accept(byteCount);
    }
}
