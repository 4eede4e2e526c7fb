import io.ruthven.client.RuthvenClient;
import io.ruthven.client.load.AccountLoader;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.UpdateAccount;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Times the commands that read rows on a running, empty cluster, and what they cost another client. See README.md. */
public final class WatchBenchmark {
    private static final int ACCOUNT_COUNT = 100_000;
    private static final int INSTRUMENT_COUNT = 2000;
    private static final LocalDate DATE = LocalDate.of(2026, 3, 2);
    private static final BigDecimal ONE = BigDecimal.ONE;

    private final RuthvenClient client = connectClient();
    private final LongAccumulator maxProbeNs = new LongAccumulator(Math::max, 0);

    public static void main(String[] arguments) {
        new WatchBenchmark().runPhases();
        System.exit(0);
    }

    private void runPhases() {
        submitAll(INSTRUMENT_COUNT, id -> new PutInstrument(new Instrument(id, "S" + id, ONE)));
        AccountLoader loader = new AccountLoader(client);
        IntStream.rangeClosed(1, ACCOUNT_COUNT).forEach(id -> loader.addAccount(new Account(id, "account-" + id, "")));
        loader.finish();
        Thread probes = new Thread(this::sendProbes);
        probes.setDaemon(true);
        probes.start();

        timePhase("ordinary fills", ACCOUNT_COUNT, id -> Fill.of(createFillId("wide" + id), id, 2, ONE, ONE));
        timePhase("openings", ACCOUNT_COUNT, id -> createOpening(id, 1001 + id % 1000));
        long startNs = System.nanoTime();
        IntStream.rangeClosed(1, 200).forEach(id -> requireSuccess(client.submit(createOpening(id, 3))));
        printPhase("openings, one at a time", 200, startNs);
        timePhase(
                "account updates",
                ACCOUNT_COUNT,
                id -> new UpdateAccount(new Account(id, "account-" + id, "desk"), Set.of(UpdateAccount.Field.DESK)));
        BigDecimal large = BigDecimal.valueOf(1L << 53);
        timePhase("fills above 2^52", ACCOUNT_COUNT, id -> Fill.of(createFillId("large" + id), id, 4, large, ONE));
        timePhase("cancels of those", 2000, id -> new Cancel(createFillId("cancel" + id), createFillId("large" + id)));
        timePhase("splits of 100 rows", 1000, id -> createSplit(1000 + id, 1));
        for (int day = 1; day <= 3; day++) {
            Split split = createSplit(2, day);
            timePhase("split of 100,000 rows", 1, id -> split);
        }
    }

    /** One fill at a time, which reads nothing. */
    private void sendProbes() {
        RuthvenClient other = connectClient();
        for (long count = 0; ; count++) {
            long startNs = System.nanoTime();
            requireSuccess(other.submit(Fill.of(new FillId(DATE, 2, "probe" + count), 1, 1, ONE, ONE)));
            maxProbeNs.accumulate(count == 0 ? 0 : System.nanoTime() - startNs);
        }
    }

    private void timePhase(String subject, int count, IntFunction<Command> factory) {
        long startNs = System.nanoTime();
        submitAll(count, factory);
        printPhase(subject, count, startNs);
    }

    private void printPhase(String subject, int count, long startNs) {
        double seconds = (System.nanoTime() - startNs) / 1e9;
        System.out.printf(
                Locale.ROOT,
                "%s: %d in %.3f s, %.0f/s; other fills waited at most %.0f ms%n",
                subject,
                count,
                seconds,
                count / seconds,
                maxProbeNs.getThenReset() / 1e6);
    }

    private void submitAll(int count, IntFunction<Command> factory) {
        List<CompletableFuture<Result>> calls = IntStream.rangeClosed(1, count)
                .mapToObj(factory)
                .map(client::submit)
                .toList();
        calls.forEach(WatchBenchmark::requireSuccess);
    }

    private static void requireSuccess(CompletableFuture<Result> call) {
        if (!call.join().isSuccess()) {
            throw new IllegalStateException("expected applied or duplicate, found " + call.join());
        }
    }

    private static OpeningPosition createOpening(int accountId, int instrumentId) {
        FillId id = FillId.ofBackOffice(DATE, "opening-" + accountId + "-" + instrumentId);
        return new OpeningPosition(id, accountId, instrumentId, ONE, ONE, "opening");
    }

    private static Split createSplit(int instrumentId, int dayOffset) {
        return new Split(
                FillId.ofBackOffice(DATE.plusDays(dayOffset), "split-" + instrumentId), instrumentId, 2, 1, "split");
    }

    private static FillId createFillId(String text) {
        return new FillId(DATE, 1, text);
    }

    private static RuthvenClient connectClient() {
        return RuthvenClient.connect(Path.of(System.getenv("RUTHVEN_CONFIG")));
    }
}
