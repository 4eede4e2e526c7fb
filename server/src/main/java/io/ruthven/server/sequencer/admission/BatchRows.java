package io.ruthven.server.sequencer.admission;

import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.server.watch.RowLease;
import io.ruthven.state.StateMachine;
import io.ruthven.state.WatchRules;
import io.ruthven.state.prepare.PreparedBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one {@link SubmittedBatch} reads of the rows on shard servers, and whether its commands were skipped. */
final class BatchRows {
    /** Null while no read is known. */
    @Nullable
    RowLease lease;
    /** What a deferred command has lacked, until {@link RowPrefetcher} adds that to the lease. */
    List<WatchTarget> missingTargets = List.of();

    ActionGate.@Nullable Probe probe;

    boolean isPredicted;
    /** The number of leading commands that need no row of the lease. */
    int firstReadIndex;
    /** Whether the batch has waited for its lease at the head of its queue, and since when. */
    boolean isHeld;

    long heldSinceNs;
    private boolean isSkipped;
    private int decidedCount;

    boolean isSkipped() {
        return isSkipped;
    }

    /** Returns the number of commands before the first skipped one, or 0 if the batch has not applied. */
    int getDecidedCount() {
        return decidedCount;
    }

    /** Runs directly after {@code state} has applied {@code commands} of {@code clientId}, from {@code firstPosition} on. */
    void recordSkippedCommands(PreparedBatch commands, long clientId, long firstPosition, StateMachine state) {
        long skippedPosition = state.getClients().getDeferred().getFirstSkippedPosition(clientId);
        // A dependency skips even a batch without a logged command.
        isSkipped = skippedPosition <= Math.max(firstPosition, state.getPosition());
        if (isSkipped) {
            missingTargets = state.getWatches().getMissingTargets(skippedPosition);
            while (skippedPosition > firstPosition && !WatchRules.SKIPPED.equals(commands.getResult(decidedCount))) {
                decidedCount++;
            }
        }
    }

    /** Returns what the skipped commands need. They keep the lease unless it also served decided ones, so it stays small. */
    BatchRows moveRequirements() {
        BatchRows moved = new BatchRows();
        moved.missingTargets = missingTargets;
        if (decidedCount == 0) {
            moved.lease = lease;
            lease = null;
        }
        return moved;
    }

    void inheritRequirements(BatchRows moved) {
        lease = moved.lease;
        missingTargets = moved.missingTargets;
    }

    void releaseLease() {
        if (lease != null) {
            lease.releaseWatches();
            lease = null;
        }
    }

    /** Requires that the lease has been released, because a session loop calls this. */
    void clear() {
        missingTargets = List.of();
        isPredicted = false;
        firstReadIndex = 0;
        probe = null;
        isHeld = false;
        isSkipped = false;
        decidedCount = 0;
    }
}
