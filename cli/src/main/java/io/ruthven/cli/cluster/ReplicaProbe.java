package io.ruthven.cli.cluster;

import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.transport.Dialer;
import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.wire.ClusterDirectory;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** Sends single requests to replicas of any cluster, whereas a client pins one cluster ID. Every method blocks. */
final class ReplicaProbe implements AutoCloseable {
    private static final long REQUEST_TIMEOUT_NS = 3_000_000_000L;

    /** A replica's status, and the voters according to that replica. */
    record Answer(ReplicaStatus status, List<Integer> voterIds) {}

    private final CompletableFuture<Void> fatalError = new CompletableFuture<>();
    private final Platform platform;
    private final EventLoop loop;
    private final Dialer dialer;

    ReplicaProbe(ClusterConfig config) {
        platform = config.openPlatform(fatalError::completeExceptionally);
        loop = platform.startEventLoop("probe", 0);
        dialer = new Dialer(platform, config);
    }

    List<Answer> requireAnswers(List<Integer> replicaIds) {
        return replicaIds.stream().map(this::requireAnswer).toList();
    }

    List<Integer> listRunningIds(List<Integer> replicaIds) {
        List<CompletableFuture<Optional<Integer>>> answers = replicaIds.stream()
                .map(id -> callReplica(id, new Request.GetStatus(), ReplicaStatus.class, directory -> {})
                        .handle((status, failure) -> Optional.of(id).filter(unused -> failure == null)))
                .toList();
        return answers.stream().flatMap(answer -> awaitResult(answer).stream()).toList();
    }

    /** Returns the failure, or nothing if the replica has answered {@link Response.Done}. */
    Optional<RequestFailedException> sendRequest(int replicaId, Request request) {
        return awaitResult(callReplica(replicaId, request, Response.Done.class, directory -> {})
                .handle((done, failure) -> Optional.ofNullable(failure).map(RequestFailedException::fromCause)));
    }

    @Override
    public void close() {
        platform.close();
    }

    private Answer requireAnswer(int replicaId) {
        AtomicReference<List<Integer>> voterIds = new AtomicReference<>(List.of());
        try {
            ReplicaStatus status = awaitResult(callReplica(
                    replicaId,
                    new Request.GetStatus(),
                    ReplicaStatus.class,
                    directory -> voterIds.set(directory.voterIds())));
            return new Answer(status, Objects.requireNonNull(voterIds.get()));
        } catch (CompletionException e) {
            throw new CommandFailedException(
                    "replica " + replicaId + " must run, or be deleted with 'ruthven learner remove': "
                            + RequestFailedException.fromCause(e).getMessage(),
                    e);
        }
    }

    private <T extends Response> CompletableFuture<T> callReplica(
            int replicaId, Request request, Class<T> type, Consumer<ClusterDirectory> directoryListener) {
        RequestConnection.Observer observer = new RequestConnection.Observer() {
            @Override
            public void onDirectory(ClusterDirectory directory) {
                directoryListener.accept(directory);
            }
        };
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(
                        unused -> {
                            RequestConnection connection =
                                    new RequestConnection(dialer, loop, replicaId, Purpose.SESSION, null, observer);
                            return connection
                                    .call(request, type, REQUEST_TIMEOUT_NS)
                                    .whenComplete((response, failure) -> connection.close("the call has ended"));
                        },
                        loop);
    }

    private <T> T awaitResult(CompletableFuture<T> call) {
        CompletableFuture.anyOf(call, fatalError).join();
        return call.join();
    }
}
