package io.ruthven.faults.check;

/**
 * The result of one submission of an operation.
 *
 * @param isAltered whether the submission reused the identity of an acknowledged operation with other contents
 */
public record Outcome(int operationId, boolean isAltered, Status status, long position) {
    public enum Status {
        APPLIED,
        DUPLICATE,
        CONFLICT,
        /** Rejected for lack of a quorum, of capacity, or of a reversal's original. */
        REFUSED,
        /** Rejected for its contents, or answered with a history conflict. No operation of a script should be. */
        INVALID,
        UNKNOWN
    }

    public boolean isAcknowledged() {
        return status == Status.APPLIED || status == Status.DUPLICATE;
    }
}
