package io.ruthven.client.config;

/** Where a shard server listens. The copies of a slice lie in different {@code failureDomain}s, such as racks, and in as many sites as possible. */
public record ShardAddress(ReplicaAddress replica, String failureDomain) {
    static final String PREFIX = "shard.";

    public ShardAddress {
        ReplicaAddress.checkId("shard server", replica.id());
        ReplicaAddress.checkGroupName("failure domain", failureDomain);
        if (replica.httpAddress() != null) {
            throw new IllegalArgumentException("setting " + PREFIX + replica.id()
                    + ".http_address is not allowed: a shard server has no HTTP port");
        }
    }

    public int getId() {
        return replica.id();
    }

    public String getSite() {
        return replica.site();
    }

    /** Returns the lines of cluster.properties that define this shard server. */
    public String formatText() {
        return ClusterProperties.formatReplica(PREFIX, replica) + "\n" + PREFIX + getId() + ".failure_domain="
                + failureDomain + ClusterProperties.formatSite(PREFIX, replica);
    }
}
