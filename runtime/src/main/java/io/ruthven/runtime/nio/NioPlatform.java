package io.ruthven.runtime.nio;

import io.ruthven.runtime.Clock;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.io.IOException;
import java.nio.channels.Channel;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Real threads, sockets and time. All threads are daemons. Without TLS, only loopback addresses can be used. */
public final class NioPlatform implements Platform {
    private static final long JOIN_TIMEOUT_MS = 10_000;
    private static final int CONNECTOR_THREAD_COUNT = 2;

    private final @Nullable TlsEngineFactory tls;
    private final Consumer<Throwable> fatalErrorHandler;
    private final String threadNamePrefix;
    private final AtomicBoolean closed = new AtomicBoolean();
    private final Clock clock = new SystemClock(closed::get);
    private final RandomGenerator random = new SecureRandom();
    private final List<StartedThread> threads = new CopyOnWriteArrayList<>();
    private final Set<Channel> channels = ConcurrentHashMap.newKeySet();

    /** Determined once, because the JVM counts the CPUs of the calling thread, which may be pinned later. */
    private final boolean hasSpareCores =
            Platform.hasSpareCores(Runtime.getRuntime().availableProcessors());

    private final Executor connector;
    private final HostResolver resolver;
    private @Nullable Executor socketWriters;

    private record StartedThread(Thread thread, Runnable wakeup) {}

    /** Creates a plaintext platform that reports a fatal error to the uncaught exception handler. */
    public NioPlatform() {
        this(null, NioPlatform::reportUncaught);
    }

    /**
     * @param tls makes every connection mutual TLS 1.3; null for plaintext
     * @param fatalErrorHandler receives the first exception that escapes a task or handler, while the platform stops
     */
    public NioPlatform(@Nullable TlsEngineFactory tls, Consumer<Throwable> fatalErrorHandler) {
        this(tls, fatalErrorHandler, "");
    }

    /** Creates a platform whose thread names start with {@code threadNamePrefix}. */
    public NioPlatform(@Nullable TlsEngineFactory tls, Consumer<Throwable> fatalErrorHandler, String threadNamePrefix) {
        this.threadNamePrefix = threadNamePrefix;
        this.tls = tls;
        this.fatalErrorHandler = fatalErrorHandler;
        this.connector = startWorkerPool("connector", CONNECTOR_THREAD_COUNT);
        this.resolver = new HostResolver(
                name -> Sockets.resolveAddresses(name, tls != null),
                task -> createThread("resolver", task).start());
    }

    /** Passes {@code error} to the uncaught exception handler of the current thread. */
    public static void reportUncaught(Throwable error) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, error);
    }

    @Override
    public Clock getClock() {
        return clock;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public EventLoop startEventLoop(String name, long spinNs) {
        NioEventLoop loop = new NioEventLoop(this, spinNs);
        startThread(createThread(name, loop::run), loop::wakeUp);
        return loop;
    }

    @Override
    public EventLoop startBulkEventLoop(String name) {
        EventLoop loop = startEventLoop(name, 0);
        loop.addAgent(() -> {
            yieldCore();
            return false;
        });
        return loop;
    }

    @Override
    public Executor startWorkerPool(String name, int threadCount) {
        return new WorkerPool(this, name, threadCount, Thread.NORM_PRIORITY);
    }

    @Override
    public Executor startLowPriorityPool(String name, int threadCount) {
        return new WorkerPool(this, name, threadCount, hasSpareCores ? Thread.MIN_PRIORITY : Thread.NORM_PRIORITY);
    }

    @Override
    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the scheduler.
    public void yieldCore() {
        Thread.yield();
    }

    @Override
    public void startWarmUp(String name, Runnable task) {
        createThread(name, task).start();
    }

    /** Waits for running tasks instead of interrupting them, because an interrupt closes any file channel in use. */
    @Override
    public void close() {
        signalStop();
        try {
            for (StartedThread started : threads) {
                if (started.thread() != Thread.currentThread()) {
                    started.thread().join(JOIN_TIMEOUT_MS);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    boolean isClosed() {
        return closed.get();
    }

    @Nullable
    TlsEngineFactory getTls() {
        return tls;
    }

    HostResolver getResolver() {
        return resolver;
    }

    /** Returns the pool for handshake cryptography, which would stall an event loop. */
    Executor getConnector() {
        return connector;
    }

    /** Returns the pool for {@link BackgroundWriter}, or null if there are no cores to spare. */
    synchronized @Nullable Executor findSocketWriters() {
        if (socketWriters == null && hasSpareCores) {
            socketWriters = startWorkerPool("socket-writer", 2);
        }
        return socketWriters;
    }

    /** Ensures that {@code channel} closes with the platform, even while it is in transit between threads. */
    void trackChannel(Channel channel) {
        channels.add(channel);
        if (isClosed()) {
            closeChannel(channel);
        }
    }

    void closeChannel(Channel channel) {
        channels.remove(channel);
        try {
            channel.close();
        } catch (IOException ignored) {
            // The descriptor is released even if close reports an error.
        }
    }

    Thread createThread(String name, Runnable body) {
        Thread thread = new Thread(() -> runUntilFailure(body), threadNamePrefix + name);
        thread.setDaemon(true);
        return thread;
    }

    void startThread(Thread thread, Runnable wakeup) {
        threads.add(new StartedThread(thread, wakeup));
        thread.start();
    }

    private void runUntilFailure(Runnable body) {
        try {
            body.run();
        } catch (Throwable error) {
            if (signalStop()) {
                fatalErrorHandler.accept(error);
            }
        }
    }

    private boolean signalStop() {
        boolean isFirst = closed.compareAndSet(false, true);
        threads.forEach(started -> started.wakeup().run());
        channels.forEach(this::closeChannel);
        return isFirst;
    }
}
