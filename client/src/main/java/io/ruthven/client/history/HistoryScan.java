package io.ruthven.client.history;

import io.ruthven.client.Awaiter;
import io.ruthven.protocol.wire.Query;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Divides a range of positions into subranges that are read in parallel, and returns their pages in log order. */
final class HistoryScan<T> implements Iterator<T> {
    /** The single fills of this many positions fit one page. */
    private static final int POSITIONS_PER_PAGE = 15_000;

    private static final int POSITIONS_PER_FILTERED_PAGE = 8 * POSITIONS_PER_PAGE;

    /** Bounds the memory of a scan. Converting a page is the expensive step, so a larger machine converts more at once. */
    private static final int MAX_PENDING_PAGES =
            Math.min(16, 5 + Runtime.getRuntime().availableProcessors() / 2);

    /** A subrange that would take more pages is divided again, at the cost of the pages that have been read after it. */
    private static final int MAX_SERIAL_PAGES = 4;

    /** The converted answer to {@code query}. */
    record Page<T>(Query.History query, T contents, long nextPosition, int nextRecordIndex) {}

    private final Query.History range;
    private final Awaiter awaiter;
    private final Function<Query.History, CompletableFuture<Page<T>>> pageReader;
    private final int maxSubrangeLength;

    /** The next page of each started subrange. */
    private final Deque<CompletableFuture<Page<T>>> pending = new ArrayDeque<>();

    private long nextPosition;
    private long subrangeLength;

    HistoryScan(Query.History range, Awaiter awaiter, Function<Query.History, CompletableFuture<Page<T>>> pageReader) {
        this.range = range;
        this.awaiter = awaiter;
        this.pageReader = pageReader;
        maxSubrangeLength = range.filter().selectsAllRows() ? POSITIONS_PER_PAGE : POSITIONS_PER_FILTERED_PAGE;
        nextPosition = range.fromPosition();
        subrangeLength = maxSubrangeLength;
    }

    @Override
    public boolean hasNext() {
        return !pending.isEmpty() || nextPosition <= range.toPosition();
    }

    @Override
    public T next() {
        while (pending.size() < MAX_PENDING_PAGES && nextPosition <= range.toPosition()) {
            long lastPosition = Math.min(range.toPosition(), nextPosition + subrangeLength - 1);
            pending.addLast(pageReader.apply(new Query.History(nextPosition, lastPosition, range.filter())));
            nextPosition = lastPosition + 1;
        }
        Page<T> page = awaiter.await(pending.removeFirst());
        if (page.nextPosition() > range.toPosition()) {
            pending.clear();
            nextPosition = page.nextPosition();
        } else if (page.nextPosition() > page.query().toPosition()) {
            // Growth from the current length would compound over all pending pages before the first one overflows.
            long fittedLength = page.query().toPosition() - page.query().fromPosition() + 1;
            subrangeLength = Math.min(maxSubrangeLength, Math.max(subrangeLength, fittedLength + fittedLength / 4 + 1));
        } else {
            resumeSubrange(page);
        }
        return page.contents();
    }

    /** The pages of one subrange are read one by one, so shorter subranges restore the parallelism. */
    private void resumeSubrange(Page<T> page) {
        long coveredLength = Math.max(1, page.nextPosition() - page.query().fromPosition());
        subrangeLength = Math.max(1, coveredLength / 2);
        long lastPosition = page.query().toPosition();
        if (lastPosition - page.nextPosition() > MAX_SERIAL_PAGES * coveredLength) {
            // Positions with batches of rows are dense, and the later subranges are too long as well.
            pending.clear();
            lastPosition = page.nextPosition() + subrangeLength - 1;
            nextPosition = lastPosition + 1;
        }
        Query.History remainder = new Query.History(page.nextPosition(), lastPosition, range.filter());
        pending.addFirst(pageReader.apply(remainder.resumeAt(page.nextPosition(), page.nextRecordIndex())));
    }
}
