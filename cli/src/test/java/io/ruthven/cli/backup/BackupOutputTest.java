package io.ruthven.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupOutputTest {
    @Test
    void refusesScratchDirectoryThatNoBackupCreated(@TempDir Path directory) throws IOException {
        Path output = directory.resolve("output");
        Path report = Files.writeString(
                Files.createDirectories(output.resolve("scratch")).resolve("report.csv"), "a");
        try (ClusterFixture cluster =
                ClusterFixture.start(directory, LocalClusterSettings.DEFAULT.withReplicaCount(1))) {
            assertThat(cluster.runCommand("backup", "--output-directory", output)
                            .assertExitStatus(2)
                            .err())
                    .contains("already holds scratch");
        }
        assertThat(report).hasContent("a");
    }
}
