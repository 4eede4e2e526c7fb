package io.ruthven.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.client.transport.Dialer;
import io.ruthven.consensus.RaftSettings;
import io.ruthven.consensus.ResumeRecord;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.handshake.Token;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.runtime.nio.NioPlatform;
import io.ruthven.runtime.nio.PortReservation;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.PrincipalRegistry;
import io.ruthven.server.security.Role;
import io.ruthven.server.security.SourceSet;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.storage.file.MemoryDirectory;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;

/** Three bootstrapped replicas on loopback sockets and in-memory disks, with account 1 and instrument 1. */
final class InProcessCluster implements AutoCloseable {
    static final LocalDate TRADE_DATE = LocalDate.of(2026, 3, 2);
    static final int GATEWAY_SOURCE = 7;
    static final Principal ADMINISTRATOR = new Principal("admin", Role.ADMINISTRATOR);
    static final Principal GATEWAY = new Principal("gateway", Role.GATEWAY, SourceSet.parse("" + GATEWAY_SOURCE));
    static final Principal READER = new Principal("reader", Role.READER);

    /** The timeouts are long, so that the leader stays the same on a busy machine. */
    static final RaftSettings RAFT_SETTINGS = new RaftSettings(
            MILLISECONDS.toNanos(20), SECONDS.toNanos(1), SECONDS.toNanos(10), SECONDS.toNanos(10), 1 << 20, 8 << 20);

    private record RunningReplica(Platform platform, Replica replica) {}

    private final ReplicaListener listener;
    private final ShardTopology topology;
    private final IntFunction<ReplicaSettings> settingsById;
    private final Map<Integer, InetSocketAddress> addresses = new TreeMap<>();
    private final Map<Integer, MemoryDirectory> disks = new TreeMap<>();
    private final Map<Integer, RunningReplica> processes = new TreeMap<>();
    private final Map<Integer, Throwable> fatalErrors = new ConcurrentHashMap<>();
    private final Platform clientPlatform = new NioPlatform();
    private final EventLoop clientLoop = clientPlatform.startEventLoop("client", 0);
    private final RuthvenClient client;
    private PrincipalRegistry principals = PrincipalRegistry.EMPTY;
    private int fillCount;

    InProcessCluster(ReplicaListener listener) {
        this(listener, ShardTopology.UNSHARDED);
    }

    /** Starts no shard server. Their principals can open sessions. */
    InProcessCluster(ReplicaListener listener, ShardTopology topology) {
        this(listener, id -> ReplicaSettings.createSmall(RAFT_SETTINGS, id, 100_000), topology);
    }

    InProcessCluster(ReplicaListener listener, IntFunction<ReplicaSettings> settingsById) {
        this(listener, settingsById, ShardTopology.UNSHARDED);
    }

    private InProcessCluster(
            ReplicaListener listener, IntFunction<ReplicaSettings> settingsById, ShardTopology topology) {
        this.listener = listener;
        this.topology = topology;
        topology.shards().forEach(shard -> registerPrincipal(Principal.ofShard(shard.getId())));
        this.settingsById = settingsById;
        List.of(ADMINISTRATOR, GATEWAY, READER).forEach(this::registerPrincipal);
        for (int id = 1; id <= 3; id++) {
            addresses.put(id, PortReservation.getProcessWide().reserveAddress());
            disks.put(id, new MemoryDirectory(id));
            registerPrincipal(Principal.ofReplica(id));
        }
        addresses.keySet().forEach(this::startReplica);
        client = openClient(ADMINISTRATOR);
        client.bootstrap().join();
        addresses.keySet().forEach(this::waitUntilActive);
        applyCommand(new PutAccount(new Account(1, "account", "")));
        applyCommand(new PutInstrument(new Instrument(1, "ACME", BigDecimal.ONE)));
    }

    static void waitUntil(String description, BooleanSupplier condition) {
        long deadlineNs = System.nanoTime() + SECONDS.toNanos(30);
        while (!condition.getAsBoolean()) {
            assertThat(deadlineNs - System.nanoTime())
                    .as("waiting until %s", description)
                    .isPositive();
            LockSupport.parkNanos(MILLISECONDS.toNanos(10));
        }
    }

    void startReplica(int id) {
        processes.put(id, startProcess(id, createConfig(Principal.ofReplica(id)), disks.get(id)));
    }

    /** Starts a second process as replica {@code id}, with another address and an empty disk. The caller closes it. */
    Platform startDuplicate(int id) {
        Map<Integer, InetSocketAddress> ownAddresses = new TreeMap<>(addresses);
        ownAddresses.put(id, PortReservation.getProcessWide().reserveAddress());
        Token token = new Token(Principal.ofReplica(id).name());
        return startProcess(id, ClusterConfig.of(ownAddresses, token), new MemoryDirectory(id)).platform;
    }

    private RunningReplica startProcess(int id, ClusterConfig config, MemoryDirectory disk) {
        Platform platform = new NioPlatform(null, error -> fatalErrors.put(id, error));
        ByteBuffer resumeMemory = ByteBuffer.allocate(ResumeRecord.SIZE_BYTES);
        return new RunningReplica(
                platform,
                new Replica(
                        id, config, settingsById.apply(id), platform, disk, resumeMemory, () -> principals, listener));
    }

    void stopReplica(int id) {
        processes.get(id).platform.close();
    }

    void waitUntilActive(int id) {
        waitUntil(
                "replica " + id + " is active",
                () -> getReplica(id).getStatus().join().isServing());
    }

    /** Returns the error that stops replica {@code id}. {@link #close} fails on any error that is not awaited. */
    Throwable awaitFatalError(int id) {
        waitUntil("replica " + id + " stops", () -> fatalErrors.containsKey(id));
        stopReplica(id);
        return fatalErrors.remove(id);
    }

    Replica getReplica(int id) {
        return processes.get(id).replica;
    }

    MemoryDirectory getDisk(int id) {
        return disks.get(id);
    }

    void eraseDisk(int id) {
        replaceDisk(id, new MemoryDirectory(id));
    }

    void replaceDisk(int id, MemoryDirectory disk) {
        disks.put(id, disk);
    }

    /** Returns an administrator's client. */
    RuthvenClient getClient() {
        return client;
    }

    /** Returns a client that stops with this cluster. */
    RuthvenClient openClient(Principal principal) {
        return new RuthvenClient(clientPlatform, clientLoop, createConfig(principal), ClientSettings.DEFAULT);
    }

    int getLeaderId() {
        return client.awaitLeader().join();
    }

    List<Integer> getFollowerIds() {
        int leaderId = getLeaderId();
        return addresses.keySet().stream().filter(id -> id != leaderId).toList();
    }

    RawSession openSession(Principal principal, int replicaId) {
        return new RawSession(new Dialer(clientPlatform, createConfig(principal)), clientLoop, replicaId);
    }

    RawSession openLeaderSession(Principal principal) {
        return openSession(principal, getLeaderId());
    }

    /** Asserts that {@code command} succeeds, and returns its position. */
    long applyCommand(Command command) {
        Result result = client.submit(command).join();
        assertThat(result).matches(Result::isSuccess);
        return result.position();
    }

    /** Returns a purchase of one unit, with a new identity. */
    Fill createFill(int source) {
        fillCount++;
        return Fill.of(new FillId(TRADE_DATE, source, "fill-" + fillCount), 1, 1, BigDecimal.ONE, BigDecimal.TEN);
    }

    @Override
    public void close() {
        clientPlatform.close();
        addresses.keySet().forEach(this::stopReplica);
        assertThat(fatalErrors).isEmpty();
    }

    private void registerPrincipal(Principal principal) {
        principals = principals.withToken(principal, new Token(principal.name()));
    }

    private ClusterConfig createConfig(Principal principal) {
        return ClusterConfig.of(addresses, List.of(), topology, new Token(principal.name()));
    }
}
