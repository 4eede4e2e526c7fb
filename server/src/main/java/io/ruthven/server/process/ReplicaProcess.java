package io.ruthven.server.process;

import com.sun.management.UnixOperatingSystemMXBean;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.TlsCredentials;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.runtime.Platform;
import io.ruthven.server.Replica;
import io.ruthven.server.security.PrincipalFile;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.server.warmup.WarmUp;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DiskDirectory;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Replica} on real sockets and a real disk. */
public final class ReplicaProcess {
    /** Holds a cut of 3 million rows, unless that exceeds 1% of the heap. */
    private static final long FIRST_CUT_BYTES =
            Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 100);

    private static final Logger LOG = LoggerFactory.getLogger(ReplicaProcess.class);
    private static final Executor AFTER_POLL_INTERVAL = CompletableFuture.delayedExecutor(2, TimeUnit.MILLISECONDS);

    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private final ClusterConfig config;
    private final ReplicaSettings settings;
    private final DataDirectory directory;
    private final Platform platform;
    private final Replica replica;
    private volatile @Nullable Thread warmUpThread;
    private volatile boolean isClosing;

    private ReplicaProcess(Path configFile, int replicaId, Path dataDirectory, ReplicaListener listener) {
        config = ClusterConfig.loadForReplica(configFile, replicaId);
        int coreCount = Runtime.getRuntime().availableProcessors();
        settings = limitConnections(
                ReplicaSettings.parse(
                        config.getServerSettings(), coreCount, new SystemFiles(Path.of("/")).hasCpuQuota(coreCount)),
                ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                        .getMaxFileDescriptorCount());
        directory = DiskDirectory.open(dataDirectory);

        platform = config.openPlatform(this::onFatalError);
        TlsCredentials tls = config.getTlsCredentials();
        if (tls != null) {
            // Otherwise the sequencer does this after the log recovery, before it can connect to a peer.
            platform.startWorkerPool("tls-loader", 1).execute(tls::prepareEngines);
        }
        try {
            replica = new Replica(
                    replicaId,
                    config,
                    settings,
                    platform,
                    directory,
                    ResumeMemory.mapFile(dataDirectory, replicaId),
                    PrincipalFile.watch(config),
                    listener);
        } catch (RuntimeException e) {
            closeResources();
            throw e;
        }
        if (settings.threads().tunesDiskCpu()) {
            platform.startWorkerPool("disk-cpu", 1)
                    .execute(() -> DiskCpuTuner.tuneDisk(dataDirectory, replica::getActivity, () -> !isClosing));
        }
        replica.reserveCutMemory(FIRST_CUT_BYTES);
        replica.setHeapCheck(HeapMonitor::hasFreeBytes);
        HeapMonitor.startMonitor(platform, settings.pretouchBytes(), replica);
        LOG.info(
                "Replica {} listens on {} with data directory {}",
                replicaId,
                ReplicaAddress.formatAddress(config.getAddress(replicaId)),
                dataDirectory);
    }

    public static ReplicaProcess start(Path configFile, int replicaId, Path dataDirectory, ReplicaListener listener) {
        return new ReplicaProcess(configFile, replicaId, dataDirectory, listener);
    }

    /** Starts a {@link WarmUp} in the background, unless the settings disable it. */
    public void startWarmUp(Supplier<ReplicaListener> listenerFactory) {
        if (settings.warmUpRoundCount() > 0) {
            warmUpThread = WarmUp.startThread(new WarmUp.Environment(
                    settings, config.isTls(), listenerFactory, () -> WarmUp.canRunWarmUp(replica.getActivity())));
        }
    }

    public Replica getReplica() {
        return replica;
    }

    public ClusterConfig getConfig() {
        return config;
    }

    /** Completes after {@link #shutdown}, or exceptionally at a fatal error, after which the process must exit. */
    public CompletableFuture<Void> getTermination() {
        return termination;
    }

    /** Waits at most {@code timeout} for another replica to take over the leadership, then stops. */
    public void shutdown(Duration timeout) {
        if (!termination.isDone()) {
            replica.transferLeadership()
                    .thenCompose(started -> started ? awaitOtherLeader() : CompletableFuture.completedFuture(false))
                    .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            LOG.info("Stopping");
        }
        closeResources();
        termination.complete(null);
    }

    /** Leaves three quarters of the file descriptors to files, handshakes and HTTP, so that clients cannot exhaust them. */
    static ReplicaSettings limitConnections(ReplicaSettings settings, long descriptorLimit) {
        int count = (int) Math.min(settings.maxConnections(), descriptorLimit / 4);
        if (count < settings.maxConnections()) {
            LOG.warn(
                    "The limit of {} open files allows {} connections instead of {}",
                    descriptorLimit,
                    count,
                    settings.maxConnections());
        }
        return settings.withMaxConnections(count);
    }

    private CompletableFuture<Boolean> awaitOtherLeader() {
        return replica.getStatus()
                .thenComposeAsync(
                        status -> hasOtherLeader(status) ? CompletableFuture.completedFuture(true) : awaitOtherLeader(),
                        AFTER_POLL_INTERVAL);
    }

    private static boolean hasOtherLeader(ReplicaStatus status) {
        return status.leaderId() != 0 && status.leaderId() != status.replicaId();
    }

    private void onFatalError(Throwable error) {
        LOG.error("Stopping after a fatal error", error);
        termination.completeExceptionally(error);
    }

    private void closeResources() {
        isClosing = true;
        Thread thread = warmUpThread;
        if (thread != null) {
            thread.interrupt();
        }
        platform.close();
        directory.close();
    }
}
