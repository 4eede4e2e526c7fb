package io.ruthven.runtime;

import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * One thread that owns sockets, timers and agents. Each iteration delivers received frames, runs tasks and due timers,
 * polls every agent, and then flushes the connections that have output. Only {@link #execute} is thread-safe.
 */
public interface EventLoop extends Executor {
    /** Runs {@code task} on this loop. Tasks from one thread run in submission order. */
    @Override
    void execute(Runnable task);

    /** Runs {@code task} once, after at least {@code delayNs}. A blocked loop has millisecond resolution. */
    void schedule(long delayNs, Runnable task);

    void addAgent(Agent agent);

    /**
     * Accepts connections and asks {@code handlerFactory} for the handler of each.
     *
     * @throws java.io.UncheckedIOException if {@code address} cannot be bound
     */
    void listen(InetSocketAddress address, Function<Connection, ConnectionHandler> handlerFactory);

    /**
     * Starts to connect; {@code address} may be unresolved. Frames may be sent at once. A failure is reported through
     * {@link ConnectionHandler#onClosed}, after this method has returned.
     */
    Connection connect(InetSocketAddress address, ConnectionHandler handler);
}
