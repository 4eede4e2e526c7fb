package io.ruthven.server.sequencer.admission;

import io.ruthven.server.settings.SequencerSettings;

/**
 * Decides when a checkpoint is due. The settings give the longest interval. While checkpoints cost little, they come
 * earlier, so that a restart has less to replay; see journal/design/restart-time.md. The interval grows with the size
 * of a large checkpoint, as far as the settings allow; see journal/design/large-checkpoint-schedule.md.
 */
final class CheckpointSchedule {
    private static final long MIN_EARLY_COMMAND_COUNT = 2_000_000;
    private static final int MAX_FREQUENCY_FACTOR = 4;

    /** Keeps early checkpoints from lowering the highest rate. */
    private static final long MIN_EARLY_INTERVAL_NS = 8_000_000_000L;

    /** The shortest interval as a multiple of the previous write, which is long for a large book or a slow disk. */
    private static final int MIN_INTERVAL_PER_WRITE = 8;

    /** Above this size the interval grows in proportion, so checkpoints take at most 67 bytes per command. */
    private static final long MAX_UNSCALED_CHECKPOINT_BYTES = 512 << 20;

    /** Fills copy the pages of each unwritten checkpoint, so a second one starts only after this many intervals. */
    private static final int MAX_INTERVALS_WHILE_WRITING = 2;

    private final SequencerSettings settings;
    private final long earlyCommandCount;
    private long position;
    private long previousPosition;
    private long writtenPosition;
    private long startNs;
    private boolean isWritten;
    private long writeDurationNs;
    private double sizeFactor = 1;

    CheckpointSchedule(SequencerSettings settings) {
        this.settings = settings;
        earlyCommandCount = Math.max(MIN_EARLY_COMMAND_COUNT, settings.checkpointCommandCount() / MAX_FREQUENCY_FACTOR);
    }

    long getPosition() {
        return position;
    }

    void recordStart(long checkpointPosition, long nowNs) {
        previousPosition = position;
        position = checkpointPosition;
        startNs = nowNs;
        isWritten = false;
    }

    void recordCompletion(long checkpointPosition, long checkpointBytes, long nowNs) {
        sizeFactor = Math.max(1, (double) checkpointBytes / MAX_UNSCALED_CHECKPOINT_BYTES);
        writtenPosition = checkpointPosition;
        if (checkpointPosition == position) {
            isWritten = true;
            writeDurationNs = nowNs - startNs;
        }
    }

    /** Returns whether this replica has yet to write the latest checkpoint. Position 0 has no file. */
    boolean isWriting() {
        return !isWritten && position > 0;
    }

    /** {@code logBytes} is the size of the log after the latest checkpoint. */
    boolean isDue(long appliedPosition, long logBytes, long nowNs) {
        if (isWriting()) {
            // Further delays would only postpone the detection of a writer that has stopped.
            boolean hasOverlap = writtenPosition < previousPosition;
            return hasReachedLimit(appliedPosition, logBytes, hasOverlap ? 1 : MAX_INTERVALS_WHILE_WRITING);
        }
        return hasReachedLimit(appliedPosition, logBytes, 1)
                || (appliedPosition - position >= sizeFactor * earlyCommandCount
                        && nowNs - startNs
                                >= Math.max(MIN_EARLY_INTERVAL_NS, MIN_INTERVAL_PER_WRITE * writeDurationNs));
    }

    /** Returns whether the write of the latest checkpoint delays the next one. */
    boolean isWriteLate(long appliedPosition, long logBytes) {
        return isWriting() && hasReachedLimit(appliedPosition, logBytes, 1);
    }

    private boolean hasReachedLimit(long appliedPosition, long logBytes, int intervalCount) {
        double factor = Math.min(sizeFactor, settings.checkpointGrowthLimit()) * intervalCount;
        return appliedPosition - position >= factor * settings.checkpointCommandCount()
                || logBytes >= factor * settings.checkpointLogBytes();
    }
}
