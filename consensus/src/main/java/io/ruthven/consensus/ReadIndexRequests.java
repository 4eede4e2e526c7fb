package io.ruthven.consensus;

import io.ruthven.consensus.Message.ReadIndexRequest;
import io.ruthven.consensus.Message.ReadIndexResponse;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongConsumer;

/** This voter's reads that wait for a read index. One request per tick covers them all; they outlive a leader change. */
final class ReadIndexRequests {
    private record Read(long sequence, long deadlineNs, LongConsumer callback) {}

    private final RaftContext context;
    private final Queue<Read> reads = new ArrayDeque<>();

    private long sequence;
    private long sentSequence;
    private long retryNs;

    ReadIndexRequests(RaftContext context) {
        this.context = context;
    }

    void addRead(LongConsumer callback) {
        reads.add(new Read(++sequence, context.getRunningTimeNs() + context.settings.quorumTimeoutNs(), callback));
    }

    void tick() {
        long nowNs = context.getRunningTimeNs();
        while (!reads.isEmpty() && reads.element().deadlineNs() <= nowNs) {
            reads.remove().callback().accept(RaftNode.NO_INDEX);
        }
        boolean due = !reads.isEmpty() && (sequence > sentSequence || nowNs >= retryNs);
        if (due && context.trySendToLeader(new ReadIndexRequest(sequence))) {
            sentSequence = sequence;
            retryNs = nowNs + context.settings.heartbeatIntervalNs();
        }
    }

    void onResponse(ReadIndexResponse response) {
        while (!reads.isEmpty() && reads.element().sequence() <= response.sequence()) {
            reads.remove().callback().accept(response.readIndex());
        }
    }
}
