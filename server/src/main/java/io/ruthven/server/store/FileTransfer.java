package io.ruthven.server.store;

import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.Archive;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileReceiver;
import io.ruthven.storage.sealed.VerifiedDirectory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Assembles sealed files in a directory, one at a time. Runs, and calls back, on the single thread of its executor.
 *
 * @param scratchName distinguishes concurrent transfers into one directory
 */
record FileTransfer(VerifiedDirectory directory, String scratchName, Executor executor, IoPacer pacer, int chunkBytes) {
    /** Where an operator links a backup into a data directory, as a further source of blocks. */
    static final String REPAIR_SOURCE = "repair-source";

    /** Takes each block from the existing copy, one of {@code peers}, a linked backup or the archive. */
    void downloadFile(SealedFileInfo file, List<FileSource> peers, Consumer<Boolean> callback) {
        List<FileSource> sources = new ArrayList<>(peers);
        if (directory.hasFile(file.name())) {
            sources.add(
                    0, new DirectorySource(fetch -> directory.readChunk(fetch.name(), fetch.offset(), fetch.length())));
        }
        String backupName = REPAIR_SOURCE + "/" + file.name();
        if (directory.hasFile(backupName)) {
            sources.add(DirectorySource.ofFiles(name -> directory.getDisk().openFileForReading(backupName)));
        }
        Archive archive = directory.getArchive();
        if (archive != null && directory.isColdFile(file.name())) {
            sources.add(DirectorySource.ofFiles(name -> archive.openFile(file)));
        }
        attemptDownload(file, sources, sources.size(), callback);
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
