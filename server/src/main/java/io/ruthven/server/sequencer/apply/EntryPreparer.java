package io.ruthven.server.sequencer.apply;

import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.LogEntry;
import io.ruthven.consensus.RaftLog;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.ResultSink;
import io.ruthven.state.StateMachine;
import io.ruthven.state.prepare.BatchParser;
import io.ruthven.state.prepare.FillResolver;
import io.ruthven.state.prepare.PreparedBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Has workers parse and resolve committed entries ahead of apply, as the session loops do for a leader's own entries.
 * It serves one state machine, on a follower and during replay. A backlog too small to repay the hand-off is parsed on the
 * sequencer. Either way, apply starts after the disk reads of the amendments and reversals.
 */
public final class EntryPreparer {
    private static final int MAX_BATCH_COUNT = 8;
    private static final ResultSink DISCARD_RESULTS = (status, position, reason) -> {};

    /**
     * What a preparer needs besides its state machine.
     *
     * @param batchBytes the size of one task for {@code workers}; a backlog below half of it is not handed off
     */
    public record Environment(RaftLog log, Executor sequencer, Executor workers, int batchBytes) {}

    private final Environment environment;
    private final StateMachine state;
    private final ActionPlanner actionPlanner;
    private final ArrayDeque<Batch> startedBatches = new ArrayDeque<>();
    private final ArrayDeque<Batch> spareBatches = new ArrayDeque<>();

    /** Each entry up to this index is either in a batch or left to the sequencer. */
    private long assignedIndex;

    EntryPreparer(Environment environment, StateMachine state) {
        this.environment = environment;
        this.state = state;
        this.actionPlanner = new ActionPlanner(environment, state);
    }

    /** Starts on the entries above {@code appliedIndex} through {@code commitIndex}, as far as they are in memory. */
    void prepareEntries(long appliedIndex, long commitIndex) {
        assignedIndex = Math.max(assignedIndex, appliedIndex);
        while (assignedIndex < commitIndex && startedBatches.size() < MAX_BATCH_COUNT) {
            List<LogEntry> entries = environment.log.getEntries(assignedIndex + 1, commitIndex, environment.batchBytes);
            assignedIndex += entries.size();
            if (entries.isEmpty()) {
                return;
            }
            boolean isSmallBacklog = startedBatches.isEmpty()
                    && assignedIndex == commitIndex
                    && countBytes(entries) < environment.batchBytes / 2;
            Batch batch = spareBatches.isEmpty() ? new Batch() : spareBatches.pop();
            startedBatches.add(batch);
            batch.start(entries, isSmallBacklog);
        }
    }

    /** Returns false while workers are busy with {@code entry}, which is the next to apply. */
    boolean checkEntry(LogEntry entry) {
        return actionPlanner.checkEntry(entry)
                && (!isInBatch(entry.index()) || startedBatches.element().isPrepared());
    }

    /** Applies the commands of the next entry, which has passed {@link #checkEntry}. It may have any type. */
    void applyEntry(LogEntry entry) {
        if (isInBatch(entry.index())) {
            Batch batch = startedBatches.element();
            batch.applyBatches(entry.index());
            if (entry.index() == batch.lastIndex) {
                spareBatches.push(startedBatches.remove());
            }
        } else if (entry.type() == EntryType.COMMAND) {
            EntryPayload.readSections(
                    entry.payload(),
                    (buffer, offset, length, principal) ->
                            state.apply(buffer, offset, length, principal, DISCARD_RESULTS));
        }
    }

    private boolean isInBatch(long nextIndex) {
        return !startedBatches.isEmpty() && startedBatches.element().firstIndex <= nextIndex;
    }

    private static int countBytes(List<LogEntry> entries) {
        int byteCount = 0;
        for (LogEntry entry : entries) {
            byteCount += entry.payload().length;
        }
        return byteCount;
    }

    private static final class LoggedBatch {
        final PreparedBatch commands = new PreparedBatch();
        long entryIndex;
        String principal = "";
    }

    /** Consecutive entries that one worker prepares. Reusable. */
    private final class Batch {
        private final BatchParser parser = new BatchParser();
        private final FillResolver resolver = state.createResolver();
        private final List<LoggedBatch> batches = new ArrayList<>();
        private int batchCount;
        private int appliedBatchCount;
        long firstIndex;
        long lastIndex;

        /** Null while the worker has the batch. A failed read is left to apply, which repeats it. */
        private @Nullable CompletableFuture<Void> reads;

        void start(List<LogEntry> entries, boolean isInline) {
            firstIndex = entries.get(0).index();
            lastIndex = firstIndex + entries.size() - 1;
            batchCount = 0;
            appliedBatchCount = 0;
            reads = null;
            if (isInline) {
                entries.forEach(this::prepareEntry);
                preloadChains();
                return;
            }
            environment.workers.execute(() -> {
                entries.forEach(this::prepareEntry);
                environment.sequencer.execute(this::preloadChains);
            });
        }

        boolean isPrepared() {
            return reads != null && reads.isDone();
        }

        void applyBatches(long entryIndex) {
            while (appliedBatchCount < batchCount && batches.get(appliedBatchCount).entryIndex == entryIndex) {
                LoggedBatch batch = batches.get(appliedBatchCount++);
                state.applyBatch(batch.commands, batch.principal);
                batch.commands.clear();
            }
        }

        private void preloadChains() {
            CompletableFuture<?>[] runReads = new CompletableFuture<?>[batchCount];
            Arrays.setAll(runReads, index -> state.preloadChains(batches.get(index).commands));
            reads = CompletableFuture.allOf(runReads);
        }

        private void prepareEntry(LogEntry entry) {
            if (entry.type() == EntryType.COMMAND) {
                EntryPayload.readSections(
                        entry.payload(),
                        (buffer, offset, length, principal) ->
                                prepareSection(entry.index(), new ByteReader(buffer, offset, length), principal));
            }
        }

        private void prepareSection(long entryIndex, ByteReader commands, String principal) {
            while (commands.hasRemaining()) {
                if (batchCount == batches.size()) {
                    batches.add(new LoggedBatch());
                }
                LoggedBatch batch = batches.get(batchCount++);
                batch.entryIndex = entryIndex;
                batch.principal = principal;
                parser.parseBatch(commands, batch.commands);
                resolver.resolveBatch(batch.commands);
            }
        }
    }
}
