package io.ruthven.server.store;

import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.Archive;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileReceiver;
import io.ruthven.storage.sealed.VerifiedDirectory;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assembles sealed files in a directory, one at a time. Runs, and calls back, on the single thread of its executor.
 *
 * @param scratchName distinguishes concurrent transfers into one directory
 */
record FileTransfer(
        VerifiedDirectory directory,
        String scratchName,
        Executor executor,
        IoPacer pacer,
        int chunkBytes,
        Map<String, String> backupErrorsByName) {
    /** Where an operator links a backup into a data directory, as a further source of blocks. */
    static final String REPAIR_SOURCE = "repair-source";

    private static final Logger LOG = LoggerFactory.getLogger(FileTransfer.class);

    FileTransfer(VerifiedDirectory directory, String scratchName, Executor executor, IoPacer pacer, int chunkBytes) {
        this(directory, scratchName, executor, pacer, chunkBytes, new TreeMap<>());
    }

    /** Takes each block from the existing copy, one of {@code peers}, a linked backup or the archive. */
    void downloadFile(SealedFileInfo file, List<FileSource> peers, Consumer<Boolean> callback) {
        List<FileSource> sources = new ArrayList<>(peers);
        if (directory.hasFile(file.name())) {
            sources.add(
                    0, new DirectorySource(fetch -> directory.readChunk(fetch.name(), fetch.offset(), fetch.length())));
        }
        String backupName = REPAIR_SOURCE + "/" + file.name();
        if (canOpenBackupFile(backupName)) {
            sources.add(DirectorySource.ofFiles(name -> directory.getDisk().openFileForReading(backupName)));
        }
        Archive archive = directory.getArchive();
        if (archive != null && directory.isColdFile(file.name())) {
            sources.add(DirectorySource.ofFiles(name -> archive.openFile(file)));
        }
        attemptDownload(file, sources, sources.size(), callback);
    }

    /** Returns why the linked backup's copies of {@code names} are unusable, with a semicolon before each reason. */
    String describeBackupErrors(List<String> names) {
        return names.stream()
                .map(name -> backupErrorsByName.get(REPAIR_SOURCE + "/" + name))
                .filter(Objects::nonNull)
                .map(error -> "; " + error)
                .collect(Collectors.joining());
    }

    private boolean canOpenBackupFile(String backupName) {
        try {
            directory.getDisk().openFileForReading(backupName).close();
            backupErrorsByName.remove(backupName);
            return true;
        } catch (CorruptFileException missingFile) {
            backupErrorsByName.remove(backupName);
            return false;
        } catch (UncheckedIOException e) {
            String error = "cannot open " + backupName + ": " + e.getCause();
            if (backupErrorsByName.put(backupName, error) == null) {
                LOG.error("The repair {}", error);
            }
            return false;
        }
    }

    /** A source's wrong block shows only in the file's checksum, so each source is the first in one attempt. */
    private void attemptDownload(
            SealedFileInfo file, List<FileSource> sources, int attemptCount, Consumer<Boolean> callback) {
        if (attemptCount == 0) {
            executor.execute(() -> callback.accept(false));
            return;
        }
        SealedFileReceiver receiver =
                new SealedFileReceiver(directory, file, DataDirectory.SCRATCH + "/" + scratchName, file.name(), pacer);
        new FileDownload(file, receiver, sources, chunkBytes, executor, succeeded -> {
                    boolean reachedLastChunk = receiver.getReceivedBytes() + chunkBytes >= file.size();
                    if (succeeded || !reachedLastChunk) {
                        callback.accept(succeeded);
                    } else {
                        Collections.rotate(sources, -1);
                        attemptDownload(file, sources, attemptCount - 1, callback);
                    }
                })
                .requestChunks();
    }
}
