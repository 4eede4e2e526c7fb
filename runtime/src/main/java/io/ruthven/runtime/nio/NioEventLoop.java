package io.ruthven.runtime.nio;

import io.ruthven.runtime.Agent;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.runtime.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A selector thread. Submitting a task costs a system call only while the thread is blocked. */
final class NioEventLoop implements EventLoop {
    private static final int MAX_SPARE_TIMER_COUNT = 256;
    private static final long NS_PER_MS = 1_000_000;
    private static final long SHRINK_INTERVAL_NS = 10_000 * NS_PER_MS;

    /** Tasks, agents and writes run after this many sockets, so that a response does not wait for every read. */
    private static final int MIN_KEYS_PER_ITERATION = 3;

    /** Hundreds of ready sockets take only this many iterations, so that they share hand-offs and keep up with the writes. */
    private static final int MAX_ITERATIONS_PER_SELECT = 8;

    private final NioPlatform platform;
    private final SpinPolicy spinPolicy;
    private final Selector selector;
    private final ArrayDeque<SelectionKey> readyKeys = new ArrayDeque<>();
    private final Consumer<SelectionKey> keyCollector = readyKeys::add;
    private final TaskQueue tasks = new TaskQueue();
    private final AtomicBoolean blocked = new AtomicBoolean();

    private final PriorityQueue<Timer> timers = new PriorityQueue<>();
    private final ArrayDeque<Timer> spareTimers = new ArrayDeque<>();
    private final List<Agent> agents = new ArrayList<>();
    private final ArrayDeque<NioConnection> connectionsToFlush = new ArrayDeque<>();
    private int keysPerIteration;
    private long timerCount;
    private long iterationNs = System.nanoTime();
    private boolean hasWork;

    /** Reusable, because a client that paces its frames sets a timer for each. */
    private static final class Timer implements Comparable<Timer> {
        long deadlineNs;
        long sequence;

        @Nullable
        Runnable task;

        @Override
        public int compareTo(Timer other) {
            return Long.signum(
                    deadlineNs != other.deadlineNs ? deadlineNs - other.deadlineNs : sequence - other.sequence);
        }
    }

    NioEventLoop(NioPlatform platform, long spinNs) {
        this.platform = platform;
        this.spinPolicy = new SpinPolicy(spinNs, System.nanoTime());
        try {
            this.selector = Selector.open();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void execute(Runnable task) {
        if (platform.isClosed()) {
            return;
        }
        tasks.addTask(task);
        if (blocked.get() && blocked.compareAndSet(true, false)) {
            wakeUp();
        }
    }

    @Override
    public void schedule(long delayNs, Runnable task) {
        Timer timer = spareTimers.isEmpty() ? new Timer() : spareTimers.pop();
        timer.deadlineNs = System.nanoTime() + delayNs;
        timer.sequence = timerCount++;
        timer.task = task;
        timers.add(timer);
    }

    @Override
    public void addAgent(Agent agent) {
        execute(() -> agents.add(agent));
    }

    @Override
    public void listen(InetSocketAddress address, Function<Connection, ConnectionHandler> handlerFactory) {
        execute(Listener.bind(this, address, handlerFactory)::startAccepting);
    }

    @Override
    public Connection connect(InetSocketAddress address, ConnectionHandler handler) {
        return NioConnection.connect(this, address, handler);
    }

    NioPlatform getPlatform() {
        return platform;
    }

    SelectionKey registerChannel(SelectableChannel channel, int operations, Object attachment)
            throws ClosedChannelException {

        return channel.register(selector, operations, attachment);
    }

    void scheduleFlush(NioConnection connection) {
        connectionsToFlush.add(connection);
    }

    void wakeUp() {
        selector.wakeup();
    }

    /** Runs until the platform closes. */
    void run() {
        try (selector) {
            schedule(SHRINK_INTERVAL_NS, this::shrinkBuffers);
            while (!platform.isClosed()) {
                boolean hadEvent = runIteration();
                if (hadEvent || hasWork) {
                    spinPolicy.recordEvent(iterationNs);
                }
                if (!hadEvent && shouldPoll()) {
                    platform.yieldCore();
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean shouldPoll() {
        return hasWork || spinPolicy.shouldSpin(iterationNs);
    }

    /** Returns whether any socket was ready or any task ran. */
    private boolean runIteration() throws IOException {
        if (readyKeys.isEmpty()) {
            selectKeys(!shouldPoll());
            keysPerIteration = Math.max(MIN_KEYS_PER_ITERATION, readyKeys.size() / MAX_ITERATIONS_PER_SELECT);
        }
        boolean hadEvent = dispatchReadyKeys();
        // Tasks that these submit wait one iteration, so sockets cannot starve.
        hadEvent |= tasks.runTasks();
        iterationNs = System.nanoTime();
        runTimers(iterationNs);
        hasWork = pollAgents();
        flushConnections();
        hasWork |= !connectionsToFlush.isEmpty();
        return hadEvent;
    }

    private void selectKeys(boolean mayBlock) throws IOException {
        if (!mayBlock) {
            selector.selectNow(keyCollector);
            return;
        }
        long delayNs = timers.element().deadlineNs - System.nanoTime();
        // A submitter adds and then reads the flag; this thread sets the flag and then reads the queue.
        blocked.set(true);
        if (delayNs <= 0 || !tasks.isEmpty() || platform.isClosed()) {
            selector.selectNow(keyCollector);
        } else {
            selector.select(keyCollector, (delayNs + NS_PER_MS - 1) / NS_PER_MS);
        }
        blocked.set(false);
    }

    private boolean dispatchReadyKeys() {
        int keyCount = Math.min(readyKeys.size(), keysPerIteration);
        for (int index = 0; index < keyCount; index++) {
            dispatchKey(readyKeys.remove());
        }
        return keyCount > 0;
    }

    private void dispatchKey(SelectionKey key) {
        if (!key.isValid()) {
            return;
        }
        if (key.attachment() instanceof NioConnection connection) {
            connection.onReady(key);
        } else {
            ((Listener) key.attachment()).acceptConnection(key);
        }
    }

    private void runTimers(long nowNs) {
        long firstNewSequence = timerCount;
        while (timers.element().deadlineNs - nowNs <= 0 && timers.element().sequence < firstNewSequence) {
            Timer timer = timers.remove();
            Runnable task = Objects.requireNonNull(timer.task);
            timer.task = null;
            if (spareTimers.size() < MAX_SPARE_TIMER_COUNT) {
                spareTimers.push(timer);
            }
            task.run();
        }
    }

    private boolean pollAgents() {
        boolean hasWork = false;
        for (int index = 0; index < agents.size(); index++) {
            hasWork |= agents.get(index).poll();
        }
        return hasWork;
    }

    private void flushConnections() {
        for (int count = connectionsToFlush.size(); count > 0; count--) {
            connectionsToFlush.remove().finishIteration();
        }
    }

    /** Always reschedules itself, so the timer queue is never empty. */
    private void shrinkBuffers() {
        for (SelectionKey key : selector.keys()) {
            if (key.isValid() && key.attachment() instanceof NioConnection connection) {
                connection.shrinkBuffers();
            }
        }
        schedule(SHRINK_INTERVAL_NS, this::shrinkBuffers);
    }
}
