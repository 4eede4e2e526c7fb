package io.ruthven.client.read;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Watermark;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * An answer of any length at one log position, in account order. It takes a few megabytes. A read that cannot continue at
 * its position fails, so a stream that reaches its end is complete. Close it to release the servers' memory early.
 */
public final class ReadStream<T> implements AutoCloseable {
    private final PagedRead read;
    private final Function<ByteReader, CompletableFuture<List<T>>> decoder;
    private final UnaryOperator<CompletableFuture<List<T>>> callTracker;

    private ReadStream(
            PagedRead read,
            Function<ByteReader, CompletableFuture<List<T>>> decoder,
            UnaryOperator<CompletableFuture<List<T>>> callTracker) {
        this.read = read;
        this.decoder = decoder;
        this.callTracker = callTracker;
    }

    /** Internal. {@code lookup} finds the symbols, and {@code callTracker} fails a batch if its client closes. */
    public static ReadStream<NamedRow> ofRows(
            PagedRead read,
            Function<Query.Lookup, CompletableFuture<byte[]>> lookup,
            UnaryOperator<CompletableFuture<List<NamedRow>>> callTracker) {
        return new ReadStream<>(read, new NamedRowDecoder(lookup)::decodeRows, callTracker);
    }

    /** Internal. */
    public static ReadStream<Account> ofAccounts(
            PagedRead read, UnaryOperator<CompletableFuture<List<Account>>> callTracker) {
        return new ReadStream<>(read, ReadStream::decodeAccounts, callTracker);
    }

    /** Returns the position of the answer, and its term. */
    public Watermark getWatermark() {
        return read.getWatermark();
    }

    /** Returns the next few thousand entries, and an empty list at the end. The previous call must have completed. */
    public CompletableFuture<List<T>> readBatch() {
        return callTracker.apply(read.readBatch().thenCompose(batch -> decoder.apply(new ByteReader(batch.entries()))));
    }

    /** Returns the remaining entries. Consuming them blocks, and may throw {@link RequestFailedException}. */
    public Stream<List<T>> streamBatches() {
        AtomicReference<CompletableFuture<List<T>>> nextBatch = new AtomicReference<>(readBatch());
        return Stream.generate(() -> {
                    // The next batch is decoded while the consumer processes this one.
                    List<T> batch = awaitBatch(Objects.requireNonNull(nextBatch.get()));
                    if (!batch.isEmpty()) {
                        nextBatch.set(readBatch());
                    }
                    return batch;
                })
                .takeWhile(batch -> !batch.isEmpty());
    }

    @Override
    public void close() {
        read.close();
    }

    private static <T> List<T> awaitBatch(CompletableFuture<List<T>> batch) {
        try {
            return batch.join();
        } catch (CompletionException e) {
            throw RequestFailedException.fromCause(Objects.requireNonNullElse(e.getCause(), e));
        }
    }

    private static CompletableFuture<List<Account>> decodeAccounts(ByteReader entries) {
        List<Account> accounts = new ArrayList<>();
        while (entries.hasRemaining()) {
            accounts.add(Account.decode(entries));
        }
        return CompletableFuture.completedFuture(accounts);
    }
}
