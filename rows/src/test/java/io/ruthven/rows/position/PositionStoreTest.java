package io.ruthven.rows.position;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.number.Int128;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PositionStoreTest {
    private record Row(long key, long quantity, long cashHigh, long cashLow) {}

    private record OpenSnapshot(CompletableFuture<PositionSnapshot> snapshot, List<Row> expectedRows) {}

    private final Random random = new Random(1);
    private final NavigableMap<Long, Balance> model = new TreeMap<>();

    @Test
    void firstTradeDateIncludesQueuedDeltasAndRemovals() {
        Queue<Runnable> tasks = new ArrayDeque<>();
        PositionStore store = new PositionStore(PositionSettings.createSmall(2), tasks::add);
        Map<Integer, Integer> firstDatesByAccount = new TreeMap<>();
        for (int step = 0; step < 20_000; step++) {
            int accountId = 1 + random.nextInt(8);
            int choice = random.nextInt(20);
            if (choice < 12) {
                int tradeDate = choice == 0 ? RowDates.encodeOpening(random.nextInt(100)) : random.nextInt(100);
                store.addDelta(accountId, 1, tradeDate, 1, 0, 0);
                firstDatesByAccount.merge(accountId, tradeDate, Math::min);
            } else if (choice < 14 && firstDatesByAccount.remove(accountId) != null) {
                store.removeRows(1, new int[] {accountId});
            } else if (choice == 14 && !tasks.isEmpty()) {
                tasks.remove().run();
            } else {
                assertThat(store.findFirstTradeDate(accountId, 1))
                        .isEqualTo(firstDatesByAccount.getOrDefault(accountId, Integer.MAX_VALUE));
            }
        }
    }

    @Test
    void tracksTheSizeOfItsRowsInACut() {
        PositionStore store = new PositionStore(PositionSettings.createSmall(2), Runnable::run);
        for (int round = 0; round < 8; round++) {
            for (int index = 0; index < 20_000; index++) {
                store.addDelta(
                        1 + random.nextInt(100),
                        1 + random.nextInt(300),
                        1,
                        random.nextInt(100),
                        round % 2,
                        1L << (7 * round));
            }
            for (int instrumentId = 1; instrumentId <= round * 40; instrumentId++) {
                for (int accountId = 1; accountId <= 100; accountId++) {
                    store.addDelta(accountId, instrumentId, 1, 1, 0, 0);
                }
                store.removeRows(instrumentId, IntStream.rangeClosed(1, 100).toArray());
            }
            try (PositionSnapshot snapshot = store.takeSnapshot().join()) {
                ByteWriter encoded = new ByteWriter();
                snapshot.encodeRows(0, (int) snapshot.getRowCount(), encoded);
                assertThat(store.getEncodedBytes()).isCloseTo(encoded.getLength(), withinPercentage(3));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void overlappingSnapshotsKeepTheirRowsInAnyReleaseOrder(int shardCount) {
        Queue<Runnable> tasks = new ArrayDeque<>();
        PositionStore store = new PositionStore(PositionSettings.createSmall(shardCount), tasks::add);
        List<OpenSnapshot> open = new ArrayList<>();
        for (int step = 0; step < 200; step++) {
            open.add(new OpenSnapshot(store.takeSnapshot(), toRows(model)));
            addRandomDeltas(store, random.nextInt(400));
            if (open.size() > random.nextInt(8)) {
                while (!tasks.isEmpty()) {
                    tasks.remove().run();
                }
                verifyAndClose(open.remove(random.nextInt(open.size())));
            }
        }
    }

    @Test
    void removingAllRowsLeavesOpenSnapshotsIntact() {
        PositionStore store = new PositionStore(PositionSettings.createSmall(2), Runnable::run);
        List<OpenSnapshot> open = new ArrayList<>();
        for (int round = 0; round < 20; round++) {
            addRandomDeltas(store, random.nextInt(1, 5000));
            open.add(new OpenSnapshot(store.takeSnapshot(), toRows(model)));
            int instrumentId = RowKey.getInstrumentId(model.firstKey());
            if (random.nextBoolean()) {
                verifyAndClose(open.remove(random.nextInt(open.size())));
            }
            store.removeAllRows();
            model.clear();
            assertThat(store.findInstrumentRows(instrumentId)).allMatch(rows -> rows.getRowCount() == 0);
        }
        open.forEach(snapshot -> verifyAndClose(snapshot));
    }

    @ParameterizedTest
    @CsvSource({"1, 40000", "40000, 1", "200, 200", "3, 10"})
    void removedRowsLeaveTheTableAndItsIndexButNotOpenSnapshots(int accountCount, int instrumentCount) {
        PositionStore store = new PositionStore(PositionSettings.createSmall(1), Runnable::run);
        for (int round = 0; round < 4; round++) {
            for (int count = 0; count < accountCount * instrumentCount; count++) {
                addDelta(store, 1 + random.nextInt(accountCount), 1 + random.nextInt(instrumentCount));
            }
            OpenSnapshot before = new OpenSnapshot(store.takeSnapshot(), toRows(model));
            removeRandomRows(store, new int[] {50, 99, 100, 90}[round]);
            verifyAndClose(before);
            try (PositionSnapshot snapshot = store.takeSnapshot().join()) {
                assertThat(copyAllRows(snapshot)).isEqualTo(toRows(model));
                ByteWriter encoded = new ByteWriter();
                snapshot.encodeRows(0, model.size(), encoded);
                assertThat(encoded.toByteArray()).isEqualTo(encodeRows(toRows(model)));
            }
            assertThat(findAccounts(store, 1))
                    .isEqualTo(model.keySet().stream()
                            .filter(key -> RowKey.getInstrumentId(key) == 1)
                            .mapToInt(RowKey::getAccountId)
                            .toArray());
        }
        model.forEach(
                (key, balance) -> assertThat(store.findBalance(RowKey.getAccountId(key), RowKey.getInstrumentId(key)))
                        .isEqualTo(balance));
    }

    @Test
    void snapshotsAndReadsSeeTheirOwnPositionWhileWorkersApplyLaterDeltas() {
        ExecutorService workers = Executors.newFixedThreadPool(3);
        try {
            PositionStore store = new PositionStore(new PositionSettings(3, 256, 32), workers);
            List<CompletableFuture<?>> checks = new ArrayList<>();
            for (int step = 0; step < 100; step++) {
                addRandomDeltas(store, 1500);
                OpenSnapshot open = new OpenSnapshot(store.takeSnapshot(), toRows(model));
                checks.add(open.snapshot.thenRunAsync(() -> verifyAndClose(open), workers));

                List<Row> expectedRows = toRows(model.subMap(RowKey.pack(1000, 0), RowKey.pack(1001, 0)));
                CompletableFuture<RowBatch> read = new CompletableFuture<>();
                store.readRows(1000, 1, Integer.MAX_VALUE, read::complete);
                checks.add(read.thenAccept(rows -> assertThat(toRows(rows)).isEqualTo(expectedRows)));
            }
            checks.forEach(CompletableFuture::join);
        } finally {
            workers.shutdown();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void exactQueriesNeedNoWorker(int shardCount) {
        PositionStore store = new PositionStore(PositionSettings.createSmall(shardCount), task -> {});
        addRandomDeltas(store, 250_000);
        addDelta(store, Integer.MAX_VALUE, Integer.MAX_VALUE);

        model.forEach(
                (key, balance) -> assertThat(store.findBalance(RowKey.getAccountId(key), RowKey.getInstrumentId(key)))
                        .isEqualTo(balance));
        assertThat(store.findBalance(1, 1)).isNull();
        for (int instrumentId : new int[] {1, 77, 1_000_000, Integer.MAX_VALUE}) {
            assertThat(findAccounts(store, instrumentId))
                    .isEqualTo(model.keySet().stream()
                            .filter(key -> RowKey.getInstrumentId(key) == instrumentId)
                            .mapToInt(RowKey::getAccountId)
                            .toArray());
        }
    }

    @Test
    void inlineReadAppliesAShortQueueWithoutAWorker() {
        PositionStore store = new PositionStore(PositionSettings.createDefault(1), task -> {});
        for (int instrumentId = 1; instrumentId <= 10; instrumentId++) {
            addDelta(store, 7, instrumentId);
        }

        assertThat(store.tryReadRows(7, 0, Integer.MAX_VALUE, 9)).isNull();
        assertThat(toRows(requireNonNull(store.tryReadRows(7, 0, Integer.MAX_VALUE, 10))))
                .isEqualTo(toRows(model));
        assertThat(toRows(requireNonNull(store.tryReadRows(-7, 0, Integer.MAX_VALUE, 10))))
                .isEmpty();
    }

    @Test
    void inlineReadLeavesLongQueuesAndMarkersToTheWorker() {
        Queue<Runnable> tasks = new ArrayDeque<>();
        PositionStore store = new PositionStore(PositionSettings.createDefault(1), tasks::add);
        CompletableFuture<PositionSnapshot> snapshot = store.takeSnapshot();
        assertThat(store.tryReadRows(7, 1, 1, 1)).isNull();
        assertThat(snapshot).isNotDone();

        tasks.remove().run();
        assertThat(store.tryReadRows(7, 1, 1, 1)).isNotNull();

        for (int count = 0; count <= Shard.MAX_INLINE_DELTA_COUNT; count++) {
            addDelta(store, 7, 1);
        }
        assertThat(store.tryReadRows(7, 1, 1, 1)).isNull();
    }

    @Test
    void inlineReadsSeeEveryEarlierDeltaWhileWorkersDrain() {
        ExecutorService workers = Executors.newFixedThreadPool(2);
        try {
            PositionStore store = new PositionStore(new PositionSettings(2, 256, 32), workers);
            long key = RowKey.pack(1000, 77);
            for (int inlineReadCount = 0; inlineReadCount < 2000; ) {
                addRandomDeltas(store, random.nextInt(40));
                RowBatch rows = store.tryReadRows(1000, 77, 77, 1);
                if (rows != null) {
                    assertThat(toRows(rows)).isEqualTo(toRows(model.subMap(key, key + 1)));
                    inlineReadCount++;
                }
            }
        } finally {
            workers.shutdown();
        }
    }

    @Test
    void oneAccountHoldsAMillionRowsInsertedInDescendingOrder() {
        PositionStore store = new PositionStore(PositionSettings.createDefault(4), Runnable::run);
        PositionSnapshot empty = store.takeSnapshot().join();
        for (int instrumentId = 1_000_000; instrumentId > 0; instrumentId--) {
            store.addDelta(7, instrumentId, 1, instrumentId, 0, 0);
        }
        RowBatch rows = new RowBatch();
        store.takeSnapshot().join().copyRows(654_320, 2, rows);

        assertThat(toRows(rows))
                .containsExactly(
                        new Row(RowKey.pack(7, 654_321), 654_321, 0, 0),
                        new Row(RowKey.pack(7, 654_322), 654_322, 0, 0));
        assertThat(findAccounts(store, 3)).containsExactly(7);
        assertThat(store.takeSnapshot().join().getRowCount()).isEqualTo(1_000_000);
        assertThat(empty.getRowCount()).isZero();
    }

    @Test
    void pagesAreRecycledWhileAnOlderSnapshotStaysOpen() {
        PositionTable table = new PositionTable(new InstrumentIndex());
        Runnable updateAllRows = () -> {
            for (int instrumentId = 1; instrumentId <= 5000; instrumentId++) {
                table.addDeltas(new long[] {RowKey.pack(1, instrumentId), 1, 1, 0, 0}, 0, 1);
            }
        };
        updateAllRows.run();
        PositionSnapshot oldest = new PositionSnapshot(new ShardSnapshot[] {table.takeSnapshot()});
        List<Integer> slabCounts = new ArrayList<>();
        for (int step = 0; step < 100; step++) {
            ShardSnapshot snapshot = table.takeSnapshot();
            updateAllRows.run();
            snapshot.pin().release();
            table.getPool().reclaimPages();
            slabCounts.add(table.getPool().getSlabs().length);
        }

        assertThat(slabCounts.subList(2, 100)).containsOnly(slabCounts.get(2));
        assertThat(copyAllRows(oldest)).extracting(Row::quantity).containsOnly(1L);
    }

    @Test
    void slabsOfClosedSnapshotsAreReleasedAndTheRowsRemain() {
        PositionTable table = new PositionTable(new InstrumentIndex());
        int rowCount = 300_000;
        IntConsumer updateRows = step -> {
            for (int instrumentId = 1; instrumentId <= rowCount; instrumentId += step) {
                table.addDeltas(new long[] {RowKey.pack(1, instrumentId), 1, step == 1 ? instrumentId : 0, 0, 0}, 0, 1);
            }
        };
        updateRows.accept(1);
        int slabCount = table.getPool().getSlabs().length;
        List<PositionSnapshot> snapshots = new ArrayList<>();
        for (int count = 0; count < 5; count++) {
            snapshots.add(new PositionSnapshot(new ShardSnapshot[] {table.takeSnapshot()}));
            updateRows.accept(100);
        }
        snapshots.subList(1, 5).forEach(PositionSnapshot::close);
        table.getPool().reclaimPages();
        table.releaseFreeSlabs();
        List<Row> expectedRows = copyAllRows(snapshots.get(0));
        assertThat(table.getPool().getSlabs().length).isGreaterThan(slabCount + 9);

        snapshots.get(0).close();
        table.getPool().reclaimPages();
        for (int count = 0; count < 5; count++) {
            table.releaseFreeSlabs();
        }

        assertThat(table.getPool().getSlabs().length).isLessThanOrEqualTo(slabCount + 2);
        PositionSnapshot compacted = new PositionSnapshot(new ShardSnapshot[] {table.takeSnapshot()});
        updateRows.accept(1);
        assertThat(copyAllRows(compacted)).hasSize(rowCount).isEqualTo(expectedRows);
        assertThat(table.findBalance(RowKey.pack(1, rowCount))).isEqualTo(new Balance(2L * rowCount, 0, 0, 1, 0));
    }

    /** Ascending rows are appended: to pages that snapshots pin, to pages of long rows, and after removals. */
    @ParameterizedTest
    @ValueSource(ints = {10, 120})
    void appendsAscendingRowsBetweenOtherChanges(int cashBitCount) {
        PositionStore store = new PositionStore(new PositionSettings(2, 256, 100), Runnable::run);
        List<OpenSnapshot> snapshots = new ArrayList<>();
        for (int accountId = 1; accountId <= 3000; accountId++) {
            for (int instrumentId = 1; instrumentId <= 20; instrumentId += random.nextInt(4)) {
                BigInteger cash = generateValue(cashBitCount);
                Balance delta = new Balance(
                        generateValue(50).longValue(), cash.shiftRight(64).longValue(), cash.longValue(), 7, 7);
                addDelta(
                        store,
                        random.nextInt(50) == 0 ? 1 + random.nextInt(accountId) : accountId,
                        instrumentId,
                        delta);
            }
            if (accountId % 700 == 0) {
                removeRandomRows(store, 90);
                snapshots.add(new OpenSnapshot(store.takeSnapshot(), toRows(model)));
            }
        }

        snapshots.forEach(PositionStoreTest::verifyAndClose);
        try (PositionSnapshot snapshot = store.takeSnapshot().join()) {
            ByteWriter encoded = new ByteWriter();
            snapshot.encodeRows(0, (int) snapshot.getRowCount(), encoded);
            assertThat(encoded.toByteArray()).isEqualTo(encodeRows(toRows(model)));
            assertThat(snapshot.getSummary(0)).isEqualTo(snapshot.recomputeSummary(0));
        }
        assertThat(findAccounts(store, 3))
                .isEqualTo(model.keySet().stream()
                        .filter(key -> RowKey.getInstrumentId(key) == 3)
                        .mapToInt(RowKey::getAccountId)
                        .toArray());
    }

    @Test
    void scanCompletesWithoutAWorker() {
        PositionStore store = new PositionStore(PositionSettings.createSmall(3), task -> {});
        addRandomDeltas(store, 30_000);
        List<Row> scanned = new ArrayList<>();
        Consumer<DatedRows> consumer = rows -> scanned.addAll(toRows(rows.getRows()));

        assertThat(store.startScan(() -> consumer).get()).hasSize(3);

        scanned.sort(Comparator.comparingLong(Row::key));
        assertThat(scanned).isEqualTo(toRows(model));
    }

    @Test
    void checkpointBytesAreIndependentOfTheShardCount() throws IOException {
        PositionStore store = new PositionStore(PositionSettings.createSmall(4), Runnable::run);
        addRandomDeltas(store, 60_000);
        byte[] checkpoint = writeCheckpoint(store);

        PositionStore restored = new PositionStore(PositionSettings.createSmall(3), Runnable::run);
        restored.readFrom(new ByteArrayInputStream(checkpoint));

        assertThat(writeCheckpoint(restored)).isEqualTo(checkpoint);
        model.forEach((key, balance) -> assertThat(
                        restored.findBalance(RowKey.getAccountId(key), RowKey.getInstrumentId(key)))
                .isEqualTo(balance));
        ByteArrayInputStream truncated = new ByteArrayInputStream(checkpoint, 0, checkpoint.length - 5);
        assertThatThrownBy(() -> new PositionStore(PositionSettings.createSmall(1), Runnable::run).readFrom(truncated))
                .isInstanceOf(MalformedDataException.class);
    }

    /** Long rows fill a page before its slots are used up, and a row that returns to zero shrinks. */
    @ParameterizedTest
    @CsvSource({"1, 20", "3, 63", "4, 120"})
    void encodedRowsEqualThoseOfTheModelWhileRowsGrowAndShrink(int shardCount, int maxBitCount) {
        PositionStore store = new PositionStore(PositionSettings.createSmall(shardCount), Runnable::run);
        for (int step = 0; step < 100; step++) {
            for (int index = 0; index < 500; index++) {
                int accountId = 1 << random.nextInt(31);
                int instrumentId = random.nextInt(1, 32) << random.nextInt(27);
                Balance old = model.getOrDefault(RowKey.pack(accountId, instrumentId), new Balance(0, 0, 0, 0, 0));
                long quantity = generateValue(Math.min(60, maxBitCount)).longValueExact() - old.quantity();
                Int128 cash = Int128.valueOf(
                        generateValue(maxBitCount).subtract(new Int128(old.cashHigh(), old.cashLow()).toBigInteger()));
                addDelta(store, accountId, instrumentId, new Balance(quantity, cash.high(), cash.low(), 1, 1));
            }
            int firstRow = random.nextInt(model.size());
            List<Row> expectedRows = toRows(model).subList(firstRow, random.nextInt(firstRow, model.size()) + 1);
            ByteWriter encoded = new ByteWriter();
            try (PositionSnapshot snapshot = store.takeSnapshot().join()) {
                snapshot.encodeRows(firstRow, expectedRows.size(), encoded);
            }
            assertThat(encoded.toByteArray()).isEqualTo(encodeRows(expectedRows));
        }
    }

    @Test
    void slabsOfRemovedRowsAreReleasedInFinitelyManySteps() {
        PositionStore emptied = new PositionStore(PositionSettings.createDefault(1), Runnable::run);
        for (int accountId = 1; accountId <= 600_000; accountId++) {
            emptied.addDelta(accountId, 1, 0, 1, 0, 1);
        }
        emptied.countRows();
        assertThat(emptied.hasFreeSlabs()).isFalse();

        emptied.removeAllRows();
        emptied.takeSnapshot().join().close();

        assertThat(emptied.hasFreeSlabs()).isTrue();
        emptied.releaseFreeSlabs();
        emptied.releaseFreeSlabs();
        assertThat(emptied.hasFreeSlabs()).isFalse();
    }

    @Test
    void closedSnapshotRefusesReads() {
        PositionStore store = new PositionStore(PositionSettings.createSmall(1), Runnable::run);
        addDelta(store, 1, 1);
        PositionSnapshot snapshot = store.takeSnapshot().join();
        snapshot.close();

        assertThatThrownBy(() -> snapshot.copyRows(0, 1, new RowBatch())).isInstanceOf(IllegalStateException.class);
    }

    /** A third of the deltas go to one row, and a third to the other rows of its account. */
    private void addRandomDeltas(PositionStore store, int count) {
        for (int index = 0; index < count; index++) {
            switch (random.nextInt(3)) {
                case 0 -> addDelta(store, 1000, 77);
                case 1 -> addDelta(store, 1000, random.nextInt(1, 10_000));
                default -> addDelta(store, 1000 * random.nextInt(1, 300), random.nextInt(1, 100));
            }
        }
    }

    private void addDelta(PositionStore store, int accountId, int instrumentId) {
        int tradeDate = random.nextInt(20_000, 20_003);
        Balance delta = new Balance(random.nextInt(), random.nextInt(-1, 1), random.nextLong(), tradeDate, tradeDate);
        addDelta(store, accountId, instrumentId, delta);
    }

    private void addDelta(PositionStore store, int accountId, int instrumentId, Balance delta) {
        store.addDelta(
                accountId, instrumentId, delta.firstTradeDate(), delta.quantity(), delta.cashHigh(), delta.cashLow());
        model.merge(RowKey.pack(accountId, instrumentId), delta, (left, right) -> {
            Int128 cash =
                    new Int128(left.cashHigh(), left.cashLow()).addExact(new Int128(right.cashHigh(), right.cashLow()));
            return new Balance(
                    left.quantity() + right.quantity(),
                    cash.high(),
                    cash.low(),
                    Math.min(left.firstTradeDate(), right.firstTradeDate()),
                    Math.max(left.lastTradeDate(), right.lastTradeDate()));
        });
    }

    /** Returns a value of random length and sign that often has trailing decimal zeros. */
    private BigInteger generateValue(int maxBitCount) {
        BigInteger value = new BigInteger(random.nextInt(maxBitCount + 1), random);
        BigInteger rounded = value.subtract(value.mod(BigInteger.TEN.pow(random.nextInt(6))));
        return random.nextBoolean() ? rounded : rounded.negate();
    }

    private void removeRandomRows(PositionStore store, int percentage) {
        List<Long> removedKeys = model.keySet().stream()
                .filter(key -> random.nextInt(100) < percentage)
                .toList();
        removedKeys.forEach(model::remove);
        removedKeys.stream()
                .collect(Collectors.groupingBy(RowKey::getInstrumentId))
                .forEach((instrumentId, keys) -> store.removeRows(
                        instrumentId,
                        keys.stream().mapToInt(RowKey::getAccountId).toArray()));
    }

    private static byte[] encodeRows(List<Row> rows) {
        RowBatch batch = new RowBatch();
        rows.forEach(row -> batch.addRow(row.key, row.quantity, row.cashHigh, row.cashLow));
        ByteWriter writer = new ByteWriter();
        RowCodec.encodeRows(batch, writer);
        return writer.toByteArray();
    }

    private static void verifyAndClose(OpenSnapshot open) {
        try (PositionSnapshot snapshot = open.snapshot.join()) {
            assertThat(copyAllRows(snapshot)).isEqualTo(open.expectedRows);
        }
    }

    private static List<Row> copyAllRows(PositionSnapshot snapshot) {
        RowBatch rows = new RowBatch();
        for (long firstRow = 0; firstRow < snapshot.getRowCount(); firstRow += 997) {
            snapshot.copyRows(firstRow, (int) Math.min(997, snapshot.getRowCount() - firstRow), rows);
        }
        return toRows(rows);
    }

    private static byte[] writeCheckpoint(PositionStore store) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (PositionSnapshot snapshot = store.takeSnapshot().join()) {
            snapshot.writeTo(output, 2, 0);
        }
        return output.toByteArray();
    }

    private static List<Row> toRows(Map<Long, Balance> balances) {
        List<Row> rows = new ArrayList<>();
        balances.forEach(
                (key, balance) -> rows.add(new Row(key, balance.quantity(), balance.cashHigh(), balance.cashLow())));
        return rows;
    }

    private static List<Row> toRows(RowBatch batch) {
        List<Row> rows = new ArrayList<>();
        for (int row = 0; row < batch.getRowCount(); row++) {
            rows.add(new Row(batch.getKey(row), batch.getQuantity(row), batch.getCashHigh(row), batch.getCashLow(row)));
        }
        return rows;
    }

    private static int[] findAccounts(PositionStore store, int instrumentId) {
        return store.findInstrumentRows(instrumentId).stream()
                .flatMapToInt(rows -> IntStream.range(0, rows.getRowCount()).map(rows.getRows()::getAccountId))
                .sorted()
                .toArray();
    }
}
