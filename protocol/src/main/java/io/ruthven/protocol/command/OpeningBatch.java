package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.nio.charset.StandardCharsets;

/**
 * Opens several rows under one identity, all or none, each by the rules of an {@link OpeningPosition}. It is reversed
 * only as a whole. Control totals and readers of the history see one opening position per row.
 */
public record OpeningBatch(FillId id, OpeningRows rows, String reason) implements OpeningBooking {
    /** The limit on the rows and the reason together, which keeps a batch within one history record. */
    private static final int MAX_PAYLOAD_BYTES = 2700;

    public OpeningBatch {
        Fields.checkBackOfficeSource(id);
        Fields.checkReason(reason);
        Fields.checkRange("byte count of rows", rows.getByteCount(), 1, getMaxRowBytes(reason));
    }

    /** Returns the limit on {@link OpeningRows#getByteCount} in a batch with {@code reason}. */
    public static int getMaxRowBytes(String reason) {
        return MAX_PAYLOAD_BYTES - reason.getBytes(StandardCharsets.UTF_8).length;
    }

    /** Returns the current {@code row} under this batch's identity and reason. */
    public OpeningPosition toOpening(OpeningRows.Cursor row) {
        return new OpeningPosition(
                id, row.getAccountId(), row.getInstrumentId(), row.getQuantity(), row.getCash(), reason);
    }

    @Override
    public void accept(Visitor visitor) {
        visitor.visitOpeningBatch(this);
    }

    @Override
    public CommandType getType() {
        return CommandType.OPENING_BATCH;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        id.encode(writer);
        rows.encode(writer);
        writer.writeString(reason);
    }

    static OpeningBatch decodeBody(ByteReader reader) {
        return new OpeningBatch(FillId.decode(reader), OpeningRows.decode(reader), reader.readString());
    }
}
