import io.ruthven.client.RuthvenClient;
import io.ruthven.client.load.AccountLoader;
import io.ruthven.client.load.LoadTotals;
import io.ruthven.client.load.OpeningLoader;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.slice.Slices;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** Times the first load of a running, empty cluster through the Java client. See README.md. */
public final class FirstLoadBenchmark {
    private static final int INSTRUMENT_COUNT = Integer.getInteger("instruments", 2_000_000);
    private static final int ACCOUNT_COUNT = Integer.getInteger("accounts", 2_000_000);
    private static final int ROWS_PER_ACCOUNT = Integer.getInteger("rowsPerAccount", 10);

    private final RuthvenClient client = RuthvenClient.connect(Path.of(System.getenv("RUTHVEN_CONFIG")));

    public static void main(String[] arguments) {
        FirstLoadBenchmark benchmark = new FirstLoadBenchmark();
        timePhase("instruments", benchmark::loadInstruments);
        timePhase("accounts", benchmark::loadAccounts);
        timePhase("rows", benchmark::loadRows);
        timePhase("rows in a confirmed cut", benchmark::awaitCut);
        benchmark.client.close();
    }

    private static void timePhase(String subject, LongSupplier phase) {
        long startNs = System.nanoTime();
        long count = phase.getAsLong();
        double seconds = (System.nanoTime() - startNs) / 1e9;
        System.out.printf(Locale.ROOT, "%s: %d in %.2f s, %.0f/s%n", subject, count, seconds, count / seconds);
    }

    private long loadInstruments() {
        for (int id = 1; id <= INSTRUMENT_COUNT; id++) {
            var unused = client.submit(
                    new PutInstrument(new Instrument(id, "S" + id, BigDecimal.valueOf(id % 4 == 0 ? 100 : 1))));
        }
        client.flush();
        return INSTRUMENT_COUNT;
    }

    private long loadAccounts() {
        AccountLoader loader = new AccountLoader(client);
        for (int id = 1; id <= ACCOUNT_COUNT; id++) {
            loader.addAccount(new Account(id, "account-" + id, "desk-" + id % 1000));
        }
        return requireApplied(loader.finish());
    }

    /** Goes slice after slice. An account's instruments are uniformly random, which is the worst case for the caches. */
    private long loadRows() {
        OpeningLoader loader = new OpeningLoader(client, LocalDate.now(), "opening position");
        SplittableRandom random = new SplittableRandom();
        int[] instrumentIds = new int[ROWS_PER_ACCOUNT];
        for (int bucket = 0; bucket < Slices.BUCKET_COUNT; bucket++) {
            for (int accountId = 1; accountId <= ACCOUNT_COUNT; accountId++) {
                if (Slices.getBucket(accountId) != bucket) {
                    continue;
                }
                Arrays.setAll(instrumentIds, index -> 1 + random.nextInt(INSTRUMENT_COUNT - ROWS_PER_ACCOUNT));
                Arrays.sort(instrumentIds);
                for (int index = 0; index < ROWS_PER_ACCOUNT; index++) {
                    long quantity = random.nextInt(1, 5000);
                    loader.addRow(
                            accountId,
                            instrumentIds[index] + index,
                            quantity,
                            0,
                            -quantity * random.nextInt(50_000),
                            2);
                }
            }
        }
        return requireApplied(loader.finish());
    }

    /** On a sharded cluster, this includes the time that the shard servers trail the load. */
    private long awaitCut() {
        long position = client.submit(new CreateCut(UUID.randomUUID().toString(), "", CutRoot.FORMAT_VERSION))
                .join()
                .position();
        while (true) {
            for (CutInfo cut : client.listCuts().join().value()) {
                if (cut.position() == position && cut.isConfirmed()) {
                    return cut.rowCount();
                }
            }
            LockSupport.parkNanos(20_000_000);
        }
    }

    private static long requireApplied(LoadTotals totals) {
        if (totals.failedRowCount() + totals.duplicateRowCount() > 0) {
            throw new IllegalStateException(totals.toString());
        }
        return totals.appliedRowCount();
    }
}
