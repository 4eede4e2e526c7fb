package io.ruthven.cli.local;

import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.server.security.CredentialStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Makes cluster.properties and the credentials follow a change of the voters. Every method may be repeated. */
public final class VoterRegistration {
    /** A comment, so that a client of release 0.3.0 still reads the file. */
    private static final String REMOVAL_COMMENT = "# removed voter ";

    private static final Pattern REMOVAL_LINE = Pattern.compile("(?m)^" + REMOVAL_COMMENT + "(\\d{1,3})$");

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

    static IntStream listRemovedIds(Path configFile) throws IOException {
        return REMOVAL_LINE
                .matcher(Files.readString(configFile))
                .results()
                .mapToInt(match -> Integer.parseInt(match.group(1)));
    }
}
