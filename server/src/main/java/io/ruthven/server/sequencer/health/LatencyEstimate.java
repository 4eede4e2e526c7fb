package io.ruthven.server.sequencer.health;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;

/**
 * Predicts the network's share of an acknowledgement's latency under each possible leader: the round trip to its nearest
 * majority, plus the mean round trip to the voters, which stands for that to the clients.
 */
record LatencyEstimate(HealthAssessment assessment) {
    /** Is empty unless the voter is reachable and has measured its distance to a majority that stores entries. */
    OptionalDouble findLatencyMs(int id) {
        if (!assessment.statuses().containsKey(id)) {
            return OptionalDouble.empty();
        }
        OptionalDouble majorityMs = assessment.listStoringVoters().stream()
                .filter(peerId ->
                        hasDistance(id, peerId) && assessment.getTopology().isWorking(id, peerId))
                .mapToDouble(peerId -> getDistanceMs(id, peerId))
                .sorted()
                .skip(assessment.voterIds().size() / 2)
                .findFirst();
        double meanMs = listCommonIds().stream()
                .mapToDouble(peerId -> getDistanceMs(id, peerId))
                .average()
                .orElse(0);
        return majorityMs.stream().map(distanceMs -> distanceMs + meanMs).findFirst();
    }

    /**
     * Returns the voters whose distance all reachable voters know. One set for all makes the estimates comparable, so
     * handovers cannot form a cycle. It includes a lost site, whose clients may still run.
     */
    private List<Integer> listCommonIds() {
        return assessment.voterIds().stream()
                .filter(peerId -> assessment.statuses().keySet().stream().allMatch(id -> hasDistance(id, peerId)))
                .toList();
    }

    private boolean hasDistance(int id, int peerId) {
        return id == peerId || getDistancesMs(id).containsKey(peerId);
    }

    private long getDistanceMs(int id, int peerId) {
        return getDistancesMs(id).getOrDefault(peerId, 0L);
    }

    private Map<Integer, Long> getDistancesMs(int id) {
        return Objects.requireNonNull(assessment.statuses().get(id)).distancesMs();
    }
}
