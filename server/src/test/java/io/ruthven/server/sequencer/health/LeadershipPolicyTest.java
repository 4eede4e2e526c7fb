package io.ruthven.server.sequencer.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeadershipPolicyTest {
    /** The sites lie on a line, and the difference of two coordinates is their round trip in milliseconds. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # coordinates | down | leader | preferred | successors
            0 0 4 4 60    | ''   | 5      | ''        | [1, 2, 3, 4]
            0 0 4 4 60    | ''   | 5      | 60        | []
            0 0 4 4 60    | ''   | 5      | 0         | [1, 2]
            0 0 4 4 60    | ''   | 1      | ''        | []
            0 0 4 4 60    | ''   | 3      | ''        | []
            0 0 4 4 60    | 1 2  | 5      | 0         | [3, 4]
            0 0 4 4 60    | 1 2  | 3      | 0         | []
            0 4 60        | 1    | 3      | ''        | [2]
            0 4 60        | 1    | 2      | ''        | []
            0 0 30 30 90  | ''   | 5      | ''        | [1, 2, 3, 4]
            0 0 0 40 90   | ''   | 5      | ''        | [1, 2, 3]
            0 0 2         | ''   | 3      | ''        | []
            """)
    void selectsTheSiteNearestAMajority(
            String coordinates, String downIds, int leaderId, String preferredSite, String expectedIds) {
        Map<Integer, String> sites = new TreeMap<>();
        List.of(coordinates.split(" ", -1)).forEach(coordinate -> sites.put(sites.size() + 1, coordinate));
        Map<Integer, PeerStatus> statuses = new HashMap<>();
        Map<Integer, Long> healthyNs = new HashMap<>();
        sites.forEach((id, site) -> {
            Map<Integer, Long> distancesMs = new HashMap<>();
            sites.forEach((peerId, peerSite) ->
                    distancesMs.put(peerId, Math.abs(Long.parseLong(site) - Long.parseLong(peerSite))));
            if (!downIds.contains(id.toString())) {
                statuses.put(id, HealthAssessmentTest.createStatus("ok", distancesMs));
                healthyNs.put(id, LeadershipPolicy.MIN_HEALTHY_NS);
            }
        });
        ClusterView view = new ClusterView(
                new HealthAssessment(List.copyOf(sites.keySet()), statuses, leaderId, true),
                sites,
                preferredSite,
                healthyNs,
                LeadershipPolicy.MIN_LEADING_NS,
                false,
                Long.MAX_VALUE,
                Long.MAX_VALUE);

        assertThat(LeadershipPolicy.decide(view).successorIds()).hasToString(expectedIds);
    }

    /** Replica 1 leads in site far. Replicas 2 and 3 are in site east. No distance is known. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # voters        | preferred | healthy s | leading s | since a slow leader, s | successors
            ok ok ok        | east      | 60        | 5         | 600                    | [2, 3]
            ok down ok      | east      | 60        | 5         | 600                    | [3]
            ok lagging ok   | east      | 60        | 5         | 600                    | [3]
            ok ok ok        | ''        | 60        | 5         | 600                    | []
            ok ok ok        | far       | 60        | 5         | 600                    | []
            ok ok ok        | east      | 59        | 5         | 600                    | []
            ok ok ok        | east      | 60        | 4         | 600                    | []
            ok ok ok        | east      | 60        | 5         | 599                    | []
            slow ok ok      | far       | 0         | 0         | 0                      | [2, 3]
            """)
    void selectsSuccessors(
            String voters,
            String preferredSite,
            long healthySeconds,
            long leadingSeconds,
            long sinceSlowLeaderSeconds,
            String expectedIds) {
        Map<Integer, PeerStatus> statuses = new HashMap<>();
        List<String> kinds = List.of(voters.split(" "));
        for (int index = 0; index < kinds.size(); index++) {
            if (!kinds.get(index).equals("down")) {
                statuses.put(index + 1, HealthAssessmentTest.createStatus(kinds.get(index)));
            }
        }
        long healthyNs = TimeUnit.SECONDS.toNanos(healthySeconds);
        ClusterView view = new ClusterView(
                new HealthAssessment(List.of(1, 2, 3), statuses, 1, true),
                Map.of(1, "far", 2, "east", 3, "east"),
                preferredSite,
                Map.of(2, healthyNs, 3, healthyNs),
                TimeUnit.SECONDS.toNanos(leadingSeconds),
                false,
                Long.MAX_VALUE,
                TimeUnit.SECONDS.toNanos(sinceSlowLeaderSeconds));

        assertThat(LeadershipPolicy.decide(view).successorIds()).hasToString(expectedIds);
    }
}
