package io.ruthven.state.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.history.RecordKind;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Turns the {@link StagedBooking}s of one history into the records for which they stand. Thread-safe.
 *
 * <p>A paged reader opens the same position hundreds of times, and the feed and the change streams open it together. So
 * the last large expansion stays until a reader has reached its end or the segment is sealed, and then until the garbage
 * collector finds it unused.
 */
public final class Expansions {
    /** Smaller expansions are not cached, so that the disk reads of a simulation do not depend on the collector. */
    private static final int MIN_CACHED_PAGE_COUNT = 8;

    private final BiFunction<Long, Long, List<HistoryCursor>> storedCursors;
    private WeakReference<@Nullable PagedBytes> cachedRecords = new WeakReference<>(null);
    private long cachedPosition;

    @SuppressWarnings("UnusedVariable") // Only the garbage collector reads it.
    private volatile @Nullable PagedBytes retainedRecords;

    /** {@code storedCursors} returns the unexpanded records of an inclusive range of positions. */
    public Expansions(BiFunction<Long, Long, List<HistoryCursor>> storedCursors) {
        this.storedCursors = storedCursors;
    }

    /** Wraps {@code stored}. Unless {@code instrumentId} is 0, plans without a change of it are omitted. */
    public HistoryCursor expandCursor(HistoryCursor stored, int instrumentId) {
        return new ExpandingCursor(stored, instrumentId, this);
    }

    /** Lets the garbage collector take an expansion that its readers may have abandoned. Never blocks. */
    public void releaseRecords() {
        retainedRecords = null;
    }

    /** Blocks to read the history from the first part of the plan on. */
    HistoryCursor openExpansion(StagedBooking booking) {
        PagedBytes records = loadRecords(booking);
        return new HistoryCursor() {
            private final HistoryRecord record = new HistoryRecord();
            private ByteReader page = records.openPage(0);
            private int nextPageIndex = 1;

            @Override
            public @Nullable HistoryRecord readNext() {
                while (!page.hasRemaining()) {
                    if (nextPageIndex == records.getPageCount()) {
                        releaseRecords();
                        return null;
                    }
                    page = records.openPage(nextPageIndex++);
                }
                int tradeDate = page.readUnsignedShort();
                int length = page.readUnsignedShort();
                return record.wrap(booking.position(), tradeDate, page.getArray(), page.skip(length), 0, length);
            }
        };
    }

    private synchronized PagedBytes loadRecords(StagedBooking booking) {
        PagedBytes cached = cachedPosition == booking.position() ? cachedRecords.get() : null;
        PagedBytes records = Objects.requireNonNullElseGet(cached, () -> encodeRecords(booking));
        if (records.getPageCount() >= MIN_CACHED_PAGE_COUNT) {
            cachedRecords = new WeakReference<>(records);
            cachedPosition = booking.position();
            retainedRecords = records;
        }
        return records;
    }

    private PagedBytes encodeRecords(StagedBooking booking) {
        StagedRuns runs = new StagedRuns();
        ByteReader value = new ByteReader(new byte[0]);
        FillHistory.scanCursors(storedCursors.apply(booking.firstPosition(), booking.position() - 1), record -> {
            value.wrap(record.getBuffer(), record.getValueOffset(), record.getValueLength());
            if (RecordKind.readTag(value) == RecordKind.STAGED_PART) {
                runs.addRecord(value);
            }
        });
        PagedBytes records = new PagedBytes();
        ByteWriter framed = new ByteWriter();
        booking.writeContinuations(runs, (tradeDate, keyLength, record) -> {
            framed.clear();
            framed.writeShort(tradeDate).writeShort(record.getLength());
            records.addBytes(framed.writeRaw(record.getArray(), 0, record.getLength()));
        });
        return records;
    }
}
