package io.ruthven.rows.collection;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A set of non-negative IDs, in 1.3 bits each if they are consecutive and at most 80 bytes otherwise, plus 8 KB
 * for each 2^20 IDs that include one. A copy takes constant time, and shares whatever neither changes.
 *
 * <p>One thread adds and copies. A lookup on another thread may miss a new ID.
 */
public final class IdBitmap {
    /** Receives the members from 64 times {@code wordIndex} on, as the bits of {@code word}. */
    @FunctionalInterface
    public interface WordVisitor {
        void visitWord(int wordIndex, long word);
    }

    private static final int WORD_BITS = 6;
    private static final int LEAF_BITS = 9;
    private static final int NODE_BITS = 11;
    private static final int LEAF_WORD_COUNT = 1 << (LEAF_BITS - WORD_BITS);
    private static final int NODE_LEAF_COUNT = 1 << NODE_BITS;

    /** Only the bitmap with the token {@code owner} may change the node, and its leaves with a bit in {@code ownedLeaves}. */
    private record Node(Object owner, long[][] leaves, long[] ownedLeaves) {}

    private volatile @Nullable Node[] nodes = {};

    /** Null while {@link #nodes} is shared. */
    private @Nullable Object token;

    private int idCount;

    public int getIdCount() {
        return idCount;
    }

    /** Accepts any value. */
    public boolean containsId(int id) {
        @Nullable Node[] current = nodes;
        int nodeIndex = id >>> (LEAF_BITS + NODE_BITS);
        Node node = nodeIndex < current.length ? current[nodeIndex] : null;
        long[] leaf = node == null ? null : node.leaves[getLeafIndex(id)];
        return leaf != null && (leaf[getWordIndex(id)] >>> id & 1) != 0;
    }

    public void addId(int id) {
        if (!containsId(id)) {
            ownLeaf(id)[getWordIndex(id)] |= 1L << id;
            idCount++;
        }
    }

    public void removeId(int id) {
        if (containsId(id)) {
            ownLeaf(id)[getWordIndex(id)] &= ~(1L << id);
            idCount--;
        }
    }

    /** Adds the IDs that {@link WordVisitor} describes. */
    public void addWord(int wordIndex, long word) {
        int firstId = wordIndex << WORD_BITS;
        long[] leaf = ownLeaf(firstId);
        idCount += Long.bitCount(word & ~leaf[getWordIndex(firstId)]);
        leaf[getWordIndex(firstId)] |= word;
    }

    /** Visits the words that have a member, in ascending order. */
    public void visitWords(WordVisitor visitor) {
        @Nullable Node[] current = nodes;
        for (int nodeIndex = 0; nodeIndex < current.length; nodeIndex++) {
            Node node = current[nodeIndex];
            for (int leafIndex = 0; node != null && leafIndex < NODE_LEAF_COUNT; leafIndex++) {
                long[] leaf = node.leaves[leafIndex];
                for (int index = 0; leaf != null && index < LEAF_WORD_COUNT; index++) {
                    if (leaf[index] != 0) {
                        visitor.visitWord(
                                (nodeIndex * NODE_LEAF_COUNT + leafIndex) * LEAF_WORD_COUNT + index, leaf[index]);
                    }
                }
            }
        }
    }

    public IdBitmap copy() {
        IdBitmap copy = new IdBitmap();
        copy.nodes = nodes;
        copy.idCount = idCount;
        token = null;
        return copy;
    }

    /** Writes each run of consecutive IDs as its distance from the previous run, and its length unless that is 1. */
    public void encode(ByteWriter writer) {
        writer.writeVarLong(idCount);
        long previousEnd = 0;
        for (long start = findNext(0, 0); start <= Integer.MAX_VALUE; start = findNext(previousEnd, 0)) {
            long end = findNext(start, -1);
            writer.writeVarLong(2 * (start - previousEnd) + (end - start > 1 ? 1 : 0));
            if (end - start > 1) {
                writer.writeVarLong(end - start);
            }
            previousEnd = end;
        }
    }

    /** Adds the IDs that {@link #encode} wrote. This bitmap must be empty. */
    public void decode(ByteReader reader) {
        int expectedCount = reader.readVarInt(Integer.MAX_VALUE);
        for (long end = 0; idCount < expectedCount; ) {
            long head = reader.readVarLong();
            long start = end + (head >>> 1);
            end = start + ((head & 1) == 0 ? 1 : reader.readVarInt(expectedCount - idCount));
            if (start < 0 || start >= end || end - 1 > Integer.MAX_VALUE) {
                throw new MalformedDataException("the IDs from " + start + " to " + end + " are not a valid range");
            }
            for (long id = start; id < end; id++) {
                addId((int) id);
            }
        }
    }

    /** Returns the first member from {@code firstId} on if {@code inversion} is 0, or the first other ID if it is -1; or 2^31. */
    private long findNext(long firstId, long inversion) {
        long id = firstId;
        while (id <= Integer.MAX_VALUE) {
            int nodeIndex = (int) (id >>> (LEAF_BITS + NODE_BITS));
            Node node = nodeIndex < nodes.length ? nodes[nodeIndex] : null;
            long[] leaf = node == null ? null : node.leaves[getLeafIndex((int) id)];
            long bits = ((leaf == null ? 0 : leaf[getWordIndex((int) id)]) ^ inversion) >>> id;
            if (bits != 0) {
                return id + Long.numberOfTrailingZeros(bits);
            }
            int skippedBits = node == null ? LEAF_BITS + NODE_BITS : leaf == null ? LEAF_BITS : WORD_BITS;
            id = ((id >>> skippedBits) + 1) << skippedBits;
        }
        return id;
    }

    /** Returns the leaf of {@code id}, after creating or copying whatever lies on its path and is missing or shared. */
    private long[] ownLeaf(int id) {
        int nodeIndex = id >>> (LEAF_BITS + NODE_BITS);
        if (token == null || nodeIndex >= nodes.length) {
            token = token == null ? new Object() : token;
            nodes = Arrays.copyOf(nodes, Math.max(nodes.length, nodeIndex + 1));
        }
        Node node = nodes[nodeIndex];
        if (node == null || !node.owner.equals(token)) {
            long[][] leaves = node == null ? new long[NODE_LEAF_COUNT][] : node.leaves.clone();
            node = new Node(token, leaves, new long[NODE_LEAF_COUNT / Long.SIZE]);
            nodes[nodeIndex] = node;
        }
        int leafIndex = getLeafIndex(id);
        long[] leaf = node.leaves[leafIndex];
        if (leaf == null || (node.ownedLeaves[leafIndex >>> WORD_BITS] >>> leafIndex & 1) == 0) {
            leaf = leaf == null ? new long[LEAF_WORD_COUNT] : leaf.clone();
            node.leaves[leafIndex] = leaf;
            node.ownedLeaves[leafIndex >>> WORD_BITS] |= 1L << leafIndex;
        }
        return leaf;
    }

    private static int getLeafIndex(int id) {
        return (id >>> LEAF_BITS) & (NODE_LEAF_COUNT - 1);
    }

    private static int getWordIndex(int id) {
        return (id >>> WORD_BITS) & (LEAF_WORD_COUNT - 1);
    }
}
