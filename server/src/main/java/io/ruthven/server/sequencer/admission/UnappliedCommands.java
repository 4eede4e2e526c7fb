package io.ruthven.server.sequencer.admission;

/** Tracks whether a lookup in the applied state has included every admitted command of one kind. */
final class UnappliedCommands {
    private static final long NO_ENTRY = -1;

    /** The number of the last entry with such a command, until it is decided. */
    private long undecidedEntryNumber = NO_ENTRY;

    /** No decided one is above this log position. */
    private long maxPosition;

    void recordAdmission(long entryNumber) {
        undecidedEntryNumber = entryNumber;
    }

    void recordPosition(long position) {
        maxPosition = Math.max(maxPosition, position);
    }

    /** Reports that the entries through {@code entryNumber} have applied at or below {@code position}. */
    void recordDecision(long entryNumber, long position) {
        if (undecidedEntryNumber != NO_ENTRY && entryNumber >= undecidedEntryNumber) {
            undecidedEntryNumber = NO_ENTRY;
            recordPosition(position);
        }
    }

    boolean mayBeMissedAt(long lookupPosition) {
        return undecidedEntryNumber != NO_ENTRY || lookupPosition < maxPosition;
    }
}
