package io.ruthven.protocol.command;

/** A booking that may change every row of its instrument. */
public sealed interface CorporateAction extends InstrumentBooking permits Expiry, Split, Retirement {
    /** Has a method for each kind of action. */
    interface ActionVisitor {
        void visitExpiry(Expiry expiry);

        void visitSplit(Split split);

        void visitRetirement(Retirement retirement);
    }

    void acceptAction(ActionVisitor visitor);

    @Override
    default void accept(Visitor visitor) {
        visitor.visitCorporateAction(this);
    }
}
