package io.ruthven.server.sequencer.admission;

import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.JoinCopies;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.RowReport;
import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.server.sequencer.apply.Applier;
import io.ruthven.server.watch.RowLease;
import io.ruthven.server.watch.WatchCoordinator;
import io.ruthven.state.prepare.PreparedBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Holds a batch of a sharded cluster until the rows that it is known to read are resident. Only its connection waits. */
final class RowPrefetcher {
    /** The batches of a held connection whose watches start together, so that they share their round trips. */
    private static final int LOOKAHEAD_BATCH_COUNT = 64;

    /** After a hold of this length, the commands before the first that reads go ahead. Most holds take two commits. */
    private static final long SPLIT_DELAY_NS = 50_000_000;

    /** Exceeds the clients' default timeout, so it ends the watches of a client that has left. */
    private static final long HOLD_TIMEOUT_NS = 60_000_000_000L;

    private static final Failure HOLD_TIMEOUT = new Failure(
            ErrorCode.UNAVAILABLE,
            "the command reads rows, and two copies of their slice have not reported them within 60 s");

    private final Applier applier;
    private final WatchCoordinator watches;

    RowPrefetcher(Applier applier, WatchCoordinator watches) {
        this.applier = applier;
        this.watches = watches;
    }

    /** Gives each {@link RowReport} of {@code batch} its result, so that none is logged. Returns false if one must wait. */
    boolean tryConsumeReports(SubmittedBatch batch) {
        PreparedBatch commands = batch.commands;
        for (int index = 0; !commands.hasOnlyFills() && index < commands.getCommandCount(); index++) {
            Command command =
                    commands.hasOnlyFills(index) || commands.hasEarlyResult(index) ? null : commands.getCommand(index);
            if (command instanceof RegisterShard || command instanceof JoinCopies) {
                watches.recordNewCopies();
            } else if (command instanceof RowReport report) {
                if (!watches.hasCapacityFor(report)) {
                    return false;
                }
                commands.setEarlyResult(index, watches.acceptReport(report));
            }
        }
        return true;
    }

    /** Returns whether the first batch of {@code queue}, whose repeats have their results, may enter the log. */
    boolean checkRows(SubmissionQueue queue, SubmittedBatch first, long nowNs) {
        RowLease lease = requestRows(queue, first, true);
        if (lease == null || lease.isReady()) {
            return true;
        }
        if (!first.rows.isHeld) {
            first.rows.isHeld = true;
            first.rows.heldSinceNs = nowNs;
            queue.streamBatches().limit(LOOKAHEAD_BATCH_COUNT).forEach(batch -> requestRows(queue, batch, false));
        } else if (nowNs - first.rows.heldSinceNs >= HOLD_TIMEOUT_NS) {
            first.getSubmission().fail(HOLD_TIMEOUT);
        } else if (first.rows.firstReadIndex > 0
                && nowNs - first.rows.heldSinceNs >= SPLIT_DELAY_NS
                && queue.areLookupsDone()) {
            queue.splitFirstBatch(first.rows.firstReadIndex, applier.getState());
        }
        return false;
    }

    private @Nullable RowLease requestRows(SubmissionQueue queue, SubmittedBatch batch, boolean isUrgent) {
        BatchRows rows = batch.rows;
        if (!rows.isPredicted && (!batch.commands.hasOnlyFills() || queue.predictedBatchCount > 0)) {
            rows.isPredicted = true;
            List<WatchTarget> targets = predictReads(queue, batch);
            if (!targets.isEmpty() || !rows.missingTargets.isEmpty()) {
                RowLease lease = rows.lease != null ? rows.lease : watches.createLease();
                lease.addMissingTargets(rows.missingTargets);
                lease.addTargets(targets);
                rows.lease = lease;
            }
        }
        if (rows.lease != null) {
            watches.requestRows(rows.lease, isUrgent);
        }
        return rows.lease;
    }

    /** Trades are decoded only for a connection that has recently been deferred, and for as long as some of them read. */
    private List<WatchTarget> predictReads(SubmissionQueue queue, SubmittedBatch batch) {
        PreparedBatch commands = batch.commands;
        boolean includesChanges = queue.predictedBatchCount > 0;
        List<WatchTarget> targets = new ArrayList<>();
        for (int index = 0; index < commands.getCommandCount(); index++) {
            Command command = commands.hasEarlyResult(index) || (commands.hasOnlyFills(index) && !includesChanges)
                    ? null
                    : commands.getCommand(index);
            if (command != null) {
                if (targets.isEmpty() && batch.rows.lease == null && batch.rows.missingTargets.isEmpty()) {
                    batch.rows.firstReadIndex = index;
                }
                applier.getState().getWatches().predictReads(command, includesChanges, targets);
            }
        }
        if (targets.isEmpty()) {
            batch.rows.firstReadIndex = 0;
        }
        if (includesChanges) {
            queue.predictedBatchCount =
                    targets.isEmpty() ? queue.predictedBatchCount - 1 : SubmissionQueue.PREDICTED_BATCH_COUNT;
        }
        return targets;
    }
}
