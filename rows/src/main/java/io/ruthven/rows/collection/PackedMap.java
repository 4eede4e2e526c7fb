package io.ruthven.rows.collection;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sorted map that holds its values encoded, many per array. As objects, a million instruments take several
 * times the memory, and the collection that copies them outlasts the election timeout. Thread-safe.
 */
public final class PackedMap<V> {
    private static final int MAX_LEAF_SIZE = 32;

    /** Receives the differences between two maps. */
    @FunctionalInterface
    public interface ChangeVisitor {
        /** {@code value} covers exactly the new encoding, and is null if the key was removed. */
        void visitChange(int key, @Nullable ByteReader value);
    }

    private final BiConsumer<V, ByteWriter> encoder;
    private final Function<ByteReader, V> decoder;
    private final PersistentMap<Integer, PackedLeaf<V>> leavesByMinKey;
    private final int size;
    private final List<V> values = new Values();

    public PackedMap(BiConsumer<V, ByteWriter> encoder, Function<ByteReader, V> decoder) {
        this(encoder, decoder, putLeaf(new PersistentMap<>(), PackedLeaf.createEmpty()), 0);
    }

    private PackedMap(
            BiConsumer<V, ByteWriter> encoder,
            Function<ByteReader, V> decoder,
            PersistentMap<Integer, PackedLeaf<V>> leavesByMinKey,
            int size) {
        this.encoder = encoder;
        this.decoder = decoder;
        this.leavesByMinKey = leavesByMinKey;
        this.size = size;
    }

    public boolean containsKey(int key) {
        return getLeaf(key).searchKey(key) >= 0;
    }

    /** Returns the value of {@code key}, and keeps it decoded for later calls. */
    public @Nullable V get(int key) {
        PackedLeaf<V> leaf = getLeaf(key);
        int index = leaf.searchKey(key);
        return index < 0 ? null : leaf.getCachedValue(index, decoder);
    }

    /** Returns a reader of exactly the encoded value of {@code key}, without decoding it. */
    public @Nullable ByteReader findEncoding(int key) {
        PackedLeaf<V> leaf = getLeaf(key);
        int index = leaf.searchKey(key);
        return index < 0 ? null : leaf.openValue(index);
    }

    /** Returns this map itself if {@code key} already has a value with the same encoding. */
    public PackedMap<V> put(int key, V value) {
        ByteWriter writer = new ByteWriter();
        encoder.accept(value, writer);
        PackedLeaf<V> leaf = getLeaf(key);
        PackedLeaf<V> updated = leaf.putEntry(key, writer.toByteArray());
        if (updated == leaf) {
            return this;
        }
        PersistentMap<Integer, PackedLeaf<V>> leaves = leavesByMinKey;
        for (PackedLeaf<V> part : updated.size() > MAX_LEAF_SIZE ? updated.splitInHalf() : List.of(updated)) {
            leaves = putLeaf(leaves, part);
        }
        return new PackedMap<>(encoder, decoder, leaves, size + updated.size() - leaf.size());
    }

    /** Returns this map itself if {@code key} is absent. An emptied leaf passes its range of keys to a neighbor. */
    public PackedMap<V> remove(int key) {
        PackedLeaf<V> leaf = getLeaf(key);
        int index = leaf.searchKey(key);
        if (index < 0) {
            return this;
        }
        if (leaf.size() > 1 || size == 1) {
            return new PackedMap<>(encoder, decoder, putLeaf(leavesByMinKey, leaf.removeEntry(index)), size - 1);
        }
        PersistentMap<Integer, PackedLeaf<V>> leaves = leavesByMinKey.remove(leaf.getMinKey());
        if (leaf.getMinKey() == Integer.MIN_VALUE) {
            PackedLeaf<V> next = leaves.values().iterator().next();
            leaves = putLeaf(leaves.remove(next.getMinKey()), next.copyRange(Integer.MIN_VALUE, 0, next.size()));
        }
        return new PackedMap<>(encoder, decoder, leaves, size - 1);
    }

    /** Returns the values in key order, as the same object on every call. Each access decodes a value anew. */
    public List<V> values() {
        return values;
    }

    /** Returns the keys in ascending order, without decoding a value. */
    public int[] copyKeys() {
        int[] keys = new int[size];
        int keyCount = 0;
        for (PackedLeaf<V> leaf : leavesByMinKey.values()) {
            for (int index = 0; index < leaf.size(); index++) {
                keys[keyCount++] = leaf.getKey(index);
            }
        }
        return keys;
    }

    /** Returns a map of {@code sortedValues}: in constant time if they are the {@link #values} of a map with this encoding. */
    public PackedMap<V> withOnlyValues(Collection<V> sortedValues, ToIntFunction<V> keyFunction) {
        if (sortedValues instanceof PackedMap<V>.Values view) {
            return view.getMap();
        }
        byte[] encoded = new ByteWriter().writeList(sortedValues, encoder).toByteArray();
        return new PackedMap<>(encoder, decoder).readValues(new ByteReader(encoded), keyFunction);
    }

    /** Visits in key order the entries that differ from those of {@code older}. It reads no leaf that the two share. */
    public void visitChanges(PackedMap<V> older, ChangeVisitor visitor) {
        LeafCursor removed = new LeafCursor();
        LeafCursor added = new LeafCursor();
        leavesByMinKey.visitUnsharedValues(older.leavesByMinKey, removed::addLeaf, added::addLeaf);
        for (long key = Math.min(removed.getKey(), added.getKey());
                key != LeafCursor.END_KEY;
                key = Math.min(removed.getKey(), added.getKey())) {
            if (added.getKey() != key) {
                visitor.visitChange((int) key, null);
            } else if (removed.getKey() != key || !added.hasSameValue(removed)) {
                visitor.visitChange((int) key, added.openValue());
            }
            removed.skipKey(key);
            added.skipKey(key);
        }
    }

    /** Writes the same bytes as {@link ByteWriter#writeList} does for {@link #values}, without decoding them. */
    public void writeValues(ByteWriter writer) {
        writer.writeVarLong(size);
        leavesByMinKey.values().forEach(leaf -> leaf.writeValues(writer));
    }

    /** Returns the map that {@link #writeValues} wrote, in linear time. This map must be empty. */
    public PackedMap<V> readValues(ByteReader reader, ToIntFunction<V> keyFunction) {
        int valueCount = reader.readVarInt(reader.getRemaining());
        PersistentMap<Integer, PackedLeaf<V>> leaves = leavesByMinKey;
        for (int index = 0; index < valueCount; index += MAX_LEAF_SIZE) {
            int leafSize = Math.min(MAX_LEAF_SIZE, valueCount - index);
            leaves = putLeaf(
                    leaves,
                    PackedLeaf.readValues(
                            reader, leafSize, index == 0, () -> keyFunction.applyAsInt(decoder.apply(reader))));
        }
        return new PackedMap<>(encoder, decoder, leaves, valueCount);
    }

    private PackedLeaf<V> getLeaf(int key) {
        return Objects.requireNonNull(leavesByMinKey.getFloor(key));
    }

    private static <V> PersistentMap<Integer, PackedLeaf<V>> putLeaf(
            PersistentMap<Integer, PackedLeaf<V>> leaves, PackedLeaf<V> leaf) {
        return leaves.put(leaf.getMinKey(), leaf);
    }

    private final class Values extends AbstractList<V> implements RandomAccess {
        /** Built at the first access, because most versions of the map are never listed. */
        private volatile @Nullable LeafDirectory directory;

        PackedMap<V> getMap() {
            return PackedMap.this;
        }

        @Override
        public int size() {
            return size;
        }

        @Override
        public V get(int index) {
            Objects.checkIndex(index, size);
            LeafDirectory current = directory;
            if (current == null) {
                current = new LeafDirectory();
                directory = current;
            }
            return current.decodeValue(index);
        }
    }

    /** Finds a value by its index in key order. */
    private final class LeafDirectory {
        private final List<PackedLeaf<V>> leaves = List.copyOf(leavesByMinKey.values());
        private final int[] firstIndexes = new int[leaves.size()];

        LeafDirectory() {
            for (int leafIndex = 1; leafIndex < firstIndexes.length; leafIndex++) {
                firstIndexes[leafIndex] =
                        firstIndexes[leafIndex - 1] + leaves.get(leafIndex - 1).size();
            }
        }

        V decodeValue(int index) {
            int searchResult = Arrays.binarySearch(firstIndexes, index);
            int leafIndex = searchResult >= 0 ? searchResult : ~searchResult - 1;
            return leaves.get(leafIndex).decodeValue(index - firstIndexes[leafIndex], decoder);
        }
    }
}
