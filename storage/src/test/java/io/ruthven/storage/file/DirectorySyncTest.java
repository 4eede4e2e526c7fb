package io.ruthven.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.consensus.HardState;
import io.ruthven.storage.sealed.Archive;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A name survives a power loss only once its directory is synced. Flight Recorder observes the syncs. */
class DirectorySyncTest {
    @TempDir
    private Path parent;

    @Test
    void openSyncsTheNamesThatAKilledProcessHasLeft() throws IOException {
        Path root = parent.resolve("data");
        Path checkpoints = Files.createDirectories(root.resolve("checkpoints"));

        assertThat(recordSyncedPaths(() -> DiskDirectory.open(root).close())).contains(parent, root, checkpoints);
    }

    @Test
    void sealSyncsTheNameAndItsNewSubdirectory() throws IOException {
        try (DiskDirectory directory = DiskDirectory.open(parent)) {
            assertThat(recordSyncedPaths(() -> sealFile(directory))).contains(parent, parent.resolve("history"));
        }
    }

    @Test
    void archiveSyncsTheNameOfACopyThatAlreadyExists() throws IOException {
        UUID clusterId = new UUID(1, 1);
        Archive archive = new Archive(
                DiskDirectory.openShared(parent), () -> new HardState(1, List.of(1), clusterId, 1, null, false));
        DataDirectory source = new MemoryDirectory(0);
        SealedFileInfo file = sealFile(source);
        archive.storeFile(source, file, IoPacer.UNPACED);

        assertThat(recordSyncedPaths(() -> archive.storeFile(source, file, IoPacer.UNPACED)))
                .contains(parent, parent.resolve(clusterId.toString()), parent.resolve(clusterId + "/history"));
    }

    private static SealedFileInfo sealFile(DataDirectory directory) {
        try (SealedFileWriter writer = new SealedFileWriter(directory, "scratch/file", IoPacer.UNPACED)) {
            writer.write(1);
            return writer.seal("history/000000000000000001");
        }
    }

    private List<Path> recordSyncedPaths(Runnable action) throws IOException {
        Path events = parent.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            action.run();
            recording.dump(events);
        }
        return RecordingFile.readAllEvents(events).stream()
                .map(event -> Path.of(String.valueOf(event.getString("path"))))
                .toList();
    }
}
