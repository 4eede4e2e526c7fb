package io.ruthven.shard.file;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.RetainedSlices;
import io.ruthven.server.backup.OfflineBackup;
import io.ruthven.storage.file.DataDirectory;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Gives an offline backup its slice files.
 *
 * @param sources the disks of shard servers, or earlier backups
 * @param allowsRebuild whether the backup may lack a file that the restored cluster can compute from the history
 */
public record SliceCollector(
        List<DataDirectory> sources,
        boolean allowsRebuild,
        DataDirectory target,
        Executor workers,
        Consumer<String> progressListener)
        implements OfflineBackup.SliceSource {
    @Override
    public void copyFiles(RetainedSlices retained, BiConsumer<Long, Integer> onOmitted) {
        List<SliceFileName> missingNames =
                new SliceBackup(target, retained, workers, progressListener).collectFiles(sources);
        if (missingNames.isEmpty()) {
            return;
        }
        SliceFileName first = missingNames.get(0);
        boolean canRebuild = first.position() > retained.historyStart();
        if (!canRebuild || !allowsRebuild) {
            throw new RequestFailedException(
                    ErrorCode.FAILED_PRECONDITION,
                    "the voters of a sharded cluster hold no rows, and no --slice-directory has an intact " + first
                            + " (missing files: " + missingNames.size()
                            + "). Name an earlier backup, or the data directory of one of the shard servers "
                            + retained.map().getShardIds(first.slice())
                            + (canRebuild
                                    ? ", or pass --rebuild-missing-slices to compute such files from the history after the restore"
                                    : "; the history up to position " + retained.historyStart()
                                            + " is deleted, so nothing else has those rows"));
        }
        progressListener.accept("omitting " + missingNames.size() + " slice files from position " + first.position()
                + " on, which the restored cluster will compute from the history");
        missingNames.forEach(name -> onOmitted.accept(name.position(), name.slice()));
    }
}
