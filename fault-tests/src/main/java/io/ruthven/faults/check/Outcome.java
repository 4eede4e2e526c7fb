package io.ruthven.faults.check;

/**
 * The result of one submission of an operation.
 *
 * @param clientIndex the outcomes of one client are recorded in the order of its submissions
 * @param isAltered whether the submission had the identity of a fill with the opposite side. Either may apply first
 * @param isRefusable whether the submission may have preceded the account or the booking that it needs
 */
public record Outcome(
        int clientIndex, int operationId, boolean isAltered, Status status, long position, boolean isRefusable) {
    public enum Status {
        APPLIED,
        DUPLICATE,
        CONFLICT,
        /** Rejected for lack of a quorum or of capacity, or for a reason that its {@link Operation} documents. */
        REFUSED,
        /** Rejected for any other reason, or answered with a history conflict. No operation of a script should be. */
        INVALID,
        UNKNOWN
    }

    public Outcome(int clientIndex, int operationId, boolean isAltered, Status status, long position) {
        this(clientIndex, operationId, isAltered, status, position, false);
    }

    public boolean isAcknowledged() {
        return status == Status.APPLIED || status == Status.DUPLICATE;
    }
}
