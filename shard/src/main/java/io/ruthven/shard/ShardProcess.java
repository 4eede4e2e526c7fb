package io.ruthven.shard;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ConfigException;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.server.process.HeapTuning;
import io.ruthven.server.process.ServerProcess;
import io.ruthven.server.security.PrincipalFile;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.server.settings.ShardSettings;
import io.ruthven.shard.file.ShardIdentity;
import io.ruthven.shard.file.SliceRewind;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DiskDirectory;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link ShardServer} on real sockets and a real disk. */
public final class ShardProcess extends ServerProcess {
    private static final Logger LOG = LoggerFactory.getLogger(ShardProcess.class);

    private @Nullable ShardServer server;

    private ShardProcess(ClusterConfig config, Path dataDirectory) {
        super(config, dataDirectory);
    }

    public CompletableFuture<ReplicaStatus> getStatus() {
        return Objects.requireNonNull(server).getStatus();
    }

    /** Does {@link SliceRewind#moveForeignFiles} for a stopped shard server, with its credential. */
    public static List<String> rewindFiles(Path configFile, int shardId, Path dataDirectory) {
        try (DataDirectory directory = DiskDirectory.open(dataDirectory);
                RuthvenClient client = RuthvenClient.connect(
                        ClusterConfig.loadForReplica(configFile, shardId), ClientSettings.DEFAULT)) {
            ShardIdentity identity = ShardIdentity.readFile(directory, shardId);
            if (identity == null) {
                throw new ConfigException(dataDirectory + " is not the data directory of a shard server");
            }
            UUID clusterId = identity.clusterId();
            client.getSliceMap().join();
            if (!clusterId.equals(client.getClusterId())) {
                throw new ConfigException("the data directory belongs to cluster " + clusterId
                        + ", but the configured replicas to cluster " + client.getClusterId());
            }
            return SliceRewind.moveForeignFiles(
                    directory, position -> client.getSliceStatus(0, position).join());
        }
    }

    /** Starts shard server {@code shardId} of {@code configFile}, with default thread counts for {@code coreCount} cores. */
    public static ShardProcess start(Path configFile, int shardId, Path dataDirectory, int coreCount) {
        ClusterConfig config = ClusterConfig.loadForReplica(configFile, shardId);
        ReplicaSettings sharedSettings = parseSettings(config);
        ShardSettings settings = ShardSettings.parse(config.getServerSettings(), coreCount);
        ShardProcess process = new ShardProcess(config, dataDirectory);
        try {
            process.server = new ShardServer(
                    shardId,
                    config,
                    settings,
                    new ShardLimits(
                            sharedSettings.maxConnections(),
                            sharedSettings.store(),
                            sharedSettings.sequencer().diskReserveBytes(),
                            Runtime.getRuntime().maxMemory()),
                    process.platform,
                    process.directory,
                    PrincipalFile.watch(config));
        } catch (RuntimeException e) {
            process.closeResources();
            throw e;
        }
        var unused = HeapTuning.startThreads(process.platform, sharedSettings.pretouchBytes());
        process.platform.startWarmUp("sha-warm-up", Sha256::warmUp);
        LOG.info(
                "Shard server {} listens on {} with data directory {}",
                shardId,
                ReplicaAddress.formatAddress(config.getAddress(shardId)),
                dataDirectory);
        return process;
    }
}
