package io.ruthven.state.prepare;

import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.number.Int128;
import io.ruthven.protocol.slice.RowDigest;

/** The change of a row in the integer units of its instrument, which has rows, with its term of the row digest. */
public record PreparedChange(
        int accountId,
        int instrumentId,
        int instrumentIndex,
        long quantity,
        long cashHigh,
        long cashLow,
        long digestTerm) {
    public static PreparedChange of(int accountId, int instrumentId, int instrumentIndex, long quantity, Int128 cash) {
        long term = RowDigest.computeRowTerm(RowKey.pack(accountId, instrumentId), quantity, cash.high(), cash.low());
        return new PreparedChange(accountId, instrumentId, instrumentIndex, quantity, cash.high(), cash.low(), term);
    }
}
