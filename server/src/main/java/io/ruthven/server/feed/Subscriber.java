package io.ruthven.server.feed;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.wire.Request.SubscribeToFeed;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.server.settings.FeedLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One subscription. It gets a page only after its socket has accepted the previous one, so it holds at most one. */
final class Subscriber {
    /** Covers a page's fields, a marker and the header of each section. */
    private static final int PAGE_OVERHEAD_BYTES = 4 << 10;

    /** A hundred live books at the rate of shard servers would be 50,000 pages a second. */
    static final long LIVE_BOOK_INTERVAL_NS = 20_000_000;

    private final boolean isLiveBook;
    private final DensityEstimate density;
    private final int sliceCount;
    private final long lastPosition;
    private final int[] slices;
    private final Executor connectionLoop;
    private final Responder responder;

    /** The end of the last complete page. */
    private long afterPosition;

    private FeedOffset offset;
    private boolean isWritable = true;
    private boolean isHeartbeatDue = true;
    private long lastPageNs;
    private long scanEnd;

    /** Whether the last page ended before the position that was applied then. */
    private boolean isBehind = true;

    Subscriber(SubscribeToFeed request, FeedLimits limits, Executor connectionLoop, Responder responder) {
        isLiveBook = request.isLiveBook();
        density = new DensityEstimate(limits);
        this.connectionLoop = connectionLoop;
        this.responder = responder;
        sliceCount = request.sliceCount();
        lastPosition = request.lastPosition();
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

    long getLastPosition() {
        return lastPosition;
    }

    boolean isLiveBook() {
        return isLiveBook;
    }

    DensityEstimate getDensity() {
        return density;
    }

    /** Returns whether the subscriber takes a page now. */
    boolean isPageDue(FeedSource source, long nowNs) {
        return isWritable
                && (!isLiveBook
                        || isBehind
                        || isHeartbeatDue
                        || source.cutPosition() >= offset.position()
                        || nowNs - lastPageNs >= LIVE_BOOK_INTERVAL_NS);
    }

    /** Returns whether the previous call had another {@code end}. */
    boolean enterScan(long end) {
        boolean isNew = scanEnd != end;
        scanEnd = end;
        return isNew;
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

    /** Returns whether {@code chunk} has a change after the last position of this subscription. */
    boolean isExceededBy(FeedChunk chunk) {
        return lastPosition < SubscribeToFeed.UNBOUNDED && chunk.end().compareTo(FeedOffset.after(lastPosition)) > 0;
    }

    /** Sends the chunks that continue the offset as one page, or else a heartbeat if one is due. */
    void sendPage(
            Function<FeedOffset, @Nullable FeedChunk> chunksByStart,
            int maxBytes,
            FeedSource source,
            long nowNs,
            Runnable onWritable) {
        List<FeedChunk> chunks = new ArrayList<>();
        int byteCount = 0;
        FeedEvent event = null;
        for (FeedChunk chunk = chunksByStart.apply(offset);
                chunk != null && !isExceededBy(chunk);
                chunk = chunksByStart.apply(offset)) {
            chunks.add(chunk);
            offset = chunk.end();
            density.addChunk(chunk);
            event = selectEvent(chunk.event());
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
        isBehind = afterPosition < source.position();
        isWritable = false;
        isHeartbeatDue = false;
        lastPageNs = nowNs;
        connectionLoop.execute(() -> responder.respond(
                new Response.Answer(source.getWatermark(source.position()), false, encodePage(page)), onWritable));
    }

    /** Watches and reads can make thousands of events a second, which a live book ignores. */
    private @Nullable FeedEvent selectEvent(@Nullable FeedEvent event) {
        boolean isSelected = event != null
                && (!isLiveBook || event.command() instanceof CreateCut || event.command() instanceof PinEndOfDay);
        return isSelected ? event : null;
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
