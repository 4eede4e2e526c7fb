package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.number.Int128;
import java.math.BigDecimal;
import java.util.Arrays;

/**
 * The rows of an {@link OpeningBatch}, strictly ascending by account and instrument, in about 10 bytes each. Amounts are
 * in normal form, so equal rows have equal bytes. Immutable.
 */
public final class OpeningRows {
    public static final int MAX_ROW_COUNT = 256;

    /** Two IDs, the scales, the quantity and two words of cash. */
    public static final int MAX_ROW_BYTES = 5 + 5 + 2 + 3 * 10;

    private static final int CASH_SCALE_COUNT = Decimals.MAX_CASH_SCALE + 1;

    /** Added to the scales of a row whose cash exceeds 64 bits. */
    private static final int WIDE_CASH = (Decimals.MAX_SCALE + 1) * CASH_SCALE_COUNT;

    private final byte[] bytes;
    private final int rowCount;

    private OpeningRows(byte[] bytes, int rowCount) {
        this.bytes = bytes;
        this.rowCount = rowCount;
    }

    public int getRowCount() {
        return rowCount;
    }

    public int getByteCount() {
        return bytes.length;
    }

    public Cursor openCursor() {
        return new Cursor(new ByteReader(bytes));
    }

    /** Returns a cursor at the first row, which must exist. */
    public Cursor readFirstRow() {
        Cursor cursor = openCursor();
        cursor.advance();
        return cursor;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof OpeningRows rows && Arrays.equals(bytes, rows.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return rowCount + " rows";
    }

    public void encode(ByteWriter writer) {
        writer.writeBytes(bytes);
    }

    /** Reads and validates the rows. */
    public static OpeningRows decode(ByteReader reader) {
        byte[] bytes = reader.readBytes();
        int rowCount = 0;
        for (Cursor cursor = new Cursor(new ByteReader(bytes)); cursor.advance(); ) {
            if (++rowCount > MAX_ROW_COUNT) {
                throw new MalformedDataException("an opening batch has more than " + MAX_ROW_COUNT + " rows");
            }
            if (!cursor.isNormalized()) {
                throw new MalformedDataException("an amount of opening row " + rowCount + " is not in normal form");
            }
        }
        return new OpeningRows(bytes, rowCount);
    }

    /** Reads one row at a time, without allocation. */
    public static final class Cursor {
        private final ByteReader reader;
        private int accountId;
        private int instrumentId;
        private int scales;
        private long quantity;
        private long cashHigh;
        private long cashLow;

        /** {@code reader} covers exactly the rows, without their length prefix. */
        public Cursor(ByteReader reader) {
            this.reader = reader;
        }

        /** Moves to the next row, or returns false after the last. */
        public boolean advance() {
            if (!reader.hasRemaining()) {
                return false;
            }
            long head = reader.readVarLong();
            if ((head & 1) != 0 || accountId == 0) {
                accountId = addDelta(accountId, (head & 1) * reader.readVarInt(Integer.MAX_VALUE));
                instrumentId = 0;
            }
            instrumentId = addDelta(instrumentId, head >>> 1);
            scales = reader.readVarInt(2 * WIDE_CASH - 1);
            quantity = reader.readSignedVarLong();
            cashLow = reader.readSignedVarLong();
            cashHigh = (scales >= WIDE_CASH ? reader.readSignedVarLong() : 0) ^ (cashLow >> 63);
            return true;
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
            return scales % WIDE_CASH / CASH_SCALE_COUNT;
        }

        public long getCashHigh() {
            return cashHigh;
        }

        public long getCashLow() {
            return cashLow;
        }

        public int getCashScale() {
            return scales % CASH_SCALE_COUNT;
        }

        public BigDecimal getQuantity() {
            return BigDecimal.valueOf(quantity, getQuantityScale());
        }

        public BigDecimal getCash() {
            return new Int128(cashHigh, cashLow).toBigDecimal(getCashScale());
        }

        private boolean isNormalized() {
            boolean isCashNormalized = scales < WIDE_CASH
                    ? getCashScale() == 0 || cashLow % 10 != 0
                    : cashHigh != cashLow >> 63
                            && (cashHigh != Long.MIN_VALUE || cashLow != 0)
                            && getCash().scale() == getCashScale();
            return isCashNormalized && Decimals.isNormalized(quantity, getQuantityScale());
        }

        private static int addDelta(int id, long delta) {
            if (delta <= 0 || delta > Integer.MAX_VALUE - id) {
                throw new MalformedDataException("an opening row has a key that is out of range or not ascending");
            }
            return id + (int) delta;
        }
    }

    /** Collects ascending rows. Reusable after {@link #takeRows}. Its methods throw {@link InvalidCommandException}. */
    public static final class Builder {
        private final ByteWriter writer = new ByteWriter();
        private int rowCount;
        private int lastAccountId;
        private int lastInstrumentId;

        public int getRowCount() {
            return rowCount;
        }

        /** Returns whether any row with this key may follow, within {@code maxByteCount} for all rows. */
        public boolean canAddRow(int accountId, int instrumentId, int maxByteCount) {
            return rowCount < MAX_ROW_COUNT
                    && writer.getLength() + MAX_ROW_BYTES <= maxByteCount
                    && followsLastRow(accountId, instrumentId);
        }

        public Builder addRow(int accountId, int instrumentId, BigDecimal quantity, BigDecimal cash) {
            BigDecimal normalQuantity = Fields.normalizeDecimal("quantity", quantity);
            BigDecimal normalCash = Fields.normalizeCash("cash", cash);
            Int128 unscaledCash = Int128.valueOf(normalCash.unscaledValue());
            return writeRow(
                    accountId,
                    instrumentId,
                    normalQuantity.scale() * CASH_SCALE_COUNT + normalCash.scale(),
                    Decimals.getUnscaledLong(normalQuantity),
                    unscaledCash.high(),
                    unscaledCash.low());
        }

        /** Adds a row whose amounts are {@code quantity} / 10^{@code quantityScale} and likewise for the cash. */
        public Builder addRow(
                int accountId, int instrumentId, long quantity, int quantityScale, long cash, int cashScale) {
            if (quantityScale < 0
                    || quantityScale > Decimals.MAX_SCALE
                    || cashScale < 0
                    || cashScale > Decimals.MAX_CASH_SCALE
                    || quantity == Long.MIN_VALUE) {
                return addRow(
                        accountId,
                        instrumentId,
                        BigDecimal.valueOf(quantity, quantityScale),
                        BigDecimal.valueOf(cash, cashScale));
            }
            for (; quantityScale > 0 && quantity % 10 == 0; quantityScale--) {
                quantity /= 10;
            }
            for (; cashScale > 0 && cash % 10 == 0; cashScale--) {
                cash /= 10;
            }
            return writeRow(
                    accountId, instrumentId, quantityScale * CASH_SCALE_COUNT + cashScale, quantity, cash >> 63, cash);
        }

        /** Returns the rows that were added since the previous call. */
        public OpeningRows takeRows() {
            OpeningRows rows = new OpeningRows(writer.toByteArray(), rowCount);
            writer.clear();
            rowCount = 0;
            lastAccountId = 0;
            return rows;
        }

        private boolean followsLastRow(int accountId, int instrumentId) {
            return accountId > lastAccountId || (accountId == lastAccountId && instrumentId > lastInstrumentId);
        }

        private Builder writeRow(int accountId, int instrumentId, int scales, long quantity, long high, long low) {
            Fields.checkId("account_id", accountId);
            Fields.checkId("instrument_id", instrumentId);
            Fields.checkRange("row count", rowCount + 1, 1, MAX_ROW_COUNT);
            if (!followsLastRow(accountId, instrumentId)) {
                throw new InvalidCommandException("the row of account_id " + accountId + " and instrument_id "
                        + instrumentId + " is repeated or unsorted");
            }
            if (accountId == lastAccountId) {
                writer.writeVarLong(2L * (instrumentId - lastInstrumentId));
            } else {
                writer.writeVarLong(2L * instrumentId + 1).writeVarLong(accountId - lastAccountId);
            }
            boolean isWide = high != low >> 63;
            writer.writeVarLong(isWide ? WIDE_CASH + scales : scales);
            writer.writeSignedVarLong(quantity).writeSignedVarLong(low);
            if (isWide) {
                writer.writeSignedVarLong(high ^ (low >> 63));
            }
            rowCount++;
            lastAccountId = accountId;
            lastInstrumentId = instrumentId;
            return this;
        }
    }
}
