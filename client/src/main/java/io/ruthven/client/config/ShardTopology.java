package io.ruthven.client.config;

import io.ruthven.protocol.slice.Slices;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The configured shard servers. The leader derives the slice map from them when it creates the cluster; from then on
 * the log decides which server holds which slice.
 *
 * @param shards in the order of their IDs
 * @param sliceCount 1 without shard servers
 */
public record ShardTopology(List<ShardAddress> shards, int sliceCount) {
    public static final ShardTopology UNSHARDED = new ShardTopology(List.of(), 1);
    public static final int DEFAULT_SLICE_COUNT = Slices.BUCKET_COUNT;

    public ShardTopology {
        shards = List.copyOf(shards);
        if (!Slices.isValidCount(sliceCount)) {
            throw new IllegalArgumentException(
                    "the slice count must be a power of two up to " + Slices.BUCKET_COUNT + ", not " + sliceCount);
        }
        if (shards.isEmpty() && sliceCount != 1) {
            throw new IllegalArgumentException("a slice count of " + sliceCount + " requires shard servers");
        }
        long domainCount =
                shards.stream().map(ShardAddress::failureDomain).distinct().count();
        if (!shards.isEmpty() && domainCount < Slices.COPY_COUNT) {
            throw new IllegalArgumentException("shard servers need at least " + Slices.COPY_COUNT
                    + " failure domains, one for each copy of a slice; found " + domainCount);
        }
        Map<String, String> sitesByDomain = new HashMap<>();
        for (ShardAddress shard : shards) {
            String site = sitesByDomain.computeIfAbsent(shard.failureDomain(), domain -> shard.getSite());
            if (!site.equals(shard.getSite())) {
                throw new IllegalArgumentException(
                        "failure domain '" + shard.failureDomain() + "' has servers in the sites '" + site + "' and '"
                                + shard.getSite() + "'; give each site's domains names of their own");
            }
        }
    }

    /** Assigns {@code servers} in turn to as many failure domains as a slice has copies. */
    public static ShardTopology withDefaultDomains(List<ReplicaAddress> servers, int sliceCount) {
        return new ShardTopology(
                IntStream.range(0, servers.size())
                        .mapToObj(index ->
                                new ShardAddress(servers.get(index), "domain-" + (index % Slices.COPY_COUNT + 1)))
                        .toList(),
                servers.isEmpty() ? 1 : sliceCount);
    }

    public boolean hasShard(int shardId) {
        return shards.stream().anyMatch(shard -> shard.getId() == shardId);
    }
}
