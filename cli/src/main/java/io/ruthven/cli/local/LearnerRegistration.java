package io.ruthven.cli.local;

import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.ConfigException;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.ShardAddress;
import io.ruthven.client.file.OutputFile;
import io.ruthven.server.security.CredentialStore;
import io.ruthven.server.security.Principal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds and removes learners by editing cluster.properties and the credentials, both of which running replicas reload. */
public final class LearnerRegistration {
    private LearnerRegistration() {}

    /** Returns the ID above all that are configured, and above those of removed voters. */
    public static int findNextId(Path configFile) throws IOException {
        return IntStream.concat(
                                ClusterProperties.readFile(configFile).listAllReplicas().stream()
                                        .mapToInt(ReplicaAddress::id),
                                VoterRegistration.listRemovedIds(configFile))
                        .max()
                        .orElseThrow()
                + 1;
    }

    /**
     * Appends {@code learner} to {@code configFile}, registers its credential and returns the file of its secret.
     *
     * @param certificateFile a certificate from the firm's own authority; null to generate a credential
     */
    public static Path addLearner(Path configFile, LearnerAddress learner, @Nullable Path certificateFile)
            throws IOException {
        return addServer(
                configFile,
                learner.replica(),
                learner.formatText(),
                Principal.ofLearner(learner.getId()),
                certificateFile);
    }

    /** Does {@link #addLearner} for a shard server. */
    public static Path addShard(Path configFile, ShardAddress shard, @Nullable Path certificateFile)
            throws IOException {
        return addServer(
                configFile, shard.replica(), shard.formatText(), Principal.ofShard(shard.getId()), certificateFile);
    }

    private static Path addServer(
            Path configFile, ReplicaAddress server, String lines, Principal principal, @Nullable Path certificateFile)
            throws IOException {
        try (CredentialStore store =
                new CredentialStore(configFile, ClusterProperties.parse(appendLines(configFile, lines)))) {
            for (ReplicaAddress other : ClusterProperties.readFile(configFile).listAllReplicas()) {
                if (other.id() == server.id() || other.address().equals(server.address())) {
                    throw new ConfigException(configFile + " already has replica " + other.id() + " at "
                            + ReplicaAddress.formatAddress(other.address()));
                }
            }
            if (VoterRegistration.listRemovedIds(configFile).anyMatch(id -> id == server.id())) {
                throw new ConfigException(
                        configFile + ": replica " + server.id() + " was a voter; its ID is never used again");
            }
            // The configuration is written last, so an interrupted call leaves only a credential, which is replaced.
            store.reissueCredential(principal, certificateFile);
            replaceText(configFile, appendLines(configFile, lines));
            return store.getSecretFile(principal.name());
        }
    }

    /** Revokes the learner's credentials, which closes its connections, and deletes its lines from {@code configFile}. */
    public static void removeLearner(Path configFile, int learnerId) throws IOException {
        try (CredentialStore store = new CredentialStore(configFile)) {
            if (ClusterProperties.readFile(configFile).learners().stream()
                    .noneMatch(learner -> learner.getId() == learnerId)) {
                throw new ConfigException(configFile + " has no learner " + learnerId);
            }
            revokeCredentials(store, learnerId);
            replaceText(configFile, readTextWithout(configFile, learnerId));
        }
    }

    /** Returns the text of {@code configFile} without the lines of a voter or learner. */
    static String readTextWithout(Path configFile, int replicaId) throws IOException {
        return Files.readAllLines(configFile).stream()
                .filter(line -> !line.strip().startsWith(ClusterProperties.LEARNER_PREFIX + replicaId + ".")
                        && !line.strip().startsWith(ClusterProperties.VOTER_PREFIX + replicaId + "."))
                .collect(Collectors.joining("\n", "", "\n"));
    }

    static String appendLines(Path configFile, String lines) throws IOException {
        return Files.readString(configFile).stripTrailing() + "\n" + lines + "\n";
    }

    static void revokeCredentials(CredentialStore store, int learnerId) throws IOException {
        String name = Principal.ofLearner(learnerId).name();
        if (!store.readRegistry().getCredentials(name).isEmpty()) {
            store.revokeCredentials(name, false);
        }
    }

    static void replaceText(Path configFile, String text) throws IOException {
        try (OutputFile file = new OutputFile(configFile.toRealPath())) {
            Files.setPosixFilePermissions(file.getTemporaryPath(), Files.getPosixFilePermissions(configFile));
            Files.writeString(file.getTemporaryPath(), text);
            file.commit();
        }
    }
}
