package io.ruthven.state.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.FillView;
import io.ruthven.protocol.history.ChangeDates;
import io.ruthven.protocol.history.FillStamp;
import io.ruthven.protocol.history.FillTrailer;
import io.ruthven.protocol.history.RecordKind;
import java.util.List;

/** Prepares stored records for clients, which lack the table of principals and may precede version 4. Not thread-safe. */
public final class PrincipalExpander {
    private final List<String> principals;
    private final ByteReader value = new ByteReader(new byte[0]);
    private final FillView fill = new FillView();
    private final FillTrailer trailer = new FillTrailer();
    private final ByteWriter bytes = new ByteWriter();
    private final HistoryRecord expanded = new HistoryRecord();

    public PrincipalExpander(List<String> principals) {
        this.principals = principals;
    }

    /** For a fill, omits the scales and applies {@link FillStamp#expandPrincipal}. The result is valid until the next call. */
    public HistoryRecord expandRecord(HistoryRecord record) {
        value.wrap(record.getBuffer(), record.getValueOffset(), record.getValueLength());
        if (RecordKind.readTag(value) != RecordKind.FILL) {
            return record;
        }
        int keyLength = record.getKeyLength();
        fill.readBody(value.wrap(record.getBuffer(), record.getKeyOffset(), keyLength + record.getValueLength()));
        trailer.read(value);
        bytes.clear();
        bytes.writeRaw(record.getBuffer(), record.getKeyOffset(), fill.getBodyLength());
        FillTrailer.write(
                bytes,
                trailer.getUnscaledMultiplier(),
                trailer.getMultiplierScale(),
                FillTrailer.NO_SCALES,
                ChangeDates.NO_DAY);
        bytes.writeLong(value.readLong());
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
