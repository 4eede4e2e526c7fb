package io.ruthven.client.config;

import io.ruthven.protocol.wire.ClusterDirectory;
import io.ruthven.protocol.wire.ClusterDirectory.Kind;
import io.ruthven.protocol.wire.ClusterDirectory.Server;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A cluster's servers by role, each list in the order of the IDs.
 *
 * @param voters those whose address is known
 */
record Servers(List<ReplicaAddress> voters, List<LearnerAddress> learners, List<ShardAddress> shards) {
    static Servers of(ClusterProperties properties) {
        return new Servers(
                properties.replicas(),
                properties.learners(),
                properties.topology().shards());
    }

    /**
     * Takes the roles from {@code directory}, and from it also the servers that this object lacks. A configured address
     * takes precedence, because it may lead through a proxy or a translation of addresses.
     *
     * @throws IllegalArgumentException if {@code directory} has an invalid address or location
     */
    Servers mergeDirectory(ClusterDirectory directory) {
        SortedMap<Integer, Server> servers = new TreeMap<>();
        directory.servers().forEach(server -> servers.put(server.id(), server));
        listEntries().forEach(server -> servers.put(server.id(), server));
        Servers merged = new Servers(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (Server server : servers.values()) {
            // A configured address may be resolved already, which its text would lose.
            ReplicaAddress address = listAddresses()
                    .filter(configured -> configured.id() == server.id())
                    .findFirst()
                    .orElseGet(() -> parseAddresses(server));
            if (directory.voterIds().contains(server.id())) {
                merged.voters.add(address.withSite(server.location()));
            } else if (server.kind() == Kind.SHARD) {
                merged.shards.add(new ShardAddress(address, server.location()));
            } else if (server.kind() == Kind.LEARNER && !directory.removedIds().contains(server.id())) {
                merged.learners.add(
                        new LearnerAddress(address.withSite(LearnerAddress.DEFAULT_SITE), server.location()));
            }
        }
        return new Servers(List.copyOf(merged.voters), List.copyOf(merged.learners), List.copyOf(merged.shards));
    }

    List<Integer> listVoterIds() {
        return voters.stream().map(ReplicaAddress::id).toList();
    }

    Stream<ReplicaAddress> listAddresses() {
        return Stream.of(
                        voters.stream(),
                        learners.stream().map(learner -> learner.replica().withSite(learner.site())),
                        shards.stream().map(ShardAddress::replica))
                .flatMap(addresses -> addresses);
    }

    List<Server> listEntries() {
        SortedMap<Integer, Server> entries = new TreeMap<>();
        voters.forEach(voter -> addEntry(entries, voter, Kind.VOTER, voter.site()));
        learners.forEach(learner -> addEntry(entries, learner.replica(), Kind.LEARNER, learner.site()));
        shards.forEach(shard -> addEntry(entries, shard.replica(), Kind.SHARD, shard.failureDomain()));
        return List.copyOf(entries.values());
    }

    private static ReplicaAddress parseAddresses(Server server) {
        return new ReplicaAddress(
                server.id(),
                ReplicaAddress.parseAddress(server.address()),
                server.httpAddress().isEmpty() ? null : ReplicaAddress.parseAddress(server.httpAddress()));
    }

    private static void addEntry(
            SortedMap<Integer, Server> entries, ReplicaAddress replica, Kind kind, String location) {
        InetSocketAddress httpAddress = replica.httpAddress();
        entries.put(
                replica.id(),
                new Server(
                        replica.id(),
                        kind,
                        ReplicaAddress.formatAddress(replica.address()),
                        httpAddress == null ? "" : ReplicaAddress.formatAddress(httpAddress),
                        location));
    }
}
