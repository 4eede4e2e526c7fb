package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.time.LocalDate;
import java.util.List;

/**
 * The small parts of the replicated state at {@code position}.
 *
 * @param firstOpenDate the closure watermark; 1970-01-01 until a date is closed
 * @param sources ordered by trade date, then source
 * @param retentionSeconds 0 if cuts are kept indefinitely
 * @param marksVersions names of the loaded versions, the latest last
 * @param endOfDayCuts the latest revision of each pinned trade date, in date order, released ones included
 */
public record LedgerSummary(
        long position,
        LocalDate firstOpenDate,
        List<SourceStatistics> sources,
        int pendingAmendmentCount,
        long retentionSeconds,
        List<String> marksVersions,
        List<CutInfo> endOfDayCuts) {
    public void encode(ByteWriter writer) {
        Fields.writeDate(writer.writeVarLong(position), firstOpenDate);
        writer.writeList(sources, SourceStatistics::encode).writeVarLong(pendingAmendmentCount);
        writer.writeVarLong(retentionSeconds).writeList(marksVersions, (name, output) -> output.writeString(name));
        writer.writeList(endOfDayCuts, CutInfo::encode);
    }

    public static LedgerSummary decode(ByteReader reader) {
        return new LedgerSummary(
                reader.readVarLong(),
                Fields.readDate(reader),
                reader.readList(SourceStatistics::decode),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readVarLong(),
                reader.readList(ByteReader::readString),
                reader.readList(CutInfo::decode));
    }
}
