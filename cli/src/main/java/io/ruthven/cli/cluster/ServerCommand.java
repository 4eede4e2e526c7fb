package io.ruthven.cli.cluster;

import ch.qos.logback.classic.Logger;
import io.ruthven.cli.framework.ConfigFileCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.http.HttpService;
import io.ruthven.http.ReplicaMetrics;
import io.ruthven.server.process.ReplicaProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ruthven server}. */
@Command(
        name = "server",
        description = "Run one replica in the foreground. On SIGTERM a leader first transfers leadership.")
public final class ServerCommand extends ConfigFileCommand {
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(3);

    @Option(names = "--id", required = true, paramLabel = "K", description = "This replica's ID.")
    private int replicaId;

    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "DIR",
            description = "Created if it does not exist.")
    private Path dataDirectory;

    /** Set for the replicas of a temporary cluster, so that they do not outlive a killed demo, benchmark or test. */
    @Option(names = "--parent-pid", hidden = true)
    private @Nullable Long parentPid;

    @Override
    protected ExitStatus runCommand() throws IOException {
        ReplicaMetrics metrics = new ReplicaMetrics();
        LogQueue logQueue = new LogQueue((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME));
        ReplicaProcess process;
        try {
            process = ReplicaProcess.start(configFile, replicaId, dataDirectory, metrics);
        } catch (RuntimeException e) {
            logQueue.close();
            throw e;
        }
        var unused = process.getTermination()
                .exceptionallyAsync(
                        failure -> haltProcess(),
                        CompletableFuture.delayedExecutor(SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> shutDown(process, logQueue), "shutdown"));
        try (HttpService ignored = HttpService.start(replicaId, process, metrics, dataDirectory)) {
            process.startWarmUp(ReplicaMetrics::new);
            CompletableFuture.anyOf(process.getTermination(), watchParentExit()).join();
        }
        return ExitStatus.SUCCESS;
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

    private static void shutDown(ReplicaProcess process, LogQueue logQueue) {
        try (logQueue) {
            if (!process.getTermination().isDone()) {
                process.shutdown(SHUTDOWN_TIMEOUT);
            }
        }
    }
}
