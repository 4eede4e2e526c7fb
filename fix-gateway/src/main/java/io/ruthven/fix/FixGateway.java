package io.ruthven.fix;

import io.ruthven.client.HistoryToken;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.mina.core.filterchain.IoFilterChainBuilder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.ConfigError;
import quickfix.DefaultSessionSchedule;
import quickfix.FieldConvertError;
import quickfix.Initiator;
import quickfix.SocketAcceptor;
import quickfix.SocketInitiator;
import quickfix.mina.SessionConnector;

/** One drop-copy session, as initiator or acceptor. */
public final class FixGateway {
    private static final Logger LOG = LoggerFactory.getLogger(FixGateway.class);

    /** The pause between two batches. Polling spares the I/O thread a wake-up call per report. */
    private static final long COMMIT_INTERVAL_MS = 1;

    private static final long REFRESH_INTERVAL_SECONDS = 5;
    private static final int SESSION_QUEUE_CAPACITY = 10_000;

    private final GatewaySettings settings;
    private final Cluster cluster;
    private final NameCache names;
    private final ReportBooker booker;
    private final GatewayStore store;
    private final Optional<DateFinisher> finisher;

    /** The session's idle time before the last commit. */
    private volatile Instant durableIdleTime = Instant.EPOCH;

    /** Fails if the cluster's history has changed, or if the refresh thread has failed. */
    private final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();

    /** Loads the cluster's account names and symbols. The session starts in {@link #run}. */
    public FixGateway(GatewaySettings settings, Cluster cluster) throws IOException {
        this.settings = settings;
        this.cluster = cluster;
        names = new NameCache(settings, cluster);
        booker = new ReportBooker(settings, cluster, names);
        store = new GatewayStore(settings);
        finisher = settings.finishTime.map(time -> new DateFinisher(settings.source, time, store, cluster));
    }

    /** Runs the session until {@link #requestStop} or a failure. Either way, a later run resumes without loss. */
    public void run() throws IOException, InterruptedException {
        try (SessionStateFile file = SessionStateFile.open(settings);
                ReportPipeline pipeline = new ReportPipeline(
                        booker,
                        store,
                        () -> file.advanceState(state -> state.withHistory(cluster.getHistoryToken())))) {
            SequenceStore sequence = new SequenceStore(
                    settings,
                    file,
                    pipeline,
                    store,
                    cluster,
                    new DefaultSessionSchedule(settings.sessionSettings, settings.sessionId));
            new TransportSecurity(settings).checkTransport();
            sequence.verifyHistory();
            pipeline.resumeBacklog();
            runSession(sequence, pipeline);
            pipeline.checkFailure();
            Futures.awaitResult(stopRequest);
        } catch (ConfigError | FieldConvertError e) {
            throw settings.createError(String.valueOf(e.getMessage()));
        }
    }

    /** Makes {@link #run} log out and return. Thread-safe. */
    public void requestStop() {
        stopRequest.complete(true);
    }

    /** Returns the counts since this gateway was created. Thread-safe. */
    public ReportCounts getCounts() {
        return booker.getCounts();
    }

    private void runSession(SequenceStore sequence, ReportPipeline pipeline) throws ConfigError, InterruptedException {
        ResendMonitor monitor = new ResendMonitor(settings, sequence);
        HostRotation hosts = new HostRotation();
        ReportFilter filter =
                new ReportFilter(pipeline::addReport, hosts::handleDisconnect, settings.logonTimeoutSeconds);
        DropCopyApplication application = new DropCopyApplication(filter, sequence, settings);
        SessionConnector connector = settings.isAcceptor
                ? new SocketAcceptor(
                        application,
                        id -> sequence,
                        settings.sessionSettings,
                        id -> new SessionLog(),
                        new SessionMessageFactory(),
                        SESSION_QUEUE_CAPACITY)
                : new SocketInitiator(
                        application,
                        id -> sequence,
                        settings.sessionSettings,
                        id -> new SessionLog(),
                        new SessionMessageFactory(),
                        SESSION_QUEUE_CAPACITY) {
                    @Override
                    protected void createSessionInitiators() throws ConfigError {
                        super.createSessionInitiators();
                        // Through a proxy, only the first host is reached and verified.
                        if (!settings.sessionSettings.isSetting(settings.sessionId, Initiator.SETTING_PROXY_TYPE)) {
                            hosts.attachInitiator(this);
                        }
                    }
                };
        IoFilterChainBuilder security = new TransportSecurity(settings).createChainBuilder();
        connector.setIoFilterChainBuilder(chain -> {
            hosts.restoreAddresses();
            security.buildFilterChain(chain);
            chain.addLast("reports", filter);
        });
        ScheduledExecutorService refresher =
                Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "fix-refresh"));
        GatewayMetrics metrics = new GatewayMetrics(settings, store, booker, connector::isLoggedOn);
        try (metrics) {
            connector.start();
            var unused = refresher.scheduleWithFixedDelay(
                    this::refreshFromCluster, REFRESH_INTERVAL_SECONDS, REFRESH_INTERVAL_SECONDS, TimeUnit.SECONDS);
            commitUntil(() -> stopRequest.isDone() || pipeline.hasFailed(), application, sequence, pipeline, monitor);
            // Reports arrive until the venue answers the Logout.
            application.markStopping();
            CompletableFuture<Void> logout =
                    CompletableFuture.runAsync(connector::stop, task -> new Thread(task, "fix-logout").start());
            commitUntil(logout::isDone, application, sequence, pipeline, monitor);
        } finally {
            pipeline.stopBlocking();
            connector.stop(true);
            Futures.stopExecutor(refresher);
        }
        sequence.commitAll();
    }

    private void commitUntil(
            BooleanSupplier isDone,
            DropCopyApplication application,
            SequenceStore sequence,
            ReportPipeline pipeline,
            ResendMonitor monitor)
            throws InterruptedException {
        long scheduleCheckNs = System.nanoTime();
        while (!isDone.getAsBoolean()) {
            Thread.sleep(COMMIT_INTERVAL_MS);
            if (pipeline.isBatchDue()) {
                Instant idleTime = application.getIdleTime();
                sequence.commit();
                durableIdleTime = idleTime;
                monitor.checkProgress();
            }
            if (System.nanoTime() - scheduleCheckNs >= 0) {
                sequence.resetSkippedSession();
                scheduleCheckNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(REFRESH_INTERVAL_SECONDS);
            }
        }
    }

    /** Follows changes of the cluster's history and reference data, forgets amendments whose original has arrived, and finishes dates. */
    private void refreshFromCluster() {
        try {
            HistoryToken history = store.findLostHistory(cluster.getHistoryToken(), cluster);
            if (history != null) {
                stopRequest.completeExceptionally(new RequestFailedException(
                        ErrorCode.HISTORY_CONFLICT,
                        "the cluster lacks history " + history
                                + "; start the gateway again to request the lost reports"));
                return;
            }
            names.reloadNames();
            store.removeResolvedAmendments(booker, cluster);
            finisher.ifPresent(dates -> dates.finishDates(durableIdleTime));
        } catch (RuntimeException e) {
            LOG.warn("cannot refresh the state of the cluster: {}", e.getMessage());
        } catch (Error e) {
            // The executor would hide it, and never run this task again.
            stopRequest.completeExceptionally(e);
        }
    }
}
