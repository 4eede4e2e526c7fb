package io.ruthven.cli.frame;

import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that connects to a cluster; a picocli mixin. */
public final class ClientOptions {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            defaultValue = "${env:RUTHVEN_CONFIG}",
            description = "The cluster.properties file (default: RUTHVEN_CONFIG).")
    private @Nullable Path configFile;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "The longest wait without progress (default: 30s).")
    private Duration timeout = Duration.ofSeconds(30);

    @Option(names = "--replica", paramLabel = "K", description = "Send to replica K alone and follow no redirect.")
    private @Nullable Integer replicaId;

    public boolean hasConfigFile() {
        return configFile != null && !configFile.toString().isEmpty();
    }

    public Path getConfigFile() {
        if (configFile == null || !hasConfigFile()) {
            throw new UsageException("no cluster configuration: pass --config FILE or set RUTHVEN_CONFIG");
        }
        return configFile;
    }

    public Duration getTimeout() {
        return timeout;
    }

    public OptionalInt getReplicaId() {
        return replicaId == null ? OptionalInt.empty() : OptionalInt.of(replicaId);
    }
}
