package io.ruthven.protocol.feed;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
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

    @Override
    public void addDelta(long key, int tradeDate, int scales, long quantity, long cashHigh, long cashLow) {
        writeKey(DELTA, key).writeSignedVarLong(tradeDate).writeShort(scales).writeSignedVarLong(quantity);
        writer.writeSignedVarLong(cashLow).writeSignedVarLong(cashHigh ^ (cashLow >> 63));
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

    static void decodeChanges(ByteReader reader, ChangeSink sink) {
        while (reader.hasRemaining()) {
            int tag = reader.readUnsignedByte();
            switch (tag) {
                case DELTA -> decodeDelta(reader, sink);
                case REMOVAL -> sink.removeRow(readKey(reader));
                case CLEARED_OPENING -> sink.clearOpening(readKey(reader), reader.readUnsignedShort());
                case ACCOUNT -> sink.putAccount(Account.decode(reader));
                case ATTRIBUTES -> sink.setAttributes(reader.readVarInt(Integer.MAX_VALUE), Attributes.decode(reader));
                default -> throw new MalformedDataException("unknown change tag " + tag);
            }
        }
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
