package io.ruthven.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportFilesTest {
    @Test
    void deletionSyncsTheDirectory(@TempDir Path parent) throws IOException {
        Path directory = parent.resolve("unbooked");
        ReportFiles files = new ReportFiles(directory);
        Path file = Files.createFile(directory.resolve("report"));
        Path events = parent.resolve("events.jfr");

        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            files.deleteFile(file);
            recording.dump(events);
        }

        assertThat(RecordingFile.readAllEvents(events))
                .map(event -> event.getString("path"))
                .contains(directory.toString());
    }
}
