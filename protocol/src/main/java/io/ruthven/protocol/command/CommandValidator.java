package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.MalformedDataException;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Checks the structure and authorization of commands before they enter the log. Allocates nothing for a fill. */
public final class CommandValidator {
    private final Predicate<CommandType.Category> allowedCategories;
    private final IntPredicate allowedSources;
    private final ByteReader body = new ByteReader(new byte[0]);
    private final FillView fill = new FillView();
    private CommandType lastType = CommandType.FILL;

    public CommandValidator(Predicate<CommandType.Category> allowedCategories, IntPredicate allowedSources) {
        this.allowedCategories = allowedCategories;
        this.allowedSources = allowedSources;
    }

    /**
     * Advances {@code commands} over one length-prefixed command.
     *
     * @return {@link Reason#NONE}, {@link Reason#MALFORMED} or {@link Reason#FORBIDDEN}
     * @throws io.ruthven.protocol.MalformedDataException if the length prefix is invalid, so that the next command cannot be located
     */
    public Reason validateNext(ByteReader commands) {
        int length = commands.readVarInt(commands.getRemaining());
        body.wrap(commands.getArray(), commands.skip(length), length);
        try {
            lastType = CommandType.fromCode(body.readUnsignedByte());
            return allowedCategories.test(lastType.getCategory()) && hasAllowedSources(lastType)
                    ? Reason.NONE
                    : Reason.FORBIDDEN;
        } catch (MalformedDataException e) {
            return Reason.MALFORMED;
        }
    }

    /** Returns the type of the command that {@link #validateNext} has just accepted. */
    public CommandType getLastType() {
        return lastType;
    }

    private boolean hasAllowedSources(CommandType type) {
        if (type == CommandType.FILL) {
            fill.readBody(body);
            body.requireEnd();
            return allowedSources.test(fill.getSource());
        }
        Command command = type.decodeBody(body);
        body.requireEnd();
        if (command instanceof Group group) {
            return group.members().stream().allMatch(this::hasAllowedSource);
        }
        return !(command instanceof Trade trade) || hasAllowedSource(trade);
    }

    private boolean hasAllowedSource(Trade trade) {
        return allowedSources.test(trade.id().source());
    }
}
