package io.ruthven.loadgen.verify;

import io.ruthven.loadgen.measure.Timeline;
import io.ruthven.loadgen.traffic.AckRing;
import io.ruthven.loadgen.traffic.FillSession;

/** Checks and times the acknowledgements of one gateway. */
final class AckChecker {
    private static final int MAX_BATCH_SIZE = 4096;

    private final int sourceId;
    private final AckRing ring;
    private final Timeline timeline;
    private final PositionLog positions;
    private final PositionLog copiedPositions;
    private final boolean isReplay;
    private long previousAckNs = Long.MIN_VALUE;
    private long fenceSequence;

    /** If {@code isReplay}, another gateway has sent the same fills before and has recorded {@code positions}. */
    AckChecker(
            int sourceId,
            AckRing ring,
            Timeline timeline,
            PositionLog positions,
            PositionLog copiedPositions,
            boolean isReplay) {
        this.copiedPositions = copiedPositions;
        this.sourceId = sourceId;
        this.ring = ring;
        this.timeline = timeline;
        this.positions = positions;
        this.isReplay = isReplay;
    }

    /** Checks a batch of new acknowledgements, adds their fills to {@code buffer} and returns their number. */
    int checkBatch(ReorderBuffer buffer, FillObserver observer) {
        String failure = ring.getFailure();
        if (failure != null) {
            throw new VerificationException("source " + sourceId + ", " + failure);
        }
        long first = ring.getVerifiedCount();
        int count = (int) Math.min(ring.getAcknowledgedCount() - first, MAX_BATCH_SIZE);
        for (long sequence = first; sequence < first + count; sequence++) {
            if (ring.isRepeat(sequence) && ring.isCopy(sequence)) {
                if (!tryCheckCopy(sequence)) {
                    count = (int) (sequence - first);
                    break;
                }
            } else if (isReplay || ring.isRepeat(sequence)) {
                checkRetry(sequence);
            } else {
                checkNewFill(sequence, buffer);
                observer.onFill(
                        ring.getPosition(sequence),
                        ring.getScheduledNs(sequence),
                        (long) ring.getQuantity(sequence) - ring.getRemovedQuantity(sequence));
            }
            long scheduledNs = ring.getScheduledNs(sequence);
            long ackNs = ring.getAcknowledgedNs(sequence);
            timeline.recordResponse(scheduledNs, ackNs, ackNs - Math.max(previousAckNs, scheduledNs));
            previousAckNs = ackNs;
        }
        if (count > 0) {
            ring.setVerifiedCount(first + count);
        }
        return count;
    }

    /** A new fill may be a duplicate of its own first attempt after a failover, so only its position is decisive. */
    private void checkNewFill(long sequence, ReorderBuffer buffer) {
        long position = ring.getPosition(sequence);
        if (!buffer.addFill(position, ring, sequence)) {
            throw createMismatch(sequence, "an unused position above " + buffer.getAppliedPosition());
        }
        positions.appendPosition(position);
    }

    /** Returns false until the original is checked. Either may have arrived first, so only the position is decisive. */
    private boolean tryCheckCopy(long sequence) {
        long originalSequence = ring.getOriginalSequence(sequence);
        if (originalSequence >= copiedPositions.getCount()) {
            return false;
        }
        long expectedPosition = copiedPositions.getPosition(originalSequence);
        if (!hasPosition(sequence, expectedPosition)) {
            throw createMismatch(sequence, "the position " + expectedPosition + " of its original");
        }
        return true;
    }

    private boolean hasPosition(long sequence, long expectedPosition) {
        long position = ring.getPosition(sequence);
        return position == expectedPosition || position == FillSession.Listener.UNKNOWN_POSITION;
    }

    private void checkRetry(long sequence) {
        long expectedPosition =
                positions.getPosition(ring.isRepeat(sequence) ? ring.getOriginalSequence(sequence) : sequence);
        if (!ring.isDuplicate(sequence) || !hasPosition(sequence, expectedPosition)) {
            throw createMismatch(sequence, "duplicate at position " + expectedPosition);
        }
        if (!isReplay) {
            positions.appendPlaceholder();
        }
    }

    private VerificationException createMismatch(long sequence, String expected) {
        String status = ring.isDuplicate(sequence) ? "duplicate" : "applied";
        return new VerificationException("source %d, fill %d: expected %s, found %s at position %d"
                .formatted(sourceId, sequence, expected, status, ring.getPosition(sequence)));
    }

    void setFence() {
        fenceSequence = ring.getSubmittedCount();
    }

    /** Returns true once every fill submitted before {@link #setFence} is checked or its submission was cancelled. */
    boolean hasPassedFence() {
        return ring.getVerifiedCount() >= Math.min(fenceSequence, ring.getSubmittedCount());
    }
}
