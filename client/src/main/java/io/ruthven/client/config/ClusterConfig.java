package io.ruthven.client.config;

import io.ruthven.protocol.handshake.Token;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's addresses and one principal's credential. Both follow changes to their files while a platform from
 * {@link #openPlatform} runs. The number of voters and the use of TLS cannot change.
 */
public final class ClusterConfig {
    private static final long RELOAD_INTERVAL_NS = 500_000_000;

    private final Supplier<ClusterProperties> properties;
    private final CredentialsDirectory directory;
    private final @Nullable Supplier<Token> token;
    private final @Nullable TlsCredentials tls;
    private final List<ReloadingFile<?>> files;
    private final @Nullable RevocationList revocations;

    /** Every learner that {@link #getLearners} has returned, because a caller may dial it after its removal. */
    private final Map<Integer, ReplicaAddress> listedLearners = new ConcurrentHashMap<>();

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
        return new ClusterConfig(
                () -> properties,
                new CredentialsDirectory(Path.of("")),
                token == null ? null : () -> token,
                null,
                List.of());
    }

    /** Starts a production platform that uses this configuration's TLS credentials and reloads its files. */
    public Platform openPlatform(Consumer<Throwable> fatalErrorHandler) {
        Platform platform = new NioPlatform(tls, fatalErrorHandler);
        scheduleReload(platform, platform.startWorkerPool("config-reloader", 1));
        return platform;
    }

    /** Returns the learners, which may change while the cluster runs. */
    public List<LearnerAddress> getLearners() {
        ClusterProperties current = properties.get();
        recordLearners(current);
        return current.learners();
    }

    public boolean isLearner(int replicaId) {
        return getLearners().stream().anyMatch(learner -> learner.getId() == replicaId);
    }

    /** Returns the shard servers in the order of their IDs, or an empty list. */
    public List<ShardAddress> getShards() {
        return properties.get().topology().shards();
    }

    public boolean isShard(int replicaId) {
        return properties.get().topology().hasShard(replicaId);
    }

    /** Returns the slice count with which a new cluster starts. That of an existing cluster is in its slice map. */
    public int getSliceCount() {
        return properties.get().topology().sliceCount();
    }

    /** Returns the IDs of the voters. */
    public List<Integer> getReplicaIds() {
        return properties.get().replicas().stream().map(ReplicaAddress::id).toList();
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
        ClusterProperties current = properties.get();
        recordLearners(current);
        ReplicaAddress learner = listedLearners.get(replicaId);
        return learner != null ? learner : findReplica(current, replicaId);
    }

    private void recordLearners(ClusterProperties current) {
        current.learners().forEach(learner -> listedLearners.put(learner.getId(), learner.replica()));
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
        if (updated.replicas().size() != initial.replicas().size() || updated.tls() != initial.tls()) {
            throw new IllegalArgumentException("the number of replicas and the setting tls cannot change at run time");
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
