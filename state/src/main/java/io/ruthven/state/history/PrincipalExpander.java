package io.ruthven.state.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.history.FillStamp;
import io.ruthven.protocol.history.RecordKind;
import java.util.List;

/** Prepares stored records for readers that lack the state machine's table of principals. Not thread-safe. */
public final class PrincipalExpander {
    private final List<String> principals;
    private final ByteReader value = new ByteReader(new byte[0]);
    private final ByteWriter bytes = new ByteWriter();
    private final HistoryRecord expanded = new HistoryRecord();

    public PrincipalExpander(List<String> principals) {
        this.principals = principals;
    }

    /** Applies {@link FillStamp#expandPrincipal} if {@code record} is a fill. The result is valid until the next call. */
    public HistoryRecord expandRecord(HistoryRecord record) {
        value.wrap(record.getBuffer(), record.getValueOffset(), record.getValueLength());
        if (principals.isEmpty() || RecordKind.readTag(value) != RecordKind.FILL) {
            return record;
        }
        int keyLength = record.getKeyLength();
        bytes.clear();
        bytes.writeRaw(record.getBuffer(), record.getKeyOffset(), keyLength + record.getValueLength());
        FillStamp.expandPrincipal(bytes, principals);
        return expanded.wrap(
                record.getPosition(),
                record.getTradeDate(),
                bytes.getArray(),
                0,
                keyLength,
                bytes.getLength() - keyLength);
    }
}
