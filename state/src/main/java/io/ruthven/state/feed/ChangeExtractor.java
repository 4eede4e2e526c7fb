package io.ruthven.state.feed;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.FillView;
import io.ruthven.protocol.command.OpeningRows;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutAccounts;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.feed.ChangeCodec;
import io.ruthven.protocol.feed.ChangeDigests;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.history.BatchScales;
import io.ruthven.protocol.history.ChangeDates;
import io.ruthven.protocol.history.FillTrailer;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RecordKind;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.position.RowDates;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.StagedCursor;
import io.ruthven.state.history.StagedRuns;
import io.ruthven.state.history.StagedRuns.Boundary;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Repeats what each record did to rows and accounts. It evaluates no rule and keeps nothing between records, so a scan
 * may start at any record. It allocates nothing for a fill or a row change. Not thread-safe.
 *
 * <p>An applied change fits its row's units, so products modulo 2^64 and 2^128 are exact.
 */
public final class ChangeExtractor {
    private final ByteReader value = new ByteReader(new byte[0]);
    private final ByteReader changes = new ByteReader(new byte[0]);
    private final FillView fill = new FillView();
    private final FillTrailer trailer = new FillTrailer();
    private final BatchScales batchScales = new BatchScales();
    private ChangeDates stagedDates = ChangeDates.of(0);
    private long cashHigh;
    private long cashLow;

    /**
     * Passes the changes of {@code record} to {@code sink}. Returns its event, if any, which no change of the same
     * position follows.
     *
     * @throws MalformedDataException for a booking or a cut that precedes version 4
     */
    public @Nullable FeedEvent extractChanges(HistoryRecord record, ChangeSink sink) {
        value.wrap(record.getBuffer(), record.getValueOffset(), record.getValueLength());
        RecordKind kind = RecordKind.readTag(value);
        if (kind == RecordKind.FILL) {
            extractFill(record, sink);
            return null;
        }
        if (kind == RecordKind.STAGED_PART) {
            extractPart(sink);
        }
        for (int bucket = 0; kind == RecordKind.CHANGE_CHECKS && bucket < Slices.BUCKET_COUNT; bucket++) {
            sink.checkChanges(bucket, value.readInt());
        }
        return kind == RecordKind.COMMAND ? extractEntry(record, sink) : null;
    }

    /** Only a {@link io.ruthven.state.history.PartCursor} returns such a record. */
    private void extractPart(ChangeSink sink) {
        Boundary boundary = value.readEnum(Boundary.values());
        if (boundary == Boundary.COMMIT || boundary == Boundary.END_OF_FIRST_PART_OF_PLAN) {
            int epochDay = boundary == Boundary.COMMIT ? value.readUnsignedShort() : ChangeSink.NO_BOOKING;
            for (int bucket = 0; bucket < Slices.BUCKET_COUNT; bucket++) {
                sink.finishStaging(bucket, epochDay);
            }
        }
        byte[] accounts =
                Arrays.copyOfRange(value.getArray(), value.getOffset(), value.getOffset() + value.getRemaining());
        if (accounts.length == 0) {
            return;
        }
        StagedCursor cursor = StagedRuns.openPart(accounts, ChangeSink.BOOKING_DATE);
        ChangeCodec staged = new ChangeCodec(new ByteWriter());
        for (int accountId = cursor.advanceAccount(); accountId != 0; accountId = cursor.advanceAccount()) {
            staged.writer().clear();
            while (cursor.advanceChange()) {
                extractChange(cursor, staged);
            }
            sink.stageChanges(
                    accountId, staged.writer().getArray(), 0, staged.writer().getLength());
        }
    }

    private void extractFill(HistoryRecord record, ChangeSink sink) {
        fill.readUncheckedExecution(value);
        requireVersion4(trailer.read(value).hasScales(), record);
        int quantityScale = trailer.getQuantityScale();
        int priceScale = trailer.getPriceScale();
        long quantity = fill.getUnscaledQuantity() * Decimals.getPowerOfTen(quantityScale - fill.getQuantityScale());
        cashHigh = Math.multiplyHigh(-quantity, fill.getUnscaledPrice());
        cashLow = -quantity * fill.getUnscaledPrice();
        multiplyCash(trailer.getUnscaledMultiplier());
        multiplyCash(Decimals.getPowerOfTen(priceScale - fill.getPriceScale()));
        long key = RowKey.pack(fill.getAccountId(), fill.getInstrumentId());
        int scales = ChangeSink.packScales(quantityScale, quantityScale + priceScale + trailer.getMultiplierScale());
        sink.addDelta(key, record.getTradeDate(), scales, quantity, cashHigh, cashLow);
        if (trailer.getFirstEpochDay() != ChangeDates.NO_DAY) {
            sink.addDelta(key, trailer.getFirstEpochDay(), scales, 0, 0, 0);
        }
    }

    /** Decodes only the commands that it passes on, so neither a duplicate fill nor a genesis becomes an object. */
    private @Nullable FeedEvent extractEntry(HistoryRecord record, ChangeSink sink) {
        HistoryEntry.skipOrigin(value);
        int commandLength = value.readVarInt(value.getRemaining());
        int commandOffset = value.skip(commandLength);
        if (Result.decode(value).status() != Status.APPLIED) {
            return null;
        }
        int changeCount = value.readVarInt(HistoryEntry.MAX_CHANGE_COUNT);
        changes.wrap(value.getArray(), value.getOffset(), value.getRemaining());
        for (int index = 0; index < changeCount; index++) {
            RowChange.skip(value);
        }
        value.readBoolean();
        if (changeCount > 0) {
            extractRowChanges(record, changeCount, sink);
            return null;
        }
        CommandType type = CommandType.fromCode(Byte.toUnsignedInt(record.getBuffer()[commandOffset]));
        if (type == CommandType.OPENING_BATCH) {
            extractOpenings(record, commandOffset + 1, commandLength - 1, sink);
            return null;
        }
        if (type == CommandType.PUT_ACCOUNTS) {
            PutAccounts.readAccounts(
                    changes.wrap(record.getBuffer(), commandOffset + 1, commandLength - 1), sink::putAccount);
            return null;
        }
        if (type != CommandType.PUT_ACCOUNT && type != CommandType.SET_ATTRIBUTES && !FeedEvent.isEventType(type)) {
            return null;
        }
        Command command = Command.decodeUnframed(record.getBuffer(), commandOffset, commandLength);
        if (command instanceof PutAccount put) {
            sink.putAccount(put.account());
            return null;
        }
        if (command instanceof SetAttributes change) {
            if (change.getOwner() == AttributeOwner.ACCOUNT) {
                change.forEachChange((attributes, accountId) -> sink.setAttributes(accountId, attributes));
            }
            return null;
        }
        for (int bucket = 0; type == CommandType.START_SHARDING && bucket < Slices.BUCKET_COUNT; bucket++) {
            sink.checkChanges(bucket, ChangeDigests.START_CHECK);
        }
        requireVersion4(value.hasRemaining() == FeedEvent.isMarkerType(type), record);
        return new FeedEvent(command, FeedEvent.readDigests(value, value.hasRemaining()));
    }

    private void extractRowChanges(HistoryRecord record, int changeCount, ChangeSink sink) {
        if (ChangeDates.isPrecededByQuantity(value)) {
            Decimals.readDecimal(value);
        }
        requireVersion4(value.hasRemaining(), record);
        ChangeDates dates = ChangeDates.decode(value);
        for (int index = 0; index < changeCount; index++) {
            extractChange(value.readUnsignedShort(), dates, sink);
        }
    }

    /** Passes the current change of {@code cursor} to {@code sink}. */
    public void extractChange(StagedCursor cursor, ChangeSink sink) {
        stagedDates =
                stagedDates.tradeDate() == cursor.getEpochDay() ? stagedDates : ChangeDates.of(cursor.getEpochDay());
        changes.wrap(cursor.getArray(), cursor.getChangeOffset(), cursor.getChangeLength());
        extractChange(cursor.getScales(), stagedDates, sink);
    }

    private void extractChange(int scales, ChangeDates dates, ChangeSink sink) {
        boolean isRemoval = RowChange.readRemovalTag(changes);
        long key = RowKey.pack(changes.readVarInt(Integer.MAX_VALUE), changes.readVarInt(Integer.MAX_VALUE));
        int quantityExponent = ChangeSink.getQuantityScale(scales) - changes.readUnsignedByte();
        long quantity = changes.readSignedVarLong() * Decimals.getPowerOfTen(quantityExponent);
        readCash(ChangeSink.getCashScale(scales));
        if (isRemoval) {
            sink.removeRow(key);
            return;
        }
        sink.addDelta(key, dates.tradeDate(), scales, quantity, cashHigh, cashLow);
        if (dates.firstEpochDay() != ChangeDates.NO_DAY) {
            sink.addDelta(key, dates.firstEpochDay(), scales, 0, 0, 0);
        }
        if (dates.clearedEpochDay() != ChangeDates.NO_DAY) {
            sink.clearOpening(key, dates.clearedEpochDay());
        }
    }

    private void extractOpenings(HistoryRecord record, int bodyOffset, int bodyLength, ChangeSink sink) {
        FillId.decode(changes.wrap(record.getBuffer(), bodyOffset, bodyLength));
        int byteCount = changes.readVarInt(changes.getRemaining());
        OpeningRows.Cursor row =
                new OpeningRows.Cursor(changes.wrap(changes.getArray(), changes.getOffset(), byteCount));
        batchScales.read(value);
        int rowDate = RowDates.encodeOpening(record.getTradeDate());
        for (int index = 0; row.advance(); index++) {
            int scales = batchScales.getScales(index);
            int quantityExponent = ChangeSink.getQuantityScale(scales) - row.getQuantityScale();
            cashHigh = row.getCashHigh();
            cashLow = row.getCashLow();
            rescaleCash(ChangeSink.getCashScale(scales) - row.getCashScale());
            sink.addDelta(
                    RowKey.pack(row.getAccountId(), row.getInstrumentId()),
                    rowDate,
                    scales,
                    row.getUnscaledQuantity() * Decimals.getPowerOfTen(quantityExponent),
                    cashHigh,
                    cashLow);
        }
    }

    private void readCash(int cashScale) {
        int exponent = cashScale - changes.readUnsignedByte();
        cashLow = changes.readSignedVarLong();
        cashHigh = changes.readSignedVarLong() ^ (cashLow >> 63);
        rescaleCash(exponent);
    }

    private void rescaleCash(int exponent) {
        multiplyCash(Decimals.getPowerOfTen(exponent / 2));
        multiplyCash(Decimals.getPowerOfTen(exponent - exponent / 2));
    }

    /** {@code factor} is positive. */
    private void multiplyCash(long factor) {
        cashHigh = cashHigh * factor + Math.multiplyHigh(cashLow, factor) + ((cashLow >> 63) & factor);
        cashLow *= factor;
    }

    private static void requireVersion4(boolean isSelfContained, HistoryRecord record) {
        if (!isSelfContained) {
            throw new MalformedDataException(
                    "the history record at position " + record.getPosition() + " precedes state machine version 4");
        }
    }
}
