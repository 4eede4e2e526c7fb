package io.ruthven.server.feed;

import io.ruthven.server.settings.FeedLimits;

/**
 * Scales the distances of {@link FeedLimits}, which suit fills, to the history that one subscriber is reading. A position
 * of a bulk load has the changes of 250 fills. Distances are halved, so the scans of all subscribers stay aligned.
 */
final class DensityEstimate {
    private static final int FILL_BYTES = 25;

    private final FeedLimits limits;
    private long byteCount;
    private long positionCount;
    private int shift;

    DensityEstimate(FeedLimits limits) {
        this.limits = limits;
    }

    /** Updates the estimate once the chunks since the last update have the size of a page, in bytes or in fills. */
    void addChunk(FeedChunk chunk) {
        if ((chunk.event() != null && chunk.event().isMarker()) || chunk.end().isWithinCommand()) {
            // One large command, such as the checks of a marker, would make a current subscriber wait behind the scans.
            return;
        }
        byteCount += chunk.bytes().length;
        positionCount += chunk.end().position() - chunk.start().position();
        if (Math.max(byteCount, positionCount * FILL_BYTES) >= limits.getPageBytes()) {
            long fillsPerPosition = byteCount / (FILL_BYTES * Math.max(1, positionCount));
            shift = fillsPerPosition < 2 ? 0 : Long.SIZE - Long.numberOfLeadingZeros(fillsPerPosition - 1);
            byteCount = 0;
            positionCount = 0;
        }
    }

    long getScanPositionCount() {
        return scaleDistance(limits.scanPositionCount());
    }

    long getTailPositionCount() {
        return scaleDistance(limits.tailPositionCount());
    }

    long getSharingDistance() {
        return scaleDistance(limits.getSharingDistance());
    }

    private long scaleDistance(long distance) {
        return Math.max(1, distance >> shift);
    }
}
