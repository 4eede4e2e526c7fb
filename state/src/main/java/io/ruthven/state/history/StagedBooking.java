package io.ruthven.state.history;

import static io.ruthven.protocol.history.HistoryEntry.MAX_CHANGE_COUNT;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.PlanSummary;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.history.ChangeDates;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RecordKind;
import io.ruthven.state.history.StagedChange.Kind;
import java.util.List;

/**
 * The record of a committed staged plan. It follows the booking's own record, and stands for the continuations that an
 * inline plan would have recorded there.
 *
 * @param firstPosition that of the plan's first part, which is in the same history segment
 * @param instrumentIds the instruments with changes
 */
public record StagedBooking(
        long position,
        long firstPosition,
        List<Integer> instrumentIds,
        long timestampMicros,
        String principal,
        Booking booking) {

    /** Writes all that the history stores at {@link #position}: the commit of the parts, the booking's annotation, its own record, and this one. */
    public void writeStoredRecords(StagedRuns runs, PlanSummary summary, RecordSink sink) {
        int epochDay = booking.id().getEpochDay();
        long ownChangeCount = summary.ownChangeCount();
        runs.writeCommit(epochDay, sink);
        Encoder encoder = new Encoder(runs, sink);
        if (ownChangeCount > 0) {
            int entryCount = Math.toIntExact((ownChangeCount + MAX_CHANGE_COUNT - 1) / MAX_CHANGE_COUNT);
            encoder.writeAnnotation(epochDay, new EntryAnnotation(entryCount, summary.unitsEpochDay(), 0));
        }
        encoder.readOwnChanges((int) Math.min(ownChangeCount, MAX_CHANGE_COUNT));
        encoder.writeOwnEntry(false);
        if (ownChangeCount > MAX_CHANGE_COUNT || !summary.continuedSources().isEmpty()) {
            // The date keeps the segment among those of open dates for as long as any continuation has one.
            int maxEpochDay = summary.continuedSources().stream()
                    .mapToInt(PlanSummary.DatedSource::epochDay)
                    .reduce(epochDay, Math::max);
            sink.addRecord(maxEpochDay, 0, encode());
        }
    }

    /** Writes the records for which this one stands. */
    void writeContinuations(StagedRuns runs, RecordSink sink) {
        Encoder encoder = new Encoder(runs, sink);
        encoder.readOwnChanges(MAX_CHANGE_COUNT);
        while (encoder.readOwnChanges(MAX_CHANGE_COUNT)) {
            encoder.writeOwnEntry(true);
        }
        encoder.writeSingleEntries(Kind.LATER);
        encoder.writeSingleEntries(Kind.CONVERSION);
    }

    private ByteWriter encode() {
        ByteWriter value = RecordKind.STAGED_BOOKING.writeTag(new ByteWriter());
        value.writeVarLong(firstPosition).writeList(instrumentIds, (id, output) -> output.writeVarLong(id));
        booking.encode(value.writeLong(timestampMicros).writeString(principal));
        return value;
    }

    /** {@code value} is after the tag. */
    static StagedBooking decode(long position, ByteReader value) {
        return new StagedBooking(
                position,
                value.readVarLong(),
                value.readList(input -> input.readVarInt(Integer.MAX_VALUE)),
                value.readLong(),
                value.readString(),
                (Booking) Command.decode(value));
    }

    /** Copies encoded changes into {@link HistoryEntry} records. */
    private final class Encoder {
        private final StagedRuns runs;
        private final RecordSink sink;
        private final int ownEpochDay = booking.id().getEpochDay();
        private final byte[] ownBooking = booking.toBytes();
        private final ByteWriter origin = new ByteWriter();
        private final ByteWriter record = new ByteWriter();

        /** The changes of the next entry. */
        private final ByteWriter changes = new ByteWriter();

        private final ByteWriter scales = new ByteWriter();
        private StagedCursor cursor;

        Encoder(StagedRuns runs, RecordSink sink) {
            this.runs = runs;
            this.sink = sink;
            cursor = runs.openCursor(ownEpochDay, 0);
            HistoryEntry.writeOrigin(origin, timestampMicros, principal);
        }

        /** Replaces the changes of the next entry, and returns whether there is any. */
        boolean readOwnChanges(int maxCount) {
            clearChanges();
            for (int count = 0; count < maxCount && cursor.advanceTo(Kind.OWN); count++) {
                addChange();
            }
            return scales.getLength() > 0;
        }

        void writeOwnEntry(boolean isContinuation) {
            record.clear();
            if (!isContinuation) {
                ChainKeys.writeKey(record, booking.id(), ChainKeys.BOOKING_REVISION);
            }
            writeEntry(ownEpochDay, ownBooking, 0, ownBooking.length, isContinuation);
        }

        void writeSingleEntries(Kind kind) {
            for (cursor = runs.openCursor(ownEpochDay, 0); cursor.advanceTo(kind); ) {
                long actionPosition =
                        cursor.getActionPosition() == StagedChange.OWN_POSITION ? position : cursor.getActionPosition();
                writeAnnotation(
                        cursor.getEpochDay(), new EntryAnnotation(1, cursor.getUnitsEpochDay(), actionPosition));
                clearChanges();
                addChange();
                record.clear();
                writeEntry(
                        cursor.getEpochDay(),
                        cursor.getArray(),
                        cursor.getBookingOffset(),
                        cursor.getBookingLength(),
                        true);
            }
        }

        void writeAnnotation(int epochDay, EntryAnnotation annotation) {
            if (annotation.isRequiredOn(epochDay)) {
                record.clear();
                annotation.encode(RecordKind.CHAIN.writeTag(record));
                sink.addRecord(epochDay, 0, record);
            }
        }

        private void clearChanges() {
            changes.clear();
            scales.clear();
        }

        private void addChange() {
            changes.writeRaw(cursor.getArray(), cursor.getChangeOffset(), cursor.getChangeLength());
            scales.writeShort(cursor.getScales());
        }

        /** Completes {@link #record}, which holds the key. */
        private void writeEntry(int epochDay, byte[] command, int offset, int length, boolean isContinuation) {
            int keyLength = record.getLength();
            record.writeRaw(origin.getArray(), 0, origin.getLength()).writeRaw(command, offset, length);
            Result.ofApplied(position).encode(record);
            record.writeVarLong(scales.getLength() / Short.BYTES);
            record.writeRaw(changes.getArray(), 0, changes.getLength()).writeBoolean(isContinuation);
            if (scales.getLength() > 0) {
                ChangeDates.of(epochDay).encode(record);
                record.writeRaw(scales.getArray(), 0, scales.getLength());
            }
            sink.addRecord(epochDay, keyLength, record);
        }
    }
}
