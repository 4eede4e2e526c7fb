package io.ruthven.state.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.history.RecordKind;
import org.jspecify.annotations.Nullable;

/** Presents a staged plan as the records of an inline one: it omits the parts, and expands each {@link StagedBooking}. */
final class ExpandingCursor implements HistoryCursor {
    private final HistoryCursor stored;
    private final int instrumentId;
    private final Expansions expansions;
    private @Nullable HistoryCursor expansion;

    ExpandingCursor(HistoryCursor stored, int instrumentId, Expansions expansions) {
        this.stored = stored;
        this.instrumentId = instrumentId;
        this.expansions = expansions;
    }

    @Override
    public @Nullable HistoryRecord readNext() {
        while (true) {
            if (expansion != null) {
                HistoryRecord continuation = expansion.readNext();
                if (continuation != null) {
                    return continuation;
                }
                expansion = null;
            }
            HistoryRecord record = stored.readNext();
            if (record == null || !isStaged(record)) {
                return record;
            }
            ByteReader value = new ByteReader(record.getBuffer(), record.getValueOffset(), record.getValueLength());
            if (RecordKind.readTag(value) == RecordKind.STAGED_BOOKING) {
                StagedBooking booking = StagedBooking.decode(record.getPosition(), value);
                if (instrumentId == 0 || booking.instrumentIds().contains(instrumentId)) {
                    expansion = expansions.openExpansion(booking);
                }
            }
        }
    }

    static boolean isStaged(HistoryRecord record) {
        return record.getKeyLength() == 0
                && RecordKind.hasStagedTag(record.getBuffer(), record.getValueOffset(), record.getValueLength());
    }
}
