package io.ruthven.rows.position;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.feed.ChangeSink;

/** A {@link ChangeSink} that ignores the changes of accounts. */
public abstract class RowChangeSink implements ChangeSink {
    @Override
    public final void putAccount(Account account) {}

    @Override
    public final void setAttributes(int accountId, Attributes changes) {}
}
