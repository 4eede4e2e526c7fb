package io.ruthven.state.prepare;

import io.ruthven.protocol.command.FillId;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.KeyFilter;

/** A booking outside a group, other than a fill, whose identity was not among the old keys when its batch was resolved. */
public abstract sealed class PreparedBooking permits PreparedAmendment, PreparedOpening, PreparedOpeningBatch {
    final KeyFilter uncheckedKeys;
    private final int epochDay;
    private final int source;
    private final long idHash;

    PreparedBooking(FillId id, long idHash, KeyFilter uncheckedKeys) {
        this.epochDay = id.getEpochDay();
        this.source = id.source();
        this.idHash = idHash;
        this.uncheckedKeys = uncheckedKeys;
    }

    public int getEpochDay() {
        return epochDay;
    }

    public int getSource() {
        return source;
    }

    /** Returns the {@link FillHistory#hashKey} of the identity. */
    public long getIdHash() {
        return idHash;
    }

    /** Returns false if the identity is certainly not booked. Only for the sequencer. */
    public boolean mayBeBooked() {
        return uncheckedKeys.mayContain(idHash);
    }

    /** The caller must use the result. */
    abstract long prefetchContents();
}
