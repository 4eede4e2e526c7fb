package io.ruthven.server.watch;

import io.ruthven.protocol.command.RowValues.Progress;
import io.ruthven.protocol.command.WatchRows;
import org.jspecify.annotations.Nullable;

/** A watch that this leader has proposed for one {@link RowLease}. */
final class OwnWatch {
    final WatchRows scope;
    final RowLease lease;
    final long proposedNs;
    /** 0 until the leader has applied the command. */
    long id;
    /** Present from then until the values are proposed. */
    @Nullable
    ReportCollector collector;
    /** The state that a command which is proposed now will find. */
    Progress progress = Progress.PENDING;
    /** Whether a copy has started since the proposal, which never answers, and when the first did. */
    boolean mayBeMissed;

    long missedNs;
    /** What the watch counts against the limit of resident rows. */
    int reservedRowCount;

    OwnWatch(WatchRows scope, RowLease lease, long proposedNs) {
        this.scope = scope;
        this.lease = lease;
        this.proposedNs = proposedNs;
    }
}
