package io.ruthven.client;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.IntakeStatus;
import io.ruthven.protocol.wire.MembershipChange;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The operations that address replicas individually instead of the log. */
final class ClusterAdministration {
    private static final long MAX_STATUS_TIMEOUT_NS = 3_000_000_000L;
    private static final long LEADER_POLL_INTERVAL_NS = 5_000_000;
    private static final long CHANGE_RETRY_INTERVAL_NS = 50_000_000;

    private final Platform platform;
    private final EventLoop loop;
    private final ClusterSessions sessions;
    private final long timeoutNs;

    ClusterAdministration(Platform platform, EventLoop loop, ClusterSessions sessions, long timeoutNs) {
        this.platform = platform;
        this.loop = loop;
        this.sessions = sessions;
        this.timeoutNs = timeoutNs;
    }

    CompletableFuture<ClusterStatus> getStatus() {
        return pollStatus(List::of, false);
    }

    /** Also asks {@code learnerIds}, over connections that last for this call, and waits only briefly for silent servers. */
    CompletableFuture<ClusterStatus> getStatus(Supplier<List<Integer>> learnerIds) {
        return pollStatus(learnerIds, true);
    }

    private CompletableFuture<ClusterStatus> pollStatus(
            Supplier<List<Integer>> learnerIds, boolean abandonsSilentServers) {
        Supplier<List<Integer>> replicaIds = () -> Stream.concat(
                        sessions.getSessions().stream().map(ReplicaSession::getReplicaId), learnerIds.get().stream())
                .distinct()
                .toList();
        return new StatusPoll(
                        sessions,
                        loop,
                        platform.getClock(),
                        Math.min(timeoutNs, MAX_STATUS_TIMEOUT_NS),
                        abandonsSilentServers)
                .pollReplicas(replicaIds);
    }

    CompletableFuture<Response.Data> getActivity(int replicaId) {
        return sessions.callReplica(
                replicaId, new Request.GetActivity(), Response.Data.class, Math.min(timeoutNs, MAX_STATUS_TIMEOUT_NS));
    }

    CompletableFuture<List<IntakeStatus>> listIntakeStatuses() {
        return getStatus().thenCompose(status -> {
            List<CompletableFuture<Optional<IntakeStatus>>> answers = status.replicas().stream()
                    .filter(replica -> replica.stateMachineVersion() >= 3)
                    .map(replica -> sessions.callReplica(
                                    replica.replicaId(),
                                    new Request.GetIntakeStatus(),
                                    IntakeStatus.class,
                                    Math.min(timeoutNs, MAX_STATUS_TIMEOUT_NS))
                            .handle((answer, error) -> Optional.ofNullable(answer)))
                    .toList();
            return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                    .thenApply(done -> {
                        List<IntakeStatus> statuses = answers.stream()
                                .flatMap(answer -> answer.join().stream())
                                .toList();
                        if (status.replicas().isEmpty() || (statuses.isEmpty() && !answers.isEmpty())) {
                            throw new RequestFailedException(
                                    ErrorCode.UNAVAILABLE, "no replica reports the activity of the sources");
                        }
                        return statuses;
                    });
        });
    }

    /** Reuses the ID of an interrupted run. Voters are addressed in order, so one of two concurrent runs fails. */
    CompletableFuture<UUID> bootstrapCluster() {
        return getStatus().thenCompose(status -> {
            int voterCount = status.voterIds().size();
            if (status.replicas().size() < voterCount) {
                throw new RequestFailedException(
                        ErrorCode.UNAVAILABLE,
                        "bootstrap requires all " + voterCount + " replicas; "
                                + String.join("; ", status.unreachable().values()));
            }
            if (status.replicas().stream().anyMatch(replica -> replica.term() > 0)) {
                throw new RequestFailedException(ErrorCode.FAILED_PRECONDITION, "the cluster is already bootstrapped");
            }
            UUID clusterId = status.replicas().stream()
                    .map(ReplicaStatus::clusterId)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElseGet(() -> new UUID(
                            platform.getRandom().nextLong(),
                            platform.getRandom().nextLong()));
            return callInOrder(status.replicas(), new Request.Bootstrap(clusterId))
                    .thenApply(done -> clusterId);
        });
    }

    CompletableFuture<List<Integer>> forceQuorum() {
        return getStatus().thenCompose(status -> {
            List<ReplicaStatus> members = status.replicas().stream()
                    .filter(replica -> !replica.damaged())
                    .toList();
            List<Integer> memberIds =
                    members.stream().map(ReplicaStatus::replicaId).toList();
            int voterCount = status.voterIds().size();
            if (members.size() <= voterCount / 2) {
                throw new RequestFailedException(
                        ErrorCode.FAILED_PRECONDITION,
                        "force-quorum requires a majority of the " + voterCount
                                + " replicas running and undamaged; found " + memberIds
                                + status.unreachable().values().stream()
                                        .map(reason -> "; " + reason)
                                        .collect(Collectors.joining()));
            }
            Request request = new Request.ForceQuorum(members.stream()
                    .map(member -> new Request.ForceQuorum.Voter(member.replicaId(), member.incarnation()))
                    .toList());
            // A voter that is already active must learn of the forced quorum before it can win with it.
            List<ReplicaStatus> activeFirst = members.stream()
                    .sorted(Comparator.comparing(member -> member.role() == ReplicaStatus.Role.RECOVERING))
                    .toList();
            return forceMembers(activeFirst, request, new ArrayList<>(memberIds));
        });
    }

    /** Removes from {@code forcedIds} each recovering member that distrusts its disk, as long as a majority remains. */
    private CompletableFuture<List<Integer>> forceMembers(
            List<ReplicaStatus> members, Request request, List<Integer> forcedIds) {
        if (members.isEmpty()) {
            return CompletableFuture.completedFuture(List.copyOf(forcedIds));
        }
        ReplicaStatus member = members.get(0);
        return callInOrder(List.of(member), request)
                .exceptionally(failure -> {
                    RequestFailedException refusal = RequestFailedException.fromCause(failure);
                    forcedIds.removeIf(id -> id == member.replicaId());
                    if (refusal.getCode() != ErrorCode.FAILED_PRECONDITION
                            || member.role() != ReplicaStatus.Role.RECOVERING
                            || forcedIds.size() <= sessions.getVoterIds().size() / 2) {
                        throw refusal;
                    }
                    return new Response.Done();
                })
                .thenCompose(done -> forceMembers(members.subList(1, members.size()), request, forcedIds));
    }

    CompletableFuture<Integer> transferLeadership(int targetId) {
        return awaitLeader(id -> true)
                .thenCompose(previousId -> previousId == targetId
                        ? CompletableFuture.completedFuture(previousId)
                        : sessions.callReplica(
                                        findRouteReplicaId(previousId),
                                        new Request.TransferLeadership(targetId),
                                        Response.Done.class,
                                        timeoutNs)
                                .thenCompose(done -> awaitLeader(id ->
                                        targetId == ClientSettings.ANY_REPLICA ? id != previousId : id == targetId)));
    }

    /** Repeats {@code change} until it has committed, and returns the voters. */
    CompletableFuture<List<Integer>> changeMembership(MembershipChange change) {
        CompletableFuture<List<Integer>> future = new CompletableFuture<>();
        attemptChange(change, platform.getClock().getMonotonicNs() + timeoutNs, future);
        return future;
    }

    private void attemptChange(MembershipChange change, long deadlineNs, CompletableFuture<List<Integer>> future) {
        var unused = awaitLeader(id -> true)
                .thenCompose(leaderId -> sessions.callReplica(
                        findRouteReplicaId(leaderId),
                        new Request.ChangeMembership(change),
                        Response.Done.class,
                        Math.min(timeoutNs, MAX_STATUS_TIMEOUT_NS)))
                .whenComplete((done, error) -> {
                    if (error == null) {
                        future.complete(sessions.getVoterIds());
                    } else if (!sessions.isClosed()
                            && RequestFailedException.fromCause(error).getCode().isRetryable()
                            && platform.getClock().getMonotonicNs() - deadlineNs < 0) {
                        loop.schedule(CHANGE_RETRY_INTERVAL_NS, () -> attemptChange(change, deadlineNs, future));
                    } else {
                        future.completeExceptionally(error);
                    }
                });
    }

    CompletableFuture<Integer> awaitLeader(IntPredicate isExpected) {
        CompletableFuture<Integer> future = new CompletableFuture<>();
        pollLeader(isExpected, platform.getClock().getMonotonicNs() + timeoutNs, future);
        return future;
    }

    private int findRouteReplicaId(int leaderId) {
        SubmissionRouter.Route route = sessions.getRouter().findRoute();
        return route == null ? leaderId : route.session().getReplicaId();
    }

    private void pollLeader(IntPredicate isExpected, long deadlineNs, CompletableFuture<Integer> future) {
        int leaderId = sessions.getRouter().findServingLeaderId();
        Response.Failure refusal = sessions.findPermanentFailure();
        if (leaderId != 0 && isExpected.test(leaderId)) {
            future.complete(leaderId);
        } else if (refusal != null) {
            future.completeExceptionally(new RequestFailedException(refusal.code(), refusal.message()));
        } else if (platform.getClock().getMonotonicNs() - deadlineNs >= 0) {
            future.completeExceptionally(new RequestFailedException(
                    ErrorCode.UNAVAILABLE,
                    ("timed out waiting for the expected leader. " + sessions.describeFailures()).strip()));
        } else if (!sessions.isClosed()) {
            loop.schedule(LEADER_POLL_INTERVAL_NS, () -> pollLeader(isExpected, deadlineNs, future));
        }
    }

    private CompletableFuture<Response.Done> callInOrder(List<ReplicaStatus> replicas, Request request) {
        CompletableFuture<Response.Done> chain = CompletableFuture.completedFuture(new Response.Done());
        for (ReplicaStatus replica : replicas) {
            chain = chain.thenCompose(
                    done -> sessions.callReplica(replica.replicaId(), request, Response.Done.class, timeoutNs));
        }
        return chain;
    }
}
