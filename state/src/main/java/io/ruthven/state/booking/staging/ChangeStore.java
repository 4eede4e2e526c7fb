package io.ruthven.state.booking.staging;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.state.history.PagedBytes;
import io.ruthven.state.history.StagedChange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The encoded {@link StagedChange}s of each account, without an object for any. Replaced changes are not freed. */
final class ChangeStore {
    private static final long NO_ADDRESS = -1;

    private final PagedBytes nodes = new PagedBytes();
    private final ByteWriter encoded = new ByteWriter();
    private final ByteWriter node = new ByteWriter();

    /** The accounts that were first stored in ascending order, as nearly all are. */
    private int[] sortedIds = new int[1];

    /** The newest node of each. A node is the address of its predecessor, and length-prefixed changes. */
    private long[] addresses = new long[1];

    private int sortedCount;
    private final Map<Integer, Long> otherAddresses = new HashMap<>();

    /** Returns whether the account has ever been stored, even without a change. */
    boolean hasAccount(int accountId) {
        return findAddress(accountId) != NO_ADDRESS;
    }

    void replaceChanges(int accountId, List<StagedChange> changes) {
        addNode(accountId, NO_ADDRESS, changes);
    }

    void appendChanges(int accountId, List<StagedChange> changes) {
        addNode(accountId, findAddress(accountId), changes);
    }

    List<StagedChange> listChanges(int accountId) {
        ArrayDeque<ByteReader> oldestFirst = new ArrayDeque<>();
        for (long address = findAddress(accountId); address != NO_ADDRESS; ) {
            ByteReader reader = nodes.openReader(address);
            address = reader.readSignedVarLong();
            oldestFirst.addFirst(limitToChanges(reader));
        }
        List<StagedChange> changes = new ArrayList<>();
        for (ByteReader reader : oldestFirst) {
            while (reader.hasRemaining()) {
                changes.add(StagedChange.decode(reader));
            }
        }
        return changes;
    }

    /** Writes an account as {@code StageChanges} has it. Requires that its changes came from {@link #replaceChanges}. */
    void writeAccount(int accountId, ByteWriter writer) {
        ByteReader reader = nodes.openReader(findAddress(accountId));
        reader.readSignedVarLong();
        limitToChanges(reader);
        writer.writeVarLong(accountId).writeVarLong(reader.getRemaining());
        writer.writeRaw(reader.getArray(), reader.getOffset(), reader.getRemaining());
    }

    private static ByteReader limitToChanges(ByteReader reader) {
        int length = reader.readVarInt(reader.getRemaining());
        return reader.wrap(reader.getArray(), reader.getOffset(), length);
    }

    private long findAddress(int accountId) {
        if (isAboveAll(accountId)) {
            return NO_ADDRESS;
        }
        int index = Arrays.binarySearch(sortedIds, 0, sortedCount, accountId);
        return index >= 0 ? addresses[index] : otherAddresses.getOrDefault(accountId, NO_ADDRESS);
    }

    private void setAddress(int accountId, long address) {
        if (isAboveAll(accountId)) {
            if (sortedCount == sortedIds.length) {
                sortedIds = Arrays.copyOf(sortedIds, 2 * sortedCount);
                addresses = Arrays.copyOf(addresses, 2 * sortedCount);
            }
            sortedIds[sortedCount] = accountId;
            addresses[sortedCount++] = address;
            return;
        }
        int index = Arrays.binarySearch(sortedIds, 0, sortedCount, accountId);
        if (index >= 0) {
            addresses[index] = address;
        } else {
            otherAddresses.put(accountId, address);
        }
    }

    private boolean isAboveAll(int accountId) {
        return sortedCount == 0 || accountId > sortedIds[sortedCount - 1];
    }

    private void addNode(int accountId, long previousAddress, List<StagedChange> changes) {
        encoded.clear();
        changes.forEach(change -> change.encode(encoded));
        node.clear();
        node.writeSignedVarLong(previousAddress).writeVarLong(encoded.getLength());
        setAddress(accountId, nodes.addBytes(node.writeRaw(encoded.getArray(), 0, encoded.getLength())));
    }
}
