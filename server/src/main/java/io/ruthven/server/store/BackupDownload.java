package io.ruthven.server.store;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.storage.file.AveragingPacer;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import io.ruthven.storage.sealed.VerifiedDirectory;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Downloads a checkpoint on whose checksum two replicas agree, and those of its files that the directory lacks. */
public final class BackupDownload {
    private final Platform platform;
    private final EventLoop loop;
    private final List<FileSource> replicas;
    private final Consumer<String> progressListener;
    private final FileTransfer transfer;
    private final long minPosition;
    private final Duration timeout;
    private final CompletableFuture<Long> result = new CompletableFuture<>();
    private long deadlineNs;

    /** {@code loop} only provides timers. {@code timeout} is the longest wait for the next file. */
    public BackupDownload(
            Platform platform,
            EventLoop loop,
            DataDirectory directory,
            List<FileSource> replicas,
            long minPosition,
            Duration timeout,
            Consumer<String> progressListener) {
        this.platform = platform;
        this.loop = loop;
        this.replicas = replicas;
        this.progressListener = progressListener;
        this.minPosition = minPosition;
        this.timeout = timeout;
        Executor worker = platform.startWorkerPool("backup", 1);
        transfer = new FileTransfer(
                Backup.createVerifiedView(directory),
                "copy",
                task -> worker.execute(() -> runTask(task)),
                new AveragingPacer(platform.getClock(), StoreSettings.DEFAULT.transferPercent()),
                StoreSettings.DEFAULT.chunkBytes());
    }

    /** Completes with the position of the checkpoint, at least {@code minPosition}. */
    public CompletableFuture<Long> downloadFiles() {
        transfer.executor().execute(() -> {
            extendDeadline();
            startAttempt();
        });
        return result;
    }

    private void startAttempt() {
        Offers.collectOffers(replicas, transfer.executor(), offers -> {
            CheckpointHeader offered = offers.findNewestCheckpoint(Math.min(2, replicas.size()));
            if (offered.position() < minPosition) {
                retryLater();
            } else {
                downloadMissingFiles(
                        List.of(offered.getFileName()).iterator(),
                        offers,
                        () -> downloadListedFiles(offered.position(), offers));
            }
        });
    }

    private void downloadListedFiles(long position, Offers offers) {
        VerifiedDirectory directory = transfer.directory();
        try {
            CheckpointHeader header = new CheckpointFiles(directory, 1).readHeader(position);
            header.expectFiles(directory);
            downloadMissingFiles(header.listHotNames().iterator(), offers, () -> downloadColdFiles(header, offers));
        } catch (CorruptFileException e) {
            discardFile(e);
        }
    }

    private void downloadColdFiles(CheckpointHeader header, Offers offers) {
        try {
            List<String> names =
                    ColdFileSet.expectAllFiles(header, transfer.directory()).listRequiredNames();
            downloadMissingFiles(names.iterator(), offers, () -> result.complete(header.position()));
        } catch (CorruptFileException e) {
            discardFile(e);
        }
    }

    private void discardFile(CorruptFileException cause) {
        transfer.directory().deleteFile(cause.getFileName());
        retryLater();
    }

    private void downloadMissingFiles(Iterator<String> names, Offers offers, Runnable onSuccess) {
        while (names.hasNext()) {
            String name = names.next();
            SealedFileInfo offered = offers.findFile(name, 1);
            SealedFileInfo file =
                    offered != null ? offered : transfer.directory().findExpectedFile(name);
            if (file == null) {
                retryLater();
                return;
            }
            if (!hasFile(file)) {
                progressListener.accept("downloading " + name);
                transfer.downloadFile(file, offers.listSources(), succeeded -> {
                    if (succeeded) {
                        // A new checkpoint alone is no progress, or a file that no replica has would never time out.
                        if (name.startsWith(SealedFileNames.HISTORY)
                                || (name.startsWith(SealedFileNames.CHECKPOINTS) && names.hasNext())) {
                            extendDeadline();
                        }
                        downloadMissingFiles(names, offers, onSuccess);
                    } else {
                        retryLater();
                    }
                });
                return;
            }
        }
        onSuccess.run();
    }

    private boolean hasFile(SealedFileInfo file) {
        try {
            return SealedFile.readInfo(transfer.directory().getDisk(), file.name())
                    .equals(file);
        } catch (CorruptFileException e) {
            return false;
        }
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
        }
    }

    private void extendDeadline() {
        deadlineNs = platform.getClock().getMonotonicNs() + timeout.toNanos();
    }

    private void retryLater() {
        if (platform.getClock().getMonotonicNs() - deadlineNs < 0) {
            loop.execute(() -> loop.schedule(StoreSettings.DEFAULT.retryIntervalNs(), () -> startAttempt()));
        } else {
            result.completeExceptionally(new RequestFailedException(
                    ErrorCode.UNAVAILABLE,
                    "no two replicas supplied the same checkpoint at or above position " + minPosition + " within "
                            + timeout.toMillis() + " ms"));
        }
    }
}
