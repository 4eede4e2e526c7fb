package io.ruthven.kafka.consume;

/** What one process has done. A record that is read again counts again. */
public final class ConsumeCounts {
    long appliedCount;
    long duplicateCount;
    long closedDateCount;
    long deadLetterCount;

    /** Returns the number of fills that were applied. */
    public long getAppliedCount() {
        return appliedCount;
    }

    /** Returns the number of fills that had been applied before. */
    public long getDuplicateCount() {
        return duplicateCount;
    }

    /** Returns the number of fills that a rewind skipped, because the restored cluster had closed their trade date. */
    public long getClosedDateCount() {
        return closedDateCount;
    }

    /** Returns the number of records that were committed to the dead-letter topic. */
    public long getDeadLetterCount() {
        return deadLetterCount;
    }
}
