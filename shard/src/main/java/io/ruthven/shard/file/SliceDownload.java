package io.ruthven.shard.file;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.SliceStatus;
import io.ruthven.runtime.EventLoop;
import io.ruthven.server.store.FileDownload;
import io.ruthven.server.store.FileSource;
import io.ruthven.server.store.StoreSettings;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileReceiver;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Downloads the slice files that a backup lacks from the shard servers, several at a time. Runs on the client's loop. */
public final class SliceDownload {
    private static final int WRITER_COUNT = 8;
    private static final long RETRY_DELAY_NS = 200_000_000;

    private final RuthvenClient client;
    private final EventLoop loop;
    private final SliceBackup backup;
    private final Duration timeout;
    private final PeerSources servers;
    private final Queue<Executor> idleWriters = new ArrayDeque<>();
    private final Queue<SliceFileName> waitingNames = new ArrayDeque<>();
    private final NavigableSet<SliceFileName> failedNames = new TreeSet<>();
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();
    private long deadlineNs;

    /** {@code timeout} is the longest wait for the next file. */
    public SliceDownload(RuthvenClient client, SliceBackup backup, Duration timeout) {
        this.client = client;
        this.backup = backup;
        this.timeout = timeout;
        loop = client.getLoop();
        servers = new PeerSources(client);
        for (int index = 0; index < WRITER_COUNT; index++) {
            idleWriters.add(client.getPlatform().startWorkerPool("slice-backup-" + index, 1));
        }
    }

    /**
     * Blocks to read the footers of the present files. Completes with false if the cluster has released a file that is
     * still missing, so that the backup needs a later checkpoint.
     */
    public CompletableFuture<Boolean> downloadFiles() {
        List<SliceFileName> missingNames =
                backup.files().keySet().stream().filter(name -> !hasFile(name)).toList();
        loop.execute(() -> {
            waitingNames.addAll(missingNames);
            extendDeadline();
            startRound();
        });
        return result;
    }

    private boolean hasFile(SliceFileName name) {
        try {
            return SealedFile.readInfo(backup.directory(), name.toString()).equals(backup.describeFile(name));
        } catch (CorruptFileException e) {
            return false;
        }
    }

    /** Each round reads the map again, because copies may move. */
    private void startRound() {
        var unused = client.getSliceStatus(0, 0)
                .whenComplete((status, failure) -> loop.execute(() -> {
                    if (failure != null) {
                        result.completeExceptionally(failure);
                    } else if (failedNames.stream().anyMatch(name -> !isRetained(name, status))) {
                        result.complete(false);
                    } else {
                        waitingNames.addAll(failedNames);
                        failedNames.clear();
                        startDownloads(status.map());
                    }
                }));
    }

    private static boolean isRetained(SliceFileName name, SliceStatus status) {
        return status.checkpoints().stream()
                .anyMatch(checkpoint -> checkpoint.getPosition() == name.position() && checkpoint.isRetained());
    }

    private void startDownloads(SliceMap map) {
        while (!idleWriters.isEmpty() && !waitingNames.isEmpty() && !result.isDone()) {
            downloadFile(waitingNames.remove(), idleWriters.remove(), map);
        }
        if (idleWriters.size() < WRITER_COUNT) {
            return;
        }
        if (failedNames.isEmpty()) {
            result.complete(true);
        } else if (isTimedOut()) {
            SliceFileName name = failedNames.first();
            result.completeExceptionally(new RequestFailedException(
                    ErrorCode.UNAVAILABLE,
                    "none of the shard servers " + map.getShardIds(name.slice()) + " supplied " + name + " within "
                            + timeout.toMillis() + " ms"));
        } else {
            loop.schedule(RETRY_DELAY_NS, this::startRound);
        }
    }

    private void downloadFile(SliceFileName name, Executor writer, SliceMap map) {
        backup.progressListener().accept("downloading " + name);
        SealedFileInfo file = backup.describeFile(name);
        List<FileSource> sources = servers.listSources(map.getShardIds(name.slice()).stream()
                .filter(client.getConfig()::hasAddress)
                .toList());
        Consumer<Boolean> onEnded = isPublished -> loop.execute(() -> {
            idleWriters.add(writer);
            if (isPublished) {
                extendDeadline();
            } else {
                failedNames.add(name);
                if (isTimedOut()) {
                    failedNames.addAll(waitingNames);
                    waitingNames.clear();
                }
            }
            startDownloads(map);
        });
        Executor executor = step -> writer.execute(() -> {
            try {
                step.run();
            } catch (RuntimeException e) {
                result.completeExceptionally(e);
            }
        });
        executor.execute(() -> new FileDownload(
                        file,
                        new SealedFileReceiver(
                                backup.directory(), file, name.getScratchName(), file.name(), IoPacer.UNPACED),
                        sources,
                        StoreSettings.DEFAULT.chunkBytes(),
                        executor,
                        onEnded)
                .requestChunks());
    }

    private void extendDeadline() {
        deadlineNs = client.getPlatform().getClock().getMonotonicNs() + timeout.toNanos();
    }

    private boolean isTimedOut() {
        return client.getPlatform().getClock().getMonotonicNs() - deadlineNs >= 0;
    }
}
