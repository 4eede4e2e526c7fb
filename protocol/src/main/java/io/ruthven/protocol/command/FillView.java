package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.number.Decimals;
import java.math.BigDecimal;

/** A reusable flyweight that parses and validates an encoded {@link Fill} without allocation. Not thread-safe. */
public final class FillView {
    private int keyOffset;
    private int keyLength;
    private int bodyLength;
    private int epochDay;
    private int source;
    private int accountId;
    private int instrumentId;
    private long quantity;
    private int quantityScale;
    private long price;
    private int priceScale;
    private long timeOffset;

    public void readBody(ByteReader reader) {
        keyOffset = reader.getOffset();
        int dateAndSource = reader.readInt();
        epochDay = dateAndSource & 0xFFFF;
        source = dateAndSource >>> Short.SIZE;
        FillIdCodec.skipText(reader);
        keyLength = reader.getOffset() - keyOffset;
        readExecution(reader);
        bodyLength = reader.getOffset() - keyOffset;
        if (source == FillId.BACK_OFFICE_SOURCE) {
            throw new MalformedDataException("source of a fill is 0");
        }
    }

    /** Reads what follows the identity, without the checks that a fill has passed before it was recorded. */
    public void readUncheckedExecution(ByteReader reader) {
        accountId = reader.readVarInt(Integer.MAX_VALUE);
        instrumentId = reader.readVarInt(Integer.MAX_VALUE);
        int scales = reader.readVarInt(FillEncoder.SCALE_RADIX * FillEncoder.SCALE_RADIX - 1);
        quantityScale = scales / FillEncoder.SCALE_RADIX;
        priceScale = scales % FillEncoder.SCALE_RADIX;
        quantity = reader.readSignedVarLong();
        price = reader.readSignedVarLong();
        timeOffset = reader.readSignedVarLong();
    }

    void readExecution(ByteReader reader) {
        readUncheckedExecution(reader);
        if (accountId == 0 || instrumentId == 0) {
            throw new MalformedDataException("account_id or instrument_id is 0");
        }
        if (!Decimals.isNormalized(quantity, quantityScale) || !Decimals.isNormalized(price, priceScale)) {
            throw new MalformedDataException("quantity or price is not in normal form");
        }
    }

    Execution toExecution(int tradeEpochDay) {
        return new Execution(
                accountId,
                instrumentId,
                BigDecimal.valueOf(quantity, quantityScale),
                BigDecimal.valueOf(price, priceScale),
                FillEncoder.decodeTime(tradeEpochDay, timeOffset));
    }

    /** Returns the array offset of the encoded {@link FillId}. */
    public int getKeyOffset() {
        return keyOffset;
    }

    public int getKeyLength() {
        return keyLength;
    }

    /** Returns the length of the body, which starts with the key. */
    public int getBodyLength() {
        return bodyLength;
    }

    public int getEpochDay() {
        return epochDay;
    }

    public int getSource() {
        return source;
    }

    public int getAccountId() {
        return accountId;
    }

    public int getInstrumentId() {
        return instrumentId;
    }

    public long getUnscaledQuantity() {
        return quantity;
    }

    public int getQuantityScale() {
        return quantityScale;
    }

    public long getUnscaledPrice() {
        return price;
    }

    public int getPriceScale() {
        return priceScale;
    }

    /** Returns the length of the key that starts a body of over 4 bytes, without validation. The result is at most {@code bodyLength}. */
    public static int peekKeyLength(byte[] buffer, int bodyOffset, int bodyLength) {
        return Math.min(
                bodyLength,
                Integer.BYTES + 1 + FillIdCodec.getTextBytes(Byte.toUnsignedInt(buffer[bodyOffset + Integer.BYTES])));
    }

    /** Returns the source in a body of at least 4 bytes, without validation. */
    public static int peekSource(byte[] buffer, int bodyOffset) {
        return Bytes.getUnsignedShort(buffer, bodyOffset + Short.BYTES);
    }
}
