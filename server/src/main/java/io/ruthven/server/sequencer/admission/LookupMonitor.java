package io.ruthven.server.sequencer.admission;

import java.util.ArrayDeque;

/** Lets the sequencer time the oldest unfinished lookup of a session loop, whose submission it has not yet received. */
final class LookupMonitor {
    private static final long NO_LOOKUP = 0;

    // Used by the session loop.
    private final ArrayDeque<SubmittedBatch> batches = new ArrayDeque<>();
    private long lastLookupId;

    private volatile long oldestLookupId;

    // Used by the sequencer.
    private long timedLookupId;
    private long waitNs;

    void addLookup(SubmittedBatch batch) {
        batches.add(batch);
        if (batches.size() == 1) {
            oldestLookupId = ++lastLookupId;
        }
    }

    void removeLookup(SubmittedBatch batch) {
        boolean isOldest = batch.equals(batches.peek());
        batches.remove(batch);
        if (isOldest) {
            oldestLookupId = batches.isEmpty() ? NO_LOOKUP : ++lastLookupId;
        }
    }

    /** Adds {@code elapsedNs} to the wait of the oldest lookup, and returns that wait. */
    long advanceWait(long elapsedNs) {
        long lookupId = oldestLookupId;
        waitNs = lookupId != NO_LOOKUP && lookupId == timedLookupId ? waitNs + elapsedNs : 0;
        timedLookupId = lookupId;
        return waitNs;
    }
}
