package io.ruthven.cli.backup;

import io.ruthven.cli.framework.UsageException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DiskDirectory;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** An earlier backup whose files a new one shares through hard links. */
record PreviousBackup(Path directory) {
    /** How much of the shared files each backup reads back, so that its time does not grow with the history. */
    private static final long SAMPLE_BYTES = 256L << 20;

    /** Links every file that {@code outputDirectory} lacks. The download replaces any that the cluster does not have. */
    void linkFiles(Path outputDirectory) throws IOException {
        for (String subdirectory :
                List.of(SealedFileNames.CATALOG, SealedFileNames.CHECKPOINTS, SealedFileNames.HISTORY)) {
            try (DataDirectory files = DiskDirectory.openReadOnly(directory)) {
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

    /** Selects the files that are not shared with this backup, and a random sample of those that are. */
    Predicate<SealedFileInfo> selectFilesToVerify(Path outputDirectory) throws IOException {
        List<Path> files;
        try (Stream<Path> paths = Files.walk(outputDirectory, 2)) {
            files = new ArrayList<>(paths.filter(Files::isRegularFile).toList());
        }
        Collections.shuffle(files);
        Set<String> skippedNames = new HashSet<>();
        long sampledBytes = 0;
        for (Path file : files) {
            String name = outputDirectory.relativize(file).toString();
            if (Files.exists(directory.resolve(name)) && Files.isSameFile(file, directory.resolve(name))) {
                if (sampledBytes < SAMPLE_BYTES) {
                    sampledBytes += Files.size(file);
                } else {
                    skippedNames.add(name);
                }
            }
        }
        return file -> !skippedNames.contains(file.name());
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
