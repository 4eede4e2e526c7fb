package io.ruthven.server.learner;

import io.ruthven.client.config.LearnerAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The sources that a learner prefers. The learners of a site form a tree in the order of their IDs, whose roots use
 * different followers. So the leader feeds none, and the log crosses to a site at most twice.
 */
final class SourceOrder {
    private static final int ROOT_COUNT = 2;
    private static final int CHILD_COUNT = 3;

    private SourceOrder() {}

    /**
     * Returns the other replicas, best first: the parent, the site's other learners with lower IDs, the followers, the
     * leader, and last the learners that may depend on this one. {@code leaderId} is 0 if unknown.
     */
    static List<Integer> listSources(
            LearnerAddress own, List<LearnerAddress> learners, List<Integer> voterIds, int leaderId) {
        int rank = listLowerIds(own, learners).size();
        Set<Integer> sourceIds = new LinkedHashSet<>(listParents(own, learners));
        sourceIds.addAll(
                rotateLeft(voterIds.stream().filter(id -> id != leaderId).toList(), rank));
        sourceIds.addAll(voterIds);
        learners.forEach(learner -> sourceIds.add(learner.getId()));
        sourceIds.remove(own.getId());
        return List.copyOf(sourceIds);
    }

    /** Returns the parent and then the site's other learners with lower IDs; none for a root. */
    static List<Integer> listParents(LearnerAddress own, List<LearnerAddress> learners) {
        List<Integer> lowerIds = listLowerIds(own, learners);
        return lowerIds.size() < ROOT_COUNT
                ? List.of()
                : rotateLeft(lowerIds, (lowerIds.size() - ROOT_COUNT) / CHILD_COUNT);
    }

    private static List<Integer> rotateLeft(List<Integer> ids, int distance) {
        List<Integer> rotated = new ArrayList<>(ids);
        Collections.rotate(rotated, -distance);
        return rotated;
    }

    private static List<Integer> listLowerIds(LearnerAddress own, List<LearnerAddress> learners) {
        return learners.stream()
                .filter(learner -> learner.site().equals(own.site()) && learner.getId() < own.getId())
                .map(LearnerAddress::getId)
                .toList();
    }
}
