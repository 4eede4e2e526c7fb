package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The first part of a cut.
 *
 * @param timestampMicros the leader's time in the log entry of the cut command
 * @param previousEndOfDayPosition the position of the latest earlier end-of-day cut, or 0
 * @param marksVersion empty if the cut has no marks
 * @param entryCounts not stored in format 2, where a {@link Cut} counts the entries of the slices that it holds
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
        entryCounts = Collections.unmodifiableMap(new TreeMap<>(entryCounts));
    }

    /** Creates a header for {@link #toPiecePart}. */
    public CutHeader(
            UUID clusterId, long position, long timestampMicros, long previousEndOfDayPosition, String marksVersion) {
        this(clusterId, position, timestampMicros, previousEndOfDayPosition, marksVersion, Map.of());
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

    /** Returns the first part of the header piece of format 2. */
    public CutPart toPiecePart() {
        ByteWriter writer = new ByteWriter();
        PieceSection.HEADER.writePrefix(writer, 1);
        return CutPart.of(writeFields(writer).toByteArray());
    }

    ByteWriter writeFields(ByteWriter writer) {
        writer.writeUuid(clusterId).writeLong(position).writeLong(timestampMicros);
        return writer.writeLong(previousEndOfDayPosition).writeString(marksVersion);
    }

    /** Returns part 0 of format 1. */
    public CutPart toPart() {
        ByteWriter writer = writeFields(new ByteWriter());
        for (CutSection section : CutSection.values()) {
            writer.writeVarLong(getEntryCount(section));
        }
        return CutPart.of(writer.toByteArray());
    }

    public static CutHeader decode(CutPart part) {
        ByteReader reader = part.openReader();
        CutHeader header = decodeFields(reader).withEntryCounts(readEntryCounts(reader));
        reader.requireEnd();
        CutManifest.checkPartCount(header.getPartCount());
        return header;
    }

    /** Decodes the entry of {@link PieceSection#HEADER}. */
    public static CutHeader decodeFields(ByteReader reader) {
        return new CutHeader(
                reader.readUuid(), reader.readLong(), reader.readLong(), reader.readLong(), reader.readString());
    }

    public CutHeader withEntryCounts(Map<CutSection, Integer> counts) {
        return new CutHeader(clusterId, position, timestampMicros, previousEndOfDayPosition, marksVersion, counts);
    }

    private static Map<CutSection, Integer> readEntryCounts(ByteReader reader) {
        Map<CutSection, Integer> entryCounts = new EnumMap<>(CutSection.class);
        for (CutSection section : CutSection.values()) {
            entryCounts.put(section, reader.readVarInt(Integer.MAX_VALUE));
        }
        return entryCounts;
    }
}
