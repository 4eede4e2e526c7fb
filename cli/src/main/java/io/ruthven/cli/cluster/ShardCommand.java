package io.ruthven.cli.cluster;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.ConfigFileCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.Polling;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.cli.local.LearnerRegistration;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.ShardAddress;
import io.ruthven.protocol.command.CheckpointSlices;
import io.ruthven.protocol.command.DrainShard;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.SliceStatus;
import io.ruthven.shard.ShardProcess;
import io.ruthven.shard.file.SliceRewind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ruthven shard}. */
@Command(
        name = "shard",
        description = "Migrate to shard servers, add, drain and rewind them, and checkpoint their slices.",
        subcommands = {
            MigrateCommand.class,
            ShardCommand.Add.class,
            ShardCommand.Drain.class,
            ShardCommand.TakeCheckpoint.class,
            ShardCommand.Rewind.class
        })
public final class ShardCommand {
    @Command(
            name = "add",
            description =
                    "Add a shard server to the configuration and issue its credential. It gets copies once it runs.")
    static final class Add extends ConfigFileCommand {
        @Option(names = "--address", required = true, paramLabel = "HOST:PORT", description = "Where it listens.")
        private String address;

        @Option(names = "--failure-domain", required = true, paramLabel = "NAME", description = "Such as its rack.")
        private String failureDomain;

        @Option(
                names = "--site",
                paramLabel = "NAME",
                description = "Slices spread their copies over the sites (default: main).")
        private String site = LearnerAddress.DEFAULT_SITE;

        @Option(names = "--id", paramLabel = "K", description = "Its ID (default: the next).")
        private @Nullable Integer id;

        @Option(
                names = "--certificate",
                paramLabel = "FILE",
                description = "Its certificate (PEM) from your own authority.")
        private @Nullable Path certificateFile;

        @Override
        protected ExitStatus runCommand() throws IOException {
            ClusterProperties properties = ClusterProperties.readFile(configFile);
            if (properties.topology().shards().isEmpty()) {
                throw new UsageException(
                        configFile + " has no shard servers; run 'shard migrate configure' for the first ones");
            }
            int shardId = id != null ? id : LearnerRegistration.findNextId(configFile);
            try {
                ShardAddress shard = new ShardAddress(
                        new ReplicaAddress(shardId, ReplicaAddress.parseAddress(address), null, site), failureDomain);
                Path secretFile = LearnerRegistration.addShard(configFile, shard, certificateFile);
                printResult(new JsonObject()
                        .put("id", shardId)
                        .put("config", configFile)
                        .put(
                                "registry",
                                properties.resolveCredentials(configFile).getRegistryFile())
                        .put("secret_file", secretFile));
            } catch (IllegalArgumentException e) {
                throw new UsageException(String.valueOf(e.getMessage()));
            }
            return ExitStatus.SUCCESS;
        }
    }

    @Command(
            name = "drain",
            description = "Move all copies off a shard server, and wait for that. It may then be stopped for good.")
    static final class Drain extends ClientCommand {
        @Parameters(paramLabel = "K", description = "The shard server's ID.")
        private int id;

        @Option(names = "--cancel", description = "Let the server have copies again.")
        private boolean isCancelled;

        @Override
        protected ExitStatus runWithClient(RuthvenClient client) {
            SliceStatus status = client.getSliceStatus(id, 0).join();
            if (!client.getConfig().isShard(id) && status.copies().isEmpty()) {
                throw new UsageException("the cluster has no shard server " + id);
            }
            List<ShardAddress> others = client.getConfig().getShards().stream()
                    .filter(shard -> shard.getId() != id && !status.drainedIds().contains(shard.getId()))
                    .toList();
            long domainCount =
                    others.stream().map(ShardAddress::failureDomain).distinct().count();
            if (!isCancelled && domainCount < Slices.COPY_COUNT) {
                throw new UsageException("without shard server " + id + ", " + domainCount
                        + " failure domains would remain; expected at least " + Slices.COPY_COUNT
                        + ". Run 'shard add' first");
            }
            Result result = client.submit(new DrainShard(id, !isCancelled)).join();
            if (isCancelled || !result.isSuccess()) {
                return printCommandResult(new JsonObject().put("id", id), result);
            }
            int copyCount = Polling.pollUntil(
                    getTimeout(),
                    count -> count == 0,
                    () -> client.getSliceStatus(id, 0).join().copies().size());
            if (copyCount > 0) {
                printMessage("ruthven: shard server " + id + " still has " + copyCount
                        + " copies. The leader goes on as long as other servers"
                        + " are running and have the memory; repeat this command to wait longer");
            }
            printResult(new JsonObject().put("id", id).put("remaining_copies", copyCount));
            return ExitStatus.fromSuccess(copyCount == 0);
        }
    }

    @Command(
            name = "checkpoint",
            description = "Make every copy write its slice, and wait until that is stable. It shortens the next start.")
    static final class TakeCheckpoint extends ClientCommand {
        @Override
        protected ExitStatus runWithClient(RuthvenClient client) {
            Result result = client.submit(new CheckpointSlices(false)).join();
            if (!result.isSuccess()) {
                return printCommandResult(new JsonObject(), result);
            }
            long stablePosition = Polling.pollUntil(
                    getTimeout(),
                    stable -> stable >= result.position(),
                    () -> client.getSliceStatus(0, 0).join().stablePosition());
            if (stablePosition < result.position()) {
                printMessage("ruthven: slice checkpoint " + result.position()
                        + " is not stable yet; that needs three running copies of every slice");
            }
            printResult(new JsonObject().put("position", result.position()).put("stable_position", stablePosition));
            return ExitStatus.fromSuccess(stablePosition >= result.position());
        }
    }

    @Command(
            name = "rewind",
            description = "After a rollback, move aside the files of a stopped shard server that the log lacks.")
    static final class Rewind extends ConfigFileCommand {
        @Option(names = "--id", required = true, paramLabel = "K", description = "The shard server's ID.")
        private int id;

        @Option(names = "--data-directory", required = true, paramLabel = "DIR", description = "Its data directory.")
        private Path dataDirectory;

        @Override
        protected ExitStatus runCommand() {
            if (!Files.isDirectory(dataDirectory)) {
                throw new UsageException("--data-directory " + dataDirectory + " does not exist");
            }
            List<String> movedNames = ShardProcess.rewindFiles(configFile, id, dataDirectory);
            printResult(new JsonObject()
                    .put("id", id)
                    .put("moved_files", movedNames.size())
                    .put("directory", dataDirectory.resolve(SliceRewind.SUBDIRECTORY)));
            return ExitStatus.SUCCESS;
        }
    }
}
