package io.ruthven.client.config;

import io.ruthven.protocol.handshake.Token;
import io.ruthven.protocol.wire.ClusterDirectory;
import io.ruthven.runtime.Platform;
import io.ruthven.runtime.nio.NioPlatform;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's addresses and one principal's credential. Both follow changes to their files while a platform from
 * {@link #openPlatform} runs, and the servers also follow what the cluster reports. The use of TLS cannot change.
 */
public final class ClusterConfig {
    private static final long RELOAD_INTERVAL_NS = 500_000_000;

    private final Supplier<ClusterProperties> properties;
    private final CredentialsDirectory directory;
    private final @Nullable Supplier<Token> token;
    private final @Nullable TlsCredentials tls;
    private final List<ReloadingFile<?>> files;
    private final @Nullable RevocationList revocations;

    private final ServerRegistry servers;

    private ClusterConfig(
            Supplier<ClusterProperties> properties,
            CredentialsDirectory directory,
            @Nullable Supplier<Token> token,
            @Nullable TlsCredentials tls,
            List<ReloadingFile<?>> files) {
        this.properties = properties;
        this.directory = directory;
        this.token = token;
        this.tls = tls;
        this.files = files;
        this.servers = new ServerRegistry(properties);
        this.revocations = tls == null ? null : new RevocationList(directory.getRevocationFile());
    }

    /** Loads {@code file} with the credential of the principal that it names. */
    public static ClusterConfig load(Path file) {
        return loadForPrincipal(file, ClusterProperties.readFile(file).principal());
    }

    public static ClusterConfig loadForReplica(Path file, int replicaId) {
        return loadForPrincipal(
                file,
                CredentialsDirectory.formatReplicaName(
                        findReplica(ClusterProperties.readFile(file), replicaId).id()));
    }

    public static ClusterConfig loadForPrincipal(Path file, String principal) {
        ClusterProperties initial = ClusterProperties.readFile(file);
        var properties = new ReloadingFile<>(file, text -> requireCompatible(ClusterProperties.parse(text), initial));
        CredentialsDirectory directory = initial.resolveCredentials(file);
        if (initial.tls()) {
            TlsCredentials tls = new TlsCredentials(directory, principal);
            return new ClusterConfig(properties::getValue, directory, null, tls, List.of(properties));
        }
        var token = new ReloadingFile<>(directory.getTokenFile(principal), ClusterConfig::parseToken);
        return new ClusterConfig(properties::getValue, directory, token::getValue, null, List.of(properties, token));
    }

    /** Creates a fixed configuration without files. If {@code token} is null, the platform must have a certificate. */
    public static ClusterConfig of(Map<Integer, InetSocketAddress> addresses, @Nullable Token token) {
        return of(addresses, List.of(), token);
    }

    /** Creates a fixed configuration that also has {@code learners}. */
    public static ClusterConfig of(
            Map<Integer, InetSocketAddress> addresses, List<LearnerAddress> learners, @Nullable Token token) {
        return of(addresses, learners, ShardTopology.UNSHARDED, token);
    }

    /** Creates a fixed configuration that also has {@code learners} and shard servers. */
    public static ClusterConfig of(
            Map<Integer, InetSocketAddress> addresses,
            List<LearnerAddress> learners,
            ShardTopology topology,
            @Nullable Token token) {
        List<ReplicaAddress> replicas = new ArrayList<>();
        new TreeMap<>(addresses).forEach((id, address) -> replicas.add(new ReplicaAddress(id, address, null)));
        ClusterProperties properties =
                new ClusterProperties(replicas, learners, topology, false, null, "", "", Map.of());
        return of(() -> properties, token);
    }

    /** Creates a configuration without files. {@code properties} returns the same instance until they change. */
    public static ClusterConfig of(Supplier<ClusterProperties> properties, @Nullable Token token) {
        return new ClusterConfig(
                properties, new CredentialsDirectory(Path.of("")), token == null ? null : () -> token, null, List.of());
    }

    /** Starts a production platform that uses this configuration's TLS credentials and reloads its files. */
    public Platform openPlatform(Consumer<Throwable> fatalErrorHandler) {
        Platform platform = new NioPlatform(tls, fatalErrorHandler);
        scheduleReload(platform, platform.startWorkerPool("config-reloader", 1));
        return platform;
    }

    /** Returns what is configured, without what the cluster has reported. */
    public ClusterProperties getProperties() {
        return properties.get();
    }

    /** Internal: takes the voters, and every server that is not configured, from {@code received}. */
    public void learnDirectory(ClusterDirectory received) {
        servers.learnDirectory(received);
    }

    /** Returns what the cluster has last reported about its servers, or null. */
    public @Nullable ClusterDirectory getDirectory() {
        return servers.getDirectory();
    }

    /** Internal: returns the configured servers for a directory, with the roles that {@code roles} gives them. */
    public List<ClusterDirectory.Server> listConfiguredServers(ClusterDirectory roles) {
        return Servers.of(properties.get()).mergeDirectory(roles).listEntries();
    }

    /** Returns the learners, which may change while the cluster runs. */
    public List<LearnerAddress> getLearners() {
        return servers.getServers().learners();
    }

    public boolean isLearner(int replicaId) {
        return getLearners().stream().anyMatch(learner -> learner.getId() == replicaId);
    }

    /** Returns the shard servers in the order of their IDs, or an empty list. They may change while the cluster runs. */
    public List<ShardAddress> getShards() {
        return servers.getServers().shards();
    }

    public boolean isShard(int replicaId) {
        return getShards().stream().anyMatch(shard -> shard.getId() == replicaId);
    }

    /** Returns the slice count with which a new cluster starts. That of an existing cluster is in its slice map. */
    public int getSliceCount() {
        return properties.get().topology().sliceCount();
    }

    /** Returns the IDs of the voters, which may change while the cluster runs. */
    public List<Integer> getReplicaIds() {
        return servers.getServers().listVoterIds();
    }

    /** Returns whether {@link #getAddress} knows {@code serverId}. */
    public boolean hasAddress(int serverId) {
        return servers.findAddress(serverId) != null;
    }

    /** Returns the site of a voter, learner or shard server. */
    public String getSite(int replicaId) {
        return resolveReplica(replicaId).site();
    }

    public InetSocketAddress getAddress(int replicaId) {
        return resolveReplica(replicaId).address();
    }

    public @Nullable InetSocketAddress getHttpAddress(int replicaId) {
        return resolveReplica(replicaId).httpAddress();
    }

    /** Returns the cluster ID that the file pins, or null if a client pins the first one that it sees. */
    public @Nullable UUID getClusterId() {
        return properties.get().clusterId();
    }

    public Map<String, String> getServerSettings() {
        return properties.get().serverSettings();
    }

    public CredentialsDirectory getCredentialsDirectory() {
        return directory;
    }

    /** Returns whether the credentials directory lists a replica's {@code certificate} as revoked. */
    public boolean isRevoked(X509Certificate certificate) {
        return revocations != null && revocations.containsCertificate(certificate);
    }

    public boolean isTls() {
        return tls != null;
    }

    public @Nullable TlsCredentials getTlsCredentials() {
        return tls;
    }

    /** Returns the principal's token, or null with TLS. */
    public @Nullable Token getToken() {
        return token == null ? null : token.get();
    }

    private ReplicaAddress resolveReplica(int replicaId) {
        ReplicaAddress address = servers.findAddress(replicaId);
        return address != null ? address : findReplica(properties.get(), replicaId);
    }

    private void scheduleReload(Platform platform, Executor worker) {
        worker.execute(() -> {
            files.forEach(ReloadingFile::reloadValue);
            if (revocations != null) {
                revocations.reloadFile();
            }
            platform.getClock().sleepNs(RELOAD_INTERVAL_NS);
            scheduleReload(platform, worker);
        });
    }

    private static ReplicaAddress findReplica(ClusterProperties properties, int replicaId) {
        for (ReplicaAddress replica : properties.listAllReplicas()) {
            if (replica.id() == replicaId) {
                return replica;
            }
        }
        throw new ConfigException("replica " + replicaId + " is not configured; the IDs are " + properties.formatIds());
    }

    private static ClusterProperties requireCompatible(ClusterProperties updated, ClusterProperties initial) {
        if (updated.tls() != initial.tls()) {
            throw new IllegalArgumentException("the setting tls cannot change at run time");
        }
        return updated;
    }

    private static Token parseToken(String text) {
        if (text.isBlank()) {
            throw new IllegalArgumentException("the token is empty");
        }
        return new Token(text.strip());
    }
}
