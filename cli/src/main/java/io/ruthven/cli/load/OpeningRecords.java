package io.ruthven.cli.load;

import io.ruthven.cli.load.sort.SortedRun;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.slice.Slices;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.function.IntPredicate;

/**
 * The records by which opening positions are sorted: by bucket, and then by account and instrument. A bucket's rows so
 * ascend, which lets a sharded cluster book them without reading any.
 */
final class OpeningRecords implements SortedInput.Encoder {
    /** {@code bookingId} is empty unless the file states one. */
    record Row(long lineNumber, long key, BigDecimal quantity, BigDecimal cash, String reason, String bookingId) {}

    private final LocalDate tradeDate;
    private final String defaultReason;
    private final IntPredicate isBucketSelected;

    /** Stands for the ID that derives from a row, which most rows never need. No row has account 0. */
    private final FillId placeholderId;

    OpeningRecords(LocalDate tradeDate, String defaultReason, IntPredicate isBucketSelected) {
        this.tradeDate = tradeDate;
        this.defaultReason = defaultReason;
        this.isBucketSelected = isBucketSelected;
        placeholderId = createRowId(0, 0);
    }

    /** Returns the ID to give {@link #encodeValue} for a row with this {@code booking_id}, which may be empty. */
    FillId selectId(String bookingId) {
        return bookingId.isEmpty() ? placeholderId : FillId.ofBackOffice(tradeDate, bookingId);
    }

    /** Returns the ID of a row that is booked alone and states none. */
    FillId createRowId(int accountId, int instrumentId) {
        return FillId.ofBackOffice(tradeDate, "opening:" + accountId + ":" + instrumentId);
    }

    LocalDate getTradeDate() {
        return tradeDate;
    }

    @Override
    public int getPartition(Command command) {
        int bucket = Slices.getBucket(((OpeningPosition) command).accountId());
        return isBucketSelected.test(bucket) ? bucket : -1;
    }

    @Override
    public long getKey(Command command) {
        OpeningPosition opening = (OpeningPosition) command;
        return RowKey.pack(opening.accountId(), opening.instrumentId());
    }

    @Override
    public void encodeValue(Command command, ByteWriter value) {
        OpeningPosition opening = (OpeningPosition) command;
        Decimals.writeDecimal(value, opening.quantity());
        Decimals.writeCash(value, opening.cash());
        value.writeString(opening.reason().equals(defaultReason) ? "" : opening.reason());
        value.writeString(opening.id().equals(placeholderId) ? "" : opening.id().text());
    }

    /** Two equal lots would be booked once, the second as a duplicate. */
    @Override
    public boolean mayRepeat(byte[] firstValue, byte[] value) {
        return false;
    }

    Row decodeRow(SortedRun run, int index) {
        ByteReader value = run.openValue(index);
        long lineNumber = value.readVarLong();
        BigDecimal quantity = Decimals.readDecimal(value);
        BigDecimal cash = Decimals.readCash(value);
        String reason = value.readString();
        return new Row(
                lineNumber,
                run.getKey(index),
                quantity,
                cash,
                reason.isEmpty() ? defaultReason : reason,
                value.readString());
    }

    OpeningPosition createSingle(Row row) {
        int accountId = RowKey.getAccountId(row.key);
        int instrumentId = RowKey.getInstrumentId(row.key);
        FillId id = row.bookingId.isEmpty() ? createRowId(accountId, instrumentId) : selectId(row.bookingId);
        return new OpeningPosition(id, accountId, instrumentId, row.quantity, row.cash, row.reason);
    }
}
