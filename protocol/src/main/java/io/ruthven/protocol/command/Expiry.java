package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.number.Decimals;
import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Closes every account's position in an instrument at {@code settlementPrice}, which is 0 if worthless.
 *
 * @param delivery present for an exercise or a merger
 */
public record Expiry(
        FillId id,
        int instrumentId,
        BigDecimal settlementPrice,
        @Nullable Delivery delivery,
        String reason) implements CorporateAction {
    /** Each unit held buys {@code quantity} of another instrument at {@code price}. A put has a negative quantity. */
    public record Delivery(int instrumentId, BigDecimal quantity, BigDecimal price) {
        public Delivery {
            Fields.checkId("deliver_instrument_id", instrumentId);
            quantity = Fields.normalizeDecimal("deliver_quantity", quantity);
            price = Fields.normalizeDecimal("deliver_price", price);
            if (quantity.signum() == 0) {
                throw new InvalidCommandException(Reason.ZERO_QUANTITY, "deliver_quantity is 0");
            }
        }
    }

    public Expiry {
        Fields.checkBackOfficeSource(id);
        Fields.checkId("instrument_id", instrumentId);
        settlementPrice = Fields.normalizeDecimal("settlement_price", settlementPrice);
        Fields.checkReason(reason);
        if (delivery != null && delivery.instrumentId() == instrumentId) {
            throw new InvalidCommandException("instrument_id and deliver_instrument_id are both " + instrumentId);
        }
    }

    public Expiry(FillId id, int instrumentId, BigDecimal settlementPrice, String reason) {
        this(id, instrumentId, settlementPrice, null, reason);
    }

    /** Returns whether a unit settles in the same way under {@code other}. */
    public boolean hasSameTerms(Expiry other) {
        return settlementPrice.compareTo(other.settlementPrice) == 0 && Objects.equals(delivery, other.delivery);
    }

    @Override
    public void acceptAction(ActionVisitor visitor) {
        visitor.visitExpiry(this);
    }

    @Override
    public CommandType getType() {
        return delivery == null ? CommandType.EXPIRY : CommandType.DELIVERING_EXPIRY;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        id.encode(writer);
        Decimals.writeDecimal(writer.writeVarLong(instrumentId), settlementPrice);
        if (delivery != null) {
            Decimals.writeDecimal(writer.writeVarLong(delivery.instrumentId()), delivery.quantity());
            Decimals.writeDecimal(writer, delivery.price());
        }
        writer.writeString(reason);
    }

    static Expiry decodeBody(ByteReader reader, boolean hasDelivery) {
        return new Expiry(
                FillId.decode(reader),
                reader.readVarInt(Integer.MAX_VALUE),
                Decimals.readDecimal(reader),
                hasDelivery ? decodeDelivery(reader) : null,
                reader.readString());
    }

    private static Delivery decodeDelivery(ByteReader reader) {
        return new Delivery(
                reader.readVarInt(Integer.MAX_VALUE), Decimals.readDecimal(reader), Decimals.readDecimal(reader));
    }
}
