package io.ruthven.server.process;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ConfigException;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.server.Replica;
import io.ruthven.server.security.PrincipalFile;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.server.warmup.WarmUp;
import io.ruthven.storage.sealed.SealedFileNames;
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
public final class ReplicaProcess extends ServerProcess {
    /** Holds a cut of 3 million rows, unless that exceeds 1% of the heap. */
    private static final long FIRST_CUT_BYTES =
            Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 100);

    private static final Logger LOG = LoggerFactory.getLogger(ReplicaProcess.class);
    private static final Executor AFTER_POLL_INTERVAL = CompletableFuture.delayedExecutor(2, TimeUnit.MILLISECONDS);

    private final ReplicaSettings settings;
    private final Replica replica;
    private volatile @Nullable Thread warmUpThread;
    private volatile boolean isClosing;

    private ReplicaProcess(
            ClusterConfig config,
            ReplicaSettings settings,
            int replicaId,
            Path dataDirectory,
            ReplicaListener listener) {
        super(config, dataDirectory);
        this.settings = settings;
        try {
            if (directory.hasFile(SealedFileNames.SHARD_IDENTITY)) {
                throw new ConfigException("the data directory belongs to a shard server, not to replica " + replicaId);
            }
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
            platform.startWorkerPool("sequencer-cpu", 1)
                    .execute(() -> SequencerCpuTuner.tuneSequencer(() -> !isClosing));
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
        ClusterConfig config = ClusterConfig.loadForReplica(configFile, replicaId);
        return new ReplicaProcess(config, parseSettings(config), replicaId, dataDirectory, listener);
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

    /** Waits at most {@code timeout} for another replica to take over the leadership. */
    @Override
    protected void prepareShutdown(Duration timeout) {
        replica.transferLeadership()
                .thenCompose(started -> started ? awaitOtherLeader() : CompletableFuture.completedFuture(false))
                .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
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

    @Override
    protected void closeResources() {
        isClosing = true;
        Thread thread = warmUpThread;
        if (thread != null) {
            thread.interrupt();
        }
        super.closeResources();
    }
}
