package io.ruthven.protocol.feed;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.cut.RowKey;

/** Passes each change to the sink of its account. Checks and the end of staging name a bucket instead, so they are not passed on. */
@FunctionalInterface
public interface RoutingSink extends ChangeSink {
    ChangeSink selectSink(int accountId);

    @Override
    default void addDelta(long key, int tradeDate, int scales, long quantity, long cashHigh, long cashLow) {
        selectSink(RowKey.getAccountId(key)).addDelta(key, tradeDate, scales, quantity, cashHigh, cashLow);
    }

    @Override
    default void removeRow(long key) {
        selectSink(RowKey.getAccountId(key)).removeRow(key);
    }

    @Override
    default void clearOpening(long key, int epochDay) {
        selectSink(RowKey.getAccountId(key)).clearOpening(key, epochDay);
    }

    @Override
    default void putAccount(Account account) {
        selectSink(account.id()).putAccount(account);
    }

    @Override
    default void setAttributes(int accountId, Attributes changes) {
        selectSink(accountId).setAttributes(accountId, changes);
    }

    @Override
    default void stageChanges(int accountId, byte[] array, int offset, int length) {
        selectSink(accountId).stageChanges(accountId, array, offset, length);
    }
}
