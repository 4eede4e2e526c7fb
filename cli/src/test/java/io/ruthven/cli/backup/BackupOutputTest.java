package io.ruthven.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Locale;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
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
            // The last sync makes the deletion of the marker durable.
            assertThat(RecordingFile.readAllEvents(events).stream()
                            .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                            .map(event -> String.valueOf(event.getString("path")))
                            .filter(path -> path.startsWith(parent.toString())))
                    .last()
                    .isEqualTo(parent.resolve("data").toString());
        }
    }

    /** The sparse files stand for a long history. */
    @Test
    void replacesCorruptLinkedFileAmongGigabytesOfOthers(@TempDir Path directory) throws IOException {
        Path previous = directory.resolve("previous");
        Path backup = directory.resolve("backup");
        try (ClusterFixture cluster =
                ClusterFixture.start(directory, LocalClusterSettings.DEFAULT.withReplicaCount(1))) {
            long position = cluster.runJson("backup", "--output-directory", previous)
                    .get("position")
                    .asLong();
            String name = String.format(Locale.ROOT, "history/%018d", position);
            byte[] contents = Files.readAllBytes(previous.resolve(name));
            byte[] corruptContents = contents.clone();
            corruptContents[100] ^= 1;
            Files.write(previous.resolve(name), corruptContents);
            for (int offset = 1000; offset < 1050; offset++) {
                Path sparseFile = previous.resolve(String.format(Locale.ROOT, "history/%018d", position + offset));
                try (RandomAccessFile file = new RandomAccessFile(sparseFile.toFile(), "rw")) {
                    file.setLength(256 << 20);
                }
            }

            cluster.runJson("backup", "--output-directory", backup, "--previous", previous);

            assertThat(backup.resolve(name)).hasBinaryContent(contents);
        }
    }
}
