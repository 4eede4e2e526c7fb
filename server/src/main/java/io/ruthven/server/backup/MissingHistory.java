package io.ruthven.server.backup;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.state.StateMachine;
import io.ruthven.state.catalog.CheckpointCatalog;
import io.ruthven.state.catalog.ShardCatalog;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The cold files that a checkpoint lists and that cannot be read, as when other replicas have deleted them from the archive. */
final class MissingHistory {
    private final NavigableSet<Long> listedCheckpoints = new TreeSet<>();
    private final List<Long> missingCheckpoints = new ArrayList<>();
    private final List<Long> missingSegments = new ArrayList<>();

    /** The lowest position from which the history can be complete. */
    private long minOldestPosition;

    MissingHistory(List<SealedFileInfo> listedFiles, List<CorruptFileException> failures) {
        listedFiles.stream()
                .map(SealedFileInfo::name)
                .filter(MissingHistory::isCheckpoint)
                .forEach(name -> listedCheckpoints.add(SealedFileNames.parseNumber(name)));
        for (CorruptFileException failure : failures) {
            long position = SealedFileNames.parseNumber(failure.getFileName());
            if (isCheckpoint(failure.getFileName())) {
                missingCheckpoints.add(position++);
            } else {
                missingSegments.add(position);
            }
            minOldestPosition = Math.max(minOldestPosition, position);
        }
    }

    /** Returns whether {@code state} still retains one of the files. The log itself may have deleted them. */
    boolean isRetainedBy(StateMachine state) {
        return state.getOldestPosition() < minOldestPosition || !listCuts(state).isEmpty();
    }

    /** Deletes the history that needs the files. It takes no position, so that the backups of two disks stay comparable. */
    void deleteHistory(StateMachine state) {
        if (state.getVersion() == 1) {
            throw new RequestFailedException(
                    ErrorCode.FAILED_PRECONDITION, "cannot omit history under state machine version 1");
        }
        // The replay of the log may have added checkpoints, and dropped listed ones.
        CheckpointCatalog checkpoints = state.getCheckpoints();
        state.forceHistoryDeletion(
                Stream.concat(listedCheckpoints.stream(), checkpoints.getRecentCheckpoints().stream())
                        .filter(position ->
                                position >= minOldestPosition && checkpoints.getBaseCheckpoint(position) == position)
                        .filter(position -> hasStableSlices(state, position))
                        .min(Comparator.naturalOrder())
                        .orElseThrow(
                                () -> new RequestFailedException(
                                        ErrorCode.FAILED_PRECONDITION,
                                        "cannot omit the history up to position " + minOldestPosition
                                                + ": no retained slice checkpoint from there on is stable, so the rows need it")),
                listCuts(state),
                missingSegments);
    }

    /** Returns the positions of the retained cuts whose own checkpoint is missing. */
    List<Long> listCuts(StateMachine state) {
        return missingCheckpoints.stream()
                .filter(position -> state.getCuts().findCut(position) != null)
                .toList();
    }

    private static boolean hasStableSlices(StateMachine state, long position) {
        ShardCatalog shards = state.findShardCatalog();
        return shards == null
                || position <= shards.getMigration().startPosition()
                || (shards.getDurability().canStartHistory(position)
                        && position <= shards.getDurability().getStablePosition());
    }

    private static boolean isCheckpoint(String name) {
        return name.startsWith(SealedFileNames.CHECKPOINTS);
    }
}
