package io.ruthven.protocol.cut;

import io.ruthven.protocol.MalformedDataException;
import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the accounts of rows that arrive in key order, without holding the accounts in memory. */
public final class AccountCursor {
    private final Iterator<AccountEntry> entries;
    private @Nullable AccountEntry entry;
    private int currentId;
    private int index = -1;

    public AccountCursor(CutContents cut) {
        entries = cut.streamAccountEntries().iterator();
    }

    /** Advances to {@code accountId}, which must not precede the current account, and returns its index in order of ID. */
    public int seekAccount(int accountId) {
        while (currentId < accountId && entries.hasNext()) {
            entry = entries.next();
            currentId = entry.getId();
            index++;
        }
        if (currentId != accountId) {
            throw new MalformedDataException("the cut has a row of the undefined account " + accountId);
        }
        return index;
    }

    public AccountEntry getEntry() {
        return Objects.requireNonNull(entry);
    }
}
