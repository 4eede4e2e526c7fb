package io.ruthven.shard;

import io.ruthven.protocol.command.FileReport;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.slice.SliceFile;
import io.ruthven.protocol.wire.SliceStatus;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.slice.Slice;
import io.ruthven.rows.slice.SliceImage;
import io.ruthven.rows.slice.SliceSnapshot;
import io.ruthven.runtime.EventLoop;
import io.ruthven.shard.SliceCopies.Copy;
import io.ruthven.shard.extension.EventTask;
import io.ruthven.shard.file.SliceFileName;
import io.ruthven.shard.file.SliceFiles;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the slice checkpoints of one {@link FeedApplier} from their snapshots to their reports, one at a time. It encodes
 * the rows at once, which unpins their pages, and then writes the files paced; see journal/design/slice-checkpoints.md.
 */
final class CheckpointWriter {
    /** What the writers of one server share. {@code encoders} has {@code encoderCount} threads. */
    record Context(
            ClusterLink link,
            SliceFiles files,
            DivergedCopies diverged,
            Executor encoders,
            int encoderCount,
            long maxImageBytes) {}

    private static final Logger LOG = LoggerFactory.getLogger(CheckpointWriter.class);

    /** A change of 25 bytes may copy a page of 7.5 KiB, so the feed copies at most an eighth of the pinned pages. */
    private static final int PINNED_BYTES_PER_CHANGE_BYTE = 2400;

    /** A replay writes only the retained checkpoints and this many of the newest. */
    private static final int NEWEST_CHECKPOINT_COUNT = 2;

    /** A long write is reported in steps of this size, which show its progress to a backup. */
    private static final long REPORT_INTERVAL_BYTES = 64 << 20;

    private final Context context;
    private final EventLoop loop;
    private @Nullable Job job;

    CheckpointWriter(Context context) {
        this.context = context;
        loop = context.link.getClient().getLoop();
    }

    /** Returns false if {@code page} must wait for the progress of the current checkpoint. */
    boolean tryAdmitPage(FeedPage page, long changeBytes) {
        if (job == null) {
            return true;
        }
        boolean isCheckpoint = page.event() != null && page.event().isSliceCheckpoint();
        boolean isAdmitted = !isCheckpoint && (!job.hasSnapshots() || changeBytes <= job.allowedChangeBytes);
        job.isUrgent = !isAdmitted;
        job.allowedChangeBytes -= isAdmitted ? changeBytes : 0;
        return isAdmitted;
    }

    /** {@code onProgress} runs on the loop whenever {@link #tryAdmitPage} may have another result. */
    EventTask startCheckpoint(Watermark watermark, Collection<Copy> copies, Runnable onProgress) {
        job = new Job(watermark, copies, onProgress);
        return job;
    }

    /** Returns whether the current checkpoint has yet to encode the file. */
    boolean isComputingFile(SliceFileName name) {
        return job != null && job.watermark.position() == name.position() && job.slices.contains(name.slice());
    }

    private boolean needsFile(Watermark watermark, int slice) {
        SliceFileName name = new SliceFileName(watermark, slice);
        SliceStatus status = context.link.getStatus();
        List<SliceStatus.Checkpoint> checkpoints = status.checkpoints();
        for (int index = 0; index < checkpoints.size(); index++) {
            SliceStatus.Checkpoint checkpoint = checkpoints.get(index);
            if (checkpoint.getPosition() == watermark.position()) {
                boolean isStored = checkpoint.findFile(slice) != null && context.files.isPresent(name);
                return !isStored && (checkpoint.isRetained() || index >= checkpoints.size() - NEWEST_CHECKPOINT_COUNT);
            }
        }
        return watermark.position() > status.watermark().position();
    }

    private void sendReport(long position, List<SliceFile> files, Map<Integer, Long> changeDigests) {
        long changeDigest = files.stream()
                .map(SliceFile::slice)
                .mapToLong(changeDigests::get)
                .sum();
        RegisterShard registration = context.link.getRegistration();
        context.link.submitCommand(
                new FileReport(position, registration.shardId(), registration.incarnation(), files, changeDigest),
                result -> {
                    if (!result.isSuccess() && result.reason() != Reason.CUT_NOT_FOUND && files.size() > 1) {
                        // The log decides a report as a whole.
                        files.forEach(file -> sendReport(position, List.of(file), changeDigests));
                    } else if (result.reason() == Reason.DIGEST_MISMATCH) {
                        context.diverged.addCopy(
                                files.get(0).slice(), position, "the log refused the digest of its file");
                    }
                    context.link.refreshStatus();
                });
    }

    private final class Job implements EventTask {
        private final Watermark watermark;
        private final Runnable onProgress;

        /** The slices that are not yet encoded. */
        private final Set<Integer> slices = new ConcurrentSkipListSet<>();

        private final NavigableMap<Integer, SliceSnapshot> snapshots = new ConcurrentSkipListMap<>();
        private final Map<Integer, Long> changeDigests = new HashMap<>();
        private final List<SliceFile> writtenFiles = new ArrayList<>();
        private final long startNs = getNowNs();
        private long encodedNs = startNs;
        private boolean isVisited;
        private int encodingCount;
        private int writingCount;
        private long imageBytes;
        private int reportedCount;
        private long unreportedBytes;
        private long allowedChangeBytes;
        private volatile boolean isUrgent;

        Job(Watermark watermark, Collection<Copy> copies, Runnable onProgress) {
            this.watermark = watermark;
            this.onProgress = onProgress;
            copies.stream().filter(copy -> needsFile(watermark, copy.slice)).forEach(copy -> slices.add(copy.slice));
            allowedChangeBytes = copies.stream().mapToLong(Copy::getByteCount).sum() / PINNED_BYTES_PER_CHANGE_BYTE;
        }

        @Override
        public void visitCopy(int slice, Slice copy) {
            if (slices.contains(slice)) {
                snapshots.put(slice, copy.takeSnapshot());
            }
        }

        @Override
        public void finishEvent() {
            isVisited = true;
            advanceJob();
        }

        boolean hasSnapshots() {
            return !isVisited || encodingCount > 0 || !snapshots.isEmpty();
        }

        private void advanceJob() {
            while (!snapshots.isEmpty() && encodingCount < context.encoderCount && imageBytes < context.maxImageBytes) {
                encodingCount++;
                Map.Entry<Integer, SliceSnapshot> entry = snapshots.pollFirstEntry();
                context.encoders.execute(() -> encodeSlice(entry.getKey(), entry.getValue()));
            }
            if (!hasSnapshots() && writingCount == 0) {
                finishJob();
            }
            isUrgent = false;
            onProgress.run();
        }

        private void encodeSlice(int slice, SliceSnapshot snapshot) {
            SliceImage image;
            try (snapshot) {
                image = SliceImage.encodeSnapshot(
                        snapshot, context.link.getClient().getPlatform()::yieldCore);
            }
            loop.execute(() -> {
                encodingCount--;
                slices.remove(slice);
                encodedNs = getNowNs();
                changeDigests.put(slice, snapshot.getChangeDigest());
                writeImage(new SliceFileName(watermark, slice), image);
                advanceJob();
            });
        }

        /** Never replaces a file that has been confirmed and obtained since the marker. */
        private void writeImage(SliceFileName name, SliceImage image) {
            if (context.files.isBusy(name) || !needsFile(watermark, name.slice())) {
                return;
            }
            writingCount++;
            imageBytes += image.getRowBytes();
            context.files.writeFile(name, image, () -> isUrgent, file -> {
                writingCount--;
                imageBytes -= image.getRowBytes();
                if (file != null) {
                    writtenFiles.add(file);
                    unreportedBytes += file.size();
                }
                if (unreportedBytes >= REPORT_INTERVAL_BYTES) {
                    reportFiles();
                }
                advanceJob();
            });
        }

        private void reportFiles() {
            for (int start = reportedCount; start < writtenFiles.size(); start += FileReport.MAX_FILE_COUNT) {
                sendReport(
                        watermark.position(),
                        List.copyOf(writtenFiles.subList(
                                start, Math.min(writtenFiles.size(), start + FileReport.MAX_FILE_COUNT))),
                        changeDigests);
            }
            reportedCount = writtenFiles.size();
            unreportedBytes = 0;
        }

        private void finishJob() {
            job = null;
            reportFiles();
            if (!writtenFiles.isEmpty()) {
                LOG.info(
                        "Slice checkpoint {}: encoded_ms={} written_ms={} slices={} rows={} bytes={}",
                        watermark.position(),
                        (encodedNs - startNs) / 1_000_000,
                        (getNowNs() - startNs) / 1_000_000,
                        writtenFiles.size(),
                        writtenFiles.stream()
                                .mapToLong(file -> file.summary().rowCount())
                                .sum(),
                        writtenFiles.stream().mapToLong(SliceFile::size).sum());
            }
        }

        private long getNowNs() {
            return context.link.getClient().getPlatform().getClock().getMonotonicNs();
        }
    }
}
