package io.ruthven.server.sequencer.admission;

import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.state.client.ClientCatalog;
import io.ruthven.state.prepare.PreparedBatch;
import java.util.Objects;

/**
 * Keeps the early results of one connection in submission order. A repeat is looked up in the applied state, which may
 * lack earlier commands of its connection, and amendments of any connection that a follower has already shown. If one of
 * those could change the result, the repeat is logged instead.
 */
final class EarlyResultGuard {
    private final UnappliedCommands commandsOtherThanFills = new UnappliedCommands();

    private boolean hasDiscardedResult;

    /** Runs directly before {@code commands} are logged. Their lookups included {@code lookupPosition}. */
    void discardOutdatedResults(
            PreparedBatch commands, long entryNumber, long lookupPosition, RecentAmendments amendments) {
        hasDiscardedResult = false;
        for (int index = commands.findSingleApplyCommand(0);
                index < commands.getCommandCount();
                index = commands.findSingleApplyCommand(index + 1)) {
            boolean isLookupOutdated = commandsOtherThanFills.mayBeMissedAt(lookupPosition);
            if (!commands.hasEarlyResult(index)) {
                if (!commands.hasOnlyFills(index)) {
                    commandsOtherThanFills.recordAdmission(entryNumber);
                    amendments.addCommand(commands.getCommand(index), entryNumber);
                }
            } else if (commands.isUnamendedDuplicate(index)) {
                // Only an amendment that names this fill can be its first.
                if ((isLookupOutdated && !commands.isSingleFill(index))
                        || (amendments.mayBeMissedAt(lookupPosition)
                                && amendments.mayBeAmendedAfter(commands.getCommand(index), lookupPosition))) {
                    commands.discardEarlyResult(index);
                    hasDiscardedResult = true;
                }
            } else if ((isLookupOutdated || amendments.mayBeMissedAt(lookupPosition) || !commands.isSingleFill(index))
                    && isRepeatedBooking(commands, index)) {
                Result result = Objects.requireNonNull(commands.getResult(index));
                if (!commands.hasOnlyFills(index)) {
                    // An earlier attempt may have applied this command after the lookups of the following ones.
                    commandsOtherThanFills.recordPosition(result.position());
                }
                // A fill suffices to end a pending state, or to change the conflict of a group.
                if (isLookupOutdated
                        || (result.status() == Status.DUPLICATE
                                && amendments.mayChangeReasonAfter(commands.getCommand(index), lookupPosition))
                        || result.reason() == Reason.PENDING
                        || (result.status() == Status.CONFLICT && commands.getCommand(index) instanceof Group)) {
                    commands.discardEarlyResult(index);
                    hasDiscardedResult = true;
                }
            }
        }
    }

    /** Returns whether the last batch has a repeat that is logged after all. */
    boolean hasDiscardedResult() {
        return hasDiscardedResult;
    }

    /** Reports that the entries through {@code entryNumber} have applied at or below {@code position}. */
    void recordDecision(long entryNumber, long position) {
        commandsOtherThanFills.recordDecision(entryNumber, position);
    }

    private static boolean isRepeatedBooking(PreparedBatch commands, int index) {
        Status status = commands.getStatus(index);
        return (status == Status.DUPLICATE || status == Status.CONFLICT)
                && (commands.hasOnlyFills(index) || ClientCatalog.hasIdentity(commands.getCommand(index)));
    }
}
