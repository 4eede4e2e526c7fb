package io.ruthven.protocol.feed;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.cut.RowKey;

/**
 * Writes the changes of one {@link FeedPage.Section}. No change refers to an earlier one, so sections can be
 * concatenated, and a subscriber's section can be assembled from those of buckets.
 */
public record ChangeCodec(ByteWriter writer) implements ChangeSink {
    private static final int DELTA = 0;
    private static final int REMOVAL = 1;
    private static final int CLEARED_OPENING = 2;
    private static final int ACCOUNT = 3;
    private static final int ATTRIBUTES = 4;

    /** A delta of usual size in fixed-width fields, which take 3 bytes more than varints and a fraction of their time. */
    private static final int FIXED_DELTA = 5;

    private static final int CHECK = 6;
    private static final int STAGED_CHANGES = 7;
    private static final int END_OF_STAGING = 8;

    private static final int FIXED_DELTA_BYTES = 3 * Long.BYTES;
    private static final int DATE_SHIFT = Integer.SIZE;
    private static final int SCALES_SHIFT = Integer.SIZE + Short.SIZE;

    @Override
    public void addDelta(long key, int tradeDate, int scales, long quantity, long cashHigh, long cashLow) {
        if (quantity != (int) quantity || cashHigh != cashLow >> 63 || tradeDate != (char) tradeDate) {
            writeKey(DELTA, key)
                    .writeSignedVarLong(tradeDate)
                    .writeShort(scales)
                    .writeSignedVarLong(quantity);
            writer.writeSignedVarLong(cashLow).writeSignedVarLong(cashHigh ^ (cashLow >> 63));
            return;
        }
        writer.reserve(1 + FIXED_DELTA_BYTES);
        byte[] array = writer.getArray();
        int offset = writer.getLength() + 1;
        array[offset - 1] = FIXED_DELTA;
        Bytes.putLong(array, offset, key);
        Bytes.putLong(array, offset + Long.BYTES, cashLow);
        Bytes.putLong(
                array,
                offset + 2 * Long.BYTES,
                Integer.toUnsignedLong((int) quantity)
                        | (long) tradeDate << DATE_SHIFT
                        | (long) scales << SCALES_SHIFT);
        writer.setLength(offset + FIXED_DELTA_BYTES);
    }

    @Override
    public void removeRow(long key) {
        writeKey(REMOVAL, key);
    }

    @Override
    public void clearOpening(long key, int epochDay) {
        writeKey(CLEARED_OPENING, key).writeShort(epochDay);
    }

    @Override
    public void putAccount(Account account) {
        account.encode(writer.writeByte(ACCOUNT));
    }

    @Override
    public void setAttributes(int accountId, Attributes changes) {
        changes.encode(writer.writeByte(ATTRIBUTES).writeVarLong(accountId));
    }

    @Override
    public void checkChanges(int bucket, int check) {
        writer.writeByte(CHECK).writeByte(bucket).writeInt(check);
    }

    @Override
    public void stageChanges(int accountId, byte[] array, int offset, int length) {
        writer.writeByte(STAGED_CHANGES)
                .writeVarLong(accountId)
                .writeVarLong(length)
                .writeRaw(array, offset, length);
    }

    @Override
    public void finishStaging(int bucket, int epochDay) {
        writer.writeByte(END_OF_STAGING).writeByte(bucket).writeSignedVarLong(epochDay);
    }

    public static void decodeChanges(ByteReader reader, ChangeSink sink) {
        while (reader.hasRemaining()) {
            int tag = reader.readUnsignedByte();
            switch (tag) {
                case FIXED_DELTA -> decodeFixedDelta(reader.getArray(), reader.skip(FIXED_DELTA_BYTES), sink);
                case DELTA -> decodeDelta(reader, sink);
                case REMOVAL -> sink.removeRow(readKey(reader));
                case CLEARED_OPENING -> sink.clearOpening(readKey(reader), reader.readUnsignedShort());
                case ACCOUNT -> sink.putAccount(Account.decode(reader));
                case ATTRIBUTES -> sink.setAttributes(reader.readVarInt(Integer.MAX_VALUE), Attributes.decode(reader));
                case CHECK -> sink.checkChanges(reader.readUnsignedByte(), reader.readInt());
                case STAGED_CHANGES -> decodeStagedChanges(reader, sink);
                case END_OF_STAGING -> sink.finishStaging(reader.readUnsignedByte(), (int) reader.readSignedVarLong());
                default -> throw new MalformedDataException("unknown change tag " + tag);
            }
        }
    }

    private static void decodeStagedChanges(ByteReader reader, ChangeSink sink) {
        int accountId = reader.readVarInt(Integer.MAX_VALUE);
        int length = reader.readVarInt(reader.getRemaining());
        sink.stageChanges(accountId, reader.getArray(), reader.skip(length), length);
    }

    private static void decodeFixedDelta(byte[] array, int offset, ChangeSink sink) {
        long cash = Bytes.getLong(array, offset + Long.BYTES);
        long word = Bytes.getLong(array, offset + 2 * Long.BYTES);
        int quantity = (int) word;
        sink.addDelta(
                Bytes.getLong(array, offset),
                (char) (word >>> DATE_SHIFT),
                (int) (word >>> SCALES_SHIFT),
                quantity,
                cash >> 63,
                cash);
    }

    private static void decodeDelta(ByteReader reader, ChangeSink sink) {
        long key = readKey(reader);
        int tradeDate = (int) reader.readSignedVarLong();
        int scales = reader.readUnsignedShort();
        long quantity = reader.readSignedVarLong();
        long cashLow = reader.readSignedVarLong();
        sink.addDelta(key, tradeDate, scales, quantity, reader.readSignedVarLong() ^ (cashLow >> 63), cashLow);
    }

    private ByteWriter writeKey(int tag, long key) {
        return writer.writeByte(tag).writeVarLong(RowKey.getAccountId(key)).writeVarLong(RowKey.getInstrumentId(key));
    }

    private static long readKey(ByteReader reader) {
        return RowKey.pack(reader.readVarInt(Integer.MAX_VALUE), reader.readVarInt(Integer.MAX_VALUE));
    }
}
