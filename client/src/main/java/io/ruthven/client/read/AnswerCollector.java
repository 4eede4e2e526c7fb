package io.ruthven.client.read;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.wire.Query;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/** Joins the batches of a paged read into the answer of a query. */
final class AnswerCollector {
    private final PagedRead read;
    private final IntConsumer countCheck;
    private final ByteWriter entries = new ByteWriter();
    private final CompletableFuture<AnswerCollector> result = new CompletableFuture<>();
    private int entryCount;

    private AnswerCollector(PagedRead read, IntConsumer countCheck) {
        this.read = read;
        this.countCheck = countCheck;
    }

    static CompletableFuture<ReadAnswer> collectRows(PagedRead read) {
        return new AnswerCollector(read, Query.Rows::checkRowCount)
                .readBatch()
                .thenApply(collector -> collector.createAnswer(new ByteWriter()));
    }

    static CompletableFuture<ReadAnswer> collectList(PagedRead read) {
        return new AnswerCollector(read, count -> {})
                .readBatch()
                .thenApply(collector -> collector.createAnswer(new ByteWriter().writeVarLong(collector.entryCount)));
    }

    private CompletableFuture<AnswerCollector> readBatch() {
        var unused = read.readBatch().thenAccept(this::addBatch).exceptionally(error -> {
            read.close();
            result.completeExceptionally(error);
            return null;
        });
        return result;
    }

    private void addBatch(PagedRead.Batch batch) {
        entries.writeRaw(batch.entries(), 0, batch.entries().length);
        entryCount += batch.entryCount();
        countCheck.accept(entryCount);
        if (batch.isLast()) {
            result.complete(this);
        } else {
            var unused = readBatch();
        }
    }

    private ReadAnswer createAnswer(ByteWriter prefix) {
        return new ReadAnswer(
                read.getWatermark(),
                prefix.writeRaw(entries.getArray(), 0, entries.getLength()).toByteArray());
    }
}
