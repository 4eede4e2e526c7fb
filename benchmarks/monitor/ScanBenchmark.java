import com.sun.management.OperatingSystemMXBean;
import io.ruthven.monitor.book.AccountBaselines;
import io.ruthven.monitor.book.Book;
import io.ruthven.monitor.book.GroupScan;
import io.ruthven.monitor.book.Valuation;
import io.ruthven.monitor.limit.Limit;
import io.ruthven.monitor.limit.LimitTracker;
import io.ruthven.monitor.limit.LimitsFile;
import io.ruthven.monitor.limit.Measure;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.risk.valuation.Prices;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The CPU time of the monitor's scans and of one fill, without a cluster. Arguments: rows, accounts, instruments. */
public final class ScanBenchmark {
    private static final Map<String, Integer> VALUE_COUNTS =
            Map.of("desk", 20, "entity", 4, "sector", 8, "client", 50_000);
    private static final SplittableRandom RANDOM = new SplittableRandom(1);

    public static void main(String[] arguments) {
        int rowCount = Integer.parseInt(arguments[0]);
        int accountCount = Integer.parseInt(arguments[1]);
        int instrumentCount = Integer.parseInt(arguments[2]);
        Book book = createBook(rowCount, accountCount, instrumentCount);
        List<Mark> marks = IntStream.rangeClosed(1, instrumentCount)
                .mapToObj(id -> new Mark(id, BigDecimal.valueOf(RANDOM.nextInt(1, 5_000_000), 4)))
                .toList();
        Valuation valuation = new Valuation(book, new Prices(marks, List.of(), "USD"));
        measureCpu("prices", instrumentCount, () -> new Valuation(book, new Prices(marks, List.of(), "USD")));
        GroupScan.Request byDesk = new GroupScan.Request(List.of("desk"), Map.of());
        measureCpu(
                "figures by desk",
                rowCount,
                () -> GroupScan.scanBook(book, valuation, AccountBaselines.UNKNOWN, byDesk));
        List<Limit> limits = new ArrayList<>();
        LimitTracker tracker = null;
        for (String scope : List.of("desk", "entity", "sector", "client")) {
            for (int value = 0; value < VALUE_COUNTS.get(scope); value++) {
                limits.add(new Limit(0, "", scope, "v" + value, "", Measure.GROSS_EXPOSURE, null, BigDecimal.TEN, ""));
            }
            LimitTracker current =
                    new LimitTracker(book, new LimitsFile("", limits), "USD", true, (reading, status) -> {});
            measureCpu("new marks, with limits up to " + scope, rowCount, () -> current.revalueCells(valuation));
            tracker = current;
        }
        LimitTracker last = tracker;
        measureCpu("fills", 250_000, () -> {
            int[] accountIndexes = new int[32];
            int[] instrumentIndexes = new int[accountIndexes.length];
            for (int index = 0; index < 250_000; index += accountIndexes.length) {
                List<RowChange> changes = IntStream.range(0, accountIndexes.length)
                        .mapToObj(unused -> createChange(RANDOM.nextInt(accountCount) + 1, RANDOM.nextInt(100) + 1))
                        .toList();
                book.prefetchChanges(changes, accountIndexes, instrumentIndexes);
                last.prefetchCells(accountIndexes, instrumentIndexes, accountIndexes.length);
                for (RowChange change : changes) {
                    book.applyChange(change, last);
                    last.checkLimits(index);
                }
            }
        });
    }

    private static Book createBook(int rowCount, int accountCount, int instrumentCount) {
        Book book = new Book(List.of(), List.of());
        for (int id = 1; id <= instrumentCount; id++) {
            book.putInstrument(new Instrument(id, "S" + id, BigDecimal.ONE));
            book.setAttributes(SetAttributes.of(AttributeOwner.INSTRUMENT, id, Map.of("sector", pickValue("sector")))
                    .withNameIndexes(List.of(0)));
        }
        for (int id = 1; id <= accountCount; id++) {
            book.putAccount(new Account(id, "A" + id, pickValue("desk")));
            for (String name : List.of("entity", "client")) {
                book.setAttributes(SetAttributes.of(AttributeOwner.ACCOUNT, id, Map.of(name, pickValue(name)))
                        .withNameIndexes(List.of(name.equals("entity") ? 0 : 1)));
            }
            for (int row = 0; row < rowCount / accountCount; row++) {
                book.applyChange(
                        createChange(id, RANDOM.nextInt(instrumentCount) + 1), (account, changedRow, isAdded) -> {});
            }
        }
        return book;
    }

    private static RowChange createChange(int accountId, int instrumentId) {
        long quantity = RANDOM.nextInt(-1000, 1000);
        return new RowChange(
                accountId, instrumentId, BigDecimal.valueOf(quantity), BigDecimal.valueOf(quantity * -12_345, 2));
    }

    private static String pickValue(String name) {
        return "v" + RANDOM.nextInt(VALUE_COUNTS.get(name));
    }

    /** Prints the best of several runs. */
    private static void measureCpu(String name, long unitCount, Runnable task) {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long bestNs = Long.MAX_VALUE;
        for (int run = 0; run < 15; run++) {
            long startNs = system.getProcessCpuTime();
            task.run();
            bestNs = Math.min(bestNs, system.getProcessCpuTime() - startNs);
        }
        System.out.printf(
                "%-40s %6d ms of CPU, %7.1f ns each%n", name, bestNs / 1_000_000, (double) bestNs / unitCount);
    }
}
