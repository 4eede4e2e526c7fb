package io.ruthven.client.changes;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.history.RowChange;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/** The changes of a large event, in about 16 bytes each instead of over 100. Each access decodes one. It can only grow. */
final class PackedChanges extends AbstractList<RowChange> implements RandomAccess {
    /** An event with fewer changes keeps them as objects. */
    static final int MIN_CHANGE_COUNT = 4096;

    private static final int CHANGES_PER_BLOCK = 1024;

    @SuppressWarnings("ArrayRecordComponent")
    private record Block(byte[] bytes, int[] offsets) {}

    private final List<Block> fullBlocks = new ArrayList<>();
    private final ByteWriter lastBytes = new ByteWriter();
    private int[] lastOffsets = new int[CHANGES_PER_BLOCK];
    private int changeCount;

    PackedChanges(List<RowChange> firstChanges) {
        firstChanges.forEach(this::add);
    }

    @Override
    public boolean add(RowChange change) {
        lastOffsets[changeCount++ % CHANGES_PER_BLOCK] = lastBytes.getLength();
        change.encode(lastBytes);
        if (changeCount % CHANGES_PER_BLOCK == 0) {
            fullBlocks.add(new Block(lastBytes.toByteArray(), lastOffsets));
            lastOffsets = new int[CHANGES_PER_BLOCK];
            lastBytes.clear();
        }
        return true;
    }

    @Override
    public RowChange get(int index) {
        int blockIndex = Objects.checkIndex(index, changeCount) / CHANGES_PER_BLOCK;
        Block block = blockIndex < fullBlocks.size()
                ? fullBlocks.get(blockIndex)
                : new Block(lastBytes.getArray(), lastOffsets);
        int offset = block.offsets[index % CHANGES_PER_BLOCK];
        return RowChange.decode(new ByteReader(block.bytes, offset, block.bytes.length - offset));
    }

    @Override
    public int size() {
        return changeCount;
    }
}
