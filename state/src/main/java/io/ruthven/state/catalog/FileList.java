package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.rows.collection.PersistentMap;
import io.ruthven.state.catalog.StoredFile.Kind;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * The retained files of archived dates, which checkpoints have moved out of memory. Immutable. A checkpoint applies the
 * pending changes, so it encodes neither {@code unpinnedPositions} nor {@code maxTimestampMicros}.
 *
 * @param deletionPosition the deletion that {@code table} reflects
 * @param nextExpiryMicros the time of the first checkpoint above {@code deletionPosition}, or {@link #NO_TIME}, so that
 *     polling for an expiry needs no read
 */
record FileList(
        StoredCatalog table,
        long deletionPosition,
        long nextExpiryMicros,
        PersistentMap<Long, Long> unpinnedPositions,
        long maxTimestampMicros) {
    private static final long NO_TIME = Long.MAX_VALUE;

    FileList() {
        this(new StoredCatalog(), 0, NO_TIME);
    }

    private FileList(StoredCatalog table, long deletionPosition, long nextExpiryMicros) {
        this(table, deletionPosition, nextExpiryMicros, new PersistentMap<>(), NO_TIME);
    }

    FileList withTable(StoredCatalog view) {
        return new FileList(view, deletionPosition, nextExpiryMicros, unpinnedPositions, maxTimestampMicros);
    }

    FileList withoutPin(long position) {
        return new FileList(
                table,
                deletionPosition,
                nextExpiryMicros,
                unpinnedPositions.put(position, position),
                maxTimestampMicros);
    }

    FileList withMaxTimestamp(long nowMicros) {
        return new FileList(
                table, deletionPosition, nextExpiryMicros, unpinnedPositions, Math.min(maxTimestampMicros, nowMicros));
    }

    /** Does no I/O. */
    boolean hasExpiredCheckpoint(LongPredicate isExpired) {
        return nextExpiryMicros != NO_TIME && isExpired.test(Math.min(nextExpiryMicros, maxTimestampMicros));
    }

    /** Bisects for the last checkpoint in the inclusive range whose time meets the monotonic {@code condition}, or 0. */
    long findLastCheckpoint(long minPosition, long maxPosition, LongPredicate condition) {
        long lastPosition = 0;
        long lowPosition = minPosition;
        long highPosition = maxPosition;
        while (lowPosition <= highPosition) {
            long middlePosition = (lowPosition + highPosition) >>> 1;
            StoredFile next = StoredFile.findCeiling(table, Kind.CHECKPOINT, middlePosition)
                    .map(this::applyChanges)
                    .orElse(null);
            if (next != null && next.position() <= highPosition && condition.test(next.timestampMicros())) {
                lastPosition = next.position();
                lowPosition = lastPosition + 1;
            } else {
                highPosition = middlePosition - 1;
            }
        }
        return lastPosition;
    }

    /** Returns the list of the checkpoint at {@code position}. It has a new table only if the files have changed. */
    FileList update(long position, List<StoredFile> addedFiles, long newDeletionPosition) {
        boolean hasChanges =
                newDeletionPosition > deletionPosition || unpinnedPositions.size() > 0 || maxTimestampMicros != NO_TIME;
        if (addedFiles.isEmpty() && (!hasChanges || table.getPosition() == 0)) {
            return new FileList(table, newDeletionPosition, nextExpiryMicros);
        }
        CatalogTable survivors = firstKey -> table.streamFrom(firstKey)
                .map(StoredFile::decode)
                .map(this::applyChanges)
                .filter(file -> isRetained(file, newDeletionPosition))
                .map(StoredFile::toCatalogEntry)
                .iterator();
        StoredCatalog updated = StoredCatalog.createOverlay(
                position, 0, addedFiles.stream().map(StoredFile::toCatalogEntry), survivors);
        long expiryMicros = findNextExpiry(newDeletionPosition)
                .or(() -> addedFiles.stream()
                        .filter(file -> file.kind() == Kind.CHECKPOINT && file.position() > newDeletionPosition)
                        .map(StoredFile::timestampMicros)
                        .findFirst())
                .orElse(NO_TIME);
        return new FileList(updated, newDeletionPosition, expiryMicros);
    }

    void encode(ByteWriter writer) {
        table.encode(writer);
        writer.writeVarLong(deletionPosition).writeLong(nextExpiryMicros);
    }

    static FileList decode(ByteReader reader) {
        return new FileList(StoredCatalog.decode(reader), reader.readVarLong(), reader.readLong());
    }

    private Optional<Long> findNextExpiry(long newDeletionPosition) {
        Optional<Long> timestamp = newDeletionPosition == deletionPosition
                ? Optional.of(nextExpiryMicros).filter(micros -> micros != NO_TIME)
                : StoredFile.findCeiling(table, Kind.CHECKPOINT, newDeletionPosition + 1)
                        .map(StoredFile::timestampMicros);
        return timestamp.map(micros -> Math.min(micros, maxTimestampMicros));
    }

    private StoredFile applyChanges(StoredFile file) {
        return file.withRetention(
                Math.min(file.timestampMicros(), maxTimestampMicros),
                file.isPinned() && unpinnedPositions.get(file.position()) == null);
    }

    private static boolean isRetained(StoredFile file, long deletionPosition) {
        return switch (file.kind()) {
            case CHECKPOINT -> file.isPinned() || file.position() >= deletionPosition;
            case SEGMENT -> file.position() > deletionPosition;
        };
    }
}
