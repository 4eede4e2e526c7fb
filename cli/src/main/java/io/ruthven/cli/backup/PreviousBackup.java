package io.ruthven.cli.backup;

import io.ruthven.cli.framework.UsageException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DiskDirectory;
import io.ruthven.storage.sealed.SealedFileNames;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** An earlier backup whose files a new one shares through hard links. */
record PreviousBackup(Path directory) {
    /** Links every file that {@code outputDirectory} lacks. The download replaces any that the cluster does not have. */
    void linkFiles(Path outputDirectory) throws IOException {
        for (String subdirectory : List.of(
                SealedFileNames.CATALOG,
                SealedFileNames.CHECKPOINTS,
                SealedFileNames.HISTORY,
                SealedFileNames.SLICES)) {
            try (DataDirectory files = DiskDirectory.openReadOnly(directory)) {
                if (!Files.isDirectory(directory.resolve(subdirectory))) {
                    continue;
                }
                Path linkDirectory = Files.createDirectories(outputDirectory.resolve(subdirectory));
                for (String name : files.listFiles(subdirectory)) {
                    linkFile(outputDirectory.resolve(name), directory.resolve(name));
                }
                try (FileChannel channel = FileChannel.open(linkDirectory)) {
                    channel.force(true);
                }
            }
        }
    }

    private void linkFile(Path link, Path existing) throws IOException {
        try {
            if (!Files.exists(link)) {
                Files.createLink(link, existing);
            }
        } catch (FileSystemException e) {
            throw new UsageException(
                    "--previous " + directory + " must allow hard links from --output-directory: " + e.getMessage());
        }
    }
}
