package io.ruthven.server.store;

/** A log entry that this replica cannot apply, and so must skip with a checkpoint of its peers. Owned by the recovery thread. */
final class PeerCheckpointNeed {
    private static final int RETRIES_BEFORE_SECOND_REQUEST = 50;

    private final long minIndex;
    private final String reason;
    private long retryCount;
    private long nextRequestRetryCount;

    PeerCheckpointNeed(long minIndex, String reason) {
        this.minIndex = minIndex;
        this.reason = reason;
    }

    long getMinIndex() {
        return minIndex;
    }

    /** Counts a failed attempt. The interval between requests doubles, because the wait may last until an operator acts. */
    boolean isRequestDue() {
        if (retryCount++ < nextRequestRetryCount) {
            return false;
        }
        nextRequestRetryCount = Math.max(RETRIES_BEFORE_SECOND_REQUEST, 2 * nextRequestRetryCount);
        return true;
    }

    String describeWait() {
        return "waiting for the other voters to agree on a checkpoint at index " + minIndex + " or above, because "
                + reason;
    }
}
