package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;

/** A command that changes positions and is applied at most once per identity. */
public sealed interface Booking extends Command permits Trade, BackOfficeBooking {
    /** Has a method for each kind of booking, so that a new kind does not compile until it has its rules. */
    interface Visitor {
        void visitFill(Fill fill);

        void visitAmendment(Amendment amendment);

        void visitOpeningPosition(OpeningPosition opening);

        void visitOpeningBatch(OpeningBatch batch);

        void visitAdjustment(Adjustment adjustment);

        void visitTransfer(Transfer transfer);

        void visitReversal(Reversal reversal);

        void visitCorporateAction(CorporateAction action);
    }

    FillId id();

    void accept(Visitor visitor);

    /** Returns whether {@code other} is a retry of this booking. Execution times are not compared. */
    default boolean hasSameContents(Booking other) {
        return equals(other);
    }

    /** Writes the type byte and the body, without a length prefix. */
    default void encodeMember(ByteWriter writer) {
        encodeBody(writer.writeByte(getType().getCode()));
    }

    /** Reads what {@link #encodeMember} wrote, which must be an instance of {@code expectedClass}. */
    static <T extends Booking> T decodeMember(ByteReader reader, Class<T> expectedClass) {
        CommandType type = CommandType.fromCode(reader.readUnsignedByte());
        // Nested groups are refused before they are read, which bounds the recursion.
        if (type != CommandType.GROUP && type != CommandType.ALIASED_GROUP) {
            Command command = type.decodeBody(reader);
            if (expectedClass.isInstance(command)) {
                return expectedClass.cast(command);
            }
        }
        throw new MalformedDataException("expected " + expectedClass.getSimpleName() + ", found " + type);
    }
}
