package io.ruthven.client.config;

/**
 * Where a learner listens. The learners of one {@code site} feed each other, and a client may use them as a group.
 *
 * @param standbyAfterSeconds the silence of a voter after which this learner replaces it; 0 for never
 */
public record LearnerAddress(ReplicaAddress replica, String site, int standbyAfterSeconds) {
    public static final String DEFAULT_SITE = "main";

    public LearnerAddress {
        ReplicaAddress.checkId("learner", replica.id());
        ReplicaAddress.checkGroupName("site", site);
        if (standbyAfterSeconds < 0) {
            throw new IllegalArgumentException("standby_after_s of learner " + replica.id()
                    + " must not be negative, but is " + standbyAfterSeconds);
        }
    }

    /** Creates a learner that is no standby. */
    public LearnerAddress(ReplicaAddress replica, String site) {
        this(replica, site, 0);
    }

    public boolean isStandby() {
        return standbyAfterSeconds > 0;
    }

    public int getId() {
        return replica.id();
    }

    /** Returns the lines of cluster.properties that define this learner. */
    public String formatText() {
        String prefix = ClusterProperties.LEARNER_PREFIX;
        return ClusterProperties.formatReplica(prefix, replica) + "\n" + prefix + getId() + ".site=" + site
                + (isStandby() ? "\n" + prefix + getId() + ".standby_after_s=" + standbyAfterSeconds : "");
    }
}
