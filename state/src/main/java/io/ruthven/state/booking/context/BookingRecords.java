package io.ruthven.state.booking.context;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.OpeningBatch;
import io.ruthven.protocol.history.ChangeDates;
import io.ruthven.protocol.history.EncodedChanges;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RecordKind;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.state.history.ChainKeys;
import io.ruthven.state.prepare.AmendmentEffects;
import io.ruthven.state.prepare.EncodedBooking;
import java.util.function.Consumer;

/** The parts of history records that depend on no log position, time or principal, so that any thread may encode them. */
public final class BookingRecords {
    private BookingRecords() {}

    /** Encodes the self-contained records of a fill's first amendment. Overwrites {@code buffer}. */
    public static AmendmentEffects.Records encodeFirstAmendment(
            ByteWriter buffer,
            Amendment amendment,
            ChainLink link,
            Consumer<ByteWriter> stateEncoder,
            EncodedChanges changes) {
        buffer.clear();
        int linkKeyLength = writeChainRecord(buffer, amendment.id(), ChainKeys.LINK_REVISION, link::encode);
        int revisionOffset = buffer.getLength();
        int revisionKeyLength = writeChainRecord(buffer, link.rootId(), ChainKeys.FIRST_REVISION, stateEncoder);
        // The link's key is the identity and one byte.
        EncodedBooking booking = appendBooking(
                buffer, linkKeyLength - 1, amendment, changes, amendment.id().getEpochDay());
        return new AmendmentEffects.Records(booking, linkKeyLength, revisionOffset, revisionKeyLength);
    }

    /** Encodes the self-contained record of a booking whose changes give their rows {@code rowDate}. Overwrites {@code buffer}. */
    public static EncodedBooking encodeBooking(
            ByteWriter buffer, Booking booking, EncodedChanges changes, int rowDate) {
        buffer.clear();
        booking.id().encode(buffer);
        return appendBooking(buffer, buffer.getLength(), booking, changes, rowDate);
    }

    private static EncodedBooking appendBooking(
            ByteWriter buffer, int idLength, Booking booking, EncodedChanges changes, int rowDate) {
        int commandOffset = buffer.getLength();
        toRecordedCommand(booking).encode(buffer);
        int tailOffset = buffer.getLength();
        writeBookingTail(buffer, booking, changes);
        writeDatesAndScales(buffer, changes, 0, ChangeDates.of(rowDate));
        return new EncodedBooking(buffer.toByteArray(), idLength, commandOffset, tailOffset);
    }

    /** Appends the key and the value of chain state, and returns the length of the key. */
    static int writeChainRecord(ByteWriter record, FillId id, int revision, Consumer<ByteWriter> encoder) {
        int start = record.getLength();
        int keyLength = ChainKeys.writeKey(record, id, revision).getLength() - start;
        encoder.accept(RecordKind.CHAIN.writeTag(record));
        return keyLength;
    }

    /** Omits a cancel's quantity, which readers of release 0.2.0 cannot decode, and all but the first row of an opening batch. */
    public static Command toRecordedCommand(Command command) {
        if (command instanceof OpeningBatch batch) {
            return batch.toOpening(batch.rows().readFirstRow());
        }
        return command instanceof Cancel cancel ? cancel.downgradeTo(2) : command;
    }

    /** Writes what follows the result in a booking's own record, up to the dates and scales. */
    static void writeBookingTail(ByteWriter record, Booking booking, EncodedChanges changes) {
        HistoryEntry.writeTail(record, changes, 0, false);
        if (booking instanceof Cancel cancel && cancel.quantity().signum() != 0) {
            Decimals.writeDecimal(record, cancel.quantity());
        }
    }

    /** Only for a self-contained history. */
    static void writeDatesAndScales(ByteWriter record, EncodedChanges changes, int chunkIndex, ChangeDates dates) {
        if (changes.getChunkCount() > 0) {
            dates.encode(record);
            changes.writeScales(chunkIndex, record);
        }
    }
}
