package io.ruthven.faults.inject;

import io.ruthven.cli.framework.Polling;
import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalReplica;
import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ClusterProperties;
import io.ruthven.protocol.wire.MembershipChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** {@link Fault#KILL_IN_PREFERRED_SITE}. */
final class PreferredSiteFault {
    private static final String SITE = "preferred";

    /** Replicas reload their configuration twice a second. */
    private static final Duration RELOAD_DELAY = Duration.ofSeconds(2);

    private static final Duration RETURN_TIMEOUT = Duration.ofSeconds(90);

    private PreferredSiteFault() {}

    /** Puts the first two of {@code voters} into a preferred site, and leaves the first killed. */
    static void injectFault(LocalCluster cluster, List<LocalReplica> voters) throws IOException, InterruptedException {
        int survivorId = voters.get(1).getId();
        for (LocalReplica voter : voters) {
            writeSites(voter.getOwnConfigFile(), voters.subList(0, 2));
        }
        Thread.sleep(RELOAD_DELAY.toMillis());
        try (RuthvenClient client =
                RuthvenClient.connect(ClusterConfig.load(cluster.getConfigFile()), ClientSettings.DEFAULT)) {
            client.changeMembership(MembershipChange.preferSite(SITE)).join();
            client.transferLeadership(voters.get(2).getId()).join();
            voters.get(0).kill();
            if (!Polling.waitUntil(RETURN_TIMEOUT, () -> client.getLeaderId() == survivorId)) {
                throw new IllegalStateException("replica " + survivorId + " of the preferred site does not lead after "
                        + RETURN_TIMEOUT.toSeconds() + " s");
            }
            client.changeMembership(MembershipChange.preferSite("")).join();
        }
    }

    private static void writeSites(Path configFile, List<LocalReplica> siteVoters) throws IOException {
        StringBuilder text =
                new StringBuilder(Files.readString(configFile).replaceAll("(?m)^replica\\.\\d+\\.site=.*\n", ""));
        siteVoters.forEach(
                voter -> text.append(ClusterProperties.VOTER_PREFIX + voter.getId() + ".site=" + SITE + "\n"));
        Files.writeString(configFile, text);
    }
}
