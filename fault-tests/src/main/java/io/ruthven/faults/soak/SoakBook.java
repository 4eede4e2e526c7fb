package io.ruthven.faults.soak;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowCursor;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates the commands of a book of constant size, and keeps the totals that they must give each account. */
final class SoakBook {
    private static final int STOCKS_PER_ACCOUNT = 50;
    private static final int HOLDERS_PER_OPTION = 167;

    /** At 2 million rows, there are 12,000 stocks and 400 options expire each day. */
    private static final int ROWS_PER_DAILY_OPTION = 5000;

    private static final int OPTION_LIFETIME_DAYS = 5;
    static final int SOURCE_COUNT = 30;

    private final SplittableRandom random;
    private final int accountCount;
    private final int stockCount;
    private final int dailyOptionCount;
    private final long[] cashByAccount;

    /** The sum of quantity times instrument ID, so that a quantity in the wrong row shows. */
    private final long[] weightedQuantityByAccount;

    /** The fills that opened each live option, oldest option first. */
    private final NavigableMap<Integer, List<Fill>> holdingsByOptionId = new TreeMap<>();

    private int lastInstrumentId;

    SoakBook(int rowCount, long seed) {
        random = new SplittableRandom(seed);
        dailyOptionCount = Math.max(1, rowCount / ROWS_PER_DAILY_OPTION);
        int optionRowCount = dailyOptionCount * OPTION_LIFETIME_DAYS * HOLDERS_PER_OPTION;
        accountCount = Math.max(HOLDERS_PER_OPTION, (rowCount - optionRowCount) / STOCKS_PER_ACCOUNT);
        stockCount = Math.max(STOCKS_PER_ACCOUNT, rowCount / HOLDERS_PER_OPTION);
        lastInstrumentId = stockCount;
        cashByAccount = new long[accountCount + 1];
        weightedQuantityByAccount = new long[accountCount + 1];
    }

    /** Defines the accounts and instruments, and books one fill in every row. */
    void openBook(LocalDate date, Consumer<Command> sender) {
        for (int id = 1; id <= stockCount; id++) {
            sender.accept(new PutInstrument(new Instrument(id, "STOCK" + id, BigDecimal.ONE)));
        }
        for (int id = 1; id <= accountCount; id++) {
            sender.accept(new PutAccount(new Account(id, "account-" + id, "desk-" + id % 10)));
        }
        for (int row = 0; row < accountCount * STOCKS_PER_ACCOUNT; row++) {
            sender.accept(countFill(createStockFill(date, row)));
        }
        for (int day = 0; day < OPTION_LIFETIME_DAYS; day++) {
            listOptions(date, sender);
        }
    }

    /** Expires the oldest options and opens as many new ones. */
    void replaceOptions(LocalDate date, Consumer<Command> sender) {
        for (int count = 0; count < dailyOptionCount; count++) {
            Map.Entry<Integer, List<Fill>> option = Objects.requireNonNull(holdingsByOptionId.pollFirstEntry());
            int price = random.nextInt(20);
            sender.accept(new Expiry(
                    FillId.ofBackOffice(date, "expiry:" + option.getKey()),
                    option.getKey(),
                    BigDecimal.valueOf(price),
                    "expiry"));
            for (Fill holding : option.getValue()) {
                addPurchase(
                        holding.execution().accountId(),
                        option.getKey(),
                        -holding.execution().quantity().longValueExact(),
                        price);
            }
        }
        listOptions(date, sender);
    }

    /** Returns a fill of a row drawn with a frequency inversely proportional to its rank. It is not yet in the totals. */
    Fill drawFill(LocalDate date) {
        return createStockFill(
                date, (int) Math.pow((double) accountCount * STOCKS_PER_ACCOUNT, random.nextDouble()) - 1);
    }

    /** Adds {@code fill} to the totals and returns it. */
    Fill countFill(Fill fill) {
        Execution execution = fill.execution();
        addPurchase(
                execution.accountId(),
                execution.instrumentId(),
                execution.quantity().longValueExact(),
                execution.price().longValueExact());
        return fill;
    }

    MarksVersion drawMarks(String name) {
        return MarksVersion.of(
                name,
                Stream.concat(IntStream.rangeClosed(1, stockCount).boxed(), holdingsByOptionId.keySet().stream())
                        .map(id -> new Mark(id, BigDecimal.valueOf(random.nextInt(1, 50_000), 2)))
                        .toList(),
                List.of());
    }

    /** Throws unless {@code portfolio} gives every account its totals. Retirement moves cash only within an account. */
    void verifyTotals(Cut portfolio) {
        long[] cash = new long[accountCount + 1];
        long[] weightedQuantity = new long[accountCount + 1];
        for (RowCursor rows = portfolio.openCursor(); rows.advance(); ) {
            cash[rows.getAccountId()] +=
                    rows.getCash().toBigDecimal(Instrument.DEFAULT_PRICE_SCALE).longValueExact();
            weightedQuantity[rows.getAccountId()] += rows.getQuantity() * rows.getInstrumentId();
        }
        int accountId = Math.max(
                Arrays.mismatch(cash, cashByAccount), Arrays.mismatch(weightedQuantity, weightedQuantityByAccount));
        if (accountId >= 0) {
            throw new AssertionError(
                    "account " + accountId + " has wrong totals at position " + portfolio.getPosition());
        }
    }

    private void listOptions(LocalDate date, Consumer<Command> sender) {
        for (int count = 0; count < dailyOptionCount; count++) {
            int id = ++lastInstrumentId;
            int firstHolder = random.nextInt(accountCount);
            List<Fill> holdings = IntStream.range(firstHolder, firstHolder + HOLDERS_PER_OPTION)
                    .mapToObj(holder -> countFill(createFill(date, holder % accountCount + 1, id)))
                    .toList();
            sender.accept(new PutInstrument(new Instrument(id, "OPTION" + id, BigDecimal.ONE)));
            holdings.forEach(sender);
            holdingsByOptionId.put(id, holdings);
        }
    }

    private Fill createStockFill(LocalDate date, int row) {
        return createFill(date, row / STOCKS_PER_ACCOUNT + 1, row % stockCount + 1);
    }

    private Fill createFill(LocalDate date, int accountId, int instrumentId) {
        FillId id = new FillId(
                date, random.nextInt(SOURCE_COUNT) + 1, new UUID(random.nextLong(), random.nextLong()).toString());
        int quantity = random.nextInt(1, 500);
        return Fill.of(
                id,
                accountId,
                instrumentId,
                BigDecimal.valueOf(random.nextBoolean() ? quantity : -quantity),
                BigDecimal.valueOf(random.nextInt(1, 500)));
    }

    private void addPurchase(int accountId, int instrumentId, long quantity, long price) {
        cashByAccount[accountId] -= quantity * price;
        weightedQuantityByAccount[accountId] += quantity * instrumentId;
    }
}
