package io.ruthven.cli.risk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs several days through the public commands, and compares every report with {@link NaiveBook}. */
class TradingDaysTest {
    private static final int FIRST_DAY = 12;
    private static final int LAST_DAY = 16;
    private static final int ACCOUNT_COUNT = 4;
    private static final int INSTRUMENT_COUNT = NaiveBook.CURRENCIES.size();
    private static final int[][] SPLIT_RATIOS = {{2, 1}, {4, 1}, {5, 4}, {1, 2}};

    /** Every sequence of the splits leaves a whole quantity. */
    private static final int LOT_SIZE = 256;

    private String adjustmentOption;

    @TempDir
    Path directory;

    private Random random;
    private NaiveBook model;
    private ClusterFixture cluster;
    private int nextId;

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void reportsEqualTheNaiveModelAndDailyProfitsAddUp(long seed) throws IOException {
        random = new Random(seed);
        model = new NaiveBook(random);
        try (ClusterFixture started =
                ClusterFixture.start(directory, LocalClusterSettings.DEFAULT.withReplicaCount(1))) {
            cluster = started;
            loadCsv(
                    "instruments",
                    "instrument_id,symbol,currency,multiplier\n1,S0,USD,1\n2,S1,EUR,10\n3,S2,JPY,100\n4,S3,EUR,1\n");
            loadCsv("accounts", "account_id,name,desk\n1,a,odd\n2,b,even\n3,c,odd\n4,d,even\n");
            cluster.runJson("source", "define", "--source=1", "--from-date", toDate(FIRST_DAY), "--in-date-order");
            bookFills(FIRST_DAY, 20, true);
            loadMarks(FIRST_DAY, "21:00");
            runEndOfDay(FIRST_DAY);
            BigDecimal sumOfDays = model.computeProfit(fill -> true, FIRST_DAY);
            for (int day = FIRST_DAY + 1; day <= LAST_DAY; day++) {
                sumOfDays = sumOfDays.add(runMorning(day));
                bookFills(day, 10, true);
                loadMarks(day, "21:00");
                JsonNode close = checkReport(day, model.fills);
                sumOfDays = sumOfDays.add(getAmount(close, "profit_since_eod"));
                assertThat(sumOfDays).isEqualByComparingTo(getAmount(close, "profit"));
                bookFills(day + 1, 8, false);
                runEndOfDay(day);
            }
        }
    }

    /** Returns the profit that the restatement moved to the previous day. */
    private BigDecimal runMorning(int day) throws IOException {
        List<NaiveBook.Fill> pinnedFills = List.copyOf(model.fills);
        int[] ratio = SPLIT_RATIOS[random.nextInt(SPLIT_RATIOS.length)];
        int instrument = random.nextInt(INSTRUMENT_COUNT);
        model.splits.add(new NaiveBook.Split(day, instrument, ratio[0], ratio[1]));
        loadCsv(
                "splits",
                "trade_date,booking_id,symbol,numerator,denominator,reason\n%s,split,S%d,%d,%d,test\n"
                        .formatted(toDate(day), instrument, ratio[0], ratio[1]));
        bookFills(day, 10, true);
        bookFills(day - 1, 6, false);
        assertThat(getAmount(runWatch(day).get("firm"), "profit"))
                .as("at the marks from before the split")
                .isEqualByComparingTo(model.computeProfit(fill -> true, day - 1));
        loadMarks(day, "15:00");
        JsonNode before = checkReport(day, pinnedFills);
        runEndOfDay(day - 1, "--restate", "--marks-version=" + loadMarks(day - 1, "21:00"));
        return getAmount(before, "profit_since_eod")
                .subtract(getAmount(checkReport(day, model.fills), "profit_since_eod"));
    }

    /** Returns the firm's figures. {@code pinnedFills} precede the latest revision of the previous end of day. */
    private JsonNode checkReport(int day, List<NaiveBook.Fill> pinnedFills) throws IOException {
        JsonNode report = runWatch(day);
        checkFigures(report.get("firm"), fill -> true, day, pinnedFills);
        checkFigures(report.at("/desks/0"), fill -> fill.accountId() % 2 == 0, day, pinnedFills);
        checkFigures(report.at("/desks/1"), fill -> fill.accountId() % 2 == 1, day, pinnedFills);
        IntStream.range(0, ACCOUNT_COUNT)
                .forEach(index -> checkFigures(
                        report.at("/accounts/" + index), fill -> fill.accountId() == index + 1, day, pinnedFills));
        JsonNode repeated = cluster.runJson(
                "risk",
                "var",
                "--prices=" + directory.resolve("prices.csv"),
                adjustmentOption,
                "--window=" + NaiveBook.WINDOW,
                "--confidence=0.8",
                "--cut=" + directory.resolve("reports/cut-" + report.get("position") + ".cut"),
                "--eod=" + directory.resolve("eod-" + (day - 1)));
        repeated.properties()
                .forEach(
                        field -> assertThat(field.getValue()).as(field.getKey()).isEqualTo(report.get(field.getKey())));
        return report.get("firm");
    }

    private void checkFigures(
            JsonNode figures, Predicate<NaiveBook.Fill> scope, int day, List<NaiveBook.Fill> pinnedFills) {
        BigDecimal profit = model.computeProfit(scope, day);
        BigDecimal baseline =
                model.computeProfit(scope.and(fill -> fill.day() < day && pinnedFills.contains(fill)), day - 1);
        double[] scenarios = model.computeScenarios(scope, day);
        assertThat(getAmount(figures, "profit")).as("profit on day %d", day).isEqualByComparingTo(profit);
        assertThat(getAmount(figures, "profit_since_eod"))
                .as("profit of day %d", day)
                .isEqualByComparingTo(profit.subtract(baseline));
        assertThat(figures.get("var").doubleValue()).isCloseTo(-scenarios[2], within(1e-4));
        assertThat(figures.get("es").doubleValue()).isCloseTo(-scenarios[0], within(1e-4));
    }

    /** Each history is, at random, as traded or adjusted for all splits. */
    private JsonNode runWatch(int today) throws IOException {
        boolean adjusted = random.nextBoolean();
        adjustmentOption = "--adjusted-through=" + (adjusted ? "last-row" : "none");
        StringBuilder csv = new StringBuilder("date,EURUSD,USDJPY,S0,S1,S2,S3");
        for (int day = 0; day <= today; day++) {
            csv.append("\n" + toDate(day) + "," + model.getRate(day, "EUR") + ","
                    + BigDecimal.ONE.divide(model.getRate(day, "JPY"), MathContext.DECIMAL64));
            for (int instrument = 0; instrument < INSTRUMENT_COUNT; instrument++) {
                csv.append(',')
                        .append(model.getPrice(day, instrument, adjusted ? today : day)
                                .toPlainString());
            }
        }
        cluster.runJson(
                "risk",
                "watch",
                "--prices=" + Files.writeString(directory.resolve("prices.csv"), csv + "\n"),
                adjustmentOption,
                "--window=" + NaiveBook.WINDOW,
                "--confidence=0.8",
                "--count=1",
                "--interval=1h",
                "--output-directory=" + directory.resolve("reports"));
        return JsonMapper.shared().readTree(directory.resolve("reports/latest"));
    }

    private void bookFills(int day, int fillCount, boolean withBusts) {
        StringBuilder csv = new StringBuilder(
                "trade_date,source,fill_id,account_id,symbol,quantity,price,action,original_fill_id\n");
        for (int index = 0; index < fillCount; index++) {
            int instrument = random.nextInt(INSTRUMENT_COUNT);
            NaiveBook.Fill fill = new NaiveBook.Fill(
                    day,
                    1 + random.nextInt(ACCOUNT_COUNT),
                    instrument,
                    LOT_SIZE * (random.nextInt(-9, 9) | 1),
                    model.getPrice(day, instrument, day)
                            .setScale(2, RoundingMode.DOWN)
                            .add(BigDecimal.valueOf(++nextId, 4)));
            csv.append("%s,1,F%d,%d,S%d,%d,%s,new,\n"
                    .formatted(toDate(day), nextId, fill.accountId(), instrument, fill.quantity(), fill.price()));
            if (withBusts && random.nextInt(4) == 0) {
                csv.append("%s,1,B%d,,,,,cancel,F%d\n".formatted(toDate(day), nextId, nextId));
            } else {
                model.fills.add(fill);
            }
        }
        loadCsv("fills", csv.toString());
    }

    /** Draws new prices for {@code day}, loads them as of {@code time}, and returns the version's name. */
    private String loadMarks(int day, String time) {
        model.drawPrices(day, random);
        String version = "marks-" + ++nextId;
        Path rates = cluster.writeCsv(
                "rates",
                "from_currency,to_currency,rate\nEUR,USD,%s\nJPY,USD,%s\n"
                        .formatted(model.getRate(day, "EUR"), model.getRate(day, "JPY")));
        String csv = IntStream.range(0, INSTRUMENT_COUNT)
                .mapToObj(instrument -> "S" + instrument + ","
                        + model.getPrice(day, instrument, day).toPlainString())
                .collect(Collectors.joining("\n", "symbol,mark\n", "\n"));
        loadCsv(
                "marks",
                csv,
                "--marks-version=" + version,
                "--exchange-rates=" + rates,
                "--as-of=" + toDate(day) + "T" + time + ":00Z");
        return version;
    }

    private void runEndOfDay(int day, String... options) {
        cluster.runJson(Stream.concat(
                        Stream.of(
                                "eod",
                                "--trade-date=" + toDate(day),
                                "--output-directory=" + directory.resolve("eod-" + day)),
                        Stream.of(options))
                .toArray());
    }

    private void loadCsv(String kind, String contents, Object... options) {
        cluster.loadCsv(kind, contents, options).assertExitStatus(0);
    }

    private static BigDecimal getAmount(JsonNode figures, String name) {
        return new BigDecimal(figures.get(name).stringValue());
    }

    private static LocalDate toDate(int day) {
        return LocalDate.of(2024, 1, 3).plusDays(day);
    }
}
