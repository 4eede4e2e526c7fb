package io.ruthven.client.feed;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.wire.Watermark;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks that pages continue a watermark, and joins the pages of an incomplete range. Sources divide a range
 * differently, so none of its changes is released before the last has arrived.
 */
final class PageAssembler {
    private final Map<Integer, ByteWriter> pendingChangesBySlice = new TreeMap<>();

    /** The last position of the incomplete range, or 0. */
    private long pendingPosition;

    private volatile Watermark watermark;

    PageAssembler(Watermark watermark) {
        this.watermark = watermark;
    }

    /** Thread-safe. */
    Watermark getWatermark() {
        return watermark;
    }

    boolean hasIncompleteRange() {
        return pendingPosition != 0;
    }

    void discardIncompleteRange() {
        pendingChangesBySlice.clear();
        pendingPosition = 0;
    }

    /** Returns the complete page that ends with {@code page}, or null for a heartbeat and for an incomplete page. */
    @Nullable
    FeedPage acceptPage(FeedPage page) {
        boolean isHeartbeat =
                page.position() == page.afterPosition() && page.sections().isEmpty() && page.event() == null;
        if (page.afterPosition() != watermark.position() || (!isHeartbeat && !continuesRange(page))) {
            throw new MalformedDataException("the feed page after position " + page.afterPosition() + " up to position "
                    + page.position() + " of term " + page.term() + " does not continue " + watermark);
        }
        if (isHeartbeat) {
            return null;
        }
        if (!page.isComplete()) {
            pendingPosition = page.position();
            appendSections(page);
            return null;
        }
        watermark = new Watermark(page.position(), page.term());
        return pendingPosition == 0 ? page : completeRange(page);
    }

    private boolean continuesRange(FeedPage page) {
        return page.position() > watermark.position()
                && page.term() >= watermark.term()
                && (pendingPosition == 0 || page.position() == pendingPosition)
                && (page.isComplete() || page.event() == null);
    }

    private void appendSections(FeedPage page) {
        for (FeedPage.Section section : page.sections()) {
            pendingChangesBySlice
                    .computeIfAbsent(section.slice(), slice -> new ByteWriter())
                    .writeRaw(section.array(), section.offset(), section.length());
        }
    }

    private FeedPage completeRange(FeedPage last) {
        appendSections(last);
        List<FeedPage.Section> sections = pendingChangesBySlice.entrySet().stream()
                .map(entry -> new FeedPage.Section(
                        entry.getKey(),
                        entry.getValue().getArray(),
                        0,
                        entry.getValue().getLength()))
                .toList();
        discardIncompleteRange();
        return new FeedPage(last.afterPosition(), last.position(), last.term(), true, sections, last.event());
    }
}
