package io.ruthven.state.prepare;

import io.ruthven.protocol.command.Amendment;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.KeyFilter;
import io.ruthven.state.history.KeyProber;
import org.jspecify.annotations.Nullable;

/**
 * A cancel or correction outside a group that may be the first amendment of a fill: when its batch was resolved, neither
 * its identity nor a revision of its original was among the old keys of the history.
 */
public final class PreparedAmendment extends PreparedBooking {
    /** The record of a key never changes while its date is open. {@code effects} is null if the planner has declined. */
    public record Original(HistoryRecord record, @Nullable AmendmentEffects effects) {}

    private final Amendment amendment;
    private final int originalEpochDay;
    private final long linkHash;
    private final long originalHash;
    private final long revisionHash;
    private volatile @Nullable Original original;

    PreparedAmendment(
            Amendment amendment,
            long idHash,
            long linkHash,
            long originalHash,
            long revisionHash,
            KeyFilter uncheckedKeys) {
        super(amendment.id(), idHash, uncheckedKeys);
        this.amendment = amendment;
        this.originalEpochDay = amendment.originalId().getEpochDay();
        this.linkHash = linkHash;
        this.originalHash = originalHash;
        this.revisionHash = revisionHash;
    }

    public Amendment getAmendment() {
        return amendment;
    }

    public int getOriginalEpochDay() {
        return originalEpochDay;
    }

    public long getLinkHash() {
        return linkHash;
    }

    public long getOriginalHash() {
        return originalHash;
    }

    /** Returns the hash of the key of the original's first revision. */
    public long getRevisionHash() {
        return revisionHash;
    }

    /** Returns false if the original certainly has no revision. Only for the sequencer. */
    public boolean mayFollowAmendment() {
        return uncheckedKeys.mayContain(revisionHash);
    }

    /** Returns null if no lookup has found the original yet. */
    public @Nullable Original getOriginal() {
        return original;
    }

    /** Keeps a copy of {@code record}, the original's own, and computes the effects. */
    public Original planEffects(HistoryRecord record, BookingPlanner planner, ReferenceView reference) {
        Original found = new Original(record.copy(), planner.planAmendment(amendment, record, reference));
        original = found;
        return found;
    }

    /**
     * Does {@link #planEffects}, on any thread, if {@code prober} finds the original.
     *
     * @param maxPosition a position up to which the history had every record before this call
     * @param maxReadBlockCount as in {@link KeyProber#find}
     */
    public void loadOriginal(
            KeyProber prober,
            long maxPosition,
            int maxReadBlockCount,
            BookingPlanner planner,
            ReferenceView reference) {
        byte[] key = amendment.originalId().toBytes();
        HistoryRecord record = prober.find(originalHash, key, 0, key.length, maxReadBlockCount);
        if (record != null && record.getPosition() <= maxPosition) {
            planEffects(record, planner, reference);
        }
    }

    @Override
    long prefetchContents() {
        Original found = original;
        return found == null || found.effects == null ? 0 : found.effects.prefetchContents();
    }
}
