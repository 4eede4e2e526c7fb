package io.ruthven.protocol.feed;

import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;

/** Receives changes of rows and accounts in log order. It evaluates no rule and cannot reject. */
public interface ChangeSink {
    /** In a staged delta, stands for the date of the booking. No row has this date. */
    int BOOKING_DATE = -1;

    /** As the date of {@link #finishStaging}, drops the staged changes. */
    int NO_BOOKING = -1;

    /**
     * Adds unscaled quantity and 128-bit cash to a row. Even a change of zero creates a missing row.
     *
     * @param key the account and the instrument, packed by {@code RowKey}
     * @param tradeDate an epoch day, offset by -2^17 for an opening position, as a table of rows takes it
     * @param scales 256 times the instrument's cash scale, plus its quantity scale
     */
    void addDelta(long key, int tradeDate, int scales, long quantity, long cashHigh, long cashLow);

    /** Removes an existing row, whatever its amounts. */
    void removeRow(long key);

    /** If an existing row was opened on {@code epochDay}, makes that an ordinary trade date. */
    void clearOpening(long key, int epochDay);

    /** Defines or redefines an account, which keeps its attributes. */
    void putAccount(Account account);

    /** Does {@link Attributes#withChanges} for an existing account. */
    void setAttributes(int accountId, Attributes changes);

    /**
     * Gives the source's {@link ChangeDigests#getCheck} for the changes of {@code bucket} so far, or {@link
     * ChangeDigests#START_CHECK}. Only a sink that has had all changes since the start can compare it.
     */
    default void checkChanges(int bucket, int check) {}

    /**
     * Replaces the staged changes of an account, which have no effect before {@link #finishStaging}. They are deltas and
     * removals in the encoding of {@link ChangeCodec}. Only a subscription with {@code receivesPlans} has them.
     */
    default void stageChanges(int accountId, byte[] array, int offset, int length) {
        throw new MalformedDataException("unexpected staged changes of account " + accountId);
    }

    /** Applies the staged changes of {@code bucket} for a booking of {@code epochDay}, which may be {@link #NO_BOOKING}. */
    default void finishStaging(int bucket, int epochDay) {
        throw new MalformedDataException("unexpected end of the staged changes of bucket " + bucket);
    }

    static int packScales(int quantityScale, int cashScale) {
        return cashScale << Byte.SIZE | quantityScale;
    }

    static int getQuantityScale(int scales) {
        return scales & 0xFF;
    }

    static int getCashScale(int scales) {
        return scales >>> Byte.SIZE;
    }
}
