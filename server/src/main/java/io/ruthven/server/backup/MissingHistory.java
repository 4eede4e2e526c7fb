package io.ruthven.server.backup;

import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.state.StateMachine;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/** The cold files that a checkpoint lists and that cannot be read, as when other replicas have deleted them from the archive. */
final class MissingHistory {
    private final NavigableSet<Long> listedCheckpoints = new TreeSet<>();
    private final List<Long> missingCheckpoints = new ArrayList<>();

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
            }
            minOldestPosition = Math.max(minOldestPosition, position);
        }
    }

    /** Returns the commands after which {@code state} needs none of the files. A deletion, which is a checkpoint, is the last. */
    List<Command> createDeletions(StateMachine state) {
        List<Command> commands = new ArrayList<>();
        missingCheckpoints.stream()
                .filter(position -> state.getCuts().findCut(position) != null)
                .forEach(position -> commands.add(new ReleaseCut(position)));
        if (!commands.isEmpty() || state.getOldestPosition() < minOldestPosition) {
            commands.add(new DeleteHistory(Objects.requireNonNull(listedCheckpoints.ceiling(minOldestPosition))));
        }
        return commands;
    }

    private static boolean isCheckpoint(String name) {
        return name.startsWith(SealedFileNames.CHECKPOINTS);
    }
}
