package io.ruthven.server.sequencer;

import io.ruthven.consensus.LogEntry;
import io.ruthven.consensus.RaftNode;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.ResultSink;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.Clock;
import io.ruthven.state.history.KeyFilter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Batches admitted commands into log entries and returns each result to its submission.
 *
 * <p>An entry is proposed at once if none is outstanding. Otherwise commands accumulate until the previous entry
 * applies, or for at most the pipeline interval, which matters when the round trip is long.
 */
final class Proposals {
    private static final int FULL_ENTRY_BYTES = 128 << 10;
    private static final int MAX_OUTSTANDING_BYTES = 8 << 20;
    private static final ResultSink DISCARD_RESULTS = (status, position, reason) -> {};

    private final RaftNode raft;
    private final Clock clock;
    private final ReplicaListener listener;
    private final long pipelineIntervalNs;
    private final EntryPayload payload = new EntryPayload();
    private final ArrayDeque<Proposal> outstanding = new ArrayDeque<>();
    private Proposal open = new Proposal();
    private long openEntryNumber;
    private long outstandingBytes;
    private long lastProposalNs;
    private boolean hasUndecidedCut;

    Proposals(RaftNode raft, Clock clock, ReplicaListener listener, long pipelineIntervalNs) {
        this.raft = raft;
        this.clock = clock;
        this.listener = listener;
        this.pipelineIntervalNs = pipelineIntervalNs;
    }

    /** Returns a number that identifies the entry which {@link #addRun} extends. */
    long getOpenEntryNumber() {
        return openEntryNumber;
    }

    /** A cut waits until the previous one has applied, because only then does that count as being in progress. */
    boolean hasCapacityFor(CommandRun run) {
        return outstandingBytes < MAX_OUTSTANDING_BYTES && !(run.hasCut() && hasUndecidedCut);
    }

    /** Requires {@link RaftNode#canPropose}. */
    void addRun(CommandRun run) {
        ByteWriter entry = payload.openSection(run.getLoggedPrincipal());
        int start = entry.getLength();
        run.copyLoggedCommands(entry);
        KeyFilter uncheckedKeys = run.getUncheckedKeys();
        open.uncheckedKeys = open.runs.isEmpty() || uncheckedKeys == open.uncheckedKeys ? uncheckedKeys : null;
        open.runs.add(run);
        hasUndecidedCut |= run.hasCut();
        open.byteCount += entry.getLength() - start;
        if (run.endsEntry() || open.byteCount >= FULL_ENTRY_BYTES) {
            proposeOpenEntry();
        }
    }

    /** Requires {@link RaftNode#canPropose}. */
    void proposeIfDue(long nowNs) {
        if (!open.runs.isEmpty() && (outstanding.isEmpty() || nowNs - lastProposalNs >= pipelineIntervalNs)) {
            proposeOpenEntry();
        }
    }

    /** Returns the receiver of the results of the next committed entry. */
    ResultSink getResultSink(LogEntry entry) {
        Proposal first = findProposal(entry);
        if (first == null) {
            return DISCARD_RESULTS;
        }
        first.isDecided = true;
        return first;
    }

    /** Returns the {@link CommandRun#getUncheckedKeys} that all runs of the next committed entry share, or null. */
    @Nullable
    KeyFilter getUncheckedKeys(LogEntry entry) {
        Proposal proposal = findProposal(entry);
        return proposal == null ? null : proposal.uncheckedKeys;
    }

    /** Answers, in order, the submissions whose commands are all decided. */
    void completeDecided(Watermark applied) {
        while (!outstanding.isEmpty() && outstanding.element().isDecided) {
            Proposal proposal = outstanding.remove();
            outstandingBytes -= proposal.byteCount;
            long nowNs = clock.getMonotonicNs();
            for (CommandRun run : proposal.runs) {
                hasUndecidedCut &= !run.hasCut();
                run.advanceToLoggedCommand(listener);
                if (run.submission.completeRun(applied)) {
                    listener.onSubmissionAnswered(run.submission.getCommandCount(), nowNs - run.submission.arrivalNs);
                }
            }
        }
    }

    /** Abandons every proposal. Those that are in the log may still commit, so {@code failure} is retryable. */
    void failAll(Failure failure) {
        outstanding.add(open);
        outstanding.forEach(proposal -> proposal.runs.forEach(run -> run.submission.fail(failure)));
        outstanding.clear();
        outstandingBytes = 0;
        hasUndecidedCut = false;
        payload.finishEntry(0);
        openNextEntry();
    }

    private @Nullable Proposal findProposal(LogEntry entry) {
        Proposal first = outstanding.peek();
        return first != null && first.index == entry.index() && first.term == entry.term() ? first : null;
    }

    private void proposeOpenEntry() {
        byte[] bytes = payload.finishEntry(clock.getEpochMicros());
        if (open.byteCount == 0) {
            open.isDecided = true;
        } else {
            open.term = raft.getTerm();
            open.index = raft.propose(bytes);
        }
        lastProposalNs = clock.getMonotonicNs();
        outstandingBytes += open.byteCount;
        outstanding.add(open);
        openNextEntry();
    }

    private void openNextEntry() {
        open = new Proposal();
        openEntryNumber++;
    }

    private final class Proposal implements ResultSink {
        final List<CommandRun> runs = new ArrayList<>();
        long index;
        long term;
        int byteCount;
        boolean isDecided;

        @Nullable
        KeyFilter uncheckedKeys;

        private int runIndex;

        @Override
        public void onResult(Status status, long position, Reason reason) {
            while (!runs.get(runIndex).advanceToLoggedCommand(listener)) {
                runIndex++;
            }
            runs.get(runIndex).addResult(status, position, reason, listener);
        }
    }
}
