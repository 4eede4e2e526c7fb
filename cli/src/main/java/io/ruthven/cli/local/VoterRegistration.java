package io.ruthven.cli.local;

import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.server.security.CredentialStore;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes cluster.properties and the credentials follow a change of the voters. Every method may be repeated. */
public final class VoterRegistration {
    /** A comment, so that a client of release 0.3.0 still reads the file. */
    private static final String REMOVAL_COMMENT = "# removed voter ";

    private static final Pattern REMOVAL_LINE = Pattern.compile("(?m)^" + REMOVAL_COMMENT + "(\\d{1,3})$");

    private static final String CLUSTER_ID_SETTING = "cluster_id";

    private VoterRegistration() {}

    /** Lets a learner open consensus connections, which must precede its addition. */
    public static void grantVoterRole(Path configFile, int learnerId) throws IOException {
        try (CredentialStore store = new CredentialStore(configFile)) {
            store.grantVoterRole(learnerId);
        }
    }

    /** Turns the lines of a learner into those of a voter. */
    @SuppressWarnings("try") // The store's lock excludes other edits of the file.
    public static void recordAddition(Path configFile, int voterId) throws IOException {
        try (CredentialStore unused = new CredentialStore(configFile)) {
            Optional<LearnerAddress> learner = ClusterProperties.readFile(configFile).learners().stream()
                    .filter(other -> other.getId() == voterId)
                    .findFirst();
            if (learner.isPresent()) {
                String lines = ClusterProperties.formatVoter(
                        learner.get().replica().withSite(learner.get().site()));
                LearnerRegistration.replaceText(
                        configFile, LearnerRegistration.readTextWithout(configFile, voterId) + lines + "\n");
            }
        }
    }

    /** Revokes the credentials of a removed voter, and replaces its lines with a comment that reserves its ID. */
    public static void recordRemoval(Path configFile, int voterId) throws IOException {
        try (CredentialStore store = new CredentialStore(configFile)) {
            LearnerRegistration.revokeCredentials(store, voterId);
            String comment =
                    listRemovedIds(configFile).anyMatch(id -> id == voterId) ? "" : REMOVAL_COMMENT + voterId + "\n";
            LearnerRegistration.replaceText(
                    configFile, LearnerRegistration.readTextWithout(configFile, voterId) + comment);
        }
    }

    /** Revokes the old voters, and makes {@code voters} the only ones in each client's file and last in {@code configFile}. */
    public static void recordTakeover(Path configFile, List<ReplicaAddress> voters, UUID clusterId) throws IOException {
        try (CredentialStore store = new CredentialStore(configFile)) {
            StringBuilder text = new StringBuilder(formatTakeover(configFile, voters, clusterId));
            for (ReplicaAddress oldVoter :
                    ClusterProperties.readFile(configFile).replicas()) {
                LearnerRegistration.revokeCredentials(store, oldVoter.id());
                text.append(REMOVAL_COMMENT).append(oldVoter.id()).append('\n');
            }
            try (DirectoryStream<Path> clientFiles =
                    Files.newDirectoryStream(store.getDirectory().path(), "*.properties")) {
                for (Path clientFile : clientFiles) {
                    if (!Files.isSameFile(clientFile, configFile)) {
                        LearnerRegistration.replaceText(clientFile, formatTakeover(clientFile, voters, clusterId));
                    }
                }
            }
            LearnerRegistration.replaceText(configFile, text.toString());
        }
    }

    /** Returns the text of {@code file} with {@code voters} as its only voters. If it pins an ID, that becomes {@code clusterId}. */
    public static String formatTakeover(Path file, List<ReplicaAddress> voters, UUID clusterId) throws IOException {
        Stream<String> keptLines = Files.readAllLines(file).stream()
                .filter(line -> !line.strip().startsWith(ClusterProperties.VOTER_PREFIX)
                        && voters.stream()
                                .noneMatch(voter ->
                                        line.strip().startsWith(ClusterProperties.LEARNER_PREFIX + voter.id() + ".")))
                .map(line -> line.strip().startsWith(CLUSTER_ID_SETTING) ? CLUSTER_ID_SETTING + "=" + clusterId : line);
        return Stream.concat(voters.stream().map(ClusterProperties::formatVoter), keptLines)
                .collect(Collectors.joining("\n", "", "\n"));
    }

    static IntStream listRemovedIds(Path configFile) throws IOException {
        return REMOVAL_LINE
                .matcher(Files.readString(configFile))
                .results()
                .mapToInt(match -> Integer.parseInt(match.group(1)));
    }
}
