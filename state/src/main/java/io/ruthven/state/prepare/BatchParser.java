package io.ruthven.state.prepare;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.FillView;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.RebookedIds;
import org.jspecify.annotations.Nullable;

/** The first stage of the pipeline, which needs no state. Allocates nothing for commands that have only fills. Not thread-safe. */
public final class BatchParser {
    private final ByteReader body = new ByteReader(new byte[0]);
    private final FillView fill = new FillView();

    /**
     * Replaces the contents of {@code batch} with the next of {@code commands}. Accepts any bytes: a broken length prefix
     * makes the remainder one malformed command.
     */
    public void parseBatch(ByteReader commands, PreparedBatch batch) {
        batch.reset(commands.getArray(), commands.getOffset());
        try {
            while (commands.hasRemaining() && batch.getCommandCount() < PreparedBatch.MAX_COMMAND_COUNT) {
                parseCommand(commands, batch);
            }
        } catch (MalformedDataException e) {
            commands.skip(commands.getRemaining());
            batch.addCommand(commands.getOffset(), null);
        }
    }

    /**
     * Appends one length-prefixed command to {@code batch}. Returns its type, or null if it is malformed.
     *
     * @throws MalformedDataException if the length prefix is invalid, so that the next command cannot be located
     */
    public @Nullable CommandType parseCommand(ByteReader commands, PreparedBatch batch) {
        int length = commands.readVarInt(commands.getRemaining());
        int typeOffset = commands.skip(length);
        int firstFill = batch.getFills().getCount();
        Command command;
        try {
            body.wrap(commands.getArray(), typeOffset, length);
            CommandType type = CommandType.fromCode(body.readUnsignedByte());
            if (tryParseFills(type, batch.getFills())) {
                body.requireEnd();
                batch.addCommand(commands.getOffset(), null);
                return type;
            }
            command = Command.decodeUnframed(commands.getArray(), typeOffset, length);
        } catch (MalformedDataException e) {
            command = null;
        }
        batch.getFills().truncate(firstFill);
        batch.addCommand(commands.getOffset(), command);
        return command == null ? null : command.getType();
    }

    private boolean tryParseFills(CommandType type, FillList fills) {
        if (type == CommandType.FILL) {
            return tryParseFill(fills);
        }
        int memberCount = type == CommandType.GROUP ? body.readVarInt(Group.MAX_MEMBER_COUNT) : 0;
        for (int member = 0; member < memberCount; member++) {
            if (body.readUnsignedByte() != CommandType.FILL.getCode() || !tryParseFill(fills)) {
                return false;
            }
        }
        return memberCount > 0;
    }

    /** Returns false for a fill that may be rebooked, because the fast path knows only its trade date. */
    private boolean tryParseFill(FillList fills) {
        fill.readBody(body);
        fills.addFill(fill);
        return !RebookedIds.mayBeRebooked(body.getArray(), fill.getKeyOffset(), fill.getKeyLength());
    }
}
