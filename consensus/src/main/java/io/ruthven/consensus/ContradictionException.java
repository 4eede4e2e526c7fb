package io.ruthven.consensus;

/**
 * A peer or a checkpoint contradicts what this voter knows to be committed, so more disks were old than the cluster
 * tolerates. The process must stop and keep its disk unchanged.
 */
public final class ContradictionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ContradictionException(String message) {
        super(message + "; a majority of the voters lost confirmed writes, or a quorum was forced on an old disk");
    }
}
