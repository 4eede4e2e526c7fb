package io.ruthven.state.booking.action;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.OpeningBooking;
import io.ruthven.protocol.command.RebookedIds;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RecordKind;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.booking.context.ChainLink;
import io.ruthven.state.booking.context.DatedChange;
import io.ruthven.state.booking.context.RecordDecoder;
import io.ruthven.state.history.EntryAnnotation;
import io.ruthven.state.history.HistoryRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** Turns history records, in their order, into {@link DatedChange}s. Its memory does not grow with other instruments' bookings. */
public final class DatedChangeReader implements Consumer<HistoryRecord> {
    static final int ALL_INSTRUMENTS = 0;

    private final int instrumentId;
    private final Consumer<DatedChange> consumer;
    private final ByteReader value = new ByteReader(new byte[0]);
    private final Set<FillId> openingIds = new HashSet<>();

    /** The amendments of the current position, which wait for the links that follow them. */
    private final List<HistoryEntry> amendmentEntries = new ArrayList<>();

    private final Map<FillId, FillId> rootIds = new HashMap<>();
    private EntryAnnotation annotation = new EntryAnnotation(0, 0, 0);
    private int annotatedCount;
    private long position;

    /** With {@link #ALL_INSTRUMENTS}, it omits the fills themselves. */
    DatedChangeReader(int instrumentId, Consumer<DatedChange> consumer) {
        this.instrumentId = instrumentId;
        this.consumer = consumer;
    }

    @Override
    public void accept(HistoryRecord record) {
        if (record.getPosition() != position) {
            finishPosition();
            position = record.getPosition();
        }
        value.wrap(record.getBuffer(), record.getValueOffset(), record.getValueLength());
        RecordKind kind = RecordKind.readTag(value);
        if (kind == RecordKind.CHAIN) {
            readChainRecord(record);
        } else if (kind == RecordKind.COMMAND
                || (kind == RecordKind.FILL && !OpenHistory.isOtherFill(value, instrumentId))) {
            readEntry(Objects.requireNonNull(RecordDecoder.decodeEntry(record)));
        }
    }

    /** Must also follow the last record. */
    public void finishPosition() {
        // The entries of a staged plan may have been omitted.
        annotatedCount = annotation.entryCount();
        if (!amendmentEntries.isEmpty()) {
            for (HistoryEntry entry : amendmentEntries) {
                FillId id = ((Booking) entry.command()).id();
                FillId rootId = rootIds.get(id);
                emitChanges(entry, rootId == null ? id.getEpochDay() : RebookedIds.getOriginalEpochDay(rootId), 0);
            }
            amendmentEntries.clear();
            rootIds.clear();
        }
    }

    private void readChainRecord(HistoryRecord record) {
        if (record.getKeyLength() == 0) {
            annotation = EntryAnnotation.decode(value);
            annotatedCount = 0;
        } else if (!amendmentEntries.isEmpty()) {
            ChainLink.readLink(record, (id, link) -> rootIds.put(id, link.rootId()));
        }
    }

    private void readEntry(HistoryEntry entry) {
        if (annotatedCount < annotation.entryCount()) {
            annotatedCount++;
            emitChanges(entry, annotation.unitsEpochDay(), annotation.actionPosition());
        } else if (entry.result().status() == Status.APPLIED && entry.hasChange(0, instrumentId)) {
            if (entry.command() instanceof Amendment) {
                amendmentEntries.add(entry);
            } else {
                emitChanges(entry, resolveUnitsEpochDay((Booking) entry.command()), 0);
            }
        }
    }

    /** A reversal is in the units of its original, and an opening position in those of the previous day. */
    private int resolveUnitsEpochDay(Booking booking) {
        if (booking instanceof OpeningBooking && instrumentId != ALL_INSTRUMENTS) {
            openingIds.add(booking.id());
        }
        FillId id = booking instanceof Reversal reversal ? reversal.originalId() : booking.id();
        return RebookedIds.getOriginalEpochDay(id) - (openingIds.contains(id) ? 1 : 0);
    }

    private void emitChanges(HistoryEntry entry, int unitsEpochDay, long actionPosition) {
        for (RowChange change : entry.changes()) {
            if (isSelected(change)) {
                Booking booking = (Booking) entry.command();
                // The units of an expiry's own entries are those of its delivery.
                boolean isClosing = booking instanceof Expiry expiry
                        && actionPosition == 0
                        && change.instrumentId() == expiry.instrumentId();
                consumer.accept(new DatedChange(
                        booking, isClosing ? booking.id().getEpochDay() : unitsEpochDay, actionPosition, change));
            }
        }
    }

    private boolean isSelected(RowChange change) {
        return instrumentId == ALL_INSTRUMENTS || change.instrumentId() == instrumentId;
    }
}
