package io.ruthven.server.sequencer.query;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Watermark;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Calls of a client that a replica shares among the requests that it relays. */
public final class SharedClients {
    private SharedClients() {}

    /** Starts {@code operation} once {@code client} has seen {@code applied}. Closes a client that has seen a lost history. */
    public static <T> CompletableFuture<T> startCall(
            RuthvenClient client, Watermark applied, Function<RuthvenClient, CompletableFuture<T>> operation) {
        client.getBulkConnector().getHistory().advanceWatermark(applied);
        return operation.apply(client).exceptionally(error -> {
            RequestFailedException failure = RequestFailedException.fromCause(error);
            if (failure.getCode() != ErrorCode.HISTORY_CONFLICT) {
                throw failure;
            }
            // The lost history is that of the shared client. The replica has checked that of the request.
            client.close();
            throw new RequestFailedException(ErrorCode.UNAVAILABLE, String.valueOf(failure.getMessage()));
        });
    }
}
