package io.ruthven.protocol.command;

/** A cancel or correction. Its original is a fill or another amendment of the same source. */
public sealed interface Amendment extends Trade permits Cancel, Correction {
    FillId originalId();

    /** Returns the instrument that this amendment states, or 0. */
    int instrumentId();

    /**
     * Returns true if the sender stated no trade date for the original. The amendment is then rejected, and not left
     * pending, if that ID exists only in an earlier open date.
     */
    boolean isOriginalDateAssumed();

    /** Returns this amendment without the checks that need state machine version 2. Each is a retry of the other. */
    Amendment toVersion1();

    /** Returns this amendment with only the checks that state machine {@code version} has. */
    default Amendment downgradeTo(int version) {
        return version == 1 ? toVersion1() : this;
    }

    @Override
    default void accept(Visitor visitor) {
        visitor.visitAmendment(this);
    }
}
