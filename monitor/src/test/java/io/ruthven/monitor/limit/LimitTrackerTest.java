package io.ruthven.monitor.limit;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.monitor.book.AccountBaselines;
import io.ruthven.monitor.book.Book;
import io.ruthven.monitor.book.Valuation;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.risk.valuation.Prices;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the tracker with sums of {@link BigDecimal}, on a book that needs several threads and a sorted scan. */
class LimitTrackerTest {
    private static final int ACCOUNT_COUNT = 4000;
    private static final int CLIENT_COUNT = 1100;
    private static final int INSTRUMENT_COUNT = 60;
    private static final List<ExchangeRate> RATES = List.of(new ExchangeRate("EUR", "USD", new BigDecimal("1.083725")));

    private final Random random = new Random(1);
    private final Book book = new Book(List.of(), List.of());
    private final Map<Integer, String> desks = new HashMap<>();
    private final Map<List<Integer>, BigDecimal[]> amountsByRow = new HashMap<>();
    private final Map<Limit, LimitStatus> reportedStatuses = new HashMap<>();
    private List<Mark> marks = List.of();

    @Test
    void incrementalAndRecomputedSumsAreExact() {
        IntStream.rangeClosed(1, INSTRUMENT_COUNT)
                .forEach(id -> book.putInstrument(
                        new Instrument(id, "S" + id, id % 2 == 0 ? "EUR" : "USD", BigDecimal.TEN, 9, id % 3)));
        IntStream.rangeClosed(1, ACCOUNT_COUNT).forEach(this::putAccount);
        applyChanges(170_000, (account, row, isAdded) -> {});
        LimitTracker tracker = new LimitTracker(
                book,
                createLimits(),
                "USD",
                true,
                (reading, previous) -> reportedStatuses.put(reading.limit(), reading.status()));
        tracker.setBaselines(AccountBaselines.of(book, account -> BigDecimal.ONE), false);

        for (int round = 0; round < 3; round++) {
            // One mark has too many decimals for the common scale.
            marks = IntStream.rangeClosed(1, INSTRUMENT_COUNT)
                    .mapToObj(id ->
                            new Mark(id, BigDecimal.valueOf(random.nextInt(-10_000, 1_000_000), id == 7 ? 18 : 4)))
                    .toList();
            tracker.revalueCells(new Valuation(book, new Prices(marks, RATES, "USD")));
            compareLimits(tracker);
            if (round == 1) {
                overflowHoldings(tracker);
            }
            for (int count = 0; count < 300; count++) {
                int accountId = random.nextInt(1, ACCOUNT_COUNT);
                tracker.detachAccount(book.findAccountIndex(accountId));
                tracker.attachAccount(putAccount(accountId));
                tracker.attachAccount(putAccount(desks.size() + 1));
                applyChanges(30, tracker);
                tracker.checkLimits(count);
            }
            compareLimits(tracker);
        }
        assertThat(reportedStatuses.values()).contains(LimitStatus.OK, LimitStatus.WARNING, LimitStatus.BREACH);
    }

    /** Two of these quantities do not fit one sum. */
    private void overflowHoldings(LimitTracker tracker) {
        for (int count = 0; count < 2; count++) {
            int accountId = desks.size() + 1;
            tracker.attachAccount(putAccount(accountId));
            BigDecimal quantity = BigDecimal.valueOf(Long.MAX_VALUE - 10_000);
            amountsByRow.put(List.of(accountId, 3), new BigDecimal[] {quantity, BigDecimal.ZERO});
            book.applyChange(new RowChange(accountId, 3, quantity, BigDecimal.ZERO), tracker);
        }
    }

    private int putAccount(int id) {
        desks.put(id, "d" + random.nextInt(random.nextInt(4) == 0 ? 3 : CLIENT_COUNT));
        return book.putAccount(new Account(id, "a" + id, desks.get(id)));
    }

    /** Some cash exceeds 64 bits, and some of that overflows 128 bits when it is converted. */
    private void applyChanges(int count, Book.RowObserver observer) {
        for (int index = 0; index < count; index++) {
            List<Integer> key = List.of(random.nextInt(1, desks.size() + 1), random.nextInt(1, INSTRUMENT_COUNT + 1));
            BigDecimal[] amounts =
                    amountsByRow.computeIfAbsent(key, unused -> new BigDecimal[] {BigDecimal.ZERO, BigDecimal.ZERO});
            boolean isRemoval = amounts[1].signum() != 0 && random.nextInt(10) == 0;
            int cashScale = random.nextInt(100) > 0 ? 4 : -random.nextInt(17);
            RowChange change = isRemoval
                    ? new RowChange(key.get(0), key.get(1), amounts[0].negate(), amounts[1].negate(), true)
                    : new RowChange(
                            key.get(0),
                            key.get(1),
                            BigDecimal.valueOf(random.nextInt(-99, 99), key.get(1) % 3),
                            BigDecimal.valueOf(random.nextInt(), cashScale));
            amounts[0] = amounts[0].add(change.quantity());
            amounts[1] = amounts[1].add(change.cash());
            book.applyChange(change, observer);
        }
    }

    private static LimitsFile createLimits() {
        List<Limit> limits = new ArrayList<>();
        BiConsumer<List<String>, Measure> adder = (cell, measure) -> limits.add(new Limit(
                limits.size(),
                "",
                cell.get(0),
                cell.get(1),
                cell.get(2),
                measure,
                BigDecimal.valueOf(100_000),
                BigDecimal.valueOf(200_000),
                ""));
        for (int index = 0; index < CLIENT_COUNT; index++) {
            adder.accept(
                    List.of("desk", "d" + index, ""), List.of(Measure.values()).get(1 + index % 3));
            adder.accept(
                    List.of("desk", "d" + index, "S" + (1 + index % 4)),
                    List.of(Measure.values()).get(index % 3));
        }
        adder.accept(List.of("firm", "", ""), Measure.DAILY_LOSS);
        adder.accept(List.of("firm", "", "S2"), Measure.QUANTITY);
        adder.accept(List.of("currency", "EUR", ""), Measure.GROSS_EXPOSURE);
        adder.accept(List.of("currency", "USD", ""), Measure.QUANTITY);
        return new LimitsFile("", limits);
    }

    private void compareLimits(LimitTracker tracker) {
        tracker.checkLimits(0);
        Map<List<String>, BigDecimal[]> sumsByCell = computeSums();
        List<LimitReading> readings = tracker.readLimits((limit, status) -> true, Integer.MAX_VALUE);
        assertThat(readings)
                .hasSize(2 * CLIENT_COUNT + 4)
                .extracting(LimitReading::status)
                .isSortedAccordingTo(Comparator.reverseOrder());
        assertThat(tracker.readLimits((limit, status) -> true, 10)).isEqualTo(readings.subList(0, 10));
        for (LimitReading reading : readings) {
            Limit limit = reading.limit();
            BigDecimal[] sums = sumsByCell.get(List.of(limit.scope(), limit.key(), limit.symbol()));
            BigDecimal expected = sums == null
                    ? BigDecimal.ZERO
                    : switch (limit.measure()) {
                        case QUANTITY -> sums[0].abs();
                        case GROSS_EXPOSURE -> sums[1];
                        case NET_EXPOSURE -> sums[2].abs();
                        case DAILY_LOSS -> sums[3];
                    };
            assertThat(reading.value()).as("%s", limit).isEqualByComparingTo(expected);
            LimitStatus status = expected.compareTo(limit.limit()) > 0
                    ? LimitStatus.BREACH
                    : expected.compareTo(limit.warning()) > 0 ? LimitStatus.WARNING : LimitStatus.OK;
            assertThat(reportedStatuses.getOrDefault(limit, LimitStatus.OK))
                    .as("%s", limit)
                    .isEqualTo(status);
        }
    }

    /** Returns the quantity, gross exposure, net exposure and loss by scope, key and symbol. */
    private Map<List<String>, BigDecimal[]> computeSums() {
        Map<List<String>, BigDecimal[]> sumsByCell = new HashMap<>();
        BiConsumer<List<String>, BigDecimal[]> adder = (cell, terms) -> sumsByCell.merge(
                cell,
                terms,
                (first, second) -> IntStream.range(0, 4)
                        .mapToObj(index -> first[index].add(second[index]))
                        .toArray(BigDecimal[]::new));
        amountsByRow.forEach((key, amounts) -> {
            int instrumentId = key.get(1);
            BigDecimal rate = instrumentId % 2 == 0 ? RATES.get(0).rate() : BigDecimal.ONE;
            BigDecimal exposure = amounts[0]
                    .multiply(marks.get(instrumentId - 1).price())
                    .multiply(BigDecimal.TEN)
                    .multiply(rate);
            BigDecimal[] terms = {
                amounts[0],
                exposure.abs(),
                exposure,
                exposure.add(amounts[1].multiply(rate)).negate()
            };
            for (String symbol : instrumentId <= 4 ? List.of("", "S" + instrumentId) : List.of("")) {
                adder.accept(List.of("firm", "", symbol), terms);
                adder.accept(List.of("desk", desks.get(key.get(0)), symbol), terms);
            }
            adder.accept(List.of("currency", instrumentId % 2 == 0 ? "EUR" : "USD", ""), terms);
        });
        BigDecimal[] baseline = {BigDecimal.ZERO, BigDecimal.ZERO, BigDecimal.ZERO, BigDecimal.ONE};
        for (int accountId = 1; accountId <= ACCOUNT_COUNT; accountId++) {
            adder.accept(List.of("firm", "", ""), baseline);
            adder.accept(List.of("desk", desks.get(accountId), ""), baseline);
        }
        return sumsByCell;
    }
}
