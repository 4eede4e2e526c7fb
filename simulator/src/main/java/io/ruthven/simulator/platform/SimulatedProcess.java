package io.ruthven.simulator.platform;

import io.ruthven.runtime.Clock;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One process, from its start until it stops, on the machine named {@code host}. */
public final class SimulatedProcess implements Platform, Clock {
    private static final long START_EPOCH_MICROS =
            Instant.parse("2028-01-04T14:30:00Z").toEpochMilli() * 1000;

    final Scheduler scheduler;
    final Network network;
    final String host;
    final Set<SimulatedConnection> connections = new LinkedHashSet<>();

    private final Consumer<RuntimeException> failureHandler;
    private final RandomGenerator random;
    private final List<SimulatedThread> threads = new ArrayList<>();
    private final List<Runnable> deferredSteps = new ArrayList<>();
    private final Map<String, Integer> durationDivisors = new HashMap<>();
    private boolean running = true;
    private boolean paused;
    private long monotonicOffsetNs;
    private long epochOffsetMicros = START_EPOCH_MICROS;

    /** {@code failureHandler} receives an exception that escaped a task; the process is closed when it returns. */
    public SimulatedProcess(Network network, String host, Consumer<RuntimeException> failureHandler) {
        this.scheduler = network.scheduler;
        this.network = network;
        this.host = host;
        this.failureHandler = failureHandler;
        random = scheduler.getRandom().split();
        monotonicOffsetNs = random.nextLong(1L << 50);
        network.setPowered(host, true);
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
        return addThread(new SimulatedEventLoop(this, name));
    }

    @Override
    public Executor startWorkerPool(String name, int threadCount) {
        return addThread(new SimulatedWorkerPool(this, name, threadCount, durationDivisors.getOrDefault(name, 1)));
    }

    /** Stops the process as SIGKILL does: its peers see their connections close. */
    @Override
    public void close() {
        running = false;
        List.copyOf(connections).forEach(SimulatedConnection::closeSocket);
    }

    @Override
    public long getMonotonicNs() {
        return scheduler.getNowNs() + monotonicOffsetNs;
    }

    @Override
    public long getEpochMicros() {
        return scheduler.getNowNs() / 1000 + epochOffsetMicros;
    }

    @Override
    public void sleepNs(long durationNs) {}

    /** Stops the process without a packet to its peers. The machine is silent until its next process starts. */
    public void losePower() {
        network.setPowered(host, false);
        close();
    }

    public boolean isRunning() {
        return running;
    }

    public boolean isPaused() {
        return paused;
    }

    /** Suspends or resumes every thread, as SIGSTOP and SIGCONT do. The machine keeps accepting packets. */
    public void setPaused(boolean paused) {
        this.paused = paused;
        if (!paused) {
            deferredSteps.forEach(step -> scheduler.scheduleEvent(scheduler.drawDelayNs(50_000), step));
            deferredSteps.clear();
        }
    }

    /** Moves the wall clock by {@code deltaNs}, and the monotonic clock too if that is positive. */
    public void jumpClock(long deltaNs) {
        epochOffsetMicros += deltaNs / 1000;
        monotonicOffsetNs += Math.max(0, deltaNs);
    }

    /** Moves only the wall clock, as an operator or a time daemon does. */
    public void stepWallClock(Duration delta) {
        epochOffsetMicros += delta.toNanos() / 1000;
    }

    /** Resets each open connection with probability 1/2. The frames in flight on it are lost. */
    public void resetRandomConnections() {
        for (SimulatedConnection connection : List.copyOf(connections)) {
            if (scheduler.getRandom().nextBoolean()) {
                connection.resetBothEnds();
            }
        }
    }

    public void stallThreads(String namePrefix, long durationNs) {
        selectThreads(namePrefix).forEach(thread -> thread.stallFor(durationNs));
    }

    /** Models a slow disk or CPU; {@code stepDurationNs} 0 ends that. */
    public void throttleThreads(String namePrefix, long stepDurationNs) {
        selectThreads(namePrefix).forEach(thread -> thread.throttleSteps(stepDurationNs));
    }

    /** Shortens the tasks of the worker pools that start later with {@code poolName}. */
    public void divideTaskDurations(String poolName, int divisor) {
        durationDivisors.put(poolName, divisor);
    }

    public List<SimulatedThread> getThreads() {
        return List.copyOf(threads);
    }

    void deferUntilResumed(Runnable step) {
        deferredSteps.add(step);
    }

    void terminateWithFailure(RuntimeException failure) {
        failureHandler.accept(failure);
        close();
    }

    private Stream<SimulatedThread> selectThreads(String namePrefix) {
        return threads.stream().filter(thread -> thread.getName().startsWith(namePrefix));
    }

    private <T extends SimulatedThread> T addThread(T thread) {
        threads.add(thread);
        return thread;
    }
}
