package io.ruthven.consensus;

import io.ruthven.consensus.Message.AppendAccepted;
import io.ruthven.consensus.Message.AppendRejected;
import io.ruthven.consensus.Message.AppendRequest;
import java.util.List;

/** Sends the leader's log to one follower: it probes for the last common entry, then streams within a window. */
final class Replicator {

    /** How long a new commit index may wait for the next entry to carry it, while more commits are on their way. */
    private static final long COMMIT_NOTICE_DELAY_NS = 200_000;

    private final RaftContext context;
    private final RaftLog log;
    private final int peerId;
    private final SendWindow window;
    private long sentIndex;
    private long sentRound;
    private long sentCommitIndex;
    private long lastSendNs;
    private boolean probing;

    /** The round in which the current probe began. Rejections of earlier rounds are obsolete. */
    private long probeRound;

    /** Starts by streaming, because the followers of a new leader usually have its whole log. */
    Replicator(RaftContext context, int peerId, long lastIndex) {
        this.context = context;
        this.log = context.log;
        this.peerId = peerId;
        window = new SendWindow(context.settings);
        sentIndex = lastIndex;
    }

    long getSentIndex() {
        return sentIndex;
    }

    void sendPending(long round, long lastIndex) {
        if (sentIndex < log.getBaseIndex()) {
            startProbe(log.getBaseIndex(), round);
        }
        while (!probing && sentIndex < lastIndex && window.getFreeBytes() > 0) {
            int maxBytes = (int) Math.min(context.settings.maxAppendBytes(), window.getFreeBytes());
            List<LogEntry> entries = log.getEntries(sentIndex + 1, lastIndex, maxBytes);
            if (entries.isEmpty()) {
                break;
            }
            sendRequest(round, entries);
            recordInFlight(entries);
        }
        if (round > sentRound || isCommitNoticeDue()) {
            sendRequest(round, List.of());
        }
    }

    void onAccepted(AppendAccepted accepted) {
        if (accepted.matchIndex() >= sentIndex) {
            sentIndex = accepted.matchIndex();
            probing = false;
        }
        window.onAccepted(accepted.matchIndex(), accepted.durableIndex(), context.getRunningTimeNs());
    }

    /** Returns whether a probe at a lower index must be sent in {@code nextRound}. */
    boolean onRejected(AppendRejected rejected, long nextRound) {
        if (rejected.round() < probeRound) {
            return false;
        }
        long index = context.findLastIndex(rejected.hintIndex(), rejected.hintTerm());
        if (probing && index == sentIndex) {
            // The follower is loading a checkpoint. Each heartbeat repeats the probe.
            return false;
        }
        startProbe(index, nextRound);
        return true;
    }

    private void startProbe(long index, long round) {
        probing = true;
        probeRound = round;
        sentIndex = index;
        window.clear();
    }

    private boolean isCommitNoticeDue() {
        long commitIndex = context.committed.getCommitIndex();
        if (probing || Math.min(commitIndex, sentIndex) <= sentCommitIndex) {
            return false;
        }
        return commitIndex == log.getLastIndex() || context.getRunningTimeNs() - lastSendNs >= COMMIT_NOTICE_DELAY_NS;
    }

    private void sendRequest(long round, List<LogEntry> entries) {
        sentRound = round;
        sentCommitIndex = context.committed.getCommitIndex();
        lastSendNs = context.getRunningTimeNs();
        boolean atBase = sentIndex == log.getBaseIndex();
        context.send(
                peerId,
                new AppendRequest(round, sentIndex, log.getTermAt(sentIndex), atBase, sentCommitIndex, entries));
    }

    private void recordInFlight(List<LogEntry> entries) {
        int byteCount = 0;
        for (LogEntry entry : entries) {
            byteCount += entry.payload().length;
        }
        sentIndex += entries.size();
        window.onSent(sentIndex, byteCount);
    }
}
