package io.ruthven.client.config;

/** Where a learner listens. The learners of one {@code site} feed each other, and a client may use them as a group. */
public record LearnerAddress(ReplicaAddress replica, String site) {
    public static final String DEFAULT_SITE = "main";

    public LearnerAddress {
        ReplicaAddress.checkId("learner", replica.id());
        ReplicaAddress.checkGroupName("site", site);
    }

    public int getId() {
        return replica.id();
    }

    /** Returns the lines of cluster.properties that define this learner. */
    public String formatText() {
        String prefix = ClusterProperties.LEARNER_PREFIX;
        return ClusterProperties.formatReplica(prefix, replica) + "\n" + prefix + getId() + ".site=" + site;
    }
}
