package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;

/**
 * Makes every copy of every slice keep its part of {@code selection} at this command's position. It changes no state.
 * A read of rows is a marker, so only copies with the voters' digest answer it. A lookup saves those 2 KB of history.
 *
 * @param readId a random number, which distinguishes this read from one at the same position of another history
 */
public record MarkRead(long readId, Selection selection) implements Command {
    /** The keys of a lookup, with their length prefixes. Both limits keep a marker within one history record. */
    public static final int MAX_KEY_BYTES = 3500;

    public static final int MAX_DESK_BYTES = 1024;

    public MarkRead {
        if (selection instanceof Selection.Accounts accounts) {
            ByteWriter keys = new ByteWriter();
            accounts.keys().forEach(keys::writeString);
            Fields.checkRange("byte count of keys", keys.getLength(), 0, MAX_KEY_BYTES);
        } else {
            Fields.checkText("desk", ((Selection.Rows) selection).desk(), 0, MAX_DESK_BYTES);
        }
    }

    @Override
    public CommandType getType() {
        // A gateway may log a lookup, but must not learn attributes.
        return selection instanceof Selection.Accounts accounts
                        && accounts.scope() != Selection.Accounts.Scope.MATCHING_TERMS
                ? CommandType.MARK_LOOKUP
                : CommandType.MARK_READ;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        selection.encode(writer.writeLong(readId));
    }

    static MarkRead decodeBody(ByteReader reader, CommandType type) {
        MarkRead marker = new MarkRead(reader.readLong(), Selection.decode(reader));
        if (marker.getType() != type) {
            throw new MalformedDataException("a command of type " + type + " has the selection of " + marker.getType());
        }
        return marker;
    }
}
