package io.ruthven.state.booking.staging;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.rows.collection.KeyIndexer;
import io.ruthven.state.history.PagedBytes;
import io.ruthven.state.history.StagedChange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The encoded {@link StagedChange}s of each account, without an object for any. Replaced changes are not freed. */
final class ChangeStore {
    private static final long NO_ADDRESS = -1;

    private final KeyIndexer accountIndexes;
    private final PagedBytes nodes = new PagedBytes();
    private final ByteWriter encoded = new ByteWriter();
    private final ByteWriter node = new ByteWriter();

    /** By account index, the newest node. A node is the address of its predecessor, and length-prefixed changes. */
    private long[] addresses = new long[1];

    ChangeStore(long hashSeed) {
        accountIndexes = new KeyIndexer(hashSeed);
    }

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
        int index = accountIndexes.findIndex(accountId);
        return index == KeyIndexer.NO_INDEX ? NO_ADDRESS : addresses[index];
    }

    private void addNode(int accountId, long previousAddress, List<StagedChange> changes) {
        encoded.clear();
        changes.forEach(change -> change.encode(encoded));
        node.clear();
        node.writeSignedVarLong(previousAddress).writeVarLong(encoded.getLength());
        int index = accountIndexes.addKey(accountId);
        if (index == addresses.length) {
            addresses = Arrays.copyOf(addresses, 2 * index);
        }
        addresses[index] = nodes.addBytes(node.writeRaw(encoded.getArray(), 0, encoded.getLength()));
    }
}
