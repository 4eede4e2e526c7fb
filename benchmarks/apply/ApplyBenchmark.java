import com.sun.management.ThreadMXBean;
import io.ruthven.history.DiskFillHistory;
import io.ruthven.history.HistoryEnvironment;
import io.ruthven.history.HistorySettings;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillEncoder;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.ResultSink;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Status;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.state.StateMachine;
import io.ruthven.state.prepare.BatchParser;
import io.ruthven.state.prepare.FillResolver;
import io.ruthven.state.prepare.PreparedBatch;
import io.ruthven.storage.file.DiskDirectory;
import io.ruthven.storage.file.IoPacer;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;

/** Times each stage of new trades, with the real fill history and shards. Argument: an empty directory. */
public final class ApplyBenchmark {
    private static final int ACCOUNT_COUNT = 40_000;
    private static final int INSTRUMENT_COUNT = 12_000;
    private static final int HOLDER_COUNT = 400_000;
    private static final int ROWS_PER_ACCOUNT = 50;
    private static final int BATCH_LENGTH = 100;
    private static final int FILLS_PER_FRAME = 20;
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
    private final ByteWriter commands = new ByteWriter();
    private final StateMachine machine;
    private final long[] counters = new long[30];
    private final Fill[] unamendedFills = new Fill[100_000];
    private long fillCount;
    private int openingCount;

    private enum Traffic {
        FILL(4_000_000),
        COUNTER_FILL(4_000_000),
        GROUP_OF_TWO(500_000),
        CANCEL(300_000),
        CORRECTION(300_000),
        /** A fifth of the commands amend a random one of the latest 100,000 fills. */
        MIXED(2_000_000),
        OPENING_POSITION(300_000);

        final int commandCount;

        Traffic(int commandCount) {
            this.commandCount = commandCount;
        }
    }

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
        machine = new StateMachine(
                history, new PositionStore(PositionSettings.createDefault(4), Executors.newFixedThreadPool(4)), 2);
        history.load(List.of(), Map.of(), 0).join();
        applyCommand(new Genesis(new UUID(1, 1), random.nextLong(), StateMachine.VERSION));
        for (int id = 1; id <= ACCOUNT_COUNT; id++) {
            applyCommand(new PutAccount(new Account(id, "A" + id, "")));
        }
        for (int id = 1; id <= INSTRUMENT_COUNT; id++) {
            applyCommand(new PutInstrument(new Instrument(id, "S" + id, BigDecimal.ONE)));
        }
    }

    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            System.exit(1);
        });
        ApplyBenchmark benchmark = new ApplyBenchmark(Path.of(arguments[0]));
        for (String traffic : System.getProperty(
                        "traffic", "FILL,COUNTER_FILL,GROUP_OF_TWO,CANCEL,CORRECTION,MIXED,OPENING_POSITION,SPLIT")
                .split(",")) {
            if (traffic.equals("SPLIT")) {
                benchmark.measureSplits();
                continue;
            }
            for (int round = 0; round < 4; round++) {
                benchmark.measureCommands(Traffic.valueOf(traffic));
            }
        }
        System.exit(0);
    }

    private void measureSplits() {
        int instrumentId = INSTRUMENT_COUNT + 1;
        applyCommand(new PutInstrument(new Instrument(instrumentId, "SPLIT", BigDecimal.ONE)));
        for (int id = 1; id <= HOLDER_COUNT; id++) {
            applyCommand(new PutAccount(new Account(id, "A" + id, "")));
            applyCommand(Fill.of(createFill().id(), id, instrumentId, BigDecimal.valueOf(id), BigDecimal.ONE));
        }
        for (int round = 0; round < 6; round++) {
            FillId id = FillId.ofBackOffice(LocalDate.ofEpochDay(EPOCH_DAY + 1 + round), "split-" + round);
            Split split = new Split(id, instrumentId, 2, 1, "2 for 1");
            machine.getPositions().takeSnapshot().join().close();
            long startNs = System.nanoTime();
            if (round < 3) {
                machine.planAhead(split, Runnable::run).join();
            }
            long plannedNs = System.nanoTime();
            applyCommand(split);
            System.out.printf(
                    "SPLIT: on workers %.1f ms; on the sequencer %.1f ms%n",
                    (plannedNs - startNs) / 1e6, (System.nanoTime() - plannedNs) / 1e6);
        }
    }

    private void measureCommands(Traffic traffic) {
        BatchParser parser = new BatchParser();
        FillResolver resolver = machine.createResolver();
        PreparedBatch batch = new PreparedBatch();
        List<Runnable> stages = List.of(
                () -> parser.parseBatch(new ByteReader(commands.getArray(), 0, commands.getLength()), batch),
                () -> resolver.resolveBatch(batch),
                () -> machine.findDuplicates(batch),
                () -> machine.applyBatch(batch, "gateway"));
        long[] stageNs = new long[stages.size()];
        long allocatedBytes = 0;
        for (int done = 0; done < traffic.commandCount; done += BATCH_LENGTH) {
            generateBatch(traffic);
            allocatedBytes -= threads.getCurrentThreadAllocatedBytes();
            for (int stage = 0; stage < stageNs.length; stage++) {
                stageNs[stage] -= System.nanoTime();
                stages.get(stage).run();
                runOwnerTasks();
                stageNs[stage] += System.nanoTime();
            }
            allocatedBytes += threads.getCurrentThreadAllocatedBytes();
            batch.emitResults(REQUIRE_APPLIED);
        }
        System.out.printf(
                "%s: parse %d ns, resolve %d ns; on the sequencer: admit %d ns, apply %d ns; allocated %d bytes%n",
                traffic,
                stageNs[0] / traffic.commandCount,
                stageNs[1] / traffic.commandCount,
                stageNs[2] / traffic.commandCount,
                stageNs[3] / traffic.commandCount,
                allocatedBytes / traffic.commandCount);
    }

    private void runOwnerTasks() {
        for (Runnable task = ownerTasks.poll(); task != null; task = ownerTasks.poll()) {
            task.run();
        }
    }

    private void generateBatch(Traffic traffic) {
        commands.clear();
        for (int index = 0; index < BATCH_LENGTH; index++) {
            switch (traffic) {
                case FILL, COUNTER_FILL -> encodeFill(commands, traffic);
                case GROUP_OF_TWO -> Group.of(createFill(), createFill()).encode(commands);
                case CANCEL, CORRECTION ->
                    createAmendment(traffic, applyNewFill()).encode(commands);
                case MIXED -> encodeMixedCommand();
                case OPENING_POSITION -> createOpeningPosition().encode(commands);
            }
        }
    }

    private Fill applyNewFill() {
        Fill fill = createFill();
        applyCommand(fill);
        return fill;
    }

    private void encodeMixedCommand() {
        int index = random.nextInt(unamendedFills.length);
        Fill original = unamendedFills[index];
        if (original != null && random.nextInt(4) == 0) {
            unamendedFills[index] = null;
            createAmendment(random.nextBoolean() ? Traffic.CANCEL : Traffic.CORRECTION, original)
                    .encode(commands);
        } else {
            unamendedFills[index] = createFill();
            unamendedFills[index].encode(commands);
        }
    }

    private Command createOpeningPosition() {
        int accountId = 1 + openingCount % ACCOUNT_COUNT;
        int instrumentId = 1 + (accountId * 7 + openingCount / ACCOUNT_COUNT * 131) % INSTRUMENT_COUNT;
        return new OpeningPosition(
                FillId.ofBackOffice(LocalDate.ofEpochDay(EPOCH_DAY), "opening-" + openingCount++),
                accountId,
                instrumentId,
                BigDecimal.valueOf(drawSkewed(5000)),
                BigDecimal.valueOf(-random.nextInt(1_000_000), 2),
                "first load");
    }

    private Command createAmendment(Traffic traffic, Fill original) {
        Fill other = createFill();
        FillId id = new FillId(
                original.id().tradeDate(), original.id().source(), other.id().text());
        return traffic == Traffic.CANCEL
                ? new Cancel(id, original.id())
                : new Correction(id, original.id(), other.execution());
    }

    private Fill createFill() {
        ByteWriter writer = new ByteWriter();
        encodeFill(writer, Traffic.FILL);
        return (Fill) Command.decode(new ByteReader(writer.toByteArray()));
    }

    private void encodeFill(ByteWriter writer, Traffic traffic) {
        int accountId = drawSkewed(ACCOUNT_COUNT);
        int source = 1 + (int) (fillCount++ / FILLS_PER_FRAME % counters.length);
        if (traffic == Traffic.COUNTER_FILL) {
            encoder.setId(EPOCH_DAY, source, Long.toString(++counters[source - 1]));
        } else {
            encoder.setUuid(EPOCH_DAY, source, random.nextLong(), random.nextLong());
        }
        encoder.setRow(accountId, 1 + (accountId * 7 + drawSkewed(ROWS_PER_ACCOUNT) * 131) % INSTRUMENT_COUNT)
                .setQuantity((random.nextBoolean() ? 1L : -1L) * drawSkewed(5000), 0)
                .setPrice(100 + random.nextInt(50_000), 2)
                .setTimeMicros(EPOCH_DAY * 86_400_000_000L + random.nextLong(86_400_000_000L))
                .encode(writer);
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
