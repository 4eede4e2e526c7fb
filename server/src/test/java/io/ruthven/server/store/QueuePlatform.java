package io.ruthven.server.store;

import io.ruthven.runtime.Agent;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** One process whose threads are queues, which the test interleaves in a seeded order. It has no network. */
final class QueuePlatform implements Platform, EventLoop, Clock {
    private record Timer(long dueNs, Runnable task) {}

    private final SplittableRandom random;
    private final List<Queue<Runnable>> queues = new ArrayList<>();
    private final Executor sequencer = startWorkerPool("sequencer", 1);
    private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::dueNs));
    private long nowNs;

    QueuePlatform(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Returns false if no task is ready. */
    boolean runTask() {
        List<Queue<Runnable>> ready =
                queues.stream().filter(queue -> !queue.isEmpty()).toList();
        if (!ready.isEmpty()) {
            ready.get(random.nextInt(ready.size())).remove().run();
        }
        return !ready.isEmpty();
    }

    void advanceTime(long durationNs) {
        nowNs += durationNs;
        while (!timers.isEmpty() && timers.element().dueNs <= nowNs) {
            execute(timers.remove().task);
        }
    }

    @Override
    public Executor startWorkerPool(String name, int threadCount) {
        Queue<Runnable> queue = new ArrayDeque<>();
        queues.add(queue);
        return queue::add;
    }

    @Override
    public void execute(Runnable task) {
        sequencer.execute(task);
    }

    @Override
    public void schedule(long delayNs, Runnable task) {
        timers.add(new Timer(nowNs + delayNs, task));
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

    @Override
    public EventLoop startEventLoop(String name, long spinNs) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void addAgent(Agent agent) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void listen(InetSocketAddress address, Function<Connection, ConnectionHandler> handlerFactory) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Connection connect(InetSocketAddress address, ConnectionHandler handler) {
        throw new UnsupportedOperationException();
    }
}
