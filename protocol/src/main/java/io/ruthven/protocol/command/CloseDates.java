package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.time.LocalDate;

/**
 * Closes the dates before {@code tradeDate}, which must have a pinned cut. The issuer states that a verified archive
 * with {@code archiveChecksum} holds their bookings up to {@code archivedPosition}. If one of them has a later
 * booking, the command is rejected, so a closed date is always completely archived.
 *
 * @param confirmed accepts closing more than one open date
 */
public record CloseDates(LocalDate tradeDate, long archivedPosition, String archiveChecksum, boolean confirmed)
        implements Command {

    public CloseDates {
        Fields.checkDate("trade_date", tradeDate);
        Fields.checkRange("archived_position", archivedPosition, 0, Long.MAX_VALUE);
        Fields.checkOptionalName("archive_checksum", archiveChecksum);
    }

    @Override
    public CommandType getType() {
        return CommandType.CLOSE_DATES;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        Fields.writeDate(writer, tradeDate);
        writer.writeVarLong(archivedPosition);
        writer.writeString(archiveChecksum);
        writer.writeBoolean(confirmed);
    }

    static CloseDates decodeBody(ByteReader reader) {
        return new CloseDates(Fields.readDate(reader), reader.readVarLong(), reader.readString(), reader.readBoolean());
    }
}
