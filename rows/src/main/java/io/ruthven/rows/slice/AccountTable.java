package io.ruthven.rows.slice;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.cut.PieceSection;
import io.ruthven.rows.section.IdSection;
import io.ruthven.rows.section.SectionEditor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The accounts of a slice, stored only as the parts of a cut. A change rewrites a part of about 2,048 accounts, so
 * changes are buffered and merged together. Not thread-safe.
 */
final class AccountTable {
    private static final int MIN_MERGED_BYTES = 4096;

    /** Changes are merged at this fraction of the stored bytes, so a load in any order copies an account 5 times. */
    private static final int MERGE_DIVISOR = 4;

    private static final int INITIAL_CAPACITY = 16;

    private IdSection section = IdSection.createEmpty(PieceSection.ACCOUNTS);

    /** For each buffered change: whether it is an {@link Account} or else {@link Attributes}, and that value. */
    private ByteWriter changes = new ByteWriter();

    /** The account ID in the high half and the offset in {@link #changes} in the low half, so sorting is stable. */
    private long[] changeKeys = new long[INITIAL_CAPACITY];

    private int changeCount;

    void putAccount(Account account) {
        account.encode(startChange(account.id()).writeBoolean(true));
    }

    void setAttributes(int accountId, Attributes attributes) {
        attributes.encode(startChange(accountId).writeBoolean(false));
    }

    void restoreSection(IdSection restored) {
        section = restored;
    }

    long getByteCount() {
        return section.getByteCount() + changes.getLength();
    }

    /** Merges the buffered changes, and returns all accounts. */
    IdSection mergeChanges() {
        if (changeCount == 0) {
            return section;
        }
        Arrays.sort(changeKeys, 0, changeCount);
        SectionEditor editor = new SectionEditor(section);
        ByteWriter entry = new ByteWriter();
        for (int index = 0; index < changeCount; ) {
            int accountId = getAccountId(index);
            index = applyChanges(index, editor.removeEntry(accountId), entry);
            editor.putEntry(accountId, entry.getArray(), 0, entry.getLength());
        }
        section = editor.finishSection();
        changes = new ByteWriter();
        changeKeys = new long[INITIAL_CAPACITY];
        changeCount = 0;
        return section;
    }

    private ByteWriter startChange(int accountId) {
        if (changes.getLength() >= Math.max(MIN_MERGED_BYTES, section.getByteCount() / MERGE_DIVISOR)) {
            mergeChanges();
        }
        if (changeCount == changeKeys.length) {
            changeKeys = Arrays.copyOf(changeKeys, 2 * changeCount);
        }
        changeKeys[changeCount++] = (long) accountId << Integer.SIZE | changes.getLength();
        return changes;
    }

    /** Applies one account's changes from {@code firstIndex}, and returns the index after them. */
    private int applyChanges(int firstIndex, @Nullable ByteReader oldEntry, ByteWriter newEntry) {
        int accountId = getAccountId(firstIndex);
        newEntry.clear();
        Attributes attributes = Attributes.NONE;
        if (oldEntry != null) {
            copyAccount(oldEntry, newEntry);
            attributes = Attributes.decode(oldEntry);
        }
        int index = firstIndex;
        for (; index < changeCount && getAccountId(index) == accountId; index++) {
            int offset = (int) changeKeys[index];
            ByteReader change = new ByteReader(changes.getArray(), offset, changes.getLength() - offset);
            if (change.readBoolean()) {
                newEntry.clear();
                copyAccount(change, newEntry);
            } else if (newEntry.getLength() == 0) {
                throw new IllegalStateException(
                        "cannot set attributes of account " + accountId + ", which does not exist");
            } else {
                attributes = attributes.withChanges(Attributes.decode(change));
            }
        }
        attributes.encode(newEntry);
        return index;
    }

    /** Copies the ID, the name and the desk of an encoded {@link Account}. */
    private static void copyAccount(ByteReader source, ByteWriter target) {
        int start = source.getOffset();
        source.readVarLong();
        source.skip(source.readVarInt(source.getRemaining()));
        source.skip(source.readVarInt(source.getRemaining()));
        target.writeRaw(source.getArray(), start, source.getOffset() - start);
    }

    private int getAccountId(int changeIndex) {
        return (int) (changeKeys[changeIndex] >>> Integer.SIZE);
    }
}
