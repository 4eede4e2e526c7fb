package io.ruthven.rows.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.cut.RowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowScanTest {
    private static final int ACCOUNT_COUNT = 200;
    private static final int INSTRUMENT_COUNT = 600;

    private final Random random = new Random(1);
    private final NavigableMap<Long, Long> quantities = new TreeMap<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void scansEqualAModelAtTheSnapshotAfterAppendsSplitsAndRemovals(int shardCount) {
        PositionStore store = new PositionStore(PositionSettings.createSmall(shardCount), Runnable::run);
        for (int index = 0; index < 5000; index++) {
            addDelta(store, 1 + index / 100, 1 + index % 100 * 5);
        }
        for (int round = 0; round < 4; round++) {
            NavigableMap<Long, Long> expected = new TreeMap<>(quantities);
            try (PositionSnapshot snapshot = store.takeSnapshot().join()) {
                assertThat(snapshot.getCopiedBytes()).isZero();
                applyRandomChanges(store);

                assertThat(snapshot.getCopiedBytes()).isPositive();
                assertThat(drainScan(snapshot.scanInstrument(0))).isEqualTo(List.copyOf(expected.entrySet()));
                for (int id = 1; id <= INSTRUMENT_COUNT; id += 3) {
                    int instrumentId = id;
                    assertThat(drainScan(snapshot.scanInstrument(id)))
                            .isEqualTo(expected.entrySet().stream()
                                    .filter(row -> RowKey.getInstrumentId(row.getKey()) == instrumentId)
                                    .toList());
                    assertThat(drainScan(snapshot.scanAccount(id, 0)))
                            .isEqualTo(listRange(expected, RowKey.pack(id, 0), RowKey.pack(id + 1, 0)));
                    assertThat(drainScan(snapshot.scanAccount(7, id)))
                            .isEqualTo(listRange(expected, RowKey.pack(7, id), RowKey.pack(7, id + 1)));
                }
            }
        }
    }

    private void applyRandomChanges(PositionStore store) {
        for (int count = 0; count < 10_000; count++) {
            addDelta(store, 1 + random.nextInt(ACCOUNT_COUNT), 1 + random.nextInt(INSTRUMENT_COUNT));
        }
        for (int count = 0; count < 100; count++) {
            int instrumentId = 1 + random.nextInt(INSTRUMENT_COUNT);
            store.removeRows(
                    instrumentId,
                    quantities.keySet().stream()
                            .filter(key -> RowKey.getInstrumentId(key) == instrumentId)
                            .mapToInt(RowKey::getAccountId)
                            .toArray());
            quantities.keySet().removeIf(key -> RowKey.getInstrumentId(key) == instrumentId);
        }
        store.countRows();
    }

    private void addDelta(PositionStore store, int accountId, int instrumentId) {
        long quantity = random.nextInt(1000);
        store.addDelta(accountId, instrumentId, 1, quantity, 0, 0);
        quantities.merge(RowKey.pack(accountId, instrumentId), quantity, Long::sum);
    }

    private static List<Map.Entry<Long, Long>> listRange(NavigableMap<Long, Long> rows, long firstKey, long endKey) {
        return List.copyOf(rows.subMap(firstKey, endKey).entrySet());
    }

    private static List<Map.Entry<Long, Long>> drainScan(RowScan scan) {
        List<Map.Entry<Long, Long>> rows = new ArrayList<>();
        while (scan.advanceRow()) {
            rows.add(Map.entry(scan.getKey(), scan.getBalance().quantity()));
        }
        assertThat(scan.advanceRow()).isFalse();
        return rows;
    }
}
