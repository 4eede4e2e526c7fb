package io.ruthven.server.feed;

import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.server.settings.FeedLimits;
import io.ruthven.state.feed.ChangeExtractor;
import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.history.HistoryRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Extracts a range of the history into chunks. One thread at a time uses an instance, and none after an exception. */
final class ChunkScanner {
    private final FeedLimits limits;
    private final Runnable yieldCore;
    private final ChangeExtractor extractor = new ChangeExtractor();
    private final ChunkBuilder builder = new ChunkBuilder();

    private List<FeedChunk> chunks = new ArrayList<>();
    private long byteCount;
    private FeedOffset chunkStart = FeedOffset.after(0);

    /** The position of the previous record, the number of records read there, and its event. */
    private long position;

    private int recordCount;
    private @Nullable FeedEvent event;

    ChunkScanner(FeedLimits limits, Runnable yieldCore) {
        this.limits = limits;
        this.yieldCore = yieldCore;
    }

    /** Returns at least one chunk. They are consecutive from {@code start} to {@code lastPosition}, or to the size limit. */
    List<FeedChunk> scanRange(FeedRecords history, FeedOffset start, long lastPosition) {
        chunks = new ArrayList<>();
        byteCount = 0;
        chunkStart = start;
        position = start.position();
        recordCount = 0;
        for (HistoryCursor cursor : history.openCursors(start.position(), lastPosition)) {
            if (!scanRecords(cursor)) {
                return chunks;
            }
        }
        endCommand();
        if (chunkStart.position() <= lastPosition) {
            endChunk(FeedOffset.after(lastPosition));
        }
        return chunks;
    }

    /** Returns false at the size limit, which only the end of a chunk can exceed. */
    private boolean scanRecords(HistoryCursor cursor) {
        for (HistoryRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
            if (record.getPosition() != position) {
                endCommand();
                position = record.getPosition();
                recordCount = 0;
            } else if (builder.getByteCount() >= 2 * limits.chunkBytes() && event == null) {
                endChunk(new FeedOffset(position, recordCount));
            }
            if (byteCount >= limits.getScanBytes()) {
                return false;
            }
            if (recordCount++ >= chunkStart.recordIndex()) {
                FeedEvent extracted = extractor.extractChanges(record, builder);
                if (extracted != null) {
                    event = extracted;
                }
            }
            if ((position & 0xFFF) == 0) {
                yieldCore.run();
            }
        }
        return true;
    }

    private void endCommand() {
        if (event != null || chunkStart.isWithinCommand() || builder.getByteCount() >= limits.chunkBytes()) {
            endChunk(FeedOffset.after(position));
        }
    }

    private void endChunk(FeedOffset end) {
        FeedChunk chunk = builder.takeChunk(chunkStart, end, event);
        chunks.add(chunk);
        byteCount += chunk.getMemoryBytes();
        chunkStart = end;
        event = null;
    }
}
