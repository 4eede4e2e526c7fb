package io.ruthven.server.learner;

import io.ruthven.consensus.LogEntry;
import io.ruthven.consensus.RaftLog;
import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends this replica's committed entries to learners. A subscription gets a page only after its socket has accepted the
 * previous one, and never delays compaction, so a stalled learner costs its source one page of memory.
 */
public final class LogFeed {
    /** A page costs the sequencer a wake-up of another thread, whatever its number of entries. */
    private static final long MIN_PAGE_INTERVAL_NS = 2_000_000;

    private static final long HEARTBEAT_INTERVAL_NS = 200_000_000;

    /** Calls {@code action} once the replica has obtained and applied a read index, or else {@code onFailure}. */
    @FunctionalInterface
    public interface ReadIndexBarrier {
        void runAfterReadIndex(Runnable action, Consumer<Response.Failure> onFailure);
    }

    private record Subscription(long afterIndex, long lastPageNs, Executor connectionLoop, Responder responder) {}

    private final ReplicatedLog replicatedLog;
    private final RaftLog log;
    private final EventLoop loop;
    private final Clock clock;
    private final int maxPageBytes;
    private final ReadIndexBarrier barrier;
    private final Supplier<List<Integer>> pathIds;
    private final Queue<Subscription> writable = new ArrayDeque<>();

    /** Only the first reads, so that many learners cannot evict each other's entries from the log's read cache. */
    private final Queue<Subscription> awaitingDisk = new ArrayDeque<>();

    private boolean isPaused;

    public LogFeed(
            LearnerEnvironment environment,
            ReplicatedLog replicatedLog,
            ReadIndexBarrier barrier,
            Supplier<List<Integer>> pathIds) {
        this.replicatedLog = replicatedLog;
        this.barrier = barrier;
        this.pathIds = pathIds;
        log = environment.log();
        loop = environment.loop();
        clock = environment.platform().getClock();
        maxPageBytes = environment.maxPageBytes();
    }

    /** Thread-safe. The pages are encoded on {@code connectionLoop}. */
    public void addSubscription(long afterIndex, Executor connectionLoop, Responder responder) {
        loop.execute(() -> writable.add(new Subscription(
                afterIndex, clock.getMonotonicNs() - HEARTBEAT_INTERVAL_NS, connectionLoop, responder)));
    }

    public void answerReadIndex(Responder responder) {
        barrier.runAfterReadIndex(
                () -> {
                    long index = replicatedLog.getAppliedIndex();
                    responder.respond(
                            new Response.Data(new ReadIndex(index, log.getTermAt(index), pathIds.get()).toBytes()));
                },
                responder::respond);
    }

    /** Called once per poll of the sequencer. */
    public void sendPages(long nowNs) {
        if (isPaused) {
            return;
        }
        while (!awaitingDisk.isEmpty() && trySendPage(awaitingDisk.element(), nowNs)) {
            awaitingDisk.remove();
        }
        for (int count = writable.size(); count > 0; count--) {
            Subscription subscription = writable.remove();
            if (subscription.afterIndex >= replicatedLog.getCommitIndex()
                    && nowNs - subscription.lastPageNs < HEARTBEAT_INTERVAL_NS) {
                writable.add(subscription);
            } else if (!trySendPage(subscription, nowNs)) {
                awaitingDisk.add(subscription);
            }
        }
    }

    private boolean trySendPage(Subscription subscription, long nowNs) {
        LogPage page = readPage(subscription.afterIndex);
        if (page == null) {
            return false;
        }
        boolean isLast = page.previousIndex() > subscription.afterIndex;
        Subscription next = new Subscription(
                Math.max(subscription.afterIndex, page.getLastIndex()),
                nowNs,
                subscription.connectionLoop,
                subscription.responder);
        next.connectionLoop.execute(() -> next.responder.respond(
                new Response.Answer(Watermark.NONE, isLast, page.toBytes()),
                isLast ? () -> {} : () -> loop.execute(() -> writable.add(next))));
        if (!isPaused && !page.entries().isEmpty() && page.getLastIndex() == replicatedLog.getCommitIndex()) {
            isPaused = true;
            loop.schedule(MIN_PAGE_INTERVAL_NS, () -> isPaused = false);
        }
        return true;
    }

    /** Returns null while the entries are read from disk. */
    private @Nullable LogPage readPage(long afterIndex) {
        long lastIndex = replicatedLog.getCommitIndex();
        long previousIndex = Math.max(log.getBaseIndex(), Math.min(afterIndex, lastIndex));
        if (previousIndex != afterIndex || afterIndex == lastIndex) {
            return new LogPage(previousIndex, log.getTermAt(previousIndex), List.of());
        }
        List<LogEntry> entries = log.getEntries(afterIndex + 1, lastIndex, maxPageBytes);
        return entries.isEmpty() ? null : new LogPage(afterIndex, log.getTermAt(afterIndex), entries);
    }
}
