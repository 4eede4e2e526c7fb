package io.ruthven.client.config;

import io.ruthven.protocol.wire.ClusterDirectory;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The configured servers, completed by the directory that the cluster has sent last. Thread-safe. */
final class ServerRegistry {
    private final Supplier<ClusterProperties> propertiesSource;

    /** Every server that was ever listed, because a caller may dial it after its removal. */
    private final Map<Integer, ReplicaAddress> addresses = new HashMap<>();

    private ClusterProperties properties;
    private @Nullable ClusterDirectory directory;
    private Servers servers;

    ServerRegistry(Supplier<ClusterProperties> propertiesSource) {
        this.propertiesSource = propertiesSource;
        properties = propertiesSource.get();
        servers = Servers.of(properties);
        recordAddresses();
    }

    @SuppressWarnings("ReferenceEquality") // A reload yields another instance.
    synchronized Servers getServers() {
        ClusterProperties current = propertiesSource.get();
        if (current != properties) {
            // An operator who edits the voters may be helping a client that reaches none of those that it has learned.
            if (!Servers.of(current)
                    .listVoterIds()
                    .equals(Servers.of(properties).listVoterIds())) {
                directory = null;
            }
            properties = current;
            servers = directory == null
                    ? Servers.of(current)
                    : Servers.of(current).mergeDirectory(directory);
            recordAddresses();
        }
        return servers;
    }

    synchronized @Nullable ClusterDirectory getDirectory() {
        getServers();
        return directory;
    }

    /** Ignores a directory that is invalid, or of which no voter has a known address. */
    synchronized void learnDirectory(ClusterDirectory received) {
        if (received.equals(getDirectory())) {
            return;
        }
        Servers merged;
        try {
            merged = Servers.of(properties).mergeDirectory(received);
        } catch (IllegalArgumentException e) {
            return;
        }
        if (!merged.voters().isEmpty()) {
            directory = received;
            servers = merged;
            recordAddresses();
        }
    }

    synchronized @Nullable ReplicaAddress findAddress(int serverId) {
        getServers();
        return addresses.get(serverId);
    }

    private void recordAddresses() {
        Servers.of(properties).listAddresses().forEach(address -> addresses.put(address.id(), address));
        servers.listAddresses().forEach(address -> addresses.put(address.id(), address));
    }
}
