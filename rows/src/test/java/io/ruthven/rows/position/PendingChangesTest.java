package io.ruthven.rows.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.feed.ChangeSink;
import org.junit.jupiter.api.Test;

/** The workers of this store never run, so only the reads apply the pending changes. */
class PendingChangesTest {
    private static final int ACCOUNT_COUNT = 5000;
    private static final int INSTRUMENT_ID = 7;

    private final PositionStore store = new PositionStore(PositionSettings.createSmall(2), task -> {});
    private int readAccountCount;

    @Test
    void laterDeltasAndReadsOfOneAccountDoNotWaitForTheOthers() {
        store.addChanges(this::openReader, false);

        for (int index = 0; index < 100; index++) {
            store.addDelta(40, INSTRUMENT_ID, 12, 1, 0, 0);
        }

        assertThat(store.findBalance(40, INSTRUMENT_ID)).isEqualTo(new Balance(140, 0, 0, 10, 12));
        assertThat(store.findBalance(40, INSTRUMENT_ID).quantity()).isEqualTo(140);
        assertThat(store.findFirstTradeDate(4000, INSTRUMENT_ID)).isEqualTo(10);
        assertThat(store.tryReadRows(60, 0, INSTRUMENT_ID, 1).getQuantity(0)).isEqualTo(60);
        assertThat(store.findBalance(41, INSTRUMENT_ID)).isNull();
        assertThat(readAccountCount).isEqualTo(3);
        assertThat(store.hasPendingChanges()).isTrue();
    }

    @Test
    void scanSeesEveryChangeOnce() {
        store.addChanges(this::openReader, false);
        store.findBalance(40, INSTRUMENT_ID);
        store.addChanges(this::openReader, false);
        store.findBalance(ACCOUNT_COUNT, INSTRUMENT_ID);

        store.scanRows(dated -> {
            for (int row = 0; row < dated.getRowCount(); row++) {
                assertThat(dated.getRows().getQuantity(row))
                        .isEqualTo(2L * dated.getRows().getAccountId(row));
            }
        });

        assertThat(store.countRows()).isEqualTo(ACCOUNT_COUNT / 2);
        assertThat(store.hasPendingChanges()).isFalse();
    }

    /** Adds its ID to the quantity of each even account. */
    private AccountChanges.Reader openReader(int firstAccountId) {
        return new AccountChanges.Reader() {
            private int accountId = Math.max(0, firstAccountId - 1) / 2 * 2;

            @Override
            public int advanceAccount() {
                accountId += 2;
                return accountId <= ACCOUNT_COUNT ? accountId : 0;
            }

            @Override
            public void readChanges(ChangeSink sink) {
                readAccountCount++;
                sink.addDelta(RowKey.pack(accountId, INSTRUMENT_ID), 10, 0, accountId, 0, 0);
            }
        };
    }
}
