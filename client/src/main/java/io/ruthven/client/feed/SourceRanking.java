package io.ruthven.client.feed;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.protocol.wire.Response.Failure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Orders the replicas from which a subscription can read, and remembers their failures. */
final class SourceRanking {
    /** For this long after its failure, a source ranks behind those that have not failed. */
    private static final long PENALTY_NS = 5_000_000_000L;

    /** No source is dialed again sooner after its failure. */
    private static final long RETRY_INTERVAL_NS = 50_000_000;

    private record SourceFailure(long timeNs, boolean isRetryable) {}

    private final RuthvenClient client;
    private final int subscriberIndex;
    private final Map<Integer, SourceFailure> failuresBySource = new HashMap<>();

    SourceRanking(RuthvenClient client, int subscriberIndex) {
        this.client = client;
        this.subscriberIndex = subscriberIndex;
    }

    /** Returns a follower, else a learner, else the leader, slow ones last. If all have failed recently, returns the first that did. */
    int selectSource(long nowNs) {
        return selectOtherSource(0, nowNs);
    }

    /** Does the same, but returns {@code excludedId} only if there is no other source. */
    int selectOtherSource(int excludedId, long nowNs) {
        int leaderId = client.getLeaderId();
        List<Integer> sourceIds = new ArrayList<>(listVoterIds());
        boolean canUseLeader = sourceIds.remove((Integer) leaderId);
        Collections.rotate(sourceIds, -subscriberIndex);
        if (!client.getSettings().isPinned()) {
            client.getConfig().getLearners().stream().map(LearnerAddress::getId).forEach(sourceIds::add);
        }
        if (canUseLeader) {
            sourceIds.add(leaderId);
        }
        sourceIds.sort(Comparator.comparing(client::isSlow));
        return Collections.max(
                sourceIds, Comparator.comparingLong(id -> id == excludedId ? -1 : measureFailureAgeNs(id, nowNs)));
    }

    boolean canDial(int sourceId, long nowNs) {
        return measureFailureAgeNs(sourceId, nowNs) >= RETRY_INTERVAL_NS;
    }

    void recordFailure(int sourceId, Failure failure, long nowNs) {
        failuresBySource.put(sourceId, new SourceFailure(nowNs, failure.code().isRetryable()));
    }

    void recordSuccess(int sourceId) {
        failuresBySource.remove(sourceId);
    }

    /** One refusal is not final, because that replica may be misconfigured or belong to another cluster. */
    boolean isRefusedByMajority() {
        List<Integer> voterIds = listVoterIds();
        long refusalCount = voterIds.stream()
                .map(failuresBySource::get)
                .filter(failure -> failure != null && !failure.isRetryable())
                .count();
        return refusalCount > voterIds.size() / 2;
    }

    /** Returns at most {@link #PENALTY_NS}, also for a source without a failure. */
    private long measureFailureAgeNs(int sourceId, long nowNs) {
        SourceFailure failure = failuresBySource.get(sourceId);
        return failure == null ? PENALTY_NS : Math.min(PENALTY_NS, nowNs - failure.timeNs());
    }

    /** The replicas to which the client is restricted, if any, count as its voters. */
    private List<Integer> listVoterIds() {
        return client.getSettings().selectReplicaIds(client.getConfig());
    }
}
