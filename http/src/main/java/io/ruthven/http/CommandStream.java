package io.ruthven.http;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.wire.ClientSequence;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The encoded commands of one request. The session checks their contents and permissions, as it does on the TCP port. */
final class CommandStream {
    static final String MEDIA_TYPE = "application/vnd.ruthven.commands";

    private final byte[] bytes;

    /** Of each command and of the end: the byte offset, and the number of rows before it. A group has a row per member. */
    private final int[] offsets;

    private final int[] firstRows;
    private int commandCount;

    private CommandStream(byte[] bytes, int maxCommandCount) {
        this.bytes = bytes;
        offsets = new int[maxCommandCount + 1];
        firstRows = new int[maxCommandCount + 1];
        ByteReader command = new ByteReader(bytes);
        for (ByteReader reader = new ByteReader(bytes); reader.hasRemaining(); commandCount++) {
            if (commandCount == maxCommandCount) {
                throw new MalformedDataException("there are more than " + maxCommandCount);
            }
            int length = reader.readVarInt(Request.Submit.MAX_COMMAND_BYTES - Integer.BYTES);
            command.wrap(bytes, reader.skip(length), length);
            boolean isGroup = command.readUnsignedByte() == CommandType.GROUP.getCode();
            offsets[commandCount + 1] = reader.getOffset();
            firstRows[commandCount + 1] =
                    firstRows[commandCount] + (isGroup ? command.readVarInt(Group.MAX_MEMBER_COUNT) : 1);
        }
    }

    static CommandStream encodeCommands(List<Command> commands) {
        ByteWriter writer = new ByteWriter();
        commands.forEach(command -> command.encode(writer));
        return new CommandStream(writer.toByteArray(), commands.size());
    }

    static CommandStream decode(byte[] body, int maxRowCount) {
        try {
            CommandStream commands = new CommandStream(body, maxRowCount);
            if (commands.getRowCount() > maxRowCount) {
                throw ApiException.ofTooLarge(commands.getRowCount() + " rows exceed the limit of " + maxRowCount);
            }
            return commands;
        } catch (MalformedDataException e) {
            throw ApiException.ofBadRequest("the commands are malformed: " + e.getMessage());
        }
    }

    byte[] getBytes() {
        return bytes;
    }

    int getRowCount() {
        return firstRows[commandCount];
    }

    int getRowCount(int commandIndex) {
        return firstRows[commandIndex + 1] - firstRows[commandIndex];
    }

    /**
     * Sends each submission after the results of the previous one, because attempts may run concurrently. None acknowledges
     * an earlier one, because a retry of the request resends them all.
     */
    TableEndpoints.Decisions submitCommands(ApiCall call, ClientSequence sequence) {
        List<Result> results = new ArrayList<>(commandCount);
        Watermark watermark = Watermark.NONE;
        for (int start = 0, end = 0; start < commandCount; start = end) {
            while (end < commandCount && offsets[end + 1] - offsets[start] <= Request.Submit.MAX_COMMAND_BYTES) {
                end++;
            }
            ClientSequence part = sequence.isPresent()
                    ? new ClientSequence(sequence.clientId(), sequence.first() + start, sequence.first())
                    : sequence;
            Response.Results response =
                    call.submitCommands(part, Arrays.copyOfRange(bytes, offsets[start], offsets[end]));
            for (ByteReader decided = new ByteReader(response.results()); decided.hasRemaining(); ) {
                results.add(Result.decode(decided));
            }
            watermark = response.watermark();
        }
        return new TableEndpoints.Decisions(results, watermark);
    }
}
