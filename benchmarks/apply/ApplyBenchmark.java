import com.sun.management.ThreadMXBean;
import io.ruthven.history.DiskFillHistory;
import io.ruthven.history.HistoryEnvironment;
import io.ruthven.history.HistorySettings;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.FillEncoder;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.ResultSink;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.command.Trade;
import io.ruthven.state.StateMachine;
import io.ruthven.state.position.PositionSettings;
import io.ruthven.storage.file.DiskDirectory;
import io.ruthven.storage.file.IoPacer;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;

/** Times the sequencer's share of a new fill, with the real fill history and shards. Argument: an empty directory. */
public final class ApplyBenchmark {
    private static final int ACCOUNT_COUNT = 40_000;
    private static final int INSTRUMENT_COUNT = 12_000;
    private static final int ROWS_PER_ACCOUNT = 50;
    private static final int RUN_LENGTH = 500;
    private static final int EPOCH_DAY = 20_000;
    private static final ResultSink REQUIRE_APPLIED = (status, position, reason) -> {
        if (status != Status.APPLIED) {
            throw new AssertionError(status + " " + reason);
        }
    };

    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private final Queue<Runnable> ownerTasks = new ConcurrentLinkedQueue<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final FillEncoder encoder = new FillEncoder();
    private final ByteWriter run = new ByteWriter();
    private final StateMachine machine;

    private ApplyBenchmark(Path directory) throws Exception {
        DiskFillHistory history = DiskFillHistory.create(new HistoryEnvironment(
                DiskDirectory.open(directory),
                HistorySettings.DEFAULT,
                IoPacer.UNPACED,
                ownerTasks::add,
                Executors.newSingleThreadExecutor(),
                Executors.newSingleThreadExecutor(),
                Runnable::run,
                System.err::println));
        machine = new StateMachine(history, PositionSettings.createDefault(4), Executors.newFixedThreadPool(4), 2);
        history.load(List.of(), 0);
        applyCommand(new Genesis(new UUID(1, 1), random.nextLong(), StateMachine.VERSION));
        for (int id = 1; id <= ACCOUNT_COUNT; id++) {
            applyCommand(new PutAccount(new Account(id, "A" + id, "")));
        }
        for (int id = 1; id <= INSTRUMENT_COUNT; id++) {
            applyCommand(new PutInstrument(new Instrument(id, "S" + id, BigDecimal.ONE)));
        }
    }

    public static void main(String[] arguments) throws Exception {
        ApplyBenchmark benchmark = new ApplyBenchmark(Path.of(arguments[0]));
        for (int round = 0; round < 5; round++) {
            benchmark.measureFills(4_000_000, false);
        }
        for (int round = 0; round < 3; round++) {
            benchmark.measureFills(1_000_000, true);
        }
        System.exit(0);
    }

    private void measureFills(int fillCount, boolean asGroups) {
        long admissionNs = 0;
        long applyNs = 0;
        long allocatedBytes = 0;
        for (int done = 0; done < fillCount; done += RUN_LENGTH) {
            generateRun(asGroups);
            allocatedBytes -= threads.getCurrentThreadAllocatedBytes();
            long startNs = System.nanoTime();
            machine.findRepeats(run.getArray(), 0, run.getLength(), (index, result) -> {});
            long admittedNs = System.nanoTime();
            machine.apply(run.getArray(), 0, run.getLength(), "gateway", REQUIRE_APPLIED);
            applyNs += System.nanoTime() - admittedNs;
            admissionNs += admittedNs - startNs;
            allocatedBytes += threads.getCurrentThreadAllocatedBytes();
            for (Runnable task = ownerTasks.poll(); task != null; task = ownerTasks.poll()) {
                task.run();
            }
        }
        System.out.printf(
                "%s: admission %d ns, apply %d ns, allocated %.1f bytes%n",
                asGroups ? "group of one" : "plain fill",
                admissionNs / fillCount,
                applyNs / fillCount,
                (double) allocatedBytes / fillCount);
    }

    private void generateRun(boolean asGroups) {
        run.clear();
        for (int index = 0; index < RUN_LENGTH; index++) {
            int start = run.getLength();
            int accountId = drawSkewed(ACCOUNT_COUNT);
            encoder.setUuid(EPOCH_DAY, 1 + random.nextInt(30), random.nextLong(), random.nextLong())
                    .setRow(accountId, 1 + (accountId * 7 + drawSkewed(ROWS_PER_ACCOUNT) * 131) % INSTRUMENT_COUNT)
                    .setQuantity((random.nextBoolean() ? 1L : -1L) * drawSkewed(5000), 0)
                    .setPrice(100 + random.nextInt(50_000), 2)
                    .setTimeMicros(EPOCH_DAY * 86_400_000_000L + random.nextLong(86_400_000_000L))
                    .encode(run);
            if (asGroups) {
                Command fill = Command.decode(new ByteReader(run.getArray(), start, run.getLength() - start));
                run.setLength(start);
                Group.of((Trade) fill).encode(run);
            }
        }
    }

    /** Draws from 1 to {@code max} with a probability of about 1 / value. */
    private int drawSkewed(int max) {
        return (int) Math.pow(max + 1, random.nextDouble());
    }

    private void applyCommand(Command command) {
        byte[] bytes = command.toBytes();
        machine.apply(bytes, 0, bytes.length, "administrator", REQUIRE_APPLIED);
    }
}
