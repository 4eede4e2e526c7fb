package io.ruthven.cli.cluster;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.ClientOptions;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalReplica;
import io.ruthven.cli.local.VoterRegistration;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.protocol.wire.MembershipChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ruthven voter}. Each subcommand may be repeated after a timeout or an interruption. */
@Command(
        name = "voter",
        description = "Change the voters of a running cluster.",
        subcommands = {VoterCommand.Add.class, VoterCommand.Remove.class, VoterCommand.PreferSite.class})
public final class VoterCommand {
    /** A change that also edits the configuration and the credentials. */
    abstract static class Change extends BaseCommand {
        @Mixin
        private ClientOptions clientOptions;

        @Parameters(paramLabel = "K", description = "The replica's ID.")
        int id;

        /** Returns the new voters. */
        abstract List<Integer> changeVoters(RuthvenClient client, Path configFile) throws IOException;

        @Override
        protected final ExitStatus runCommand() throws IOException {
            Path configFile = clientOptions.getConfigFile();
            try (RuthvenClient client = clientOptions.openClient()) {
                Path registryFile = client.getConfig().getCredentialsDirectory().getRegistryFile();
                if (!Files.exists(registryFile)) {
                    throw new UsageException(
                            registryFile + " does not exist; run this command where the credentials are administered");
                }
                printResult(new JsonObject()
                        .put("voters", changeVoters(client, configFile))
                        .put("config", configFile)
                        .put("registry", registryFile));
            }
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "add", description = "Make a running learner a voter.")
    static final class Add extends Change {
        @Override
        List<Integer> changeVoters(RuthvenClient client, Path configFile) throws IOException {
            ClusterConfig config = client.getConfig();
            if (config.getProperties().listAllReplicas().stream().noneMatch(replica -> replica.id() == id)
                    || config.isShard(id)) {
                throw new UsageException(configFile + " has no learner " + id + "; run 'ruthven learner add' first");
            }
            VoterRegistration.grantVoterRole(configFile, id);
            List<Integer> voterIds =
                    client.changeMembership(MembershipChange.addVoter(id)).join();
            VoterRegistration.recordAddition(configFile, id);
            return voterIds;
        }
    }

    @Command(name = "remove", description = "Remove a voter for good, and revoke its credential.")
    static final class Remove extends Change {
        @Override
        List<Integer> changeVoters(RuthvenClient client, Path configFile) throws IOException {
            List<Integer> voterIds =
                    client.changeMembership(MembershipChange.removeVoter(id)).join();
            LocalReplica process = LocalCluster.findProcess(configFile, id);
            VoterRegistration.recordRemoval(configFile, id);
            if (process != null) {
                process.stop();
            }
            printMessage("distribute the configuration, stop replica " + id
                    + ", and delete its key and its data directory, also from machine images");
            return voterIds;
        }
    }

    @Command(name = "prefer-site", description = "Keep the leader in one site while a voter there is healthy.")
    static final class PreferSite extends ClientCommand {
        @Parameters(paramLabel = "NAME", arity = "0..1", description = "The site of at least one voter.")
        private String site = "";

        @Option(names = "--none", description = "End the preference.")
        private boolean isEnded;

        @Override
        protected ExitStatus runWithClient(RuthvenClient client) {
            if (site.isEmpty() != isEnded) {
                throw new UsageException("pass either the NAME of a site or --none");
            }
            client.changeMembership(MembershipChange.preferSite(site)).join();
            printResult(new JsonObject().put("preferred_site", isEnded ? null : site));
            return ExitStatus.SUCCESS;
        }
    }
}
