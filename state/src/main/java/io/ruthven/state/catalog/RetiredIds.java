package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.IdBlock;
import io.ruthven.rows.collection.IdBitmap;
import io.ruthven.rows.collection.PackedMap;
import io.ruthven.rows.collection.PersistentMap;
import java.util.AbstractCollection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** The IDs of retired instruments, as blocks in ID order. Consecutive IDs take constant space. Immutable. */
final class RetiredIds extends AbstractCollection<IdBlock> {
    static final RetiredIds EMPTY =
            new RetiredIds(new PackedMap<>(IdBlock::encode, IdBlock::decode), new PersistentMap<>());
    private static final long ALL_BITS = -1;

    private final PackedMap<IdBlock> partialBlocks;
    private final PersistentMap<Integer, IdBlock> fullBlocks;

    private RetiredIds(PackedMap<IdBlock> partialBlocks, PersistentMap<Integer, IdBlock> fullBlocks) {
        this.partialBlocks = partialBlocks;
        this.fullBlocks = fullBlocks;
    }

    boolean containsId(int id) {
        IdBlock full = fullBlocks.getFloor(IdBlock.getIndexOf(id));
        return (full != null && full.containsId(id)) || getPartialBlock(id).containsId(id);
    }

    /** Requires an {@code id} that is not a member. */
    RetiredIds withId(int id) {
        IdBlock block = getPartialBlock(id).withId(id);
        int index = block.index();
        if (block.bits() != ALL_BITS) {
            return new RetiredIds(partialBlocks.put(index, block), fullBlocks);
        }
        IdBlock previous = fullBlocks.getFloor(index);
        IdBlock next = fullBlocks.get(index + 1);
        IdBlock merged = new IdBlock(
                previous != null && previous.lastIndex() == index - 1 ? previous.index() : index,
                next == null ? index : next.lastIndex(),
                ALL_BITS);
        return new RetiredIds(
                partialBlocks.remove(index), fullBlocks.remove(index + 1).put(merged.index(), merged));
    }

    @Override
    public Iterator<IdBlock> iterator() {
        return new MergingIterator<>(
                partialBlocks.values().iterator(),
                fullBlocks.values().iterator(),
                Comparator.comparingInt(IdBlock::index));
    }

    @Override
    public int size() {
        return partialBlocks.values().size() + fullBlocks.size();
    }

    void encode(ByteWriter writer) {
        partialBlocks.writeValues(writer);
        writer.writeList(fullBlocks.values(), IdBlock::encode);
    }

    static RetiredIds decode(ByteReader reader) {
        PackedMap<IdBlock> partialBlocks = EMPTY.partialBlocks.readValues(reader, IdBlock::index);
        PersistentMap<Integer, IdBlock> fullBlocks = EMPTY.fullBlocks;
        for (IdBlock block : reader.readList(IdBlock::decode)) {
            fullBlocks = fullBlocks.put(block.index(), block);
        }
        return new RetiredIds(partialBlocks, fullBlocks);
    }

    private IdBlock getPartialBlock(int id) {
        int index = IdBlock.getIndexOf(id);
        IdBlock block = partialBlocks.get(index);
        return block == null ? new IdBlock(index, index, 0) : block;
    }

    /** Writes what {@link #encode} would for the members of {@code ids}. */
    static void encodeBitmap(IdBitmap ids, ByteWriter writer) {
        List<IdBlock> partial = new ArrayList<>();
        Deque<IdBlock> full = new ArrayDeque<>();
        ids.visitWords((index, bits) -> {
            if (bits != ALL_BITS) {
                partial.add(new IdBlock(index, index, bits));
            } else {
                boolean isAdjacent = !full.isEmpty() && full.getLast().lastIndex() == index - 1;
                full.add(new IdBlock(isAdjacent ? full.removeLast().index() : index, index, ALL_BITS));
            }
        });
        writer.writeList(partial, IdBlock::encode).writeList(full, IdBlock::encode);
    }

    /** Adds the members of an encoded instance to {@code ids}. */
    static void decodeBitmap(ByteReader reader, IdBitmap ids) {
        for (IdBlock block : decode(reader)) {
            if (block.lastIndex() > IdBlock.getIndexOf(Integer.MAX_VALUE)) {
                throw new MalformedDataException(block + " exceeds the range of IDs");
            }
            IntStream.rangeClosed(block.index(), block.lastIndex()).forEach(index -> ids.addWord(index, block.bits()));
        }
    }
}
