package io.ruthven.server.sequencer;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandPermissions;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.ClientSequence;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.state.StateMachine;
import io.ruthven.state.client.ClientCatalog;
import io.ruthven.state.client.SequenceRange;
import io.ruthven.state.prepare.BatchParser;
import io.ruthven.state.prepare.PreparedBatch;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive commands of one submission that enter the same log entry: the unit of fairness between connections. A
 * command whose result is known beforehand, because it is invalid or already applied, is left out of the entry.
 */
final class SubmittedBatch {
    final Submission submission;
    final PreparedBatch commands;
    final int length;

    /** The index of the first command in its submission. */
    private final int startIndex;

    private boolean isSequenceLogged;
    private boolean addsData;
    private boolean hasCut;
    private boolean hasPastCut;
    private boolean needsPrincipal;
    private boolean startsEntry;
    private boolean endsEntry;
    private @Nullable CompletableFuture<Void> repeatCheck;

    /** Takes the next batch from {@code input} and parses it into {@code commands}. */
    SubmittedBatch(Submission submission, ByteReader input, BatchParser parser, PreparedBatch commands) {
        this.submission = submission;
        this.commands = commands;
        this.startIndex = submission.getCommandCount();
        CommandPermissions permissions = submission.queue.permissions;
        needsPrincipal = permissions.needsFillAttribution();
        int offset = input.getOffset();
        commands.reset(input.getArray(), offset);
        for (int index = 0;
                index < PreparedBatch.MAX_COMMAND_COUNT && input.hasRemaining() && !endsEntry && !hasCut;
                index++) {
            CommandType type = parser.parseCommand(input, commands);
            if (index > 0 && type != null && type.mayChangeManyRows()) {
                int actionOffset = commands.removeLastCommand();
                input.wrap(input.getArray(), actionOffset, input.getOffset() + input.getRemaining() - actionOffset);
                break;
            }
            Reason reason = commands.validateCommand(index, permissions);
            if (type != null && reason == Reason.NONE) {
                recordType(type);
            } else {
                commands.setEarlyResult(index, Result.ofRejected(reason));
            }
        }
        length = input.getOffset() - offset;
    }

    private void recordType(CommandType type) {
        addsData |= type.addsData();
        hasPastCut |= type == CommandType.CREATE_PAST_CUT;
        hasCut |= type == CommandType.CREATE_CUT || hasPastCut;
        needsPrincipal |= type != CommandType.FILL;
        startsEntry |= type.mayChangeManyRows();
        endsEntry = type.takesCheckpoint();
    }

    boolean addsData() {
        return addsData;
    }

    boolean hasPastCut() {
        return hasPastCut;
    }

    /** Returns the marks version that the batch's request for a new cut names, or null if it has no such request. */
    @Nullable
    String findCutMarksVersion() {
        return hasCut && commands.getCommand(commands.getCommandCount() - 1) instanceof CreateCut cut
                ? cut.marksVersion()
                : null;
    }

    boolean hasCut() {
        return hasCut;
    }

    /** Only at the start of an entry can the {@link ActionPlanner} take a split or an expiry off the sequencer. */
    boolean startsEntry() {
        return startsEntry;
    }

    boolean endsEntry() {
        return endsEntry;
    }

    /** A fill's source identifies its gateway, so only other commands pay for the principal's name in the log. */
    String getLoggedPrincipal() {
        return needsPrincipal ? submission.queue.principal : "";
    }

    /** Rejects the commands of a version that is not active, and starts to give each repeat its early result. */
    void checkRepeats(StateMachine state) {
        commands.rejectCommandsAbove(state.getVersion());
        repeatCheck = state.findDuplicates(commands);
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
        ClientSequence sequence = submission.request.sequence();
        isSequenceLogged = sequence.isPresent() && state.getVersion() >= ClientCatalog.MIN_VERSION;
        long first = sequence.first() + startIndex;
        long decidedCount = state.getClients().getNextSequence(sequence.clientId()) - first;
        for (int index = 0; index < Math.min(decidedCount, commands.getCommandCount()); index++) {
            Result result = commands.hasEarlyResult(index)
                    ? null
                    : state.getClients().findResult(sequence.clientId(), first + index);
            if (result == null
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
        int loggedCount = 0;
        int start = 0;
        while (start < commands.getCommandCount()) {
            int end = commands.findSingleApplyCommand(start);
            while (end < commands.getCommandCount() && !commands.hasEarlyResult(end)) {
                end = commands.findSingleApplyCommand(end + 1);
            }
            if (isSequenceLogged && end > start) {
                SequenceRange.encode(
                        ranges,
                        submission.request.sequence(),
                        startIndex + start,
                        entryIndex + loggedCount,
                        end - start);
            }
            loggedCount += end - start;
            start = end + 1;
        }
        return loggedCount;
    }

    /** Reports the batch as decided, which answers its submission if it is the last. */
    void complete(Watermark applied, long nowNs, ReplicaListener listener) {
        int batchEligibleCount = commands.getCommandCount();
        for (int index = commands.findSingleApplyCommand(0);
                index < commands.getCommandCount();
                index = commands.findSingleApplyCommand(index + 1)) {
            listener.onResults(commands.getStatus(index), 1);
            batchEligibleCount--;
        }
        listener.onResults(Status.APPLIED, batchEligibleCount);
        if (submission.completeBatch(applied)) {
            listener.onSubmissionAnswered(submission.getCommandCount(), nowNs - submission.arrivalNs);
        }
    }
}
