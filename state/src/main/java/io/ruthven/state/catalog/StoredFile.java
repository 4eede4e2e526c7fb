package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A checkpoint or history segment in a {@link FileList}.
 *
 * @param startPosition the position before the first of a segment; 0 for a checkpoint
 * @param timestampMicros the log time of a checkpoint; 0 for a segment
 * @param isPinned whether the end-of-day cut at a checkpoint is retained
 * @param size in bytes; 0 until the host, which alone knows it and {@code checksum}, writes the list
 */
public record StoredFile(
        Kind kind,
        long position,
        long startPosition,
        long timestampMicros,
        boolean isPinned,
        long size,
        long checksum) {
    /** A list is sorted by kind and then by position. */
    public enum Kind {
        CHECKPOINT,
        SEGMENT
    }

    /** Returns the files of {@code table} from the given one to the end of the list. Reads the disk, lazily. */
    public static Stream<StoredFile> streamFrom(CatalogTable table, Kind kind, long position) {
        return table.streamFrom(createKey(kind, position)).map(StoredFile::decode);
    }

    public static Stream<StoredFile> streamAll(CatalogTable table) {
        return streamFrom(table, Kind.CHECKPOINT, 0);
    }

    /** Returns the first file of {@code kind} at or above {@code position}. */
    public static Optional<StoredFile> findCeiling(CatalogTable table, Kind kind, long position) {
        return streamFrom(table, kind, position).findFirst().filter(file -> file.kind == kind);
    }

    public StoredFile withContents(long newSize, long newChecksum) {
        return new StoredFile(kind, position, startPosition, timestampMicros, isPinned, newSize, newChecksum);
    }

    StoredFile withRetention(long newTimestampMicros, boolean isStillPinned) {
        return new StoredFile(kind, position, startPosition, newTimestampMicros, isStillPinned, size, checksum);
    }

    public CatalogEntry toCatalogEntry() {
        ByteWriter value = new ByteWriter()
                .writeVarLong(startPosition)
                .writeLong(timestampMicros)
                .writeBoolean(isPinned);
        return new CatalogEntry(
                createKey(kind, position),
                value.writeVarLong(size).writeLong(checksum).toByteArray());
    }

    static StoredFile decode(CatalogEntry entry) {
        ByteBuffer key = ByteBuffer.wrap(entry.key());
        ByteReader value = new ByteReader(entry.value());
        return new StoredFile(
                key.get() == 0 ? Kind.CHECKPOINT : Kind.SEGMENT,
                key.getLong(),
                value.readVarLong(),
                value.readLong(),
                value.readBoolean(),
                value.readVarLong(),
                value.readLong());
    }

    private static byte[] createKey(Kind kind, long position) {
        return ByteBuffer.allocate(1 + Long.BYTES)
                .put((byte) (kind == Kind.CHECKPOINT ? 0 : 1))
                .putLong(position)
                .array();
    }
}
