package io.ruthven.rows.section;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.PieceSection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One part of an {@link IdSection}. Its hash is computed when a cut first needs it. Thread-safe. */
public final class EntryPart {
    /** The whole part, with its prefix. Each entry starts with its ID as a varint. */
    final byte[] bytes;

    final char[] entryLengths;
    final int firstId;
    final int lastId;
    private volatile @Nullable CutPart hashedPart;

    EntryPart(byte[] bytes, char[] entryLengths, int firstId, int lastId) {
        this.bytes = bytes;
        this.entryLengths = entryLengths;
        this.firstId = firstId;
        this.lastId = lastId;
    }

    /** Returns null before the first {@link #hashPart}. */
    public @Nullable CutPart findHashedPart() {
        return hashedPart;
    }

    public CutPart hashPart() {
        CutPart part = hashedPart;
        if (part == null) {
            part = CutPart.of(bytes);
            hashedPart = part;
        }
        return part;
    }

    /** Passes each entry to {@code consumer}, in one reused reader. */
    void forEachEntry(Consumer<ByteReader> consumer) {
        ByteReader reader = new ByteReader(bytes);
        int offset = PieceSection.PREFIX_BYTES;
        for (char length : entryLengths) {
            consumer.accept(reader.wrap(bytes, offset, length));
            offset += length;
        }
    }

    @Nullable
    ByteReader findEntry(int id) {
        ByteReader reader = new ByteReader(bytes);
        int offset = PieceSection.PREFIX_BYTES;
        for (char length : entryLengths) {
            if (reader.wrap(bytes, offset, length).readVarLong() == id) {
                return reader.wrap(bytes, offset, length);
            }
            offset += length;
        }
        return null;
    }
}
