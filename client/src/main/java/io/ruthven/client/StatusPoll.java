package io.ruthven.client;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One collection of the replicas' statuses. It runs on the client's event loop. */
final class StatusPoll {
    /** An answer that is older at the end of the poll predates the fault that delayed another, so it is requested again. */
    private static final long MAX_ANSWER_AGE_NS = 500_000_000;

    private final ClusterSessions sessions;
    private final EventLoop loop;
    private final Clock clock;
    private final long timeoutNs;
    private final boolean abandonsSilentServers;
    private final SortedMap<Integer, ReplicaStatus> replicas = new TreeMap<>();
    private final SortedMap<Integer, String> unreachable = new TreeMap<>();
    private final Map<Integer, Long> arrivalTimesNs = new HashMap<>();

    /** If {@code abandonsSilentServers}, a server that the voters do not hear gets less than {@code timeoutNs}. */
    StatusPoll(ClusterSessions sessions, EventLoop loop, Clock clock, long timeoutNs, boolean abandonsSilentServers) {
        this.loop = loop;
        this.abandonsSilentServers = abandonsSilentServers;
        this.sessions = sessions;
        this.clock = clock;
        this.timeoutNs = timeoutNs;
    }

    /** The first answers follow the replicas' directories, after which {@code replicaIds} may yield other IDs. */
    CompletableFuture<ClusterStatus> pollReplicas(Supplier<List<Integer>> replicaIds) {
        return requestStatuses(replicaIds.get())
                .thenCompose(done -> requestStatuses(replicaIds.get().stream()
                        .filter(id -> !replicas.containsKey(id) && !unreachable.containsKey(id))
                        .toList()))
                .thenCompose(done -> requestStatuses(listOutdatedIds()))
                .thenApply(done -> {
                    replicas.keySet().retainAll(replicaIds.get());
                    unreachable.keySet().retainAll(replicaIds.get());
                    return combineAnswers();
                });
    }

    private CompletableFuture<Void> requestStatuses(List<Integer> replicaIds) {
        Map<Integer, CompletableFuture<ReplicaStatus>> answers = new TreeMap<>();
        // A copy, so that abandoning it leaves the call to end, and to close its connection, by its own timeout.
        replicaIds.forEach(id -> answers.put(
                id,
                sessions.callReplica(id, new Request.GetStatus(), ReplicaStatus.class, timeoutNs)
                        .copy()));
        return CompletableFuture.allOf(answers.entrySet().stream()
                .map(answer -> answer.getValue()
                        .handle((status, error) -> error == null
                                ? recordStatus(answer.getKey(), status)
                                : recordFailure(
                                        answer.getKey(),
                                        String.valueOf(RequestFailedException.fromCause(error)
                                                .getMessage())))
                        .thenRun(() -> scheduleAbandonment(answers)))
                .toArray(CompletableFuture<?>[]::new));
    }

    private void scheduleAbandonment(Map<Integer, CompletableFuture<ReplicaStatus>> answers) {
        if (!abandonsSilentServers || sessions.isClosed()) {
            return;
        }
        SilenceDetector detector = SilenceDetector.fromAnswers(sessions.getConfig(), replicas.values());
        List<Integer> silentIds = answers.entrySet().stream()
                .filter(answer -> !answer.getValue().isDone() && detector.isSilent(answer.getKey()))
                .map(Map.Entry::getKey)
                .toList();
        if (!silentIds.isEmpty()) {
            loop.schedule(detector.getTimeoutNs(), () -> abandonServers(answers, silentIds));
        }
    }

    /** Spares those that a later answer has reported as reachable. */
    private void abandonServers(Map<Integer, CompletableFuture<ReplicaStatus>> answers, List<Integer> silentIds) {
        SilenceDetector detector = SilenceDetector.fromAnswers(sessions.getConfig(), replicas.values());
        answers.forEach((id, answer) -> {
            if (silentIds.contains(id) && detector.isSilent(id)) {
                answer.completeExceptionally(new RequestFailedException(
                        ErrorCode.UNAVAILABLE,
                        "replica " + id + " does not answer, and the voters do not hear "
                                + (sessions.getVoterIds().contains(id) ? "it" : "its site") + " either"));
            }
        });
    }

    private @Nullable ReplicaStatus recordStatus(int id, ReplicaStatus status) {
        arrivalTimesNs.put(id, clock.getMonotonicNs());
        return replicas.put(id, status);
    }

    private @Nullable ReplicaStatus recordFailure(int id, String cause) {
        unreachable.put(id, cause);
        return replicas.remove(id);
    }

    private List<Integer> listOutdatedIds() {
        long nowNs = clock.getMonotonicNs();
        return replicas.keySet().stream()
                .filter(id -> nowNs - arrivalTimesNs.getOrDefault(id, nowNs) > MAX_ANSWER_AGE_NS)
                .toList();
    }

    private ClusterStatus combineAnswers() {
        Response.Failure refusal = sessions.findPermanentFailure();
        if (refusal != null) {
            throw new RequestFailedException(refusal.code(), refusal.message());
        }
        // A replica of another cluster may have answered before this client had a cluster ID.
        for (ReplicaStatus status : List.copyOf(replicas.values())) {
            UUID clusterId = status.clusterId();
            Response.Failure conflict =
                    clusterId == null || sessions.getHistory().getClusterId() == null
                            ? null
                            : sessions.getHistory().checkClusterId(clusterId);
            if (conflict != null) {
                recordFailure(status.replicaId(), conflict.message());
            }
        }
        return new ClusterStatus(List.copyOf(replicas.values()), unreachable, sessions.getVoterIds());
    }
}
