package io.ruthven.history;

import io.ruthven.storage.file.CorruptFileException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Runs the disk reads of lookups on {@code readers} and completes their futures on {@code owner}. */
record BackgroundReads(Executor owner, Executor readers) {
    /** A {@link CorruptFileException} fails the future. Any other exception is fatal, as on every worker. */
    <T> CompletableFuture<T> submitRead(Supplier<T> read) {
        CompletableFuture<T> future = new CompletableFuture<>();
        readers.execute(() -> {
            try {
                T result = read.get();
                owner.execute(() -> future.complete(result));
            } catch (CorruptFileException e) {
                owner.execute(() -> future.completeExceptionally(e));
            }
        });
        return future;
    }
}
