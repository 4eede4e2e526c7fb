package io.ruthven.state.history;

/** A cursor reached log positions whose records were archived and deleted. */
public final class HistoryDeletedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final long nextRetainedPosition;

    public HistoryDeletedException(long position, long nextRetainedPosition) {
        super("the fill history from position " + position + " to " + (nextRetainedPosition - 1)
                + " was deleted after end of day archived it; the oldest available position is "
                + nextRetainedPosition);
        this.nextRetainedPosition = nextRetainedPosition;
    }

    public long getNextRetainedPosition() {
        return nextRetainedPosition;
    }
}
