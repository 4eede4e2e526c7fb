package io.ruthven.rows.position;

import io.ruthven.protocol.Slabs;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.rows.collection.LinearProbing;
import io.ruthven.rows.collection.Prefetch;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The accounts of one shard that have a row in each instrument, so that an expiry or a split does not scan the table.
 * An open-addressing map holds the head of one linked list per instrument. Not thread-safe.
 */
final class InstrumentIndex {
    private static final int BLOCK_LENGTH = Slabs.BYTES / Long.BYTES;

    /** Instrument ID in the high half and the index of its newest node in the low half; 0 is an empty slot. */
    private long[] heads = new long[8];

    /** Nodes: account ID in the high half and the index of the next node in the low half. Index 0 ends a list. */
    private long[][] blocks = {new long[8]};

    private int instrumentCount;
    private int nodeCount = 1;

    /** The head of the list of removed nodes. */
    private int freeNodeIndex;

    void addRow(int accountId, int instrumentId) {
        int slot = findSlot(instrumentId);
        long previousHead = heads[slot];
        heads[slot] = pack(instrumentId, addNode(pack(accountId, (int) previousHead)));
        if (previousHead == 0 && ++instrumentCount > heads.length / 2) {
            growHeads();
        }
    }

    /** Loads the slots that {@link #addRow} reads for {@code count} queued deltas, so that their cache misses overlap. */
    void prefetchHeads(long[] deltas, int offset, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            int instrumentId = RowKey.getInstrumentId(deltas[offset + index * PositionTable.DELTA_LENGTH]);
            sum += heads[IdHash.hash(instrumentId) & (heads.length - 1)];
        }
        Prefetch.keepLoads(sum);
    }

    void clear() {
        Arrays.fill(heads, 0);
        instrumentCount = 0;
        nodeCount = 1;
        freeNodeIndex = 0;
    }

    /** {@code removedAccountIds} is sorted. Takes time in proportion to all rows of the instrument. */
    void removeRows(int instrumentId, int[] removedAccountIds) {
        if (removedAccountIds.length == 0) {
            return;
        }
        int slot = findSlot(instrumentId);
        int index = (int) heads[slot];
        LinearProbing.clearSlot(heads, heads.length - 1, slot, head -> IdHash.hash(getId(head)));
        instrumentCount--;
        while (index != 0) {
            long node = blocks[index / BLOCK_LENGTH][index % BLOCK_LENGTH];
            blocks[index / BLOCK_LENGTH][index % BLOCK_LENGTH] = freeNodeIndex;
            freeNodeIndex = index;
            if (Arrays.binarySearch(removedAccountIds, getId(node)) < 0) {
                addRow(getId(node), instrumentId);
            }
            index = (int) node;
        }
    }

    /** Returns the number of rows of an instrument, or {@code maxCount} if that is lower. */
    int countRows(int instrumentId, int maxCount) {
        int count = 0;
        for (int index = (int) heads[findSlot(instrumentId)]; index != 0 && count < maxCount; count++) {
            index = (int) blocks[index / BLOCK_LENGTH][index % BLOCK_LENGTH];
        }
        return count;
    }

    int[] findAccounts(int instrumentId) {
        IntStream.Builder accountIds = IntStream.builder();
        for (int index = (int) heads[findSlot(instrumentId)]; index != 0; ) {
            long node = blocks[index / BLOCK_LENGTH][index % BLOCK_LENGTH];
            accountIds.add(getId(node));
            index = (int) node;
        }
        return accountIds.build().toArray();
    }

    private int findSlot(int instrumentId) {
        int mask = heads.length - 1;
        int slot = IdHash.hash(instrumentId) & mask;
        while (heads[slot] != 0 && getId(heads[slot]) != instrumentId) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private void growHeads() {
        long[] oldHeads = heads;
        heads = new long[oldHeads.length * 2];
        for (long head : oldHeads) {
            if (head != 0) {
                heads[findSlot(getId(head))] = head;
            }
        }
    }

    private int addNode(long node) {
        int index = freeNodeIndex;
        if (index == 0) {
            return appendNode(node);
        }
        freeNodeIndex = (int) blocks[index / BLOCK_LENGTH][index % BLOCK_LENGTH];
        blocks[index / BLOCK_LENGTH][index % BLOCK_LENGTH] = node;
        return index;
    }

    private int appendNode(long node) {
        int blockIndex = nodeCount / BLOCK_LENGTH;
        int offset = nodeCount % BLOCK_LENGTH;
        if (blockIndex == blocks.length) {
            blocks = Arrays.copyOf(blocks, blockIndex + 1);
            blocks[blockIndex] = new long[BLOCK_LENGTH];
        } else if (offset == blocks[blockIndex].length) {
            blocks[blockIndex] = Arrays.copyOf(blocks[blockIndex], Math.min(BLOCK_LENGTH, offset * 2));
        }
        blocks[blockIndex][offset] = node;
        return nodeCount++;
    }

    private static long pack(int id, int nodeIndex) {
        return (long) id << Integer.SIZE | nodeIndex;
    }

    private static int getId(long packed) {
        return (int) (packed >>> Integer.SIZE);
    }
}
