package io.ruthven.server.sequencer.admission;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds the cut requests that learners forward, so that they enter one log entry and share one cut. The interval between
 * such cuts grows with the number of recent requesters: one never waits, and a hundred cause one cut a second.
 */
final class CutBatcher {
    private static final long INTERVAL_NS_PER_REQUESTER = 20_000_000;
    private static final int MAX_OTHER_REQUESTER_COUNT = 50;
    private static final long REQUESTER_TIMEOUT_NS = 10_000_000_000L;

    /** The time of each requester's last request, oldest first. */
    private final Map<SubmissionQueue, Long> requestTimesNs = new LinkedHashMap<>();

    private final List<SubmissionQueue> heldQueues = new ArrayList<>();
    private long lastReleaseNs;
    private long intervalNs;

    /** Returns whether the queue of {@code submission}, which is its first, must wait for {@link #releaseIfDue}. */
    boolean tryHold(Submission submission) {
        SubmissionQueue queue = submission.getQueue();
        if (!queue.isFromLearner || submission.batches.get(0).findCutMarksVersion() == null) {
            return false;
        }
        requestTimesNs.remove(queue);
        requestTimesNs
                .values()
                .removeIf(timeNs -> requestTimesNs.size() > MAX_OTHER_REQUESTER_COUNT
                        || submission.arrivalNs - timeNs > REQUESTER_TIMEOUT_NS);
        intervalNs = requestTimesNs.size() * INTERVAL_NS_PER_REQUESTER;
        requestTimesNs.put(queue, submission.arrivalNs);
        heldQueues.add(queue);
        return true;
    }

    void releaseIfDue(long nowNs, Collection<SubmissionQueue> activeQueues) {
        if (!heldQueues.isEmpty() && (lastReleaseNs == 0 || nowNs - lastReleaseNs >= intervalNs)) {
            lastReleaseNs = nowNs;
            activeQueues.addAll(heldQueues);
            heldQueues.clear();
        }
    }
}
