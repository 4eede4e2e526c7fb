package io.ruthven.server.learner;

import io.ruthven.consensus.RaftNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Batches a learner's reads into requests to its source, and repeats them at the next source if that one fails. */
final class ReadIndexQueue {
    /** While a request is unanswered, the reads of this interval share the next one. */
    private static final long MIN_REQUEST_INTERVAL_NS = 5_000_000;

    /** Without reads, a request still tests the source this often. */
    private static final long MAX_REQUEST_INTERVAL_NS = 250_000_000;

    private static final long READ_TIMEOUT_NS = 3_000_000_000L;

    private record Read(long deadlineNs, LongConsumer callback) {}

    private final Consumer<ReadIndex> listener;
    private final List<Read> unsentReads = new ArrayList<>();
    private long lastRequestNs;

    /** {@code listener} receives each result before the reads do. */
    ReadIndexQueue(Consumer<ReadIndex> listener, long nowNs) {
        this.listener = listener;
        lastRequestNs = nowNs - MAX_REQUEST_INTERVAL_NS;
    }

    void addRead(LongConsumer callback, long nowNs) {
        unsentReads.add(new Read(nowNs + READ_TIMEOUT_NS, callback));
    }

    List<LongConsumer> listUnsentCallbacks() {
        return unsentReads.stream().map(Read::callback).toList();
    }

    void sendIfDue(@Nullable SourceSession source, long nowNs) {
        long intervalNs = unsentReads.isEmpty()
                ? MAX_REQUEST_INTERVAL_NS
                : source != null && source.hasPendingRequest() ? MIN_REQUEST_INTERVAL_NS : 0;
        if (nowNs - lastRequestNs < intervalNs) {
            return;
        }
        failExpiredReads(nowNs);
        if (source != null) {
            List<Read> reads = List.copyOf(unsentReads);
            unsentReads.clear();
            lastRequestNs = nowNs;
            source.requestReadIndex(
                    result -> {
                        listener.accept(result);
                        reads.forEach(read -> read.callback.accept(result.index()));
                    },
                    () -> unsentReads.addAll(reads));
        }
    }

    private void failExpiredReads(long nowNs) {
        List<Read> expired = new ArrayList<>();
        unsentReads.removeIf(read -> nowNs - read.deadlineNs >= 0 && expired.add(read));
        expired.forEach(read -> read.callback.accept(RaftNode.NO_INDEX));
    }
}
