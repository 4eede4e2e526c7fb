package io.ruthven.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClusterStatus;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.protocol.wire.ReplicaStatus.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The voters 1 to 5 are in the sites east, east, west, west and far. Learner 6 is in west. */
class RemediesTest {
    private static final Map<Integer, String> SITES =
            Map.of(1, "east", 2, "east", 3, "west", 4, "west", 5, "far", 6, "west");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            leader follower follower follower follower down   | ''
            leader follower down follower follower learner    | KEPT Start or reconnect replica 3\\. KEPT Run .ruthven voter add 6.* remove 3.*KEPT .* empty disk.*md.
            leader down follower follower follower learner    | KEPT Start or reconnect replica 2\\. KEPT Make sure.* empty disk.*md.
            down down leader follower follower learner        | KEPT Start or reconnect replicas 1, 2; site east is silent. KEPT Make sure.*md.
            recovering recovering follower follower down down | KEPT .*site far is silent. KEPT .*empty disk.* KEPT_UNLESS_A_DISK_IS_A_COPY .*force-quorum.*
            damaged damaged follower follower down down       | KEPT [^.]*. RESEND Keep every data directory.*
            down down down down follower down                 | KEPT [^.]*east is silent; site west is silent. RESEND Keep every data directory.*
            down down down down down recovering               | KEPT [^.]*. RESEND .*takeover --site west.* RESEND Keep every data directory.*
            down down down down down down                     | KEPT Start or reconnect [^.]*.
            """)
    void listsTheSafestFirst(String roles, String expectedPattern) {
        List<ReplicaStatus> replicas = new ArrayList<>();
        SortedMap<Integer, String> unreachable = new TreeMap<>();
        for (String role : roles.split(" ", -1)) {
            int id = replicas.size() + unreachable.size() + 1;
            if (role.equals("down")) {
                unreachable.put(id, "timed out");
            } else {
                replicas.add(createStatus(id, role));
            }
        }

        List<Remedies.Remedy> remedies = new Remedies(
                        new ClusterStatus(replicas, unreachable, List.of(1, 2, 3, 4, 5)), SITES, false)
                .listRemedies();

        assertThat(remedies.stream()
                        .map(remedy -> remedy.fills() + " " + remedy.action())
                        .collect(Collectors.joining(" ")))
                .matches(expectedPattern);
    }

    private static ReplicaStatus createStatus(int id, String label) {
        boolean isDamaged = label.equals("damaged");
        Role role = isDamaged ? Role.RECOVERING : Role.valueOf(label.toUpperCase(Locale.ROOT));
        return new ReplicaStatus(id, new UUID(1, 1), new UUID(2, id), role, isDamaged, 1, 0, 0, 0, 0, 0, "", 4, null);
    }
}
