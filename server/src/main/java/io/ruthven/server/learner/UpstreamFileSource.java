package io.ruthven.server.learner;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.server.store.FileSource;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** Offers the files of the learner that feeds this one, which is usually nearer than any voter. */
public final class UpstreamFileSource implements FileSource {
    private final ClusterConfig config;
    private final IntSupplier sourceId;
    private final Function<Integer, FileSource> connector;
    private final Map<Integer, FileSource> sources = new ConcurrentHashMap<>();

    public UpstreamFileSource(ClusterConfig config, IntSupplier sourceId, Function<Integer, FileSource> connector) {
        this.config = config;
        this.sourceId = sourceId;
        this.connector = connector;
    }

    @Override
    public CompletableFuture<byte[]> sendRequest(Request request) {
        int id = sourceId.getAsInt();
        return config.isLearner(id)
                ? sources.computeIfAbsent(id, connector).sendRequest(request)
                : CompletableFuture.failedFuture(
                        new RequestFailedException(ErrorCode.UNAVAILABLE, "no learner feeds this one"));
    }
}
