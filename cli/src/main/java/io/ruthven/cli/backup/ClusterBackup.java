package io.ruthven.cli.backup;

import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.Polling;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.transport.Dialer;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CheckpointSlices;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.slice.SliceRetention;
import io.ruthven.protocol.wire.RetainedSlices;
import io.ruthven.protocol.wire.SliceStatus;
import io.ruthven.server.store.Backup;
import io.ruthven.server.store.BackupDownload;
import io.ruthven.server.store.FileSource;
import io.ruthven.server.store.RemoteFileSource;
import io.ruthven.shard.file.SliceBackup;
import io.ruthven.shard.file.SliceDownload;
import io.ruthven.storage.file.DataDirectory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Downloads the backup of a running cluster. Every method blocks.
 *
 * @param learnerIds the learners that supply the files before any voter does
 * @param timeout the longest wait for the next file
 */
record ClusterBackup(
        RuthvenClient client,
        List<Integer> learnerIds,
        DataDirectory directory,
        Duration timeout,
        Executor workers,
        Consumer<String> progressListener) {
    static final int MAX_DOWNLOAD_COUNT = 3;

    /** Returns the position of a checkpoint that has every command from before this call. */
    long logCheckpoint() {
        if (isSharded()) {
            awaitSliceFiles(submitCommand(new CheckpointSlices(SliceRetention.BACKUP)));
        }
        return submitCommand(new Checkpoint());
    }

    /** Returns the verified backup at or above {@code minPosition}, or null if no attempt has yielded intact files. */
    @Nullable
    Backup downloadFiles(long minPosition) {

        for (int count = 0; count < MAX_DOWNLOAD_COUNT; count++) {
            Backup backup = downloadVoterFiles(minPosition);
            if (!backup.deleteCorruptFiles()) {
                continue;
            }
            // A migration may have ended at any time, so only the checkpoint tells whether it lacks the rows.
            RetainedSlices retained = isSharded() ? backup.findRetainedSlices() : null;
            if (retained == null) {
                return backup;
            }
            SliceBackup slices = new SliceBackup(directory, retained, workers, progressListener);
            if (!new SliceDownload(client, slices, timeout).downloadFiles().join()) {
                progressListener.accept(
                        "the cluster has released a slice checkpoint; continuing with a later checkpoint");
                minPosition = submitCommand(new Checkpoint());
            } else if (slices.deleteCorruptFiles()) {
                return backup;
            }
        }
        return null;
    }

    private boolean isSharded() {
        return client.getSliceMap().join().value().isSharded();
    }

    private long submitCommand(Command command) {
        Result result = client.submit(command).join();
        if (!result.isSuccess()) {
            throw new CommandFailedException(
                    "cannot log a checkpoint: " + result.reason().getDescription());
        }
        return result.position();
    }

    /** The backup is complete without these files, which only spare the restored cluster a replay of the history. */
    private void awaitSliceFiles(long position) {
        int sliceCount = client.getSliceMap().join().value().getSliceCount();
        progressListener.accept("waiting for slice checkpoint " + position);
        for (int confirmedCount = 0; confirmedCount < sliceCount; ) {
            int previousCount = confirmedCount;
            confirmedCount = Polling.pollUntil(
                    timeout,
                    count -> count > previousCount,
                    () -> client.getSliceStatus(0, 0).join().checkpoints().stream()
                            .filter(checkpoint -> checkpoint.getPosition() >= position && checkpoint.isRetained())
                            .mapToInt(SliceStatus.Checkpoint::confirmedCount)
                            .max()
                            .orElse(0));
            if (confirmedCount <= previousCount) {
                progressListener.accept("ruthven: warning: " + (sliceCount - confirmedCount)
                        + " slices lack two equal files at position " + position + " after " + timeout.toMillis()
                        + " ms without progress, so a restored cluster will replay more history for them");
                return;
            }
        }
    }

    private Backup downloadVoterFiles(long minPosition) {
        Dialer dialer = new Dialer(client.getPlatform(), client.getConfig());
        List<FileSource> replicas = Stream.concat(learnerIds.stream(), client.getConfig().getReplicaIds().stream())
                .<FileSource>map(
                        replicaId -> new RemoteFileSource(dialer, client.getLoop(), replicaId, client::getClusterId))
                .toList();
        BackupDownload download = new BackupDownload(
                client.getPlatform(), client.getLoop(), directory, replicas, minPosition, timeout, progressListener);
        return new Backup(directory, download.downloadFiles().join(), progressListener);
    }
}
