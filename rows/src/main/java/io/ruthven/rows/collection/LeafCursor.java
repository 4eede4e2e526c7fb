package io.ruthven.rows.collection;

import io.ruthven.protocol.ByteReader;
import java.util.ArrayDeque;
import java.util.Queue;

/** Iterates over the entries of leaves that were added in key order. */
final class LeafCursor {
    static final long END_KEY = Long.MAX_VALUE;

    private final Queue<PackedLeaf<?>> leaves = new ArrayDeque<>();
    private int index;

    void addLeaf(PackedLeaf<?> leaf) {
        if (leaf.size() > 0) {
            leaves.add(leaf);
        }
    }

    /** Returns the key of the next entry, or {@link #END_KEY}. */
    long getKey() {
        return leaves.isEmpty() ? END_KEY : leaves.element().getKey(index);
    }

    ByteReader openValue() {
        return leaves.element().openValue(index);
    }

    boolean hasSameValue(LeafCursor other) {
        return leaves.element().hasSameValue(index, other.leaves.element(), other.index);
    }

    /** Advances if the next entry has {@code key}. */
    void skipKey(long key) {
        if (getKey() == key && ++index == leaves.element().size()) {
            leaves.remove();
            index = 0;
        }
    }
}
