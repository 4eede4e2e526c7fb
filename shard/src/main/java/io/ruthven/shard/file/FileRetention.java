package io.ruthven.shard.file;

import io.ruthven.protocol.slice.SliceFile;
import io.ruthven.protocol.wire.SliceStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/** Which files of one slice a server holds, needs and may delete, by the rules of journal/design/slice-durability.md. */
public record FileRetention(SliceStatus status, int slice) {
    /**
     * Returns the newest position whose confirmed file, and that of every earlier retained checkpoint, meets {@code
     * isVerified}. It stays below an unconfirmed cut, which a copy that starts must be able to render.
     */
    public long findHeldPosition(BiPredicate<SliceFileName, SliceFile> isVerified) {
        long heldPosition = 0;
        for (SliceStatus.Checkpoint checkpoint : listCheckpointsBeforeCut()) {
            SliceFile file = checkpoint.findFile(slice);
            if (file != null && isVerified.test(getName(checkpoint), file)) {
                heldPosition = checkpoint.getPosition();
            } else if (checkpoint.isRetained()) {
                break;
            }
        }
        return heldPosition;
    }

    /** Returns the confirmed checkpoints that are retained, and the newest that a copy can start from. */
    public List<SliceStatus.Checkpoint> listRequiredCheckpoints() {
        List<SliceStatus.Checkpoint> bases = listBases(Long.MAX_VALUE);
        return status.checkpoints().stream()
                .filter(checkpoint -> checkpoint.findFile(slice) != null)
                .filter(checkpoint -> checkpoint.isRetained()
                        || (!bases.isEmpty()
                                && checkpoint.getPosition() == bases.get(0).getPosition()))
                .toList();
    }

    /**
     * Returns the confirmed checkpoints below {@code endPosition}, newest first, from which a replay passes every
     * unconfirmed cut and every unconfirmed retained checkpoint.
     */
    public List<SliceStatus.Checkpoint> listBases(long endPosition) {
        Deque<SliceStatus.Checkpoint> bases = new ArrayDeque<>();
        for (SliceStatus.Checkpoint checkpoint : listCheckpointsBeforeCut()) {
            boolean isConfirmed = checkpoint.findFile(slice) != null;
            if (checkpoint.getPosition() >= endPosition || (!isConfirmed && checkpoint.isRetained())) {
                break;
            }
            if (isConfirmed && checkpoint.getPosition() >= status.historyStart()) {
                bases.addFirst(checkpoint);
            }
        }
        return List.copyOf(bases);
    }

    /**
     * Selects from the slice's {@code names}, which ascend. Those below {@code heldPosition} are obsolete, unless they are
     * retained or the newest there. So are old unconfirmed ones, on which no held position has ever rested.
     */
    public List<SliceFileName> listObsoleteNames(List<SliceFileName> names, long heldPosition) {
        Map<Long, SliceStatus.Checkpoint> checkpoints = new HashMap<>();
        status.checkpoints().forEach(checkpoint -> checkpoints.put(checkpoint.getPosition(), checkpoint));
        List<SliceFileName> obsoleteNames = new ArrayList<>();
        for (int index = 0; index < names.size(); index++) {
            SliceFileName name = names.get(index);
            SliceStatus.Checkpoint checkpoint = checkpoints.get(name.position());
            boolean isObsolete;
            if (checkpoint == null) {
                isObsolete = name.position() < heldPosition;
            } else if (checkpoint.findFile(slice) == null) {
                isObsolete = !checkpoint.isRetained() && (name.position() < heldPosition || index < names.size() - 2);
            } else {
                isObsolete = !checkpoint.isRetained()
                        && index + 1 < names.size()
                        && names.get(index + 1).position() < heldPosition;
            }
            if (isObsolete) {
                obsoleteNames.add(name);
            }
        }
        return obsoleteNames;
    }

    public SliceFileName getName(SliceStatus.Checkpoint checkpoint) {
        return new SliceFileName(checkpoint.watermark(), slice);
    }

    public List<Integer> listPeerIds(int ownId) {
        return status.map().getShardIds(slice).stream()
                .filter(shardId -> shardId != ownId)
                .toList();
    }

    private List<SliceStatus.Checkpoint> listCheckpointsBeforeCut() {
        return status.checkpoints().stream()
                .takeWhile(checkpoint -> checkpoint.getPosition() < status.oldestUnconfirmedCut())
                .toList();
    }
}
