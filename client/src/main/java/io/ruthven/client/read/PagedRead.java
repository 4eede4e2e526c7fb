package io.ruthven.client.read;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadPage;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Watermark;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Internal: merges the pages of all slices of one read by account ID. It holds at most two pages of each slice. */
public final class PagedRead {
    private static final int BATCH_BYTES = 64 << 10;

    /** Concatenated entries. Only the last batch may be empty. */
    record Batch(byte[] entries, int entryCount, boolean isLast) {}

    private final Watermark watermark;
    private final PageSource source;
    private final Executor executor;
    private final boolean hasDeskAccount;
    private final Queue<SliceCursor> cursors =
            new PriorityQueue<>(Comparator.comparingLong(cursor -> cursor.accountId));

    /** The cursor that has left {@link #cursors} until its next page arrives. */
    private @Nullable SliceCursor waitingCursor;

    private boolean isClosed;

    /** {@code firstPages} has one page of each slice. Only {@code executor} runs the constructor and calls {@code source}. */
    public PagedRead(Watermark watermark, List<ReadPage> firstPages, PageSource source, Executor executor) {
        this.watermark = watermark;
        this.source = source;
        this.executor = executor;
        hasDeskAccount = firstPages.stream().anyMatch(ReadPage::hasDeskAccount);
        firstPages.forEach(page -> queueCursor(new SliceCursor(page, 0)));
        if (firstPages.stream().allMatch(ReadPage::isLast)) {
            source.close();
        }
    }

    Watermark getWatermark() {
        return watermark;
    }

    /** Throws unless {@code desk} is empty or has an account. */
    public PagedRead checkDesk(String desk) {
        if (!desk.isEmpty() && !hasDeskAccount) {
            close();
        }
        Query.Rows.checkDesk(desk, hasDeskAccount);
        return this;
    }

    /** Any thread may call it, once the previous call has completed. */
    CompletableFuture<Batch> readBatch() {
        return CompletableFuture.completedFuture(this)
                .thenComposeAsync(
                        read -> awaitPage().whenComplete((batch, error) -> {
                            if (error != null || batch.isLast) {
                                source.close();
                            }
                        }),
                        executor);
    }

    void close() {
        executor.execute(() -> {
            isClosed = true;
            source.close();
        });
    }

    private CompletableFuture<Batch> awaitPage() {
        SliceCursor cursor = waitingCursor;
        if (isClosed) {
            throw new RequestFailedException(ErrorCode.UNAVAILABLE, "the read is closed");
        }
        if (cursor == null || cursor.nextPage == null) {
            return CompletableFuture.completedFuture(mergeEntries());
        }
        return cursor.nextPage.thenCompose(page -> {
            waitingCursor = null;
            queueCursor(new SliceCursor(page, cursor.pageIndex + 1));
            return awaitPage();
        });
    }

    private Batch mergeEntries() {
        ByteWriter entries = new ByteWriter();
        int entryCount = 0;
        for (; waitingCursor == null && !cursors.isEmpty() && entries.getLength() < BATCH_BYTES; entryCount++) {
            SliceCursor cursor = cursors.remove();
            entries.writeRaw(cursor.reader.getArray(), cursor.entryOffset, cursor.entryLength);
            queueCursor(cursor);
        }
        return new Batch(entries.toByteArray(), entryCount, waitingCursor == null && cursors.isEmpty());
    }

    /** Moves {@code cursor} to its next entry. */
    private void queueCursor(SliceCursor cursor) {
        ByteReader reader = cursor.reader;
        if (reader.hasRemaining()) {
            cursor.entryLength = reader.readVarInt(reader.getRemaining());
            cursor.entryOffset = reader.getOffset();
            cursor.accountId = reader.readVarLong();
            reader.skip(cursor.entryOffset + cursor.entryLength - reader.getOffset());
            cursors.add(cursor);
        } else if (cursor.nextPage != null) {
            waitingCursor = cursor;
        }
    }

    private final class SliceCursor {
        final ByteReader reader;
        final int pageIndex;
        final @Nullable CompletableFuture<ReadPage> nextPage;
        long accountId;
        int entryOffset;
        int entryLength;

        SliceCursor(ReadPage page, int pageIndex) {
            reader = new ByteReader(page.entries());
            this.pageIndex = pageIndex;
            nextPage = page.isLast() ? null : source.fetchPage(page.slice(), pageIndex + 1);
        }
    }
}
