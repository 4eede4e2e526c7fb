package io.ruthven.cli.cluster;

import io.ruthven.cli.framework.ConfigFileCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.cli.local.LearnerRegistration;
import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalReplica;
import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.client.config.ReplicaAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ruthven learner}. */
@Command(
        name = "learner",
        description = "Add and remove replicas that serve reads, cuts and changes without voting.",
        subcommands = {LearnerCommand.Add.class, LearnerCommand.Remove.class})
public final class LearnerCommand {
    @Command(name = "add", description = "Add a learner to the configuration and issue its credential.")
    static final class Add extends ConfigFileCommand {
        @Option(names = "--address", required = true, paramLabel = "HOST:PORT", description = "Where it listens.")
        private String address;

        @Option(names = "--http-address", paramLabel = "HOST:PORT", description = "Where it serves HTTP.")
        private @Nullable String httpAddress;

        @Option(
                names = "--site",
                paramLabel = "NAME",
                description = "Learners of one site feed each other (default: main).")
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
            int learnerId = id != null ? id : LearnerRegistration.findNextId(ClusterProperties.readFile(configFile));
            try {
                ReplicaAddress replica = new ReplicaAddress(
                        learnerId,
                        ReplicaAddress.parseAddress(address),
                        httpAddress == null ? null : ReplicaAddress.parseAddress(httpAddress));
                Path secretFile =
                        LearnerRegistration.addLearner(configFile, new LearnerAddress(replica, site), certificateFile);
                printResult(describeChange(learnerId, configFile).put("secret_file", secretFile));
            } catch (IllegalArgumentException e) {
                throw new UsageException(String.valueOf(e.getMessage()));
            }
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "remove", description = "Remove a learner from the configuration and revoke its credential.")
    static final class Remove extends ConfigFileCommand {
        @Parameters(paramLabel = "K", description = "The learner's ID.")
        private int id;

        @Override
        protected ExitStatus runCommand() throws IOException {
            Path directory = configFile.resolveSibling(".");
            // Afterwards 'local stop' would no longer know the process.
            LocalReplica process =
                    LocalCluster.existsIn(directory) && Files.exists(directory.resolve("replica-" + id + ".pid"))
                            ? LocalCluster.open(directory).getReplica(id)
                            : null;
            LearnerRegistration.removeLearner(configFile, id);
            if (process != null) {
                process.stop();
            }
            printResult(describeChange(id, configFile));
            return ExitStatus.SUCCESS;
        }
    }

    private static JsonObject describeChange(int learnerId, Path configFile) {
        return new JsonObject()
                .put("id", learnerId)
                .put("config", configFile)
                .put(
                        "registry",
                        ClusterProperties.readFile(configFile)
                                .resolveCredentials(configFile)
                                .getRegistryFile());
    }
}
