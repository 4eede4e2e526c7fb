package io.ruthven.cli.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.local.LocalReplica;
import io.ruthven.cli.testing.ClusterFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Compares sharded clusters of real processes with an unsharded one, also while servers fail. */
class ShardedClusterTest {
    private static final int BATCH_COUNT = 5;
    private static final LocalClusterSettings ONE_VOTER = LocalClusterSettings.DEFAULT.withReplicaCount(1);

    /** The unsharded cluster's rows after each batch of fills. */
    private static final List<String> EXPECTED_ROWS = new ArrayList<>();

    @TempDir
    Path directory;

    @BeforeAll
    static void exportUnshardedRows(@TempDir Path unshardedDirectory) throws IOException {
        try (ClusterFixture fixture = ClusterFixture.start(unshardedDirectory, ONE_VOTER)) {
            SampleBook.loadReferenceData(fixture);
            for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
                SampleBook.loadFills(fixture, batchIndex);
                EXPECTED_ROWS.add(SampleBook.exportRows(fixture, unshardedDirectory));
            }
        }
        assertThat(EXPECTED_ROWS)
                .doesNotHaveDuplicates()
                .allMatch(rows -> rows.lines().count() > 4000);
    }

    @Test
    void cutsContinueWhileAShardServerOrTheLeaderFails() throws IOException {
        try (ClusterFixture fixture = startCluster(LocalClusterSettings.DEFAULT.withShardCount(3))) {
            LocalCluster cluster = fixture.getCluster();
            assertRowsAfterBatch(fixture, 0);

            cluster.getReplica(4).kill();
            assertRowsAfterBatch(fixture, 1);
            JsonNode status = fixture.runJson("status");
            assertThat(status.get("slices"))
                    .hasToString("{\"count\":256,\"under_replicated\":256,\"unavailable\":0,\"stable_position\":0}");
            assertThat(status.findValuesAsString("role")).endsWith("unreachable", "shard", "shard");
            assertThat(status.findValuesAsString("safe_to_stop")).endsWith("true", "false", "false");

            cluster.start();
            cluster.getReplica(5).pause();
            assertRowsAfterBatch(fixture, 2);

            cluster.getReplica(5).resume();
            cluster.getReplica(6).kill();
            assertRowsAfterBatch(fixture, 3);

            cluster.getReplica(cluster.waitForLeader()).kill();
            assertRowsAfterBatch(fixture, 4);
        }
    }

    @Test
    void restartedServerReplaysTheFeedAndServesIdenticalPiecesOverTls() throws IOException {
        try (ClusterFixture fixture =
                startCluster(ONE_VOTER.withShardCount(3).withSliceCount(8).withTls(true))) {
            LocalCluster cluster = fixture.getCluster();
            long oldestPosition = SampleBook.createCut(fixture, directory.resolve("oldest.cut"));
            assertRowsAfterBatch(fixture, 0);
            LocalReplica restarted = cluster.getReplica(2);
            restarted.kill();
            assertRowsAfterBatch(fixture, 1);
            long position = SampleBook.createCut(fixture, directory.resolve("original.cut"));

            cluster.start();
            cluster.getReplica(3).kill();
            cluster.getReplica(4).kill();

            fixture.runJson("cut", "get", position, "--output", directory.resolve("replayed.cut"));
            assertThat(directory.resolve("replayed.cut")).hasSameBinaryContentAs(directory.resolve("original.cut"));
            assertThat(restarted.getLogFile())
                    .content()
                    .containsPattern(
                            "Cut " + position + ": marker_received=\\S+ applied_ms=\\S+ rendered_ms=.* reported_ms=");

            // One copy confirms nothing. The others render the cut that they missed, although newer ones follow it.
            Object[] unconfirmedCut = {
                "cut", "create", "--request-id=missed", "--output", directory.resolve("missed.cut")
            };
            for (String requestId : List.of("missed", "b", "c", "d")) {
                fixture.runCommand(
                                "cut",
                                "create",
                                "--request-id",
                                requestId,
                                "--timeout=300ms",
                                "--output",
                                directory.resolve("missed.cut"))
                        .assertExitStatus(1);
            }
            assertThat(fixture.runJson("status").at("/slices/unavailable").asInt())
                    .isEqualTo(8);
            cluster.start();
            fixture.runJson(unconfirmedCut);

            restarted.kill();
            cluster.start();
            fixture.runJson("cut", "get", oldestPosition, "--output", directory.resolve("rebuilt.cut"));
            assertThat(directory.resolve("rebuilt.cut")).hasSameBinaryContentAs(directory.resolve("oldest.cut"));
            assertRowsAfterBatch(fixture, 2);
        }
    }

    @Test
    void unevenTopologyRebuildsACutThatItNoLongerKeeps() throws IOException {
        LocalClusterSettings settings =
                ONE_VOTER.withShardCount(4).withSliceCount(16).withServerSetting("kept_cuts", "2");
        try (ClusterFixture fixture = startCluster(settings)) {
            long position = SampleBook.createCut(fixture, directory.resolve("first.cut"));
            Object[] getFirstCut = {"cut", "get", position, "--output", directory.resolve("again.cut")};
            assertRowsAfterBatch(fixture, 0);
            fixture.runJson(getFirstCut);

            assertRowsAfterBatch(fixture, 1);

            List<LocalReplica> servers = fixture.getCluster().getShardIds().stream()
                    .map(fixture.getCluster()::getReplica)
                    .toList();
            assertRowsAfterBatch(fixture, 2);
            fixture.runJson(getFirstCut);
            assertThat(directory.resolve("again.cut")).hasSameBinaryContentAs(directory.resolve("first.cut"));
            assertThat(servers)
                    .anySatisfy(server -> assertThat(server.getLogFile())
                            .content()
                            .containsPattern("Rebuilding \\d+ slices of cut " + position));
        }
    }

    private ClusterFixture startCluster(LocalClusterSettings settings) throws IOException {
        ClusterFixture fixture = ClusterFixture.start(directory, settings);
        SampleBook.loadReferenceData(fixture);
        return fixture;
    }

    private void assertRowsAfterBatch(ClusterFixture fixture, int batchIndex) throws IOException {
        SampleBook.loadFills(fixture, batchIndex);
        assertThat(SampleBook.exportRows(fixture, directory)).isEqualTo(EXPECTED_ROWS.get(batchIndex));
    }
}
