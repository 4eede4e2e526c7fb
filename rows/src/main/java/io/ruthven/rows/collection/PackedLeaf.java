package io.ruthven.rows.collection;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** The entries of a {@link PackedMap} from {@code minKey} up to that of the next leaf. Immutable. */
final class PackedLeaf<V> {
    private final int minKey;
    private final int[] keys;

    /** The value of {@code keys[i]} is in {@link #bytes} from {@code offsets[i]} to {@code offsets[i + 1]}. */
    private final int[] offsets;

    private final byte[] bytes;
    private final AtomicReferenceArray<V> cachedValues;

    private PackedLeaf(int minKey, int[] keys, int[] offsets, byte[] bytes) {
        this.minKey = minKey;
        this.keys = keys;
        this.offsets = offsets;
        this.bytes = bytes;
        cachedValues = new AtomicReferenceArray<>(keys.length);
    }

    static <V> PackedLeaf<V> createEmpty() {
        return new PackedLeaf<>(Integer.MIN_VALUE, new int[0], new int[1], new byte[0]);
    }

    /** Reads {@code size} values in key order. {@code valueSkipper} moves {@code reader} past one and returns its key. */
    static <V> PackedLeaf<V> readValues(ByteReader reader, int size, boolean isFirstLeaf, IntSupplier valueSkipper) {
        int[] keys = new int[size];
        int[] offsets = new int[size + 1];
        int start = reader.getOffset();
        for (int index = 0; index < size; index++) {
            keys[index] = valueSkipper.getAsInt();
            offsets[index + 1] = reader.getOffset() - start;
        }
        byte[] bytes = Arrays.copyOfRange(reader.getArray(), start, reader.getOffset());
        return new PackedLeaf<>(isFirstLeaf ? Integer.MIN_VALUE : keys[0], keys, offsets, bytes);
    }

    int getMinKey() {
        return minKey;
    }

    int size() {
        return keys.length;
    }

    /** Returns the index of {@code key}, or the complement of its insertion index. */
    int searchKey(int key) {
        return Arrays.binarySearch(keys, key);
    }

    V decodeValue(int index, Function<ByteReader, V> decoder) {
        return decoder.apply(openValue(index));
    }

    int getKey(int index) {
        return keys[index];
    }

    ByteReader openValue(int index) {
        return new ByteReader(bytes, offsets[index], offsets[index + 1] - offsets[index]);
    }

    boolean hasSameValue(int index, PackedLeaf<?> other, int otherIndex) {
        return Arrays.equals(
                bytes,
                offsets[index],
                offsets[index + 1],
                other.bytes,
                other.offsets[otherIndex],
                other.offsets[otherIndex + 1]);
    }

    V getCachedValue(int index, Function<ByteReader, V> decoder) {
        V value = cachedValues.get(index);
        if (value == null) {
            value = decodeValue(index, decoder);
            cachedValues.set(index, value);
        }
        return value;
    }

    void writeValues(ByteWriter writer) {
        writer.writeImmutable(bytes);
    }

    /** Returns this leaf itself if it already has the entry. */
    PackedLeaf<V> putEntry(int key, byte[] value) {
        int index = searchKey(key);
        if (index < 0) {
            return replaceValue(
                    insertElement(keys, ~index, key), insertElement(offsets, ~index, offsets[~index]), ~index, value);
        }
        boolean isUnchanged = Arrays.equals(bytes, offsets[index], offsets[index + 1], value, 0, value.length);
        return isUnchanged ? this : replaceValue(keys, offsets.clone(), index, value);
    }

    PackedLeaf<V> removeEntry(int index) {
        PackedLeaf<V> emptied = replaceValue(keys, offsets.clone(), index, new byte[0]);
        return new PackedLeaf<>(
                minKey, removeElement(keys, index), removeElement(emptied.offsets, index), emptied.bytes);
    }

    List<PackedLeaf<V>> splitInHalf() {
        int middle = size() / 2;
        return List.of(copyRange(minKey, 0, middle), copyRange(keys[middle], middle, size()));
    }

    /** {@code newOffsets} refers to this leaf's bytes on entry, and is adjusted to those of the result. */
    private PackedLeaf<V> replaceValue(int[] newKeys, int[] newOffsets, int index, byte[] value) {
        int start = newOffsets[index];
        int end = newOffsets[index + 1];
        int growth = value.length - (end - start);
        byte[] newBytes = Arrays.copyOf(bytes, bytes.length + growth);
        System.arraycopy(value, 0, newBytes, start, value.length);
        System.arraycopy(bytes, end, newBytes, end + growth, bytes.length - end);
        for (int later = index + 1; later < newOffsets.length; later++) {
            newOffsets[later] += growth;
        }
        return new PackedLeaf<>(minKey, newKeys, newOffsets, newBytes);
    }

    PackedLeaf<V> copyRange(int newMinKey, int fromIndex, int toIndex) {
        int[] newOffsets = new int[toIndex - fromIndex + 1];
        Arrays.setAll(newOffsets, index -> offsets[fromIndex + index] - offsets[fromIndex]);
        return new PackedLeaf<>(
                newMinKey,
                Arrays.copyOfRange(keys, fromIndex, toIndex),
                newOffsets,
                Arrays.copyOfRange(bytes, offsets[fromIndex], offsets[toIndex]));
    }

    private static int[] insertElement(int[] array, int index, int element) {
        int[] result = Arrays.copyOf(array, array.length + 1);
        System.arraycopy(array, index, result, index + 1, array.length - index);
        result[index] = element;
        return result;
    }

    private static int[] removeElement(int[] array, int index) {
        int[] result = Arrays.copyOf(array, array.length - 1);
        System.arraycopy(array, index + 1, result, index, result.length - index);
        return result;
    }
}
