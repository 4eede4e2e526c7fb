package io.ruthven.server.sequencer.admission;

import io.ruthven.server.settings.SequencerSettings;

/**
 * Decides when a checkpoint is due. The settings give the longest interval. While checkpoints cost little, they come
 * earlier, so that a restart has less to replay; see journal/design/restart-time.md.
 */
final class CheckpointSchedule {
    private static final long MIN_EARLY_COMMAND_COUNT = 2_000_000;
    private static final int MAX_FREQUENCY_FACTOR = 4;

    /** Keeps early checkpoints from lowering the highest rate. */
    private static final long MIN_EARLY_INTERVAL_NS = 8_000_000_000L;

    /** The shortest interval as a multiple of the previous write, which is long for a large book or a slow disk. */
    private static final int MIN_INTERVAL_PER_WRITE = 8;

    private final SequencerSettings settings;
    private final long earlyCommandCount;
    private long position;
    private long startNs;
    private boolean isWritten;
    private long writeDurationNs;

    CheckpointSchedule(SequencerSettings settings) {
        this.settings = settings;
        earlyCommandCount = Math.max(MIN_EARLY_COMMAND_COUNT, settings.checkpointCommandCount() / MAX_FREQUENCY_FACTOR);
    }

    long getPosition() {
        return position;
    }

    void recordStart(long checkpointPosition, long nowNs) {
        position = checkpointPosition;
        startNs = nowNs;
        isWritten = false;
    }

    void recordCompletion(long checkpointPosition, long nowNs) {
        if (checkpointPosition == position) {
            isWritten = true;
            writeDurationNs = nowNs - startNs;
        }
    }

    /** {@code logBytes} is the size of the log after the latest checkpoint. */
    boolean isDue(long appliedPosition, long logBytes, long nowNs) {
        long commandCount = appliedPosition - position;
        if (commandCount >= settings.checkpointCommandCount() || logBytes >= settings.checkpointLogBytes()) {
            return true;
        }
        return commandCount >= earlyCommandCount
                && (isWritten || position == 0)
                && nowNs - startNs >= Math.max(MIN_EARLY_INTERVAL_NS, MIN_INTERVAL_PER_WRITE * writeDurationNs);
    }
}
