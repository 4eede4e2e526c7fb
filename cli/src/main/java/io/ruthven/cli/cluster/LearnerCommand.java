package io.ruthven.cli.cluster;

import io.ruthven.cli.framework.ConfigFileCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.cli.local.LearnerRegistration;
import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalReplica;
import io.ruthven.cli.local.VoterRegistration;
import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.client.config.ReplicaAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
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
        private static final int MAX_STANDBY_DAYS = 365;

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

        @Option(
                names = "--can-vote",
                description = "Give its credential the role of a voter now, which 'voter add' otherwise does.")
        private boolean canVote;

        @Option(
                names = "--standby-after",
                paramLabel = "DURATION",
                description = "Replace a voter that has been silent for this long, at least 1s. Implies --can-vote.")
        private @Nullable Duration standbyAfter;

        @Override
        protected ExitStatus runCommand() throws IOException {
            int learnerId = id != null ? id : LearnerRegistration.findNextId(configFile);
            try {
                ReplicaAddress replica = new ReplicaAddress(
                        learnerId,
                        ReplicaAddress.parseAddress(address),
                        httpAddress == null ? null : ReplicaAddress.parseAddress(httpAddress));
                Path secretFile = LearnerRegistration.addLearner(
                        configFile, new LearnerAddress(replica, site, getStandbySeconds()), certificateFile);
                if (canVote || standbyAfter != null) {
                    VoterRegistration.grantVoterRole(configFile, learnerId);
                }
                printResult(describeChange(learnerId, configFile).put("secret_file", secretFile));
            } catch (IllegalArgumentException e) {
                throw new UsageException(String.valueOf(e.getMessage()));
            }
            return ExitStatus.SUCCESS;
        }

        private int getStandbySeconds() {
            if (standbyAfter == null) {
                return 0;
            }
            if (standbyAfter.toSeconds() < 1 || standbyAfter.toDays() > MAX_STANDBY_DAYS) {
                throw new UsageException("--standby-after must be from 1s to " + MAX_STANDBY_DAYS + "d");
            }
            return (int) standbyAfter.toSeconds();
        }
    }

    @Command(name = "remove", description = "Remove a learner from the configuration and revoke its credential.")
    static final class Remove extends ConfigFileCommand {
        @Parameters(paramLabel = "K", description = "The learner's ID.")
        private int id;

        @Override
        protected ExitStatus runCommand() throws IOException {
            LocalReplica process = LocalCluster.findProcess(configFile, id);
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
