import io.ruthven.client.NameResolver;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.read.NamedRow;
import io.ruthven.client.read.ReadStream;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.Query;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Loads the new cluster of {@code RUTHVEN_CONFIG}, and times each read of the Java client. Every account holds instrument
 * 1, one in a thousand instrument 2, and each desk has 100 accounts. Property: {@code accounts}.
 */
final class ReadBenchmark {
    private static final int ACCOUNT_COUNT = Integer.getInteger("accounts", 1_000_000);
    private static final int INSTRUMENT_COUNT = 100_000;
    private static final int ROWS_PER_ACCOUNT = 10;
    private static final int ACCOUNTS_PER_DESK = 100;

    private final RuthvenClient client = RuthvenClient.connect(Path.of(System.getenv("RUTHVEN_CONFIG")));
    private final AtomicLong failureCount = new AtomicLong();
    private long fillCount;

    public static void main(String[] arguments) {
        ReadBenchmark benchmark = new ReadBenchmark();
        try (RuthvenClient unused = benchmark.client) {
            benchmark.loadBook();
            benchmark.measureReads();
        }
    }

    private void loadBook() {
        for (int id = 1; id <= INSTRUMENT_COUNT; id++) {
            submitCommand(new PutInstrument(new Instrument(id, "S" + id, "USD", BigDecimal.ONE, 9, 0)));
        }
        for (int id = 1; id <= ACCOUNT_COUNT; id++) {
            submitCommand(new PutAccount(new Account(id, "ACCOUNT-" + id, "desk-" + (id - 1) / ACCOUNTS_PER_DESK)));
        }
        for (int id = 1; id <= ACCOUNT_COUNT; id++) {
            submitCommand(createFill(id, 1));
            for (int row = 1; row < ROWS_PER_ACCOUNT; row++) {
                int instrumentId = 3 + (int) ((id * 7919L + row * 1009) % (INSTRUMENT_COUNT - 2));
                submitCommand(createFill(id, row == 1 && id % 1000 == 0 ? 2 : instrumentId));
            }
        }
        client.flush();
        if (failureCount.get() > 0) {
            throw new IllegalStateException(failureCount + " commands were not applied");
        }
        client.readPositions(1).join();
    }

    private void measureReads() {
        measureRead("account", 5000, ROWS_PER_ACCOUNT, index -> countRows(drawAccountId(index)));
        measureRead("fill+account", 500, ROWS_PER_ACCOUNT, index -> {
            client.submit(createFill(drawAccountId(index), 1)).join();
            return countRows(drawAccountId(index));
        });
        measureRead(
                "10000 accounts",
                20,
                10_000 * ROWS_PER_ACCOUNT,
                index -> IntStream.range(0, 10_000)
                        .mapToObj(offset -> client.readPositions(drawAccountId(index + offset)))
                        .toList()
                        .stream()
                        .map(CompletableFuture::join)
                        .mapToLong(answer -> answer.value().size())
                        .sum());
        measureRead(
                "name",
                300,
                ROWS_PER_ACCOUNT,
                index -> countRows(new NameResolver(client)
                        .resolveAccount("account-" + drawAccountId(index))
                        .join()));
        measureRead(
                "desk",
                100,
                ACCOUNTS_PER_DESK * ROWS_PER_ACCOUNT,
                index -> countRows(new Query.Rows("desk-" + index, 0)));
        measureRead("small instrument", 100, ACCOUNT_COUNT / 1000, index -> countRows(new Query.Rows("", 2)));
        measureRead("large instrument", 5, ACCOUNT_COUNT, index -> countRows(new Query.Rows("", 1)));
    }

    private long countRows(int accountId) {
        return client.readPositions(accountId).join().value().size();
    }

    private long countRows(Query.Rows filter) {
        try (ReadStream<NamedRow> rows = client.openPositions(filter, 0).join()) {
            return rows.streamBatches().mapToLong(List::size).sum();
        }
    }

    private static void measureRead(String name, int readCount, long expectedRowCount, IntToLongFunction read) {
        double[] durationsMs = new double[readCount];
        for (int index = 0; index < readCount; index++) {
            long startNs = System.nanoTime();
            long rowCount = read.applyAsLong(index);
            durationsMs[index] = (System.nanoTime() - startNs) / 1e6;
            if (rowCount != expectedRowCount) {
                throw new IllegalStateException(name + " has " + rowCount + " rows; expected " + expectedRowCount);
            }
        }
        double firstMs = durationsMs[0];
        Arrays.sort(durationsMs);
        System.out.printf(
                "java %s: first %.1f p50 %.2f p99 %.1f%n",
                name, firstMs, durationsMs[readCount / 2], durationsMs[readCount * 99 / 100]);
    }

    private static int drawAccountId(int index) {
        return 1 + (int) (index * 104_729L % ACCOUNT_COUNT);
    }

    private Fill createFill(int accountId, int instrumentId) {
        FillId id = new FillId(LocalDate.of(2027, 1, 8), 1, Long.toString(++fillCount));
        return Fill.of(id, accountId, instrumentId, BigDecimal.valueOf(1 + fillCount % 900), new BigDecimal("101.25"));
    }

    private void submitCommand(Command command) {
        byte[] bytes = command.toBytes();
        client.submit(
                bytes,
                0,
                bytes.length,
                0,
                (token, status, reason, position) -> failureCount.addAndGet(status == Status.APPLIED ? 0 : 1));
    }
}
