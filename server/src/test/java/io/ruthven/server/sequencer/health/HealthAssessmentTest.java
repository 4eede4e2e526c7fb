package io.ruthven.server.sequencer.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.consensus.VoterState;
import io.ruthven.protocol.wire.ClusterHealth;
import io.ruthven.protocol.wire.ClusterHealth.Condition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthAssessmentTest {
    /** Replica 1 leads unless {@code leaderId} is 0. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ok ok ok                | 1 |             | [1, 2, 3] | []     | ''
            ok ok down              | 1 |             | [3]       | []     | Start or reconnect replica 3. If a machine is lost
            ok ok lagging           | 1 |             | [3]       | []     | Check the network and the load of replica 3
            ok recovering ok        | 1 |             | [2]       | []     | Wait for replica 2
            ok slow ok              | 1 |             | [2]       | []     | Check the disk of replica 2
            slow ok ok              | 1 |             | [1]       | [2, 3] | Check the disk of replica 1
            slow lagging ok         | 1 |             | [2]       | [3]    | Check the network and the load of replica 2
            slow busy busy          | 1 |             | [1]       | []     | Check the disk of replica 1
            slow slow slow          | 1 |             | [1, 2, 3] | []     | Check the disk of replicas 1, 2, 3
            ok full ok              | 1 |             | [2]       | []     | Add disk space on replica 2
            full ok ok              | 1 | disk_full   | [1]       | [2, 3] | Add disk space on replica 1
            ok full down            | 1 | disk_full   | [3]       | []     | Add disk space on replica 2
            ok ok ok                | 0 | no_leader   | []        | []     | Wait for the election
            ok recovering down      | 1 | no_quorum   | []        | []     | Start or reconnect replica 3. If a machine is lost
            ok damaged down         | 0 | no_quorum   | []        | []     | Start or reconnect replica 3. Keep every data
            ok damaged damaged      | 0 | no_quorum   | []        | []     | A majority of the disks is empty or damaged. Keep
            """)
    void assessesTheCluster(
            String voters, int leaderId, String reason, String safeIds, String successorIds, String action) {
        Map<Integer, PeerStatus> statuses = new HashMap<>();
        List<String> kinds = List.of(voters.split(" "));
        for (int index = 0; index < kinds.size(); index++) {
            if (!kinds.get(index).equals("down")) {
                statuses.put(index + 1, createStatus(kinds.get(index)));
            }
        }
        HealthAssessment assessment = new HealthAssessment(List.of(1, 2, 3), statuses, leaderId, true);
        ClusterHealth health = assessment.toClusterHealth();

        assertThat(health.getReason()).isEqualTo(reason);
        assertThat(health.action()).startsWith(action).doesNotContain("force");
        assertThat(health.action().isEmpty()).isEqualTo(action.isEmpty());
        assertThat(assessment.listSuccessors()).hasToString(successorIds);
        assertThat(health.voters().stream()
                        .filter(ClusterHealth.Voter::isSafeToStop)
                        .map(ClusterHealth.Voter::id)
                        .toList())
                .hasToString(safeIds);
    }

    @ParameterizedTest
    @CsvSource({"ok, true", "copying, false", "recovering, false"})
    void diskIsSafeToReplaceOnlyIfAllOthersHaveEveryFile(String kind, boolean expected) {
        Map<Integer, PeerStatus> statuses = Map.of(1, createStatus("ok"), 2, createStatus("ok"), 3, createStatus(kind));
        assertThat(new HealthAssessment(List.of(1, 2, 3), statuses, 1, true)
                        .toClusterHealth()
                        .voters())
                .extracting(ClusterHealth.Voter::isSafeToReplace)
                .containsExactly(expected, expected, true);
    }

    static PeerStatus createStatus(String kind) {
        return createStatus(kind, Map.of());
    }

    static PeerStatus createStatus(String kind, Map<Integer, Long> distancesMs) {
        VoterState state = Map.of("recovering", VoterState.RECOVERING, "damaged", VoterState.DAMAGED)
                .getOrDefault(kind, VoterState.ACTIVE);
        Condition slowness = Map.of("slow", Condition.SLOW_DISK, "lagging", Condition.LAGGING)
                .getOrDefault(kind, Condition.HEALTHY);
        boolean hasHeadroom = !kind.equals("slow") && !kind.equals("busy");
        return new PeerStatus(
                new UUID(0, 0),
                kind.equals("full") ? ResourcePressure.DISK : ResourcePressure.NONE,
                state == VoterState.ACTIVE,
                2,
                0,
                new VoterHealth(state, slowness, kind.equals("lagging") ? 60_000 : 0, hasHeadroom, false),
                !kind.equals("copying"),
                0,
                StallDetector.Stall.NONE,
                0,
                null,
                distancesMs);
    }
}
