package io.ruthven.server.learner;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.server.store.FileSource;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** A learner downloads files only from its source, which is near and responsive, and repairs any copy that it lacks. */
public final class UpstreamFileSource implements FileSource {

    private final IntSupplier sourceId;
    private final Function<Integer, FileSource> connector;
    private final Map<Integer, FileSource> sources = new ConcurrentHashMap<>();

    public UpstreamFileSource(IntSupplier sourceId, Function<Integer, FileSource> connector) {

        this.sourceId = sourceId;
        this.connector = connector;
    }

    @Override
    public CompletableFuture<byte[]> sendRequest(Request request) {
        int id = sourceId.getAsInt();
        return id != 0
                ? sources.computeIfAbsent(id, connector).sendRequest(request)
                : CompletableFuture.failedFuture(
                        new RequestFailedException(ErrorCode.UNAVAILABLE, "the learner has no source"));
    }
}
