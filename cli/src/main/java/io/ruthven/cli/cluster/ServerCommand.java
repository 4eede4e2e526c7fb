package io.ruthven.cli.cluster;

import ch.qos.logback.classic.Logger;
import io.ruthven.cli.framework.ConfigFileCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.http.HttpService;
import io.ruthven.http.ProbeServer;
import io.ruthven.http.ReplicaMetrics;
import io.ruthven.server.process.ReplicaProcess;
import io.ruthven.server.process.ServerProcess;
import io.ruthven.shard.ShardProcess;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ruthven server}. */
@Command(
        name = "server",
        description =
                "Run one replica or shard server in the foreground. On SIGTERM a leader first transfers leadership.")
public final class ServerCommand extends ConfigFileCommand {
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(3);

    @Option(names = "--id", required = true, paramLabel = "K", description = "This server's ID.")
    private int replicaId;

    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "DIR",
            description = "Created if it does not exist.")
    private Path dataDirectory;

    @Option(
            names = "--probe-address",
            paramLabel = "HOST:PORT",
            description = "Answer /health and /ready there with a status code only, without TLS or credentials.")
    private @Nullable String probeAddress;

    /** Set for the replicas of a temporary cluster, so that they do not outlive a killed demo, benchmark or test. */
    @Option(names = "--parent-pid", hidden = true)
    private @Nullable Long parentPid;

    /** Set for the shard servers of a local cluster, which share their machine. */
    @Option(names = "--core-count", hidden = true)
    private int coreCount = Runtime.getRuntime().availableProcessors();

    @Override
    protected ExitStatus runCommand() throws IOException {
        InetSocketAddress probes = parseProbeAddress();
        if (ClusterProperties.readFile(configFile).topology().hasShard(replicaId)) {
            ShardProcess shard =
                    startProcess(() -> ShardProcess.start(configFile, replicaId, dataDirectory, coreCount));
            try (ProbeServer ignored = probes == null ? null : new ProbeServer(probes, shard::getStatus)) {
                awaitExit(shard);
            }
            return ExitStatus.SUCCESS;
        }
        ReplicaMetrics metrics = new ReplicaMetrics();
        ReplicaProcess process =
                startProcess(() -> ReplicaProcess.start(configFile, replicaId, dataDirectory, metrics));
        try (HttpService ignored = HttpService.start(replicaId, process, metrics, dataDirectory);
                ProbeServer ignoredProbes =
                        probes == null ? null : new ProbeServer(probes, process.getReplica()::getStatus)) {
            process.startWarmUp(ReplicaMetrics::new);
            awaitExit(process);
        }
        return ExitStatus.SUCCESS;
    }

    private @Nullable InetSocketAddress parseProbeAddress() {
        try {
            return probeAddress == null ? null : ReplicaAddress.parseAddress(probeAddress);
        } catch (IllegalArgumentException e) {
            throw new UsageException("--probe-address '" + probeAddress + "': " + e.getMessage());
        }
    }

    private static <T extends ServerProcess> T startProcess(Supplier<T> starter) {
        LogQueue logQueue = new LogQueue((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME));
        T process;
        try {
            process = starter.get();
        } catch (RuntimeException e) {
            logQueue.close();
            throw e;
        }
        var unused = process.getTermination()
                .exceptionallyAsync(
                        failure -> haltProcess(),
                        CompletableFuture.delayedExecutor(SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> shutDown(process, logQueue), "shutdown"));
        return process;
    }

    private void awaitExit(ServerProcess process) {
        CompletableFuture.anyOf(process.getTermination(), watchParentExit()).join();
    }

    /** The orderly exit after a fatal error prints that error, which blocks while standard error is a full pipe. */
    private static Void haltProcess() {
        Runtime.getRuntime().halt(1);
        throw new AssertionError("halt returned");
    }

    private CompletableFuture<?> watchParentExit() {
        if (parentPid == null) {
            return new CompletableFuture<>();
        }
        return ProcessHandle.of(parentPid)
                .<CompletableFuture<?>>map(ProcessHandle::onExit)
                .orElse(CompletableFuture.completedFuture(parentPid));
    }

    private static void shutDown(ServerProcess process, LogQueue logQueue) {
        try (logQueue) {
            if (!process.getTermination().isDone()) {
                process.shutdown(SHUTDOWN_TIMEOUT);
            }
        }
    }
}
