package io.ruthven.state.prepare;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandPermissions;
import io.ruthven.protocol.command.Reason;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The output of {@link BatchParser}: the boundaries of consecutive commands, their fills, and the others decoded. */
final class ParsedCommands {
    final FillList fills = new FillList();
    private byte[] buffer = {};
    /** For each command and for the end of the batch: the offset in {@link #buffer}, and the index in {@link #fills}. */
    private int[] starts = new int[8];

    private int commandCount;
    private boolean hasOnlyFills;
    private @Nullable Command @Nullable [] decodedCommands;

    void reset(byte[] newBuffer, int offset) {
        buffer = newBuffer;
        starts[0] = offset;
        commandCount = 0;
        hasOnlyFills = true;
        decodedCommands = null;
        fills.clear();
    }

    /** Appends a command that consists of the fills added since the previous one, or else of {@code decoded}. */
    void addCommand(int endOffset, @Nullable Command decoded) {
        if (decoded != null && decodedCommands == null) {
            decodedCommands = new Command[PreparedBatch.MAX_COMMAND_COUNT];
        }
        if (decodedCommands != null) {
            decodedCommands[commandCount] = decoded;
        }
        int next = 2 * ++commandCount;
        if (next == starts.length) {
            starts = Arrays.copyOf(starts, 2 * next);
        }
        starts[next] = endOffset;
        starts[next + 1] = fills.getCount();
        hasOnlyFills &= getFillCount(commandCount - 1) > 0;
    }

    int removeLastCommand() {
        fills.truncate(getFirstFill(--commandCount));
        return getOffset(commandCount);
    }

    byte[] getBuffer() {
        return buffer;
    }

    int getCommandCount() {
        return commandCount;
    }

    boolean hasOnlyFills() {
        return hasOnlyFills;
    }

    int getOffset(int index) {
        return starts[2 * index];
    }

    int getFirstFill(int index) {
        return starts[2 * index + 1];
    }

    int getFillCount(int index) {
        return getFirstFill(index + 1) - getFirstFill(index);
    }

    @Nullable
    Command getCommand(int index) {
        if (getFillCount(index) > 0) {
            return Command.decode(new ByteReader(buffer, getOffset(index), getOffset(index + 1) - getOffset(index)));
        }
        return decodedCommands == null ? null : decodedCommands[index];
    }

    Reason validateCommand(int index, CommandPermissions permissions) {
        if (getFillCount(index) == 0) {
            Command command = getCommand(index);
            if (command == null) {
                return Reason.MALFORMED;
            }
            return permissions.allowsCommand(command) ? Reason.NONE : Reason.FORBIDDEN;
        }
        for (int fill = getFirstFill(index); fill < getFirstFill(index + 1); fill++) {
            if (!permissions.allowsTrade(fills.getSource(fill))) {
                return Reason.FORBIDDEN;
            }
        }
        return Reason.NONE;
    }
}
