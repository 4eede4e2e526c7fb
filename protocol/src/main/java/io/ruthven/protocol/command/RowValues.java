package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;

/** Values that two copies had at the marker of a pending watch. A row or account that no part has was absent. */
public record RowValues(long watchId, Progress progress, List<RowValue> rows, List<Account> accounts)
        implements WatchCommand {
    /** The state of the watch after a part. The declaration order is the wire code. */
    public enum Progress {
        /** Further parts follow. */
        PENDING,
        /** The rules may read its scope. */
        LOADED,
        /** It has too many rows, which stay missing. An action on them needs a staged plan. */
        OVERSIZED
    }

    public RowValues {
        rows = List.copyOf(rows);
        accounts = List.copyOf(accounts);
    }

    @Override
    public CommandType getType() {
        return CommandType.ROW_VALUES;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeVarLong(watchId).writeEnum(progress);
        writer.writeList(rows, RowValue::encode).writeList(accounts, Account::encode);
    }

    static RowValues decodeBody(ByteReader reader) {
        return new RowValues(
                reader.readVarLong(),
                reader.readEnum(Progress.values()),
                reader.readList(RowValue::decode),
                reader.readList(Account::decode));
    }
}
