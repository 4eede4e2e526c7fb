package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.UUID;

/**
 * Part 0 of a cut.
 *
 * @param timestampMicros the leader's time in the log entry of the cut command
 * @param previousEndOfDayPosition the position of the latest earlier end-of-day cut, or 0
 * @param marksVersion empty if the cut has no marks
 */
public record CutHeader(
        UUID clusterId,
        long position,
        long timestampMicros,
        long previousEndOfDayPosition,
        String marksVersion,
        Map<CutSection, Integer> entryCounts) {
    public static final int PART_INDEX = 0;

    public CutHeader {
        entryCounts = Collections.unmodifiableMap(new EnumMap<>(entryCounts));
    }

    public int getEntryCount(CutSection section) {
        return entryCounts.getOrDefault(section, 0);
    }

    public int countParts(CutSection section) {
        return section.countParts(getEntryCount(section));
    }

    public int getFirstPartIndex(CutSection section) {
        int index = PART_INDEX + 1;
        for (CutSection earlier : CutSection.values()) {
            index += earlier.compareTo(section) < 0 ? countParts(earlier) : 0;
        }
        return index;
    }

    /** Returns the number of parts, this header included. */
    public int getPartCount() {
        return getFirstPartIndex(CutSection.ROWS) + countParts(CutSection.ROWS);
    }

    public CutPart toPart() {
        ByteWriter writer =
                new ByteWriter().writeUuid(clusterId).writeLong(position).writeLong(timestampMicros);
        writer.writeLong(previousEndOfDayPosition).writeString(marksVersion);
        for (CutSection section : CutSection.values()) {
            writer.writeVarLong(getEntryCount(section));
        }
        return CutPart.of(writer.toByteArray());
    }

    public static CutHeader decode(CutPart part) {
        ByteReader reader = part.openReader();
        CutHeader header = new CutHeader(
                reader.readUuid(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readString(),
                readEntryCounts(reader));
        reader.requireEnd();
        CutManifest.checkPartCount(header.getPartCount());
        return header;
    }

    private static Map<CutSection, Integer> readEntryCounts(ByteReader reader) {
        Map<CutSection, Integer> entryCounts = new EnumMap<>(CutSection.class);
        for (CutSection section : CutSection.values()) {
            entryCounts.put(section, reader.readVarInt(Integer.MAX_VALUE));
        }
        return entryCounts;
    }
}
