package io.ruthven.client;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.protocol.handshake.Token;
import io.ruthven.runtime.Agent;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A single-threaded platform with manual time, whose three replicas answer only what a test makes them answer. */
final class ScriptedCluster implements Platform, EventLoop, Clock {
    static final Token TOKEN = new Token("secret");

    private record Task(long timeNs, long sequence, Runnable action) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::timeNs).thenComparingLong(Task::sequence));
    private final List<ScriptedReplica> replicas =
            Stream.generate(() -> new ScriptedReplica(this)).limit(3).toList();
    private final Random random = new Random(1);
    private long nowNs;
    private long taskCount;

    /** Returns a connected client; replica 1 leads term 1. For a client of a site, the other two are its learners. */
    RuthvenClient connectClient(ClientSettings settings) {
        Map<Integer, InetSocketAddress> addresses = new TreeMap<>();
        for (int id = 1; id <= replicas.size(); id++) {
            addresses.put(id, InetSocketAddress.createUnresolved("replica", id));
        }
        ClusterConfig config = settings.site() == null
                ? ClusterConfig.of(addresses, TOKEN)
                : ClusterConfig.of(
                        Map.of(1, addresses.get(1)),
                        Stream.of(2, 3)
                                .map(id -> new LearnerAddress(
                                        new ReplicaAddress(id, addresses.get(id), null), settings.site()))
                                .toList(),
                        TOKEN);
        RuthvenClient client = new RuthvenClient(this, this, config, settings);
        advanceMs(0);
        return client;
    }

    ScriptedReplica getReplica(int id) {
        return replicas.get(id - 1);
    }

    List<ScriptedReplica> getReplicas() {
        return replicas;
    }

    /** Returns the oldest unanswered request of whichever replica has one. */
    ScriptedReplica.Call takeCall() {
        advanceMs(0);
        return replicas.stream()
                .filter(ScriptedReplica::hasCall)
                .findFirst()
                .orElseThrow()
                .takeCall();
    }

    void advanceMs(long durationMs) {
        long endNs = nowNs + durationMs * 1_000_000;
        while (!tasks.isEmpty() && tasks.peek().timeNs() <= endNs) {
            nowNs = tasks.peek().timeNs();
            tasks.remove().action().run();
        }
        nowNs = endNs;
    }

    @Override
    public Connection connect(InetSocketAddress address, ConnectionHandler handler) {
        return getReplica(address.getPort()).acceptConnection(handler);
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public void schedule(long delayNs, Runnable task) {
        tasks.add(new Task(nowNs + delayNs, taskCount++, task));
    }

    @Override
    public void addAgent(Agent agent) {
        throw new AssertionError("the client has no agent");
    }

    @Override
    public void listen(InetSocketAddress address, Function<Connection, ConnectionHandler> handlerFactory) {
        throw new AssertionError("the client does not listen");
    }

    @Override
    public Clock getClock() {
        return this;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public EventLoop startEventLoop(String name, long spinNs) {
        return this;
    }

    @Override
    public Executor startWorkerPool(String name, int threadCount) {
        return this;
    }

    @Override
    public long getMonotonicNs() {
        return nowNs;
    }

    @Override
    public long getEpochMicros() {
        return nowNs / 1000;
    }

    @Override
    public void sleepNs(long durationNs) {}

    @Override
    public void close() {}
}
