package io.ruthven.shard;

import io.ruthven.protocol.command.HeldReport;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.slice.CopyState;
import io.ruthven.protocol.slice.SliceFile;
import io.ruthven.protocol.wire.SliceStatus;
import io.ruthven.shard.file.FileRetention;
import io.ruthven.shard.file.SliceFileName;
import io.ruthven.shard.file.SliceFiles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Makes the files of a server match the {@link SliceStatus}: it obtains and deletes them, and reports its held positions. */
final class FileKeeper {
    /** The copies of the server. */
    interface Host {
        /** Returns the position that the running copy of {@code slice} has reached, or -1 if there is none. */
        long getCopyPosition(int slice);

        /** Returns whether the running copy has reached the position of {@code name}, but not yet encoded that file. */
        boolean isComputingFile(SliceFileName name);

        /** Reloads the copy from before {@code position}, so that it computes the file there again. */
        void rebuildFile(int slice, long position);
    }

    /** A retained file that no peer has supplied after so many attempts is computed again. */
    private static final int MAX_FAILURE_COUNT = 12;

    private final ClusterLink link;
    private final SliceFiles files;
    private final DivergedCopies diverged;
    private final Host host;
    private final Map<SliceFileName, Integer> failureCounts = new HashMap<>();
    private boolean isReporting;

    FileKeeper(ClusterLink link, SliceFiles files, DivergedCopies diverged, Host host) {
        this.link = link;
        this.files = files;
        this.diverged = diverged;
        this.host = host;
    }

    /** While {@code isDiskFull}, it discards no copy to compute a file that could not be written. */
    void reconcileFiles(boolean isDiskFull) {
        SliceStatus status = link.getStatus();
        Map<Integer, List<SliceFileName>> namesBySlice = files.listNames().stream()
                .collect(Collectors.groupingBy(SliceFileName::slice, TreeMap::new, Collectors.toList()));
        List<CopyState> raisedCopies = new ArrayList<>();
        for (CopyState copy : status.copies()) {
            FileRetention retention = new FileRetention(status, copy.slice());
            compareFiles(retention);
            obtainFiles(retention, isDiskFull);
            if (!isDiskFull) {
                repeatFailedWrites(retention);
            }
            long heldPosition = retention.findHeldPosition(files::isVerified);
            if (heldPosition > copy.heldPosition()) {
                raisedCopies.add(new CopyState(copy.slice(), copy.assignmentPosition(), heldPosition));
            }
            List<SliceFileName> names = namesBySlice.remove(copy.slice());
            if (names != null && host.getCopyPosition(copy.slice()) >= 0) {
                retention.listObsoleteNames(names, heldPosition).forEach(files::deleteFile);
            }
        }
        // The log has removed these copies, which it does only if three others hold the stable position.
        namesBySlice.values().forEach(names -> names.forEach(files::deleteFile));
        reportHeld(raisedCopies);
    }

    private void compareFiles(FileRetention retention) {
        for (SliceStatus.Checkpoint checkpoint : retention.status().checkpoints()) {
            SliceFile confirmed = checkpoint.findFile(retention.slice());
            SliceFileName name = retention.getName(checkpoint);
            if (confirmed != null && files.contradictsConfirmed(name, confirmed)) {
                files.recordDamage(name, name + " differs from the file that the log has confirmed");
                diverged.addCopy(
                        retention.slice(), checkpoint.getPosition(), "two other copies have confirmed another file");
            }
        }
    }

    /** A copy that is slower than its peers still computes its own file, because only that shows an error in its rows. */
    private void obtainFiles(FileRetention retention, boolean isDiskFull) {
        int slice = retention.slice();
        for (SliceStatus.Checkpoint checkpoint : retention.listRequiredCheckpoints()) {
            SliceFileName name = retention.getName(checkpoint);
            SliceFile expected = Objects.requireNonNull(checkpoint.findFile(slice));
            if (host.getCopyPosition(slice) < name.position()
                    || host.isComputingFile(name)
                    || files.isVerified(name, expected)
                    || files.isBusy(name)) {
                continue;
            }
            files.obtainFile(
                    name, expected, retention.listPeerIds(link.getRegistration().shardId()), isObtained -> {
                        if (isObtained) {
                            failureCounts.remove(name);
                            link.refreshStatus();
                        } else if (checkpoint.isRetained()
                                && !isDiskFull
                                && name.position() > link.getStatus().historyStart()) {
                            countFailure(name);
                        }
                    });
        }
    }

    /** Without this, a retained checkpoint that two servers have failed to write would stop the stable position for ever. */
    private void repeatFailedWrites(FileRetention retention) {
        for (SliceStatus.Checkpoint checkpoint : retention.status().checkpoints()) {
            SliceFileName name = retention.getName(checkpoint);
            if (checkpoint.isRetained() && checkpoint.findFile(name.slice()) == null && files.hasFailedWrite(name)) {
                countFailure(name);
            }
        }
    }

    private void countFailure(SliceFileName name) {
        if (failureCounts.merge(name, 1, Integer::sum) >= MAX_FAILURE_COUNT) {
            failureCounts.remove(name);
            host.rebuildFile(name.slice(), name.position());
        }
    }

    private void reportHeld(List<CopyState> copies) {
        if (isReporting || copies.isEmpty()) {
            return;
        }
        isReporting = true;
        RegisterShard registration = link.getRegistration();
        List<CopyState> reported = copies.subList(0, Math.min(copies.size(), HeldReport.MAX_COPY_COUNT));
        link.submitCommand(new HeldReport(registration.shardId(), registration.incarnation(), reported), result -> {
            isReporting = false;
            link.refreshStatus();
        });
    }
}
