package io.ruthven.server.process;

import com.sun.management.UnixOperatingSystemMXBean;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.TlsCredentials;
import io.ruthven.runtime.Platform;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DiskDirectory;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The configuration, locked data directory and threads of a replica or a shard server. */
public abstract class ServerProcess {
    private static final Logger LOG = LoggerFactory.getLogger(ServerProcess.class);

    protected final ClusterConfig config;
    protected final DataDirectory directory;
    protected final Platform platform;
    private final CompletableFuture<Void> termination = new CompletableFuture<>();

    @SuppressWarnings("this-escape") // The handler of fatal errors uses only the termination.
    protected ServerProcess(ClusterConfig config, Path dataDirectory) {
        this.config = config;
        directory = DiskDirectory.open(dataDirectory);
        platform = config.openPlatform(this::onFatalError);
        TlsCredentials tls = config.getTlsCredentials();
        if (tls != null) {
            // Otherwise the first connection does this, after the log recovery.
            platform.startWorkerPool("tls-loader", 1).execute(tls::prepareEngines);
        }
    }

    public ClusterConfig getConfig() {
        return config;
    }

    /** Completes after {@link #shutdown}, or exceptionally at a fatal error, after which the process must exit. */
    public CompletableFuture<Void> getTermination() {
        return termination;
    }

    /** Stops, after a preparation of at most {@code timeout}. */
    public void shutdown(Duration timeout) {
        if (!termination.isDone()) {
            prepareShutdown(timeout);
            LOG.info("Stopping");
        }
        closeResources();
        termination.complete(null);
    }

    protected void prepareShutdown(Duration timeout) {}

    protected void closeResources() {
        platform.close();
        directory.close();
    }

    /** Returns the settings of {@code config} for this machine. */
    protected static ReplicaSettings parseSettings(ClusterConfig config) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        return limitConnections(
                ReplicaSettings.parse(
                        config.getServerSettings(), coreCount, new SystemFiles(Path.of("/")).hasCpuQuota(coreCount)),
                ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                        .getMaxFileDescriptorCount());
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

    private void onFatalError(Throwable error) {
        LOG.error("Stopping after a fatal error", error);
        termination.completeExceptionally(error);
    }
}
