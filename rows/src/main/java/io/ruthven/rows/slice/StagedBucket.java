package io.ruthven.rows.slice;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.feed.ChangeCodec;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.rows.position.RowChangeSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The staged changes of the accounts of one bucket. The last changes of an account prevail. Not thread-safe. */
final class StagedBucket {
    /** A plan of millions of accounts needs no large array, and no copy of one. */
    private static final int BLOCK_BYTES = 32 << 10;

    /** The first changes of ascending accounts: each ID, and its changes as {@code bytes}. */
    private final List<byte[]> blocks = new ArrayList<>();

    private final ByteWriter lastBlock = new ByteWriter();

    /** The changes of the accounts that were staged again, or out of order. */
    private final NavigableMap<Integer, byte[]> laterChanges = new TreeMap<>();

    private final ByteReader changes = new ByteReader(new byte[0]);
    private final Forwarder forwarder = new Forwarder();
    private int lastAccountId;
    private long byteCount;
    private boolean hasRemoval;
    private int epochDay;

    void stageChanges(int accountId, byte[] array, int offset, int length) {
        ChangeCodec.decodeChanges(changes.wrap(array, offset, length), forwarder);
        byteCount += length + Integer.BYTES;
        if (accountId <= lastAccountId) {
            laterChanges.put(accountId, Arrays.copyOfRange(array, offset, offset + length));
            return;
        }
        lastAccountId = accountId;
        lastBlock.writeVarLong(accountId).writeVarLong(length).writeRaw(array, offset, length);
        if (lastBlock.getLength() >= BLOCK_BYTES) {
            closeBlock();
        }
    }

    long getByteCount() {
        return byteCount;
    }

    /** Returns whether a change may not commute with later deltas. */
    boolean hasRemoval() {
        return hasRemoval;
    }

    void setBookingDate(int epochDay) {
        this.epochDay = epochDay;
    }

    /** Passes the changes to {@code sink}, in account order. */
    void applyChanges(ChangeSink sink) {
        closeBlock();
        forwarder.output = sink;
        int laterAccountId = laterChanges.isEmpty() ? 0 : laterChanges.firstKey();
        for (byte[] block : blocks) {
            for (ByteReader accounts = new ByteReader(block); accounts.hasRemaining(); ) {
                int accountId = accounts.readVarInt(Integer.MAX_VALUE);
                int length = accounts.readVarInt(accounts.getRemaining());
                int offset = accounts.skip(length);
                boolean isReplaced = false;
                while (laterAccountId != 0 && laterAccountId <= accountId) {
                    isReplaced = laterAccountId == accountId;
                    byte[] later = laterChanges.pollFirstEntry().getValue();
                    ChangeCodec.decodeChanges(changes.wrap(later, 0, later.length), forwarder);
                    laterAccountId = laterChanges.isEmpty() ? 0 : laterChanges.firstKey();
                }
                if (!isReplaced) {
                    ChangeCodec.decodeChanges(changes.wrap(block, offset, length), forwarder);
                }
            }
        }
    }

    private void closeBlock() {
        blocks.add(lastBlock.toByteArray());
        lastBlock.clear();
    }

    /** Inserts the date of the booking. Without an output, it only validates the changes. */
    private final class Forwarder extends RowChangeSink {
        @Nullable
        ChangeSink output;

        @Override
        public void addDelta(long key, int tradeDate, int scales, long quantity, long cashHigh, long cashLow) {
            if (output != null) {
                output.addDelta(
                        key, tradeDate == BOOKING_DATE ? epochDay : tradeDate, scales, quantity, cashHigh, cashLow);
            }
        }

        @Override
        public void removeRow(long key) {
            hasRemoval = true;
            if (output != null) {
                output.removeRow(key);
            }
        }

        @Override
        public void clearOpening(long key, int openingEpochDay) {
            throw new MalformedDataException("a staged change cannot clear the opening of row " + key);
        }
    }
}
