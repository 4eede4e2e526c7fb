package io.ruthven.state.booking.context;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.history.ChangeDates;
import io.ruthven.protocol.history.EncodedChanges;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RecordKind;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.state.history.HistoryRecord;
import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes the records that {@link HistoryRecorder} writes. It has no state, so any thread may use it. */
public final class RecordDecoder {
    private RecordDecoder() {}

    /** Does {@link #decodeEntry} for a booking's own record, where a cancel's quantity follows what other readers decode. */
    public static HistoryEntry decodeBooking(HistoryRecord record) {
        HistoryEntry entry = Objects.requireNonNull(decodeEntry(record));
        if (!(entry.command() instanceof Cancel cancel)) {
            return entry;
        }
        ByteWriter decoded = new ByteWriter();
        HistoryEntry.writeHead(decoded, entry.timestampMicros(), entry.principal(), cancel, entry.result());
        HistoryEntry.writeTail(decoded, EncodedChanges.of(entry.changes()), 0, false);
        ByteReader value = openValue(record);
        value.skip(decoded.getLength());
        Cancel complete = new Cancel(
                cancel.id(),
                cancel.originalId(),
                cancel.accountId(),
                cancel.instrumentId(),
                cancel.isOriginalDateAssumed(),
                ChangeDates.isPrecededByQuantity(value) ? Decimals.readDecimal(value) : BigDecimal.ZERO);
        return new HistoryEntry(
                entry.position(),
                entry.timestampMicros(),
                entry.principal(),
                complete,
                entry.result(),
                entry.changes(),
                false);
    }

    public static boolean isFill(HistoryRecord record) {
        return RecordKind.readTag(openValue(record)) == RecordKind.FILL;
    }

    public static @Nullable HistoryEntry decodeEntry(HistoryRecord record) {
        return HistoryEntry.decode(
                record.getPosition(),
                record.getBuffer(),
                record.getKeyOffset(),
                record.getKeyLength(),
                record.getValueLength());
    }

    private static ByteReader openValue(HistoryRecord found) {
        return new ByteReader(found.getBuffer(), found.getValueOffset(), found.getValueLength());
    }

    public static ByteReader openChainValue(HistoryRecord found) {
        ByteReader value = openValue(found);
        RecordKind.readTag(value);
        return value;
    }
}
