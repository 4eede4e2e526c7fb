package io.ruthven.storage.log;

import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.IoPacer;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/**
 * Keeps spare segments that are already written, synced and durably named. A rollover therefore costs nothing, and a
 * sync changes no file system metadata.
 */
final class SegmentAllocator {
    private static final String ZERO_FILLED_NAME = Segment.SUBDIRECTORY + "/zero-filled.tmp";
    private static final String EMPTY_NAME = Segment.SUBDIRECTORY + "/empty.tmp";
    private static final byte[] ZEROS = new byte[IoPacer.STEP_BYTES];

    private final DataDirectory directory;
    private final LogSettings settings;
    private final Executor executor;
    private final IoPacer pacer;
    private final Queue<Segment> spares;
    private long lastSequence;

    /** Blocks until the obsolete segments are invalidated and one spare is ready. */
    SegmentAllocator(
            DataDirectory directory, LogSettings settings, Executor executor, IoPacer pacer, LogRecovery recovery) {
        this.directory = directory;
        this.settings = settings;
        this.executor = executor;
        this.pacer = pacer;
        this.spares = new ConcurrentLinkedQueue<>(recovery.getSpareSegments());
        this.lastSequence = recovery.getLastSequence();
        if (recovery.getCorruption() != null) {
            // Its name preserves the highest sequence number, whose reuse would make stale blocks valid.
            createSpare(IoPacer.UNPACED);
        }
        for (Segment segment : recovery.getObsoleteSegments()) {
            if (recovery.getCorruption() == null) {
                publishSpare(segment.getName(), segment.file());
            } else {
                // A file with unexplained contents could hold blocks that become valid under a new sequence number.
                segment.file().close();
                directory.renameFile(segment.getName(), DataDirectory.SCRATCH + "/log-" + segment.sequence());
            }
        }
        if (spares.isEmpty()) {
            createSpare(IoPacer.UNPACED);
        }
    }

    /** Called by the writer. When writes outrun the paced zero-filling, it gets an empty file instead of a stall. */
    Segment takeSegment() {
        if (spares.isEmpty()) {
            publishSpare(EMPTY_NAME, directory.createFile(EMPTY_NAME));
        }
        Segment segment = spares.remove();
        executor.execute(() -> {
            for (int count = spares.size(); count < settings.minSpareSegments(); count++) {
                createSpare(pacer);
            }
        });
        return segment;
    }

    /** Recycles or deletes {@code segments} oldest first, so that a crash leaves a contiguous log. */
    void releaseSegments(List<Segment> segments) {
        for (Segment segment : segments) {
            executor.execute(() -> {
                if (spares.size() < settings.maxSpareSegments()) {
                    publishSpare(segment.getName(), segment.file());
                } else {
                    segment.file().close();
                    directory.deleteFileGradually(segment.getName(), pacer);
                }
            });
        }
    }

    private void createSpare(IoPacer fillPacer) {
        DataFile file = directory.createFile(ZERO_FILLED_NAME);
        for (int offset = 0; offset < settings.segmentBytes(); offset += ZEROS.length) {
            int start = offset;
            fillPacer.runStep(
                    () -> file.write(start, ZEROS, 0, Math.min(ZEROS.length, settings.segmentBytes() - start)));
        }
        file.sync();
        publishSpare(ZERO_FILLED_NAME, file);
    }

    private synchronized void publishSpare(String currentName, DataFile file) {
        Segment segment = new Segment(++lastSequence, file);
        directory.renameFile(currentName, segment.getName());
        spares.add(segment);
    }
}
