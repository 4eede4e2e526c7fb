package io.ruthven.server.sequencer;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.CommandValidator;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.state.StateMachine;
import io.ruthven.state.booking.RepeatScreen;
import io.ruthven.state.booking.ScreenedRun;
import io.ruthven.state.history.KeyFilter;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive commands of one submission that enter the same log entry: the unit of fairness between connections. A
 * command whose result is known beforehand, because it is invalid or already applied, is left out of the entry.
 */
final class CommandRun {
    private static final int MAX_COMMAND_COUNT = 128;

    /** A shorter run would save the sequencer too little to justify the allocation. */
    private static final int MIN_SCREENED_COMMAND_COUNT = 12;

    final Submission submission;
    final byte[] buffer;
    final int offset;
    final int length;

    private int commandCount;
    private int resultCount;
    private boolean hasTrade;
    private boolean hasCut;
    private boolean needsPrincipal;
    private boolean endsEntry;
    private @Nullable Result @Nullable [] earlyResults;
    private @Nullable CompletableFuture<Void> repeatCheck;
    private @Nullable KeyFilter newKeys;
    private @Nullable ScreenedRun screened;

    /** Takes the next run from {@code commands}. */
    CommandRun(Submission submission, ByteReader commands, CommandValidator validator) {
        this.submission = submission;
        buffer = commands.getArray();
        offset = commands.getOffset();
        while (commands.hasRemaining() && commandCount < MAX_COMMAND_COUNT && !endsEntry && !hasCut) {
            Reason reason = validator.validateNext(commands);
            if (reason == Reason.NONE) {
                recordType(validator.getLastType());
            } else {
                setEarlyResult(commandCount, Result.ofRejected(reason));
            }
            commandCount++;
        }
        length = commands.getOffset() - offset;
    }

    private void recordType(CommandType type) {
        hasTrade |= type.getCategory() == CommandType.Category.TRADE;
        hasCut |= type == CommandType.CREATE_CUT;
        needsPrincipal |= type != CommandType.FILL;
        endsEntry = type.takesCheckpoint();
    }

    boolean hasTrade() {
        return hasTrade;
    }

    boolean hasCut() {
        return hasCut;
    }

    boolean endsEntry() {
        return endsEntry;
    }

    int getCommandCount() {
        return commandCount;
    }

    /** A fill's source identifies its issuer, so only other commands pay for the principal's name in the log. */
    String getLoggedPrincipal() {
        return needsPrincipal ? submission.queue.principal : "";
    }

    void screenRepeats(RepeatScreen screen) {
        if (commandCount >= MIN_SCREENED_COMMAND_COUNT) {
            screened = screen.screenRun(buffer, offset, length, commandCount);
        }
    }

    /** Starts to give each repeat its early result. */
    void checkRepeats(StateMachine state) {
        newKeys = state.getNewKeyFilter();
        repeatCheck = state.findRepeats(buffer, offset, length, screened, this::setEarlyResult);
    }

    /** A failed check counts too: it leaves the command to apply, which looks it up again. */
    boolean hasCheckedRepeats() {
        return repeatCheck != null && repeatCheck.isDone();
    }

    /** Returns the only keys that a logged fill of this run can repeat, or null if it can repeat any. */
    @Nullable
    KeyFilter getUncheckedKeys() {
        return repeatCheck == null || repeatCheck.isCompletedExceptionally() ? null : newKeys;
    }

    /** The first result stands, so a forbidden command never learns whether its identity is booked. */
    private void setEarlyResult(int commandIndex, Result result) {
        if (earlyResults == null) {
            earlyResults = new Result[MAX_COMMAND_COUNT];
        }
        if (earlyResults[commandIndex] == null) {
            earlyResults[commandIndex] = result;
        }
    }

    /** Copies the commands that have no early result. */
    void copyLoggedCommands(ByteWriter entry) {
        if (earlyResults == null) {
            entry.writeRaw(buffer, offset, length);
            return;
        }
        ByteReader commands = new ByteReader(buffer, offset, length);
        for (int index = 0; index < commandCount; index++) {
            int start = commands.getOffset();
            commands.skip(commands.readVarInt(length));
            if (earlyResults[index] == null) {
                entry.writeRaw(buffer, start, commands.getOffset() - start);
            }
        }
    }

    /** Emits the early results up to the next logged command. Returns false once every command has its result. */
    boolean advanceToLoggedCommand(ReplicaListener listener) {
        while (resultCount < commandCount) {
            Result result = earlyResults == null ? null : earlyResults[resultCount];
            if (result == null) {
                return true;
            }
            addResult(result.status(), result.position(), result.reason(), listener);
        }
        return false;
    }

    void addResult(Status status, long position, Reason reason, ReplicaListener listener) {
        resultCount++;
        new Result(status, position, reason).encode(submission.results);
        listener.onResult(status);
    }
}
