package io.ruthven.server.warmup;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.consensus.RaftSettings;
import io.ruthven.consensus.ResumeRecord;
import io.ruthven.history.HistorySettings;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.runtime.Platform;
import io.ruthven.runtime.nio.NioPlatform;
import io.ruthven.runtime.nio.PortReservation;
import io.ruthven.server.Replica;
import io.ruthven.server.cut.CutSettings;
import io.ruthven.server.security.EphemeralCredentials;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.Role;
import io.ruthven.server.security.SourceSet;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.server.settings.SequencerSettings;
import io.ruthven.server.settings.ThreadSettings;
import io.ruthven.server.store.StoreSettings;
import io.ruthven.storage.file.MemoryDirectory;
import io.ruthven.storage.log.LogSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/** Three replicas without files, on ephemeral loopback ports that admit only their own credentials. Not thread-safe. */
final class InMemoryCluster implements AutoCloseable {
    static final int SOURCE_COUNT = 200;
    static final Principal ADMINISTRATOR = new Principal("administrator", Role.ADMINISTRATOR);
    static final Principal GATEWAY = new Principal("gateway", Role.GATEWAY, SourceSet.parse("1-" + SOURCE_COUNT));

    private static final int REPLICA_COUNT = 3;
    private static final long MAX_LIFETIME_SECONDS = 60;
    private static final long POLL_INTERVAL_MS = 5;

    private final WarmUp.Environment environment;
    private final EphemeralCredentials credentials;
    private final PortReservation ports = new PortReservation();
    private final Map<Integer, InetSocketAddress> addresses = new TreeMap<>();
    private final Map<Integer, MemoryDirectory> directories = new TreeMap<>();
    private final Map<Integer, RunningReplica> replicas = new TreeMap<>();
    private final List<Platform> platforms = new ArrayList<>();

    /** Fails at the first fatal error of any platform, or when the lifetime ends. */
    private final CompletableFuture<Void> termination =
            new CompletableFuture<Void>().orTimeout(MAX_LIFETIME_SECONDS, TimeUnit.SECONDS);

    private record RunningReplica(Replica replica, Platform platform) {}

    InMemoryCluster(WarmUp.Environment environment) throws GeneralSecurityException, IOException {
        this.environment = environment;
        List<Principal> principals = new ArrayList<>(List.of(ADMINISTRATOR, GATEWAY));
        for (int replicaId = 1; replicaId <= REPLICA_COUNT; replicaId++) {
            principals.add(Principal.ofReplica(replicaId));
        }
        credentials = environment.usesTls()
                ? EphemeralCredentials.issueCertificates(
                        principals, InetAddress.getLoopbackAddress().getHostName())
                : EphemeralCredentials.issueTokens(principals, new SecureRandom());
    }

    void startReplicas() {
        for (int replicaId = 1; replicaId <= REPLICA_COUNT; replicaId++) {
            addresses.put(replicaId, new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.reservePort()));
        }
        addresses.keySet().forEach(this::startReplica);
    }

    void startReplica(int replicaId) {
        Principal principal = Principal.ofReplica(replicaId);
        Platform platform = openPlatform(principal);
        Replica replica = new Replica(
                replicaId,
                createConfig(principal),
                reduceSizes(environment.settings()),
                platform,
                directories.computeIfAbsent(replicaId, MemoryDirectory::new),
                ByteBuffer.allocate(ResumeRecord.SIZE_BYTES),
                credentials::getRegistry,
                environment.listenerFactory().get());
        replicas.put(replicaId, new RunningReplica(replica, platform));
    }

    /** Closes the replica's sockets without a leadership transfer, as a killed process does. */
    void stopReplica(int replicaId) {
        Platform platform = Objects.requireNonNull(replicas.remove(replicaId)).platform();
        platform.close();
        platforms.remove(platform);
    }

    /** Returns a client that stops with this cluster. */
    RuthvenClient openClient(Principal principal) {
        Platform platform = openPlatform(principal);
        return new RuthvenClient(
                platform, platform.startEventLoop("client", 0), createConfig(principal), ClientSettings.DEFAULT);
    }

    void awaitActiveReplicas() throws InterruptedException, ExecutionException {
        for (RunningReplica running : replicas.values()) {
            while (!awaitResult(running.replica().getStatus()).isServing()) {
                Thread.sleep(POLL_INTERVAL_MS);
            }
        }
    }

    /**
     * Waits for {@code future}, but throws as soon as the cluster has failed.
     *
     * @throws CancellationException if the real replica is no longer spare
     */
    <T> T awaitResult(CompletableFuture<T> future) throws InterruptedException, ExecutionException {
        if (!environment.isReplicaSpare().getAsBoolean()) {
            throw new CancellationException();
        }
        CompletableFuture.anyOf(termination, future).get();
        return future.get();
    }

    @Override
    public void close() {
        termination.complete(null);
        platforms.forEach(Platform::close);
        ports.close();
    }

    private Platform openPlatform(Principal principal) {
        Platform platform = new NioPlatform(
                credentials.getTlsCredentials(principal),
                termination::completeExceptionally,
                WarmUp.THREAD_NAME_PREFIX);
        platforms.add(platform);
        return platform;
    }

    private ClusterConfig createConfig(Principal principal) {
        return ClusterConfig.of(addresses, credentials.getToken(principal));
    }

    /** Little live data keeps collections short, and small caches add evictions, index merges and file reads. */
    private static ReplicaSettings reduceSizes(ReplicaSettings settings) {
        return new ReplicaSettings(
                RaftSettings.DEFAULT,
                new SequencerSettings(
                        settings.sequencer().pipelineIntervalNs(),
                        1_000_000,
                        64 << 20,
                        1,
                        0,
                        8 << 10,
                        25 << 20,
                        false,
                        StartSharding.MAX_ALLOWANCE,
                        settings.sequencer().shardTimeoutNs(),
                        settings.sequencer().maxInlineRowCount()),
                new ThreadSettings(Math.min(1, settings.threads().sessionLoopCount()), 1, 0, 0, false),
                new LogSettings(512 << 10, 1, 2, 2, 256 << 10, 256),
                StoreSettings.DEFAULT,
                new HistorySettings(1 << 20, 256 << 10, 1 << 15),
                new PositionSettings(2, 4096, settings.positions().batchSize()),
                CutSettings.createSmall(),
                settings.feed(),
                256,
                0,
                0,
                settings.maxStateMachineVersion());
    }
}
