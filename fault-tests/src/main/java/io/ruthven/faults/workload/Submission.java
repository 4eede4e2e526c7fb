package io.ruthven.faults.workload;

import io.ruthven.faults.check.Outcome;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Status;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One copy of an operation.
 *
 * @param isExpectedRejection tested when the result arrives
 * @param callback must not block
 */
record Submission(
        int operationId,
        boolean isAltered,
        Command command,
        Predicate<Reason> isExpectedRejection,
        Consumer<Outcome> callback) {
    static final Set<Reason> TRANSIENT_REASONS =
            EnumSet.of(Reason.TIMEOUT, Reason.NO_QUORUM, Reason.OVERLOADED, Reason.DISK_FULL, Reason.MEMORY_FULL);

    Outcome createOutcome(int clientIndex, Status status, Reason reason, long position) {
        boolean isRefusable =
                isExpectedRejection.test(Reason.UNKNOWN_ACCOUNT) || isExpectedRejection.test(Reason.ORIGINAL_NOT_FOUND);
        return new Outcome(clientIndex, operationId, isAltered, convertStatus(status, reason), position, isRefusable);
    }

    private Outcome.Status convertStatus(Status status, Reason reason) {
        return switch (status) {
            case APPLIED -> Outcome.Status.APPLIED;
            case DUPLICATE -> Outcome.Status.DUPLICATE;
            case CONFLICT -> Outcome.Status.CONFLICT;
            case REJECTED ->
                TRANSIENT_REASONS.contains(reason) || isExpectedRejection.test(reason)
                        ? Outcome.Status.REFUSED
                        : Outcome.Status.INVALID;
            case UNKNOWN -> TRANSIENT_REASONS.contains(reason) ? Outcome.Status.UNKNOWN : Outcome.Status.INVALID;
        };
    }
}
