package io.ruthven.cli.framework;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import java.nio.file.Path;
import java.time.Duration;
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

    @Option(names = "--site", paramLabel = "NAME", description = "Use only the learners of this site.")
    private @Nullable String site;

    @Option(
            names = "--history-file",
            paramLabel = "FILE",
            description = "Fail if a restore or rollback has undone what earlier commands with FILE saw.")
    private @Nullable Path historyFile;

    private @Nullable HistorySaver historySaver;

    public boolean hasConfigFile() {
        return configFile != null && !configFile.toString().isEmpty();
    }

    public boolean hasHistoryFile() {
        return historyFile != null;
    }

    public Path getConfigFile() {
        if (configFile == null || !hasConfigFile()) {
            throw new UsageException("no cluster configuration: pass --config FILE or set RUTHVEN_CONFIG");
        }
        return configFile;
    }

    public Duration getTimeout() {
        if (timeout.isZero()) {
            throw new UsageException("--timeout must be positive");
        }
        return timeout;
    }

    public ClusterConfig loadConfig() {
        return ClusterConfig.load(getConfigFile());
    }

    /** Returns a client with its own threads, which connects in the background. */
    public RuthvenClient openClient() {
        ClusterConfig config = loadConfig();
        return openClient(config, createSettings(config));
    }

    /** Like {@link #openClient()}, with {@code settings} derived from {@link #createSettings}. */
    public synchronized RuthvenClient openClient(ClusterConfig config, ClientSettings settings) {
        RuthvenClient client = RuthvenClient.connect(config, settings);
        if (historyFile != null) {
            if (historySaver == null) {
                historySaver = new HistorySaver(new HistoryFile(historyFile));
            }
            historySaver.addClient(client);
        }
        return client;
    }

    public ClientSettings createSettings(ClusterConfig config) {
        if (site != null && replicaId != null) {
            throw new UsageException("--site cannot be combined with --replica");
        }

        return ClientSettings.DEFAULT
                .withHistoryToken(historyFile == null ? null : new HistoryFile(historyFile).readToken())
                .withTimeout(getTimeout())
                .withSite(site)
                .withReplica(
                        replicaId != null && config.isLearner(replicaId)
                                ? replicaId
                                : resolveReplicaId("--replica", replicaId, config));
    }

    /** Advances {@code --history-file} to the last position that a client has seen. */
    synchronized void saveHistory() {
        if (historySaver != null) {
            historySaver.saveToken();
        }
    }

    /** Does {@link #saveHistory} for the last time. */
    synchronized void closeHistory() {
        if (historySaver != null) {
            historySaver.close();
        }
    }

    /** Checks the replica ID given to an option; returns {@link ClientSettings#ANY_REPLICA} if it is absent. */
    public static int resolveReplicaId(String optionName, @Nullable Integer replicaId, ClusterConfig config) {
        if (replicaId == null) {
            return ClientSettings.ANY_REPLICA;
        }
        if (config.isLearner(replicaId)) {
            throw new UsageException(optionName + " must be a voter; replica " + replicaId + " is a learner");
        }
        if (!config.getReplicaIds().contains(replicaId)) {
            throw new UsageException(optionName + " must be one of " + config.getReplicaIds() + ", not " + replicaId);
        }
        return replicaId;
    }
}
