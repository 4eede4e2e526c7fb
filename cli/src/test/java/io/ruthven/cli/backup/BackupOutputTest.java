package io.ruthven.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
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

    @Test
    void restoreSyncsNameOfNewDirectory(@TempDir Path directory) throws IOException {
        Path backup = directory.resolve("backup");
        try (ClusterFixture cluster =
                ClusterFixture.start(directory, LocalClusterSettings.DEFAULT.withReplicaCount(1))) {
            cluster.runJson("backup", "--output-directory", backup);
            Path parent = Files.createDirectory(directory.resolve("parent"));
            Path events = directory.resolve("events.jfr");
            try (Recording recording = new Recording()) {
                recording.enable("jdk.FileForce").withoutThreshold();
                recording.start();
                cluster.runJson("restore", backup, "--id", 1, "--data-directory", parent.resolve("data"));
                recording.dump(events);
            }
            assertThat(RecordingFile.readAllEvents(events))
                    .map(event -> event.getString("path"))
                    .contains(parent.toString());
        }
    }
}
