package io.ruthven.tables.tests;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster with awkward names, a fractional instrument and one without a mark, and the rows that its fills should give. */
final class Book implements AutoCloseable {
    static final int SLICE_COUNT = 8;
    static final String COLUMNS =
            "account_id, instrument_id, symbol, currency, quantity, cash, mark, profit, account_name,"
                    + " desk, multiplier, market_value";

    private static final int ACCOUNT_COUNT = 300;
    private static final List<String> SYMBOLS = List.of("AAPL", "Zürich \"Z\", Inc", "\\.");
    private static final List<String> MULTIPLIERS = List.of("1", "2.5", "100");
    private static final List<String> MARKS = List.of("187.25", "-0.000123");
    private static final BigDecimal PRICE = new BigDecimal("10.5");

    final ClusterFixture cluster;
    private int roundCount;

    private Book(Path directory, LocalClusterSettings settings) throws IOException {
        cluster = ClusterFixture.start(
                Files.createTempDirectory(directory, "book"),
                settings.withReplicaCount(1)
                        .withServerSetting("threading", "blocking")
                        .withJvmOptions("-Xms512m", "-Xmx512m", "-Xmn128m", "-XX:TieredStopAtLevel=1"));
        String accounts = IntStream.rangeClosed(1, ACCOUNT_COUNT)
                .mapToObj(id -> id + ",=account-" + id + "," + getDesk(id) + "\n")
                .collect(Collectors.joining());
        cluster.loadCsv("accounts", "account_id,name,desk\n" + accounts).assertExitStatus(0);
        cluster.loadCsv("instruments", """
                        instrument_id,symbol,multiplier,quantity_scale
                        1,AAPL,1,0
                        2,"Zürich ""Z"", Inc",2.5,4
                        3,\\.,100,0
                        """).assertExitStatus(0);
        cluster.loadCsv("marks", "instrument_id,mark\n1,187.25\n2,-0.000123\n", "--marks-version", "close")
                .assertExitStatus(0);
        cluster.runJson("source", "define", "--source=1", "--from-date=2026-03-02", "--in-date-order");
        bookRound("2026-03-02");
    }

    static Book startUnsharded(Path directory) throws IOException {
        return new Book(directory, LocalClusterSettings.DEFAULT);
    }

    static Book startSharded(Path directory) throws IOException {
        return new Book(
                directory, LocalClusterSettings.DEFAULT.withShardCount(3).withSliceCount(SLICE_COUNT));
    }

    /** Returns each row as its values between bars, with numbers in their shortest form. */
    static List<String> queryRows(Connection connection, String sql) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet results = statement.executeQuery(sql)) {
            while (results.next()) {
                Object[] values = new Object[results.getMetaData().getColumnCount()];
                for (int index = 0; index < values.length; index++) {
                    values[index] = results.getObject(index + 1);
                }
                rows.add(formatRow(values));
            }
        }
        return rows;
    }

    static List<String> queryDuckDb(String sql) throws SQLException {
        try (Connection connection = DriverManager.getConnection(
                "jdbc:duckdb:;autoinstall_known_extensions=false;autoload_known_extensions=false")) {
            return queryRows(connection, sql);
        }
    }

    /** Books one fill for every account and instrument. */
    void bookRound(String tradeDate) {
        StringBuilder csv = new StringBuilder("trade_date,source,fill_id,account_id,instrument_id,quantity,price\n");
        for (int account = 1; account <= ACCOUNT_COUNT; account++) {
            for (int instrument = 1; instrument <= SYMBOLS.size(); instrument++) {
                csv.append(String.join(
                        ",",
                        tradeDate + ",1," + UUID.randomUUID() + "," + account + "," + instrument,
                        getFillQuantity(account, instrument).toPlainString(),
                        PRICE + "\n"));
            }
        }
        cluster.loadCsv("fills", csv.toString()).assertExitStatus(0);
        roundCount++;
    }

    /** Returns {@link #COLUMNS} in the form of {@link #queryRows}, computed from the fills alone. */
    List<String> computeRows() {
        List<String> rows = new ArrayList<>();
        for (int account = 1; account <= ACCOUNT_COUNT; account++) {
            for (int index = 0; index < SYMBOLS.size(); index++) {
                BigDecimal quantity = getFillQuantity(account, index + 1).multiply(BigDecimal.valueOf(roundCount));
                BigDecimal multiplier = new BigDecimal(MULTIPLIERS.get(index));
                BigDecimal cash = quantity.multiply(multiplier).multiply(PRICE).negate();
                BigDecimal mark = index < MARKS.size() ? new BigDecimal(MARKS.get(index)) : null;
                BigDecimal value =
                        mark == null ? null : quantity.multiply(multiplier).multiply(mark);
                rows.add(formatRow(
                        account,
                        index + 1,
                        SYMBOLS.get(index),
                        "USD",
                        quantity,
                        cash,
                        mark,
                        value == null ? null : value.add(cash),
                        "=account-" + account,
                        getDesk(account),
                        multiplier,
                        value));
            }
        }
        return rows;
    }

    /** Runs a command with {@code --json} and the S3 server {@code endpoint}. */
    CommandResult runAt(String endpoint, Object... arguments) {
        return cluster.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--json", "--s3-endpoint", endpoint))
                .toArray());
    }

    CommandResult runCommand(Object... arguments) {
        return runAt(Services.getShared().s3Endpoint(), arguments);
    }

    CommandResult publishCut(Object target, Object... options) {
        return runCommand(Stream.concat(Stream.of("cut", "publish", "--to", target), Stream.of(options))
                .toArray());
    }

    /** Asserts that {@link #publishCut} succeeds, and returns the cut's position. */
    long publishSuccessfully(Object target, Object... options) {
        return publishCut(target, options)
                .assertExitStatus(0)
                .getJson()
                .get("position")
                .asLong();
    }

    @Override
    public void close() {
        cluster.close();
    }

    private static BigDecimal getFillQuantity(int account, int instrument) {
        return BigDecimal.valueOf(2L * account - ACCOUNT_COUNT - 1, instrument == 2 ? 4 : 0);
    }

    private static String getDesk(int account) {
        return account % 3 == 0 ? "" : "desk-" + account % 3;
    }

    private static String formatRow(Object... values) {
        return Stream.of(values)
                .map(value -> value instanceof BigDecimal decimal
                        ? decimal.stripTrailingZeros().toPlainString()
                        : String.valueOf(value))
                .collect(Collectors.joining("|"));
    }
}
