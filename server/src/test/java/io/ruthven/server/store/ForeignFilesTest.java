package io.ruthven.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.history.HistorySettings;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.storage.file.DiskDirectory;
import io.ruthven.storage.sealed.SealedFileInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator has added files to a data directory on a real file system. */
class ForeignFilesTest {
    @TempDir
    private Path root;

    @AutoClose
    private DiskDirectory disk;

    private StoreEnvironment environment;

    @BeforeEach
    void openDirectory() {
        QueuePlatform platform = new QueuePlatform(1);
        disk = DiskDirectory.open(root);
        environment = new StoreEnvironment(
                platform,
                platform,
                StoreSettings.TINY.wrapDirectory(disk, () -> null),
                StoreSettings.TINY,
                HistorySettings.TINY,
                PositionSettings.createSmall(1),
                platform,
                1);
    }

    @Test
    void startKeepsASubdirectoryOfScratch() {
        disk.createFile("scratch/notes/file").close();
        disk.createFile("scratch/partial").close();

        new FileCatalog(environment, name -> {}).deleteScratchFiles("");

        assertThat(root.resolve("scratch/notes/file")).exists();
        assertThat(root.resolve("scratch/partial")).doesNotExist();
    }

    @Test
    void subdirectoryIsNoInstallationMarker() {
        disk.createFile("installation/notes/file").close();
        FileCatalog catalog = new FileCatalog(environment, name -> {});

        catalog.beginInstallation();
        assertThat(disk.listFiles("installation")).hasSize(2);

        catalog.abortInstallation();
        assertThat(disk.listFiles("installation")).containsExactly("installation/notes");
    }

    @Test
    void unreadableRepairSourceIsReported() throws IOException {
        Files.createSymbolicLink(root.resolve(FileTransfer.REPAIR_SOURCE), Path.of(FileTransfer.REPAIR_SOURCE));
        SealedFileInfo file = StoreFixture.createAtIndex(StoreFixture.ROUND_LENGTH)
                .verifyRequiredFiles()
                .get(0);
        FileTransfer transfer = environment.createTransfer("copy", Runnable::run);

        transfer.downloadFile(
                file, List.of(), succeeded -> assertThat(succeeded).isFalse());

        assertThat(transfer.describeBackupErrors(List.of(file.name())))
                .startsWith("; cannot open repair-source/" + file.name());
    }
}
