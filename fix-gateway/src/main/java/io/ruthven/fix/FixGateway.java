package io.ruthven.fix;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.Application;
import quickfix.ConfigError;
import quickfix.Connector;
import quickfix.FileStore;
import quickfix.FileStoreFactory;
import quickfix.MessageStore;
import quickfix.SocketAcceptor;
import quickfix.SocketInitiator;

/** One drop-copy session, as initiator or acceptor. */
public final class FixGateway {
    private static final Logger LOG = LoggerFactory.getLogger(FixGateway.class);

    /** The pause between two batches. Polling spares the session thread a wake-up call per report. */
    private static final long COMMIT_INTERVAL_MS = 1;

    private static final long NAME_RELOAD_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);
    private static final int SESSION_QUEUE_CAPACITY = 10_000;

    private final GatewaySettings settings;
    private final ReportBooker booker;
    private final UnbookedStore unbookedStore;
    private final CountDownLatch stopRequest = new CountDownLatch(1);

    /** Guarded by the sequence store's lock. */
    private long namesLoadedNs = System.nanoTime();

    /** Loads the cluster's account names and symbols. The session starts in {@link #run}. */
    public FixGateway(GatewaySettings settings, Cluster cluster) throws IOException {
        this.settings = settings;
        this.booker = new ReportBooker(settings, cluster);
        this.unbookedStore = new UnbookedStore(settings);
    }

    /** Runs the session until {@link #requestStop} or a failure. Either way, a later run resumes without loss. */
    public void run() throws IOException, InterruptedException {
        SessionLog log = new SessionLog();
        DropCopyApplication application = new DropCopyApplication(booker, log);
        FileStore file = (FileStore) new FileStoreFactory(settings.sessionSettings).create(settings.sessionId);
        try (DeferredSequenceStore store =
                new DeferredSequenceStore(file, this::awaitDurability, application::keepIfUndelivered)) {
            Connector connector = startConnector(application, store, log);
            try {
                while (!stopRequest.await(COMMIT_INTERVAL_MS, TimeUnit.MILLISECONDS)) {
                    store.commit();
                }
            } finally {
                booker.disableRetries();
                connector.stop();
            }
            store.commit();
        }
    }

    /** Makes {@link #run} log out and return. Thread-safe. */
    public void requestStop() {
        booker.disableRetries();
        stopRequest.countDown();
    }

    /** Returns the counts since this gateway was created. Thread-safe. */
    public ReportCounts getCounts() {
        return booker.getCounts();
    }

    private Connector startConnector(Application application, MessageStore store, SessionLog log) {
        try {
            Connector connector = settings.isAcceptor
                    ? new SocketAcceptor(
                            application,
                            id -> store,
                            settings.sessionSettings,
                            id -> log,
                            new ReportFactory(),
                            SESSION_QUEUE_CAPACITY)
                    : new SocketInitiator(
                            application,
                            id -> store,
                            settings.sessionSettings,
                            id -> log,
                            new ReportFactory(),
                            SESSION_QUEUE_CAPACITY);
            connector.start();
            return connector;
        } catch (ConfigError e) {
            throw settings.createError(String.valueOf(e.getMessage()));
        }
    }

    private void awaitDurability() throws IOException {
        Map<String, String> unbooked = booker.bookBatch();
        if (!unbooked.isEmpty()) {
            unbookedStore.addReports(unbooked);
            LOG.warn(
                    "kept {} unbooked reports ({} since start), for example: {}",
                    unbooked.size(),
                    getCounts().unbooked(),
                    unbooked.values().iterator().next());
            reloadNamesIfDue();
        }
    }

    /** An unbooked report may name an instrument or account that was defined after the last load. */
    private void reloadNamesIfDue() {
        if (System.nanoTime() - namesLoadedNs < NAME_RELOAD_INTERVAL_NS) {
            return;
        }
        try {
            booker.reloadNames();
        } catch (RuntimeException e) {
            LOG.warn("cannot reload account names and symbols; keeping the previous ones: {}", e.getMessage());
        }
        namesLoadedNs = System.nanoTime();
    }
}
