package io.ruthven.client.config;

import java.util.regex.Pattern;

/** Where a learner listens. The learners of one {@code site} feed each other, and a client may use them as a group. */
public record LearnerAddress(ReplicaAddress replica, String site) {
    public static final String DEFAULT_SITE = "main";

    /** The wire format has one byte for a replica ID. */
    private static final int MAX_ID = 255;

    private static final Pattern SITE = Pattern.compile("[\\w-]{1,32}");

    public LearnerAddress {
        if (replica.id() > MAX_ID) {
            throw new IllegalArgumentException("learner ID " + replica.id() + " exceeds the limit of " + MAX_ID);
        }
        if (!SITE.matcher(site).matches()) {
            throw new IllegalArgumentException(
                    "site '" + site + "' must have 1 to 32 letters, digits, hyphens or underscores");
        }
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
