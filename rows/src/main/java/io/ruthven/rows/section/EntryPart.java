package io.ruthven.rows.section;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.PieceSection;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One part of an {@link IdSection}. Its hash is computed when a cut first needs it. Thread-safe. */
public final class EntryPart {
    private static final int SAMPLE_INTERVAL = 16;

    /** The whole part, with its prefix. Each entry starts with its ID as a varint. */
    final byte[] bytes;

    final char[] entryLengths;
    final int firstId;
    final int lastId;

    /** The offset of every {@link #SAMPLE_INTERVAL}th entry. */
    private final int[] sampledOffsets;

    private volatile @Nullable CutPart hashedPart;
    private volatile @Nullable PartIndex partIndex;

    EntryPart(byte[] bytes, char[] entryLengths, int firstId, int lastId) {
        this.bytes = bytes;
        this.entryLengths = entryLengths;
        this.firstId = firstId;
        this.lastId = lastId;
        sampledOffsets = new int[(entryLengths.length + SAMPLE_INTERVAL - 1) / SAMPLE_INTERVAL];
        for (int index = 0, offset = PieceSection.PREFIX_BYTES; index < entryLengths.length; index++) {
            if (index % SAMPLE_INTERVAL == 0) {
                sampledOffsets[index / SAMPLE_INTERVAL] = offset;
            }
            offset += entryLengths[index];
        }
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
    public void forEachEntry(Consumer<ByteReader> consumer) {
        ByteReader reader = new ByteReader(bytes);
        int offset = PieceSection.PREFIX_BYTES;
        for (char length : entryLengths) {
            consumer.accept(reader.wrap(bytes, offset, length));
            offset += length;
        }
    }

    @Nullable
    ByteReader findEntry(int id) {
        int index = searchId(id);
        return index < 0 ? null : openEntry(index);
    }

    /** Returns the index of the entry with {@code id}, or -1. */
    int searchId(int id) {
        ByteReader reader = new ByteReader(bytes);
        int low = 0;
        for (int high = sampledOffsets.length - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (readId(reader, sampledOffsets[middle]) <= id) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        int offset = sampledOffsets[low];
        for (int index = low * SAMPLE_INTERVAL; index < entryLengths.length; offset += entryLengths[index++]) {
            long entryId = readId(reader, offset);
            if (entryId >= id) {
                return entryId == id ? index : -1;
            }
        }
        return -1;
    }

    /** Returns the index of the first entry from {@code fromIndex} that {@code filter} accepts, or the entry count. */
    int findIndex(int fromIndex, Predicate<ByteReader> filter) {
        ByteReader reader = new ByteReader(bytes);
        int index = fromIndex;
        if (index < entryLengths.length) {
            for (int offset = locateEntry(index);
                    index < entryLengths.length && !filter.test(reader.wrap(bytes, offset, entryLengths[index])); ) {
                offset += entryLengths[index++];
            }
        }
        return index;
    }

    ByteReader openEntry(int index) {
        return new ByteReader(bytes, locateEntry(index), entryLengths[index]);
    }

    /** Requires a part of accounts or instruments. */
    PartIndex getIndex() {
        PartIndex current = partIndex;
        if (current == null) {
            current = new PartIndex(this);
            partIndex = current;
        }
        return current;
    }

    private int locateEntry(int index) {
        int offset = sampledOffsets[index / SAMPLE_INTERVAL];
        for (int earlier = index - index % SAMPLE_INTERVAL; earlier < index; earlier++) {
            offset += entryLengths[earlier];
        }
        return offset;
    }

    private long readId(ByteReader reader, int offset) {
        return reader.wrap(bytes, offset, bytes.length - offset).readVarLong();
    }
}
