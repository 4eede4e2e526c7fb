package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.number.Decimals;
import java.math.BigDecimal;

/**
 * Reverses the current contents of the fill whose chain contains {@code originalId}.
 *
 * @param accountId the account that the fill must have, or 0 for any
 * @param instrumentId the instrument that the fill must have, or 0 for any
 * @param quantity the absolute quantity that the fill must have, or 0 for any; its sign is ignored
 */
public record Cancel(
        FillId id,
        FillId originalId,
        int accountId,
        int instrumentId,
        boolean isOriginalDateAssumed,
        BigDecimal quantity)
        implements Amendment {
    public Cancel {
        Fields.checkAmendment(id, originalId);
        Fields.checkRange("account_id", accountId, 0, Integer.MAX_VALUE);
        Fields.checkRange("instrument_id", instrumentId, 0, Integer.MAX_VALUE);
        quantity = Fields.normalizeDecimal("quantity", quantity.abs());
    }

    public Cancel(FillId id, FillId originalId, int accountId, int instrumentId, boolean isOriginalDateAssumed) {
        this(id, originalId, accountId, instrumentId, isOriginalDateAssumed, BigDecimal.ZERO);
    }

    public Cancel(FillId id, FillId originalId) {
        this(id, originalId, 0, 0, false);
    }

    /** Returns this cancel with the same checks under other identities. */
    public Cancel withIds(FillId newId, FillId newOriginalId) {
        return new Cancel(newId, newOriginalId, accountId, instrumentId, isOriginalDateAssumed, quantity);
    }

    /** Returns whether {@code execution} has the account, the instrument and the quantity that this cancel states. */
    public boolean matchesExecution(Execution execution) {
        return (accountId == 0 || accountId == execution.accountId())
                && (instrumentId == 0 || instrumentId == execution.instrumentId())
                && matchesQuantity(execution);
    }

    /** Returns whether this cancel states no quantity or that of {@code execution}. */
    public boolean matchesQuantity(Execution execution) {
        return quantity.signum() == 0 || quantity.compareTo(execution.quantity().abs()) == 0;
    }

    @Override
    public Cancel toVersion1() {
        return new Cancel(id, originalId);
    }

    @Override
    public Cancel downgradeTo(int version) {
        if (version >= getMinVersion()) {
            return this;
        }
        return version == 1 ? toVersion1() : new Cancel(id, originalId, accountId, instrumentId, isOriginalDateAssumed);
    }

    @Override
    public boolean hasSameContents(Booking other) {
        return other instanceof Cancel cancel
                && id.equals(cancel.id)
                && originalId.equals(cancel.originalId)
                && areCompatible(accountId, cancel.accountId)
                && areCompatible(instrumentId, cancel.instrumentId)
                && (quantity.signum() == 0
                        || cancel.quantity.signum() == 0
                        || quantity.compareTo(cancel.quantity) == 0);
    }

    @Override
    public CommandType getType() {
        if (quantity.signum() != 0) {
            return CommandType.QUANTITY_CANCEL;
        }
        return hasChecks() ? CommandType.CHECKED_CANCEL : CommandType.CANCEL;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        id.encode(writer);
        originalId.encode(writer);
        if (hasChecks()) {
            writer.writeVarLong(accountId).writeVarLong(instrumentId).writeBoolean(isOriginalDateAssumed);
        }
        if (quantity.signum() != 0) {
            Decimals.writeDecimal(writer, quantity);
        }
    }

    static Cancel decodeBody(ByteReader reader) {
        return new Cancel(FillId.decode(reader), FillId.decode(reader));
    }

    static Cancel decodeCheckedBody(ByteReader reader, boolean hasQuantity) {
        Cancel cancel = new Cancel(
                FillId.decode(reader),
                FillId.decode(reader),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readBoolean(),
                hasQuantity ? Decimals.readDecimal(reader) : BigDecimal.ZERO);
        // Such a cancel would pass for one of an earlier version, whose replicas cannot decode these bytes.
        if (hasQuantity ? cancel.quantity.signum() == 0 : !cancel.hasChecks()) {
            throw new MalformedDataException("checked cancel " + cancel.id + " states no check");
        }
        return cancel;
    }

    private boolean hasChecks() {
        return accountId != 0 || instrumentId != 0 || isOriginalDateAssumed || quantity.signum() != 0;
    }

    private static boolean areCompatible(int statedId, int otherStatedId) {
        return statedId == 0 || otherStatedId == 0 || statedId == otherStatedId;
    }
}
