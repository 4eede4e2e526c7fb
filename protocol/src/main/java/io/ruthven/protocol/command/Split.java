package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * Multiplies each account's quantity from before the ex-date, which is the trade date of {@code id}, by {@code
 * numerator / denominator}. Cash is unchanged.
 */
public record Split(FillId id, int instrumentId, int numerator, int denominator, String reason)
        implements CorporateAction {

    public Split {
        Fields.checkBackOfficeSource(id);
        Fields.checkId("instrument_id", instrumentId);
        Fields.checkId("numerator", numerator);
        Fields.checkId("denominator", denominator);
        Fields.checkReason(reason);
    }

    /** Returns {@code quantity} in the new units, or null if that needs more than {@code quantityScale} decimals. */
    public @Nullable BigDecimal convertQuantity(BigDecimal quantity, int quantityScale) {
        BigDecimal product = quantity.multiply(BigDecimal.valueOf(numerator));
        BigDecimal converted = product.divide(BigDecimal.valueOf(denominator), quantityScale, RoundingMode.DOWN);
        return converted.multiply(BigDecimal.valueOf(denominator)).compareTo(product) == 0 ? converted : null;
    }

    @Override
    public void acceptAction(ActionVisitor visitor) {
        visitor.visitSplit(this);
    }

    @Override
    public CommandType getType() {
        return CommandType.SPLIT;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        id.encode(writer);
        writer.writeVarLong(instrumentId);
        writer.writeVarLong(numerator);
        writer.writeVarLong(denominator);
        writer.writeString(reason);
    }

    static Split decodeBody(ByteReader reader) {
        return new Split(
                FillId.decode(reader),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readString());
    }
}
