package io.ruthven.cli.cluster;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.ConfigFileCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalReplica;
import io.ruthven.cli.local.ShardRegistration;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.CredentialsDirectory;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.ShardAddress;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.protocol.command.AbandonMigration;
import io.ruthven.protocol.command.DropLocalRows;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.StartMigration;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.MigrationStatus.Phase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ruthven shard migrate}. The log holds the phase, so each step may be repeated, also from another machine. */
@Command(
        name = "migrate",
        description = "Move the rows of a running cluster to shard servers.",
        subcommands = {
            MigrateCommand.Configure.class,
            MigrateCommand.Start.class,
            MigrateCommand.ShowStatus.class,
            MigrateCommand.Finish.class,
            MigrateCommand.Abandon.class
        })
final class MigrateCommand {
    @Command(
            name = "configure",
            description = "Add the shard servers to the configuration and issue their credentials.")
    static final class Configure extends ConfigFileCommand {
        @Option(
                names = "--shard-addresses",
                required = true,
                paramLabel = "HOST:PORT@[SITE/]DOMAIN",
                split = ",",
                description = "The shard servers, in at least 3 failure domains. They get the next IDs.")
        private List<String> addresses;

        @Option(
                names = "--slices",
                paramLabel = "N",
                description = "Divide the accounts into N slices, a power of two from 2 (default: 256).")
        private @Nullable Integer sliceCount;

        @Option(
                names = "--certificates",
                paramLabel = "FILE",
                split = ",",
                description = "A certificate (PEM) from your own authority for each address.")
        private List<Path> certificateFiles = new ArrayList<>();

        @Override
        protected ExitStatus runCommand() throws IOException {
            if (!certificateFiles.isEmpty() && certificateFiles.size() != addresses.size()) {
                throw new UsageException("--certificates has " + certificateFiles.size()
                        + " files, expected one for each of the " + addresses.size() + " addresses");
            }
            ClusterProperties properties = ClusterProperties.readFile(configFile);
            ShardTopology topology = ShardRegistration.parseTopology(
                    addresses,
                    sliceCount,
                    ShardRegistration.findFirstId(configFile),
                    properties.listAllReplicas().stream()
                            .filter(server -> !properties.topology().hasShard(server.id()))
                            .toList());
            ShardRegistration.addShards(configFile, topology, certificateFiles);
            CredentialsDirectory credentials = properties.resolveCredentials(configFile);
            printResult(new JsonObject()
                    .put("config", configFile)
                    .put("registry", credentials.getRegistryFile())
                    .put("slices", topology.sliceCount())
                    .put(
                            "shard_servers",
                            topology.shards().stream()
                                    .map(shard -> describeServer(shard, credentials, properties.tls()))
                                    .toList()));
            return ExitStatus.SUCCESS;
        }

        private static JsonObject describeServer(ShardAddress shard, CredentialsDirectory credentials, boolean isTls) {
            String name = CredentialsDirectory.formatReplicaName(shard.getId());
            return new JsonObject()
                    .put("id", shard.getId())
                    .put("address", ReplicaAddress.formatAddress(shard.replica().address()))
                    .put("secret_file", isTls ? credentials.getIdentityFile(name) : credentials.getTokenFile(name));
        }
    }

    abstract static class StepCommand extends ClientCommand {
        /** Waits until the rows can be dropped, and says what is missing at the timeout. */
        final MigrationProgress waitUntilReady(RuthvenClient client) {
            MigrationProgress progress = MigrationProgress.waitUntilReady(client, getTimeout());
            if (progress.status().phase() == Phase.UNSHARDED) {
                throw new CommandFailedException("no migration is in progress; run 'shard migrate start'");
            }
            if (progress.isWaiting()) {
                printMessage("ruthven: the migration waits: " + progress.waitReason()
                        + ". It goes on without this command; repeat that, or raise --timeout, to wait longer");
            }
            return progress;
        }

        final ExitStatus printProgress(MigrationProgress progress) {
            printResult(progress.toJson());
            return ExitStatus.fromSuccess(!progress.isWaiting());
        }
    }

    @Command(
            name = "start",
            description = "Copy the rows to the shard servers, and wait for that. Nothing changes for clients.")
    static final class Start extends StepCommand {
        @Override
        protected ExitStatus runWithClient(RuthvenClient client) {
            ShardTopology topology = client.getConfig().getProperties().topology();
            if (topology.sliceCount() < 2) {
                throw new UsageException(getConfigFile()
                        + " lists no shard servers with 2 or more slices; run 'shard migrate configure' first");
            }
            Result result =
                    client.submit(new StartMigration(topology.sliceCount())).join();
            if (result.status() == Status.CONFLICT) {
                throw new CommandFailedException("a migration to "
                        + client.getMigrationStatus().join().sliceCount() + " slices is in progress, but "
                        + getConfigFile() + " has slices=" + topology.sliceCount());
            }
            return result.isSuccess() || result.reason() == Reason.ALREADY_SHARDED
                    ? printProgress(waitUntilReady(client))
                    : printCommandResult(new JsonObject(), result);
        }
    }

    @Command(name = "status", description = "Show the phase of the migration, and what it waits for.")
    static final class ShowStatus extends ClientCommand {
        @Override
        protected ExitStatus runWithClient(RuthvenClient client) {
            printResult(MigrationProgress.readProgress(client).toJson());
            return ExitStatus.SUCCESS;
        }
    }

    @Command(
            name = "finish",
            description = "Let the shard servers serve, and drop the voters' rows. This cannot be undone, and clients"
                    + " of release 0.3.0 can then only submit.")
    static final class Finish extends StepCommand {
        @Override
        protected ExitStatus runWithClient(RuthvenClient client) {
            MigrationProgress progress = waitUntilReady(client);
            if (progress.isWaiting()) {
                return printProgress(progress);
            }
            Result result = client.submit(new DropLocalRows()).join();
            return result.isSuccess()
                    ? printProgress(MigrationProgress.readProgress(client))
                    : printCommandResult(new JsonObject(), result);
        }
    }

    @Command(name = "abandon", description = "End an unfinished migration. The rows stay on the voters.")
    static final class Abandon extends StepCommand {
        @Option(
                names = "--remove-servers",
                description = "Also delete the shard servers from the configuration, and revoke their credentials.")
        private boolean removesServers;

        @Override
        protected ExitStatus runWithClient(RuthvenClient client) throws IOException {
            Result result = client.submit(new AbandonMigration()).join();
            if (!result.isSuccess()) {
                return printCommandResult(new JsonObject(), result);
            }
            if (removesServers) {
                for (ShardAddress shard :
                        client.getConfig().getProperties().topology().shards()) {
                    LocalReplica process = LocalCluster.findProcess(getConfigFile(), shard.getId());
                    if (process != null) {
                        process.stop();
                    }
                }
                ShardRegistration.removeShards(getConfigFile());
            }
            return printProgress(MigrationProgress.readProgress(client));
        }
    }
}
