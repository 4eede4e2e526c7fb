package io.ruthven.simulator.platform;

import io.ruthven.runtime.Agent;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.runtime.EventLoop;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;

/** Runs one iteration per step, and only when woken. It never spins, so a missing wake-up shows as a lack of progress. */
final class SimulatedEventLoop extends SimulatedThread implements EventLoop {
    private final long typicalWakeUpNs;
    private final Queue<Runnable> socketEvents = new ArrayDeque<>();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Queue<Runnable> flushes = new ArrayDeque<>();
    private final List<Agent> agents = new ArrayList<>();
    private boolean stepScheduled;

    SimulatedEventLoop(SimulatedProcess process, String name) {
        super(process, name);
        typicalWakeUpNs = 10_000L << scheduler.getRandom().nextInt(5);
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        wakeUp();
    }

    @Override
    public void schedule(long delayNs, Runnable task) {
        scheduler.scheduleEvent(Math.max(0, delayNs), () -> execute(task));
    }

    @Override
    public void addAgent(Agent agent) {
        execute(() -> agents.add(agent));
    }

    @Override
    public void listen(InetSocketAddress address, Function<Connection, ConnectionHandler> handlerFactory) {
        process.network.addListener(address, this, handlerFactory);
    }

    @Override
    public Connection connect(InetSocketAddress address, ConnectionHandler handler) {
        return SimulatedConnection.connect(this, address, handler);
    }

    void addSocketEvent(Runnable event) {
        socketEvents.add(event);
        wakeUp();
    }

    void runAtEndOfIteration(Runnable flush) {
        flushes.add(flush);
        wakeUp();
    }

    @Override
    void runStep() {
        runQueued(socketEvents);
        runQueued(tasks);
        boolean hasWork = false;
        for (int i = 0; i < agents.size() && process.isRunning(); i++) {
            hasWork |= agents.get(i).poll();
        }
        runQueued(flushes);
        stepScheduled = false;
        if (hasWork || !socketEvents.isEmpty() || !tasks.isEmpty() || !flushes.isEmpty()) {
            wakeUp();
        }
    }

    private void runQueued(Queue<Runnable> queue) {
        for (int count = queue.size(); count > 0 && process.isRunning(); count--) {
            queue.remove().run();
        }
    }

    private void wakeUp() {
        if (!stepScheduled) {
            stepScheduled = true;
            scheduleStep(scheduler.drawDelayNs(typicalWakeUpNs));
        }
    }
}
