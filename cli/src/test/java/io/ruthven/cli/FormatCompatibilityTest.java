package io.ruthven.cli;

import static io.ruthven.cli.testing.CommandResult.runJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ZipArchives;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Opens files that each release wrote. If this test fails, add a format version instead of regenerating the fixtures.
 *
 * <p>The data directory has one voter and one checkpoint. Its three cuts are recomputed from the fill history, the
 * checkpoint and the log respectively.
 */
class FormatCompatibilityTest {

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"format-1", "format-2", "release-0.2.0"})
    void reproducesCutsAndDeduplication(String fixtureName) throws IOException {
        Path fixtures = Path.of("src/test/fixtures/" + fixtureName);
        try (LocalCluster cluster =
                LocalCluster.create(directory.resolve("cluster"), LocalClusterSettings.DEFAULT.withReplicaCount(1))) {
            ZipArchives.extractAll(
                    fixtures.resolve("data-directory.zip"),
                    cluster.getReplica(1).getDataDirectory());
            cluster.start();
            Path config = cluster.getConfigFile();

            for (String name : List.of("before-checkpoint.cut", "at-checkpoint.cut", "after-checkpoint.cut")) {
                Path expected = fixtures.resolve(name);
                long position = runJson("cut", "verify", expected, "--json")
                        .get("position")
                        .asLong();
                runJson("cut", "get", position, "--output", directory.resolve(name), "--config", config, "--json");
                assertThat(directory.resolve(name)).hasSameBinaryContentAs(expected);
            }
            JsonNode replay = runJson("load", "fills", fixtures.resolve("fills.csv"), "--config", config, "--json");
            assertThat(replay.get("duplicate").asInt()).isEqualTo(8);
        }
    }
}
