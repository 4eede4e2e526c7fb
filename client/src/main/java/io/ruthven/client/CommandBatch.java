package io.ruthven.client;

import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.SubmitHeader;
import io.ruthven.runtime.nio.NioPlatform;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The commands of one submission frame, with their listeners and the outcome so far. Instances are reused. */
final class CommandBatch {
    private static final int INITIAL_CAPACITY = 4;

    private final ByteWriter commands = new ByteWriter();
    private long[] tokens = new long[INITIAL_CAPACITY];
    private ResultListener[] listeners = new ResultListener[INITIAL_CAPACITY];
    private int commandCount;
    private long sealedNs;

    private long firstSequence;
    private int sendCount;

    /** Whether every attempt went to a cluster that gives a retry the first result. */
    private boolean isTracked = true;

    private long sentTerm;
    private @Nullable RequestConnection sentConnection;

    /** The highest term in which a connection other than the latest carried this batch, or -1. */
    private long abandonedTerm = -1;

    /** Empty until the batch is answered. */
    private final ByteWriter results = new ByteWriter();

    private final ByteReader resultReader = new ByteReader(results.getArray());

    int getCommandCount() {
        return commandCount;
    }

    int getByteCount() {
        return commands.getLength();
    }

    long getSealedNs() {
        return sealedNs;
    }

    long getFirstSequence() {
        return firstSequence;
    }

    void setFirstSequence(long sequence) {
        firstSequence = sequence;
    }

    boolean isAnswered() {
        return results.getLength() > 0;
    }

    void addCommand(byte[] command, int offset, int length, long token, ResultListener listener) {
        commands.writeRaw(command, offset, length);
        addListener(token, listener);
    }

    /** The send history decides what a rejection means, so only batches with the same history can merge. */
    boolean canAppend(CommandBatch next) {
        return !isAnswered()
                && !next.isAnswered()
                && sendCount == next.sendCount
                && isTracked == next.isTracked
                && sentTerm == next.sentTerm
                && sentConnection == next.sentConnection
                && abandonedTerm == next.abandonedTerm
                && hasCapacityFor(next.commandCount, next.getByteCount());
    }

    boolean hasCapacityFor(int addedCommandCount, int addedByteCount) {
        return commandCount + addedCommandCount <= Request.Submit.MAX_COMMAND_COUNT
                && getByteCount() + addedByteCount <= Request.Submit.MAX_COMMAND_BYTES;
    }

    /** Copies the commands of {@code next} and takes its seal time, so that no command times out early. */
    void appendBatch(CommandBatch next) {
        commands.writeRaw(next.commands.getArray(), 0, next.getByteCount());
        for (int index = 0; index < next.commandCount; index++) {
            addListener(next.tokens[index], next.listeners[index]);
        }
        sealedNs = next.sealedNs;
    }

    void markSealed(long nowNs) {
        sealedNs = nowNs;
    }

    void sendCommands(SubmissionRouter.Route route, SubmitHeader header, RequestConnection.ResultsConsumer consumer) {
        RequestConnection connection = route.connection();
        isTracked &= route.session().tracksClients();
        if (sentConnection != null && sentConnection != connection) {
            abandonedTerm = Math.max(abandonedTerm, sentTerm);
        }
        sendCount++;
        sentTerm = header.getTerm();
        sentConnection = connection;
        connection.sendSubmission(header, commands, consumer);
    }

    /** Stores the replica's results, or throws {@link MalformedDataException} unless there is one per command. */
    void setResults(ByteReader reader) {
        int offset = reader.getOffset();
        for (int index = 0; index < commandCount; index++) {
            Result.decode(reader);
        }
        reader.requireEnd();
        results.writeRaw(reader.getArray(), offset, reader.getOffset() - offset);
    }

    /**
     * Moves the first commands, one for each result in {@code reader}, to a new batch that has those results. Throws
     * {@link MalformedDataException} unless at least one command remains.
     */
    CommandBatch removeAnsweredCommands(ByteReader reader) {
        CommandBatch answered = new CommandBatch();
        ByteReader input = new ByteReader(commands.getArray(), 0, commands.getLength());
        for (int index = 0; index == 0 || reader.hasRemaining(); index++) {
            if (index == commandCount - 1) {
                throw new MalformedDataException("partial results for all " + commandCount + " commands");
            }
            Result.decode(reader).encode(answered.results);
            int offset = input.getOffset();
            input.skip(input.readVarInt(input.getRemaining()));
            answered.addCommand(
                    commands.getArray(), offset, input.getOffset() - offset, tokens[index], listeners[index]);
        }
        answered.firstSequence = firstSequence;
        answered.sealedNs = sealedNs;
        answered.sendCount = sendCount;
        answered.isTracked = isTracked;
        answered.sentTerm = sentTerm;
        answered.abandonedTerm = abandonedTerm;

        byte[] remaining = input.readRaw(input.getRemaining());
        commands.clear();
        commands.writeRaw(remaining, 0, remaining.length);
        firstSequence += answered.commandCount;
        commandCount -= answered.commandCount;
        System.arraycopy(tokens, answered.commandCount, tokens, 0, commandCount);
        System.arraycopy(listeners, answered.commandCount, listeners, 0, commandCount);
        Arrays.fill(listeners, commandCount, commandCount + answered.commandCount, null);
        return answered;
    }

    void setAllResults(Result result) {

        for (int index = 0; index < commandCount; index++) {
            result.encode(results);
        }
    }

    void notifyListeners() {
        ByteReader reader = resultReader.wrap(results.getArray(), 0, results.getLength());
        ByteReader resent = sendCount > 1 ? new ByteReader(commands.getArray(), 0, commands.getLength()) : null;
        for (int index = 0; index < commandCount; index++) {
            Result result = Result.decode(reader);
            Status status = resent == null ? result.status() : resolveRetryStatus(result, resent);
            try {
                listeners[index].onResult(tokens[index], status, result.reason(), result.position());
            } catch (Throwable e) {
                // An application's bug must not cost the other commands their results.
                NioPlatform.reportUncaught(e);
            }
        }
    }

    boolean wasSent() {
        return sendCount > 0;
    }

    void clear() {
        Arrays.fill(listeners, 0, commandCount, null);
        commands.clear();
        commandCount = 0;
        sendCount = 0;
        isTracked = true;
        sentConnection = null;
        abandonedTerm = -1;
        results.clear();
    }

    private void addListener(long token, ResultListener listener) {
        if (commandCount == tokens.length) {
            tokens = Arrays.copyOf(tokens, commandCount * 2);
            listeners = Arrays.copyOf(listeners, commandCount * 2);
        }
        tokens[commandCount] = token;
        listeners[commandCount++] = listener;
    }

    /**
     * In a cluster that does not track clients, the rejection of a retry says nothing about an earlier attempt unless
     * the retry was checked against the command's identity, and no earlier attempt can still enter the log. One from
     * another connection can until the term ends.
     */
    private Status resolveRetryStatus(Result result, ByteReader resent) {
        int length = resent.readVarInt(resent.getRemaining());
        int offset = resent.skip(length);
        if (result.status() != Status.REJECTED
                || result.reason() == Reason.MALFORMED
                || (isTracked && result.reason() != Reason.FORBIDDEN)) {
            return result.status();
        }
        if (result.reason() == Reason.FORBIDDEN || abandonedTerm >= sentTerm) {
            return Status.UNKNOWN;
        }
        Command command = Command.decodeUnframed(commands.getArray(), offset, length);
        return command instanceof Booking || command instanceof Group ? Status.REJECTED : Status.UNKNOWN;
    }
}
