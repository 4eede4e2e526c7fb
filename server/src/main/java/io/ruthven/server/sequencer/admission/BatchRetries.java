package io.ruthven.server.sequencer.admission;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.ClientSequence;
import io.ruthven.server.copy.CopyList;
import io.ruthven.state.StateMachine;
import io.ruthven.state.client.ClientCatalog;
import io.ruthven.state.client.SequenceRange;
import io.ruthven.state.prepare.PreparedBatch;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Recognizes the resent commands of a {@link SubmittedBatch}, and encodes the sequence numbers of the others for the log. */
final class BatchRetries {
    private static final Result FORBIDDEN = Result.ofRejected(Reason.FORBIDDEN);

    private final SubmittedBatch batch;
    private final PreparedBatch commands;
    private boolean isSequenceLogged;
    private long loggedClientId;
    private @Nullable CompletableFuture<Void> repeatCheck;

    BatchRetries(SubmittedBatch batch, PreparedBatch commands) {
        this.batch = batch;
        this.commands = commands;
    }

    void clear() {
        repeatCheck = null;
    }

    /** Rejects the commands of a version that is not active, and starts to give each repeat its early result. */
    void checkRepeats(StateMachine state) {
        commands.rejectCommandsAbove(state.getVersion());
        boolean isLookupStale = isLookupStale(state);
        for (int index = 0; isLookupStale && index < commands.getCommandCount(); index++) {
            if (commands.isUnamendedDuplicate(index)) {
                commands.discardEarlyResult(index);
            }
        }
        if (isLookupStale || mayBeResent(state)) {
            commands.requireCurrentRepeats();
        }
        repeatCheck = state.findDuplicates(commands);
    }

    /** Returns whether the session loop looked for retries before this replica had applied all that was acknowledged. */
    private boolean isLookupStale(StateMachine state) {
        Submission owner = batch.getSubmission();
        return owner.lookupPosition < state.getPosition()
                && (state.getTermAt(owner.lookupPosition + 1) < owner.request.getTerm()
                        || owner.lookupPosition < owner.request.getWatermark().position());
    }

    /** An earlier attempt may have applied such a batch after its session loop looked for retries. */
    private boolean mayBeResent(StateMachine state) {
        ClientSequence sequence = batch.getSubmission().request.getSequence();
        return !sequence.isPresent()
                || state.getVersion() < ClientCatalog.MIN_VERSION
                || sequence.first() + batch.getStartIndex() < getNextSequence(state.getClients());
    }

    /** A leader that does not bind client IDs may have logged the client's earlier commands. */
    private long getNextSequence(ClientCatalog clients) {
        return Math.max(
                clients.getNextSequence(
                        batch.getSubmission().request.getSequence().clientId()),
                clients.getNextSequence(batch.getSubmission().boundClientId));
    }

    private @Nullable Result findRetainedResult(ClientCatalog clients, int index, long sequence) {
        long statedId = batch.getSubmission().request.getSequence().clientId();
        Result result = clients.findResult(
                sequence < clients.getNextSequence(statedId) ? statedId : batch.getSubmission().boundClientId,
                sequence);
        // The success of a booking is never retained, so it is that of another command with this number.
        return result != null && result.isSuccess() && ClientCatalog.hasIdentity(commands.getCommand(index))
                ? Result.ofUnknown(Reason.OUT_OF_ORDER)
                : result;
    }

    private ClientSequence getLoggedSequence() {
        ClientSequence stated = batch.getSubmission().request.getSequence();
        return new ClientSequence(loggedClientId, stated.first(), stated.oldestPending());
    }

    /** A failed check counts too: it leaves the command to apply, which looks it up again. */
    boolean hasCheckedRepeats() {
        return repeatCheck != null && repeatCheck.isDone();
    }

    /**
     * Gives each resent command its first result. Requires that the client's earlier attempts have been applied.
     * Returns false if a failed lookup may have hidden that a command is a duplicate.
     */
    boolean tryRestoreResults(StateMachine state) {
        ClientSequence sequence = batch.getSubmission().request.getSequence();
        isSequenceLogged = sequence.isPresent() && state.getVersion() >= ClientCatalog.MIN_VERSION;
        int copyCount = 0;
        long first = sequence.first() + batch.getStartIndex();
        loggedClientId = state.getVersion() >= ClientCatalog.MIN_BOUND_ID_VERSION
                ? batch.getSubmission().boundClientId
                : sequence.clientId();
        long decidedCount = getNextSequence(state.getClients()) - first;
        for (int index = 0; index < Math.min(decidedCount, commands.getCommandCount()); index++) {
            copyCount = batch.getSubmission().copies.countCopiesBefore(batch.getStartIndex() + index, copyCount);
            if (FORBIDDEN.equals(commands.getResult(index))) {
                // The principal may have had the permission at the first attempt.
                commands.setEarlyResult(index, Result.ofUnknown(Reason.FORBIDDEN));
            }
            // A conflict may be that of contents which were booked after this command's rejection.
            boolean isConflict = commands.getStatus(index) == Status.CONFLICT;
            Result result = commands.hasEarlyResult(index) && !isConflict
                    ? null
                    : findRetainedResult(state.getClients(), index, first + index + copyCount);
            if (result == null
                    || (isConflict && result.status() != Status.REJECTED)
                    || (result.reason() == Reason.OUT_OF_ORDER && hasClosedDate(commands.getCommand(index), state))) {
                continue;
            }
            if (result.reason() == Reason.OUT_OF_ORDER
                    && Objects.requireNonNull(repeatCheck).isCompletedExceptionally()) {
                return false;
            }
            commands.setEarlyResult(index, result);
        }
        return true;
    }

    /** Whether such a booking gets its result early depends on the leader's index. It cannot apply, so it may be logged. */
    private static boolean hasClosedDate(@Nullable Command command, StateMachine state) {
        if (command instanceof Group group) {
            return group.members().stream().anyMatch(member -> hasClosedDate(member, state));
        }
        return command instanceof Booking booking
                && booking.id().tradeDate().isBefore(state.getSummary().firstOpenDate());
    }

    /** Describes the logged commands, which start at {@code entryIndex} of their entry, and returns their count. */
    int encodeSequenceRanges(ByteWriter ranges, int entryIndex) {
        CopyList copies = batch.getSubmission().copies;
        int copyCount = 0;
        int loggedCount = 0;
        int previousEnd = 0;
        int start = 0;
        while (start < commands.getCommandCount()) {
            copyCount = copies.countCopiesBefore(batch.getStartIndex() + start, copyCount);
            int count = findUnloggedCommand(start, copies.getRemainingIndex(copyCount) - batch.getStartIndex()) - start;
            int submissionIndex = batch.getStartIndex() + start + copyCount;
            if (isSequenceLogged && count > 0) {
                if (loggedCount == 0) {
                    SequenceRange.encode(ranges, getLoggedSequence(), submissionIndex, entryIndex, count);
                } else {
                    SequenceRange.encodeContinuation(ranges, submissionIndex - previousEnd, count);
                }
                previousEnd = submissionIndex + count;
            }
            loggedCount += count;
            start += Math.max(count, 1);
        }
        return loggedCount;
    }

    /** Returns the first index from {@code start} on that has an early result, ends the batch or is {@code maxIndex}. */
    private int findUnloggedCommand(int start, int maxIndex) {
        int limit = Math.min(maxIndex, commands.getCommandCount());
        int index = commands.findSingleApplyCommand(start);
        while (index < limit && !commands.hasEarlyResult(index)) {
            index = commands.findSingleApplyCommand(index + 1);
        }
        return Math.min(index, limit);
    }
}
