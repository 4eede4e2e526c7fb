package io.ruthven.loadgen.traffic;

import io.ruthven.loadgen.workload.FillCursor;

/** One gateway's connection to the system under test. It retries through failover and keeps fills in order. */
@FunctionalInterface
public interface FillSession {
    /** Queues a fill for sending in this loop iteration. Returns false if the session has no capacity for it. */
    boolean offerFill(long sequence, FillCursor fill);

    /** Receives the final result of each fill, on the gateway's event loop. */
    interface Listener {
        /** The position of a duplicate in a system that does not retain the position of the original. */
        long UNKNOWN_POSITION = Long.MAX_VALUE >> 2;

        void onAcknowledged(long sequence, boolean isDuplicate, long position);

        void onFailed(long sequence, String description);
    }
}
