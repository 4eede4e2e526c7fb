package io.ruthven.client.transport;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The threads and the history that all downloads of one client share. Thread-safe. */
public final class BulkConnector {
    private final Platform platform;
    private final Dialer dialer;
    private final HistoryTracker history;
    private final List<EventLoop> loops = new ArrayList<>();
    private final List<Runnable> closeListeners = new CopyOnWriteArrayList<>();
    private volatile boolean isClosed;

    public BulkConnector(Platform platform, ClusterConfig config, HistoryTracker history) {
        this.platform = platform;
        this.dialer = new Dialer(platform, config);
        this.history = history;
    }

    public Dialer getDialer() {
        return dialer;
    }

    public HistoryTracker getHistory() {
        return history;
    }

    /** Returns the first {@code count} loops, and starts those that are not running. They stop with the platform. */
    public synchronized List<EventLoop> getLoops(int count) {
        if (isClosed) {
            throw new IllegalStateException("the client is closed");
        }
        if (loops.isEmpty()) {
            platform.startWarmUp("cut-warm-up", Sha256::warmUp);
        }
        while (loops.size() < count) {
            loops.add(platform.startBulkEventLoop("cut-" + loops.size()));
        }
        return List.copyOf(loops.subList(0, count));
    }

    /** Opens a bulk connection with liveness probes. Must be called on {@code loop}. */
    public RequestConnection connect(EventLoop loop, int replicaId) {
        RequestConnection connection =
                new RequestConnection(dialer, loop, replicaId, Purpose.BULK, history.getClusterId());
        LivenessProbe.watchConnection(loop, connection);
        return connection;
    }

    /** Runs {@code listener} at least once when the client closes, or now if it has. */
    public void addCloseListener(Runnable listener) {
        closeListeners.add(listener);
        if (isClosed) {
            listener.run();
        }
    }

    public void removeCloseListener(Runnable listener) {
        closeListeners.remove(listener);
    }

    public void close() {
        isClosed = true;
        closeListeners.forEach(Runnable::run);
    }
}
