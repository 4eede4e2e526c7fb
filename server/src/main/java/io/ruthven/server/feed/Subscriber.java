package io.ruthven.server.feed;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.wire.Request.SubscribeToFeed;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One subscription. It gets a page only after its socket has accepted the previous one, so it holds at most one. */
final class Subscriber {
    /** Covers a page's fields, a marker and the header of each section. */
    private static final int PAGE_OVERHEAD_BYTES = 4 << 10;

    private final int sliceCount;
    private final int[] slices;
    private final Executor connectionLoop;
    private final Responder responder;

    /** The end of the last complete page. */
    private long afterPosition;

    private FeedOffset offset;
    private boolean isWritable = true;
    private boolean isHeartbeatDue = true;
    private long lastPageNs;

    Subscriber(SubscribeToFeed request, Executor connectionLoop, Responder responder) {
        this.connectionLoop = connectionLoop;
        this.responder = responder;
        sliceCount = request.sliceCount();
        slices = request.slices().stream()
                .mapToInt(slice -> slice)
                .sorted()
                .distinct()
                .toArray();
        afterPosition = request.after().position();
        offset = FeedOffset.after(afterPosition);
    }

    FeedOffset getOffset() {
        return offset;
    }

    boolean isWritable() {
        return isWritable;
    }

    void markAsWritable() {
        isWritable = true;
    }

    void requestHeartbeat() {
        isHeartbeatDue = true;
    }

    /** Returns for how long the socket has not accepted the last page, or 0. */
    long measureStallNs(long nowNs) {
        return isWritable ? 0 : nowNs - lastPageNs;
    }

    void fail(Response.Failure failure) {
        isWritable = false;
        connectionLoop.execute(() -> responder.respond(failure));
    }

    /** Sends the cached chunks that continue the offset as one page, or else a heartbeat if one is due. */
    void sendPage(ChunkCache cache, int maxBytes, FeedSource source, long nowNs, Runnable onWritable) {
        List<FeedChunk> chunks = new ArrayList<>();
        int byteCount = 0;
        FeedEvent event = null;
        for (FeedChunk chunk = cache.findChunk(offset); chunk != null; chunk = cache.findChunk(offset)) {
            chunks.add(chunk);
            offset = chunk.end();
            event = chunk.event();
            for (int slice : slices) {
                byteCount += chunk.countBytes(slice, sliceCount);
            }
            if (byteCount >= maxBytes
                    || event != null
                    || offset.isWithinCommand()
                    || chunk.start().isWithinCommand()) {
                break;
            }
        }
        if (chunks.isEmpty() && !isHeartbeatDue) {
            return;
        }
        boolean isComplete = chunks.isEmpty() || !offset.isWithinCommand();
        Watermark end =
                source.getWatermark(chunks.isEmpty() ? afterPosition : offset.position() - (isComplete ? 1 : 0));
        PendingPage page = new PendingPage(afterPosition, end, isComplete, chunks, byteCount, event);
        afterPosition = isComplete ? end.position() : afterPosition;
        isWritable = false;
        isHeartbeatDue = false;
        lastPageNs = nowNs;
        connectionLoop.execute(() -> responder.respond(
                new Response.Answer(source.getWatermark(source.position()), false, encodePage(page)), onWritable));
    }

    private record PendingPage(
            long afterPosition,
            Watermark end,
            boolean isComplete,
            List<FeedChunk> chunks,
            int byteCount,
            @Nullable FeedEvent event) {}

    private byte[] encodePage(PendingPage page) {
        ByteWriter changes = new ByteWriter(page.byteCount());
        List<FeedPage.Section> sections = new ArrayList<>();
        for (int slice : slices) {
            int start = changes.getLength();
            page.chunks().forEach(chunk -> chunk.writeChanges(slice, sliceCount, changes));
            if (changes.getLength() > start) {
                sections.add(new FeedPage.Section(slice, changes.getArray(), start, changes.getLength() - start));
            }
        }
        ByteWriter encoded = new ByteWriter(page.byteCount() + PAGE_OVERHEAD_BYTES);
        Watermark end = page.end();
        new FeedPage(page.afterPosition(), end.position(), end.term(), page.isComplete(), sections, page.event())
                .encode(encoded);
        return encoded.toByteArray();
    }
}
