package io.ruthven.server.store;

import io.ruthven.protocol.wire.Request;
import java.util.concurrent.CompletableFuture;

/** A replica from which sealed files can be downloaded. Thread-safe. */
@FunctionalInterface
public interface FileSource {
    /** Sends a {@link Request.ListFiles} or {@link Request.FetchFile}. The future completes or fails in bounded time. */
    CompletableFuture<byte[]> sendRequest(Request request);
}
