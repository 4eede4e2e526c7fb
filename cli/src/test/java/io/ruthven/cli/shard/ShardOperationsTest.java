package io.ruthven.cli.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.cli.bench.TemporaryDirectory;
import io.ruthven.cli.framework.Polling;
import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.local.LocalReplica;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.runtime.nio.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operator's commands for shard servers, with real processes. */
class ShardOperationsTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final LocalClusterSettings SETTINGS =
            LocalClusterSettings.DEFAULT.withReplicaCount(1).withShardCount(3).withSliceCount(4);

    @TempDir
    Path directory;

    @Test
    void addedServerTakesOverFromADrainedOneOverTls() throws IOException {
        try (ClusterFixture fixture = ClusterFixture.start(directory, SETTINGS.withTls(true));
                PortReservation ports = new PortReservation()) {
            SampleBook.loadReferenceData(fixture);
            SampleBook.loadFills(fixture, 0);
            long position =
                    fixture.runJson("shard", "checkpoint").get("position").asLong();
            SampleBook.loadFills(fixture, 1);
            String expectedRows = SampleBook.exportRows(fixture, directory);
            assertThat(fixture.runCommand("shard", "drain", 2)
                            .assertExitStatus(2)
                            .err())
                    .contains("2 failure domains would remain");

            fixture.runJson(
                    "shard", "add", "--address", "127.0.0.1:" + ports.reservePort(), "--failure-domain", "domain-1");
            LocalReplica added = LocalCluster.open(
                            fixture.getCluster().getConfigFile().getParent())
                    .getReplica(5);
            try {
                added.start();
                fixture.runJson("shard", "drain", 2, "--timeout=60s");
                fixture.getCluster().getReplica(2).kill();
                fixture.getCluster().getReplica(3).kill();

                assertThat(SampleBook.exportRows(fixture, directory)).isEqualTo(expectedRows);
                assertThat(added.getLogFile()).content().contains("replaying them from position " + position);
                assertThat(fixture.runJson("status")
                                .at("/slices/stable_position")
                                .asLong())
                        .isEqualTo(position);
            } finally {
                added.kill();
            }
        }
    }

    @Test
    void serversWithFilesBeyondARolledBackLogStopUntilTheyAreRewound() throws IOException {
        try (ClusterFixture fixture = ClusterFixture.start(directory, SETTINGS)) {
            LocalCluster cluster = fixture.getCluster();
            LocalReplica voter = cluster.getReplica(1);
            SampleBook.loadReferenceData(fixture);
            SampleBook.loadFills(fixture, 0);
            String expectedRows = SampleBook.exportRows(fixture, directory);
            long position =
                    fixture.runJson("shard", "checkpoint").get("position").asLong();
            voter.stop();
            copyDirectory(voter.getDataDirectory(), directory.resolve("old-disk"));
            voter.start();
            SampleBook.loadFills(fixture, 1);
            fixture.runJson("shard", "checkpoint");

            voter.stop();
            TemporaryDirectory.deleteRecursively(voter.getDataDirectory());
            Files.move(directory.resolve("old-disk"), voter.getDataDirectory());
            voter.start();

            List<LocalReplica> servers =
                    cluster.getShardIds().stream().map(cluster::getReplica).toList();
            assertThat(Polling.waitUntil(TIMEOUT, () -> servers.stream().noneMatch(LocalReplica::isRunning)))
                    .isTrue();
            assertThatThrownBy(cluster::start).hasMessageContaining("ruthven shard rewind");
            servers.forEach(LocalReplica::kill);
            for (LocalReplica server : servers) {
                assertThat(server.getLogFile()).content().contains("which the log lacks");
                assertThat(fixture.runJson(
                                        "shard",
                                        "rewind",
                                        "--id",
                                        server.getId(),
                                        "--data-directory",
                                        server.getDataDirectory())
                                .get("moved_files")
                                .asInt())
                        .isEqualTo(4);
            }
            cluster.start();
            assertThat(SampleBook.exportRows(fixture, directory)).isEqualTo(expectedRows);
            assertThat(servers.get(0).getLogFile())
                    .content()
                    .containsPattern("Loaded 4 of 4 slices .* from position " + position);
        }
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
