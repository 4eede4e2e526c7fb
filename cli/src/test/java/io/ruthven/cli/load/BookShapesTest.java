package io.ruthven.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.protocol.cut.RowKey;
import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs books of many shapes through the public commands, and compares the exports with sums in exact decimals. */
class BookShapesTest {
    private static final LocalDate FIRST_DATE = LocalDate.of(2026, 3, 2);
    private static final int CASH_INSTRUMENT_ID = Integer.MAX_VALUE;

    /** The sizes of a batch, a page, a group, a chunk, a page directory and a Parquet row group. */
    private static final List<Integer> THRESHOLDS = List.of(128, 256, 1024, 16_384, 32_768, 65_536);

    private record Amounts(BigDecimal quantity, BigDecimal cash) {
        Amounts addAmounts(Amounts other) {
            return new Amounts(quantity.add(other.quantity), cash.add(other.cash));
        }
    }

    private final Random random = new Random(1);
    private final NavigableMap<Long, Amounts> model = new TreeMap<>();
    private final Set<Integer> accountIds = new HashSet<>();
    private final Set<Integer> instrumentIds = new HashSet<>();
    private LocalDate tradeDate = FIRST_DATE;
    private int idCount;

    @TempDir
    Path directory;

    @AutoClose
    private ClusterFixture cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = ClusterFixture.start(directory, LocalClusterSettings.DEFAULT.withReplicaCount(1));
    }

    @Test
    void booksOnBothSidesOfEveryThreshold() throws IOException {
        for (int threshold : THRESHOLDS) {
            for (int rowCount = threshold - 1; rowCount <= threshold + 1; rowCount++) {
                // Each row has its own account and instrument, so all three counts cross the threshold together.
                loadFills(IntStream.rangeClosed(model.size() + 1, rowCount).mapToLong(id -> RowKey.pack(id, id)), 1024);
                verifyCut();
            }
        }
        int[] widthLimits = IntStream.of(21, 24, 28, 30)
                .flatMap(bits -> IntStream.of((1 << bits) - 1, 1 << bits))
                .toArray();
        loadFills(
                Arrays.stream(widthLimits)
                        .boxed()
                        .flatMapToLong(accountId -> Arrays.stream(widthLimits)
                                .mapToLong(instrumentId -> RowKey.pack(accountId, instrumentId))),
                1);
        splitExpireAndRetire(1 << 24);
    }

    @Test
    void oneAccountWithHalfAMillionInstrumentsAndTheReverse() throws IOException {
        loadFills(
                IntStream.rangeClosed(1, 500_000)
                        .boxed()
                        .flatMapToLong(id -> LongStream.of(RowKey.pack(1, id), RowKey.pack(id, 1))),
                1);
        splitExpireAndRetire(1);
    }

    private void loadFills(LongStream rowKeys, int groupSize) {
        long[] keys = rowKeys.toArray();
        loadLines(
                "accounts",
                "account_id,name",
                Arrays.stream(keys)
                        .mapToObj(RowKey::getAccountId)
                        .filter(accountIds::add)
                        .map(id -> id + ",A" + id));
        loadLines(
                "instruments",
                "instrument_id,symbol,multiplier",
                Arrays.stream(keys)
                        .mapToObj(RowKey::getInstrumentId)
                        .filter(instrumentIds::add)
                        .map(id -> id + ",S" + id + "," + getMultiplier(id)));
        loadLines(
                "fills",
                "trade_date,source,fill_id,account_id,instrument_id,quantity,price,group_id",
                IntStream.range(0, keys.length)
                        .mapToObj(
                                index -> createFill(keys[index]) + (groupSize == 1 ? "," : ",G" + index / groupSize)));
    }

    /** Quantities have 1 to 56 bits, and cash amounts up to 110. */
    private String createFill(long key) {
        BigDecimal quantity = BigDecimal.valueOf(random.nextLong() >> random.nextInt(8, Long.SIZE) | 1);
        BigDecimal price = BigDecimal.valueOf(random.nextInt() >> random.nextInt(4, Integer.SIZE), 4);
        addPurchase(key, quantity, price);
        idCount++;
        return tradeDate + ",1,F" + idCount + "," + RowKey.getAccountId(key) + "," + RowKey.getInstrumentId(key) + ","
                + quantity + "," + price.toPlainString();
    }

    private void splitExpireAndRetire(int instrumentId) throws IOException {
        List<Long> keys = model.keySet().stream()
                .filter(key -> RowKey.getInstrumentId(key) == instrumentId)
                .toList();
        tradeDate = tradeDate.plusDays(1);
        loadLines(
                "splits",
                "trade_date,booking_id,instrument_id,numerator,denominator,reason",
                Stream.of(tradeDate + ",S," + instrumentId + ",3,1,split"));
        loadLines(
                "expiries",
                "trade_date,booking_id,instrument_id,settlement_price,reason",
                Stream.of(tradeDate + ",X," + instrumentId + ",1.25,final"));
        for (long key : keys) {
            addPurchase(key, model.get(key).quantity().multiply(BigDecimal.valueOf(2)), BigDecimal.ZERO);
            addPurchase(key, model.get(key).quantity().negate(), new BigDecimal("1.25"));
        }
        tradeDate = tradeDate.plusDays(1);
        Path extract = directory.resolve("eod");
        cluster.runJson("eod", "--trade-date", tradeDate, "--output-directory", extract, "--confirm");
        verifyExport(extract.resolve("trade-date-positions.csv"));
        for (long key : keys) {
            Amounts retired = model.remove(key);
            if (retired.cash().signum() != 0) {
                model.merge(RowKey.pack(RowKey.getAccountId(key), CASH_INSTRUMENT_ID), retired, Amounts::addAmounts);
            }
        }
        verifyCut();
    }

    private void addPurchase(long key, BigDecimal quantity, BigDecimal price) {
        BigDecimal cost = quantity.multiply(price).multiply(getMultiplier(RowKey.getInstrumentId(key)));
        model.merge(key, new Amounts(quantity, cost.negate()), Amounts::addAmounts);
    }

    private void loadLines(String kind, String header, Stream<String> lines) {
        cluster.loadCsv(kind, lines.collect(Collectors.joining("\n", header + "\n", "\n")))
                .assertExitStatus(0);
    }

    private void verifyCut() throws IOException {
        idCount++;
        Path cut = directory.resolve(idCount + ".cut");
        Path export = directory.resolve(idCount + ".csv");
        cluster.runJson("cut", "create", "--output", cut);
        CommandResult.runJson("cut", "export", cut, "--format", "csv", "--output", export, "--json");
        CommandResult.runJson(
                "cut",
                "export",
                cut,
                "--format",
                "parquet",
                "--output",
                directory.resolve(idCount + ".parquet"),
                "--json");
        verifyExport(export);
    }

    private void verifyExport(Path file) throws IOException {
        try (BufferedReader reader = Files.newBufferedReader(file)) {
            List<String> header = List.of(reader.readLine().split(","));
            int[] columns = Stream.of("account_id", "instrument_id", "quantity", "cash")
                    .mapToInt(header::indexOf)
                    .toArray();
            for (Map.Entry<Long, Amounts> row : model.entrySet()) {
                String[] fields = reader.readLine().split(",", -1);
                assertEquals(
                        List.of(
                                Integer.toString(RowKey.getAccountId(row.getKey())),
                                Integer.toString(RowKey.getInstrumentId(row.getKey())),
                                row.getValue().quantity().stripTrailingZeros().toPlainString(),
                                row.getValue().cash().stripTrailingZeros().toPlainString()),
                        Arrays.stream(columns)
                                .mapToObj(column -> fields[column])
                                .toList());
            }
            assertThat(reader.readLine()).isNull();
        }
    }

    private static BigDecimal getMultiplier(int instrumentId) {
        return BigDecimal.valueOf(instrumentId % 2 == 0 ? 100 : 1);
    }
}
