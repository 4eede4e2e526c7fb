package io.ruthven.consensus;

import io.ruthven.consensus.Message.AppendAccepted;
import io.ruthven.consensus.Message.AppendRejected;
import io.ruthven.consensus.Message.AppendRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** Sends the leader's log to one follower: it probes for the last common entry, then streams within a window. */
final class Replicator {
    private static final int MAX_IN_FLIGHT_MESSAGES = 1024;

    /** How long a new commit index may wait for the next entry to carry it, while more commits are on their way. */
    private static final long COMMIT_NOTICE_DELAY_NS = 200_000;

    private record InFlightMessage(long lastIndex, int byteCount) {}

    private final RaftContext context;
    private final RaftLog log;
    private final int slot;
    private final Queue<InFlightMessage> inFlight = new ArrayDeque<>();

    private long inFlightBytes;
    private long sentIndex;
    private long sentRound;
    private long sentCommitIndex;
    private long lastSendNs;
    private boolean probing;

    /** The round in which the current probe began. Rejections of earlier rounds are obsolete. */
    private long probeRound;

    /** Starts by streaming, because the followers of a new leader usually have its whole log. */
    Replicator(RaftContext context, int slot) {
        this.context = context;
        this.log = context.log;
        this.slot = slot;
        sentIndex = log.getLastIndex();
    }

    long getSentIndex() {
        return sentIndex;
    }

    void sendPending(long round) {
        if (sentIndex < log.getBaseIndex()) {
            startProbe(log.getBaseIndex(), round);
        }
        while (!probing && sentIndex < log.getLastIndex() && !isWindowFull()) {
            List<LogEntry> entries =
                    log.getEntries(sentIndex + 1, log.getLastIndex(), context.settings.maxAppendBytes());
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
        while (!inFlight.isEmpty() && inFlight.element().lastIndex() <= accepted.durableIndex()) {
            inFlightBytes -= inFlight.remove().byteCount();
        }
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
        inFlight.clear();
        inFlightBytes = 0;
    }

    private boolean isWindowFull() {
        return inFlightBytes >= context.settings.maxInFlightBytes() || inFlight.size() >= MAX_IN_FLIGHT_MESSAGES;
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
                slot, new AppendRequest(round, sentIndex, log.getTermAt(sentIndex), atBase, sentCommitIndex, entries));
    }

    private void recordInFlight(List<LogEntry> entries) {
        int byteCount = 0;
        for (LogEntry entry : entries) {
            byteCount += entry.payload().length;
        }
        sentIndex += entries.size();
        inFlightBytes += byteCount;
        inFlight.add(new InFlightMessage(sentIndex, byteCount));
    }
}
