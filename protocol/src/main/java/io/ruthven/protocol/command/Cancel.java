package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;

/**
 * Reverses the current contents of the fill whose chain contains {@code originalId}.
 *
 * @param accountId the account that the fill must have, or 0 for any
 * @param instrumentId the instrument that the fill must have, or 0 for any
 */
public record Cancel(FillId id, FillId originalId, int accountId, int instrumentId, boolean isOriginalDateAssumed)
        implements Amendment {
    public Cancel {
        Fields.checkAmendment(id, originalId);
        Fields.checkRange("account_id", accountId, 0, Integer.MAX_VALUE);
        Fields.checkRange("instrument_id", instrumentId, 0, Integer.MAX_VALUE);
    }

    public Cancel(FillId id, FillId originalId) {
        this(id, originalId, 0, 0, false);
    }

    /** Returns this cancel with the same checks under other identities. */
    public Cancel withIds(FillId newId, FillId newOriginalId) {
        return new Cancel(newId, newOriginalId, accountId, instrumentId, isOriginalDateAssumed);
    }

    /** Returns whether {@code execution} has the account and the instrument that this cancel states. */
    public boolean matchesExecution(Execution execution) {
        return (accountId == 0 || accountId == execution.accountId())
                && (instrumentId == 0 || instrumentId == execution.instrumentId());
    }

    @Override
    public Cancel toVersion1() {
        return new Cancel(id, originalId);
    }

    @Override
    public boolean hasSameContents(Booking other) {
        return other instanceof Cancel cancel
                && id.equals(cancel.id)
                && originalId.equals(cancel.originalId)
                && areCompatible(accountId, cancel.accountId)
                && areCompatible(instrumentId, cancel.instrumentId);
    }

    @Override
    public CommandType getType() {
        return hasChecks() ? CommandType.CHECKED_CANCEL : CommandType.CANCEL;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        id.encode(writer);
        originalId.encode(writer);
        if (hasChecks()) {
            writer.writeVarLong(accountId).writeVarLong(instrumentId).writeBoolean(isOriginalDateAssumed);
        }
    }

    static Cancel decodeBody(ByteReader reader) {
        return new Cancel(FillId.decode(reader), FillId.decode(reader));
    }

    static Cancel decodeCheckedBody(ByteReader reader) {
        Cancel cancel = new Cancel(
                FillId.decode(reader),
                FillId.decode(reader),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readBoolean());
        // Such a cancel would pass for one of version 1, whose replicas cannot decode these bytes.
        if (!cancel.hasChecks()) {
            throw new MalformedDataException("checked cancel " + cancel.id + " states no check");
        }
        return cancel;
    }

    private boolean hasChecks() {
        return accountId != 0 || instrumentId != 0 || isOriginalDateAssumed;
    }

    private static boolean areCompatible(int statedId, int otherStatedId) {
        return statedId == 0 || otherStatedId == 0 || statedId == otherStatedId;
    }
}
