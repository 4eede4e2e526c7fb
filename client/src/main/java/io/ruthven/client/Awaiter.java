package io.ruthven.client;

import java.util.concurrent.CompletableFuture;

/** How blocking code waits for a future. The simulator substitutes one that advances virtual time. */
public interface Awaiter {
    Awaiter BLOCKING = CompletableFuture::join;

    /** Has the contract of {@link CompletableFuture#join}. */
    <T> T await(CompletableFuture<T> future);
}
