package io.ruthven.server.warmup;

import io.ruthven.client.ReferenceDataLoader;
import io.ruthven.client.ResultListener;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.cut.CutClient;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.FillEncoder;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.cut.Cut;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Synthetic traffic for an {@link InMemoryCluster}. It varies frame sizes, ID formats and the share of retries, because
 * the compiler omits a branch that never ran, and taking that branch later discards the compiled method.
 */
final class WarmUpLoad implements ResultListener {
    private static final String MARKS_VERSION = "warm-up";
    private static final int ACCOUNT_COUNT = 200;
    private static final int INSTRUMENT_COUNT = 200;
    private static final int PACED_FILL_COUNT = 1500;
    private static final int BURST_FILL_COUNT = 3000;
    private static final int FILLS_PER_RETRY = 30;
    private static final int COPY_DISTANCE = 5000;
    private static final int FILLS_PER_READ = 100;
    private static final long FILL_INTERVAL_NS = 10_000;

    /** Together, the small cuts of a warm-up render about as many rows as one real cut. */
    private static final int EXTRA_CUT_COUNT = 15;

    private final InMemoryCluster cluster;
    private final RuthvenClient administrator;
    private final List<RuthvenClient> clients;
    private final CutClient cutClient;
    private final SplittableRandom random = new SplittableRandom(0);
    private final FillEncoder encoder = new FillEncoder();
    private final ByteWriter writer = new ByteWriter();
    private final int epochDay = (int) LocalDate.now(ZoneOffset.UTC).toEpochDay();
    private final AtomicLong acknowledgedCount = new AtomicLong();
    private int fillCount;

    WarmUpLoad(InMemoryCluster cluster) {
        this.cluster = cluster;
        administrator = cluster.openClient(InMemoryCluster.ADMINISTRATOR);
        clients = List.of(
                administrator,
                cluster.openClient(InMemoryCluster.GATEWAY),
                cluster.openClient(InMemoryCluster.GATEWAY));
        cutClient = new CutClient(administrator);
    }

    void initializeCluster() throws InterruptedException, ExecutionException {
        cluster.awaitResult(administrator.bootstrap());
        cluster.awaitActiveReplicas();
        List<Account> accounts = createList(ACCOUNT_COUNT, id -> new Account(id, "account-" + id, "desk"));
        List<Instrument> instruments = createList(INSTRUMENT_COUNT, WarmUpLoad::createInstrument);
        List<Mark> marks = createList(INSTRUMENT_COUNT, id -> new Mark(id, BigDecimal.TEN));
        cluster.awaitResult(ReferenceDataLoader.loadAccounts(administrator, accounts));
        cluster.awaitResult(ReferenceDataLoader.loadInstruments(administrator, instruments));
        cluster.awaitResult(
                ReferenceDataLoader.loadMarks(administrator, MarksVersion.of(MARKS_VERSION, marks, List.of())));
    }

    int awaitLeader() throws InterruptedException, ExecutionException {
        return cluster.awaitResult(administrator.awaitLeader());
    }

    /** Sends single fills with reads in between, then a burst that is still in flight when this method returns. */
    void sendFills() throws InterruptedException, ExecutionException {
        for (int count = 1; count <= PACED_FILL_COUNT; count++) {
            sendNextFill();
            LockSupport.parkNanos(FILL_INTERVAL_NS);
            if (count % FILLS_PER_READ == 0) {
                cluster.awaitResult(
                        administrator.readPositions(1 + random.nextInt(ACCOUNT_COUNT), random.nextInt(2), 0));
            }
        }
        for (int count = 1; count <= BURST_FILL_COUNT; count++) {
            sendNextFill();
        }
    }

    void takeCutAndCheckpoint() throws InterruptedException, ExecutionException {
        CompletableFuture<Cut> cut = cutClient.createCut("cut-" + fillCount, MARKS_VERSION);
        CompletableFuture<Result> checkpoint = administrator.submit(new Checkpoint());
        sendFills();
        cluster.awaitResult(cut).close();
        cluster.awaitResult(checkpoint);
        for (int index = 0; index < EXTRA_CUT_COUNT; index++) {
            cluster.awaitResult(cutClient.createCut("cut-" + fillCount + "-" + index, MARKS_VERSION))
                    .close();
        }
    }

    long getAcknowledgedCount() {
        return acknowledgedCount.get();
    }

    @Override
    public void onResult(long token, Status status, Reason reason, long position) {
        if (status == Status.APPLIED || status == Status.DUPLICATE) {
            acknowledgedCount.incrementAndGet();
        }
    }

    private void sendNextFill() {
        sendFill(fillCount++);
        if (fillCount % 2 == 0 && fillCount > COPY_DISTANCE) {
            sendFill(fillCount - COPY_DISTANCE * (fillCount % BURST_FILL_COUNT) / BURST_FILL_COUNT);
        }
        if (fillCount % FILLS_PER_RETRY == 0) {
            sendFill(random.nextBoolean() ? fillCount - 1 : random.nextInt(fillCount));
        }
    }

    /** A fill is a function of {@code sequence}, so sending a sequence again is a retry. */
    private void sendFill(int sequence) {
        SplittableRandom values = new SplittableRandom(sequence);
        writer.clear();
        encoder.setId(epochDay, 1 + values.nextInt(InMemoryCluster.SOURCE_COUNT), formatId(sequence, values))
                .setRow(1 + values.nextInt(ACCOUNT_COUNT), 1 + values.nextInt(INSTRUMENT_COUNT))
                .setQuantity(values.nextLong(1, 20_000) * (values.nextBoolean() ? 1 : -1), 0)
                .setPrice(values.nextLong(1, 5_000_000), values.nextInt(5))
                .setTimeMicros(TimeUnit.DAYS.toMicros(epochDay) + values.nextLong(TimeUnit.DAYS.toMicros(1)))
                .encode(writer);
        clients.get(sequence % clients.size()).submit(writer.getArray(), 0, writer.getLength(), sequence, this);
    }

    private static String formatId(int sequence, SplittableRandom values) {
        return switch (values.nextInt(8)) {
            case 0 -> Integer.toString(sequence);
            case 1 -> "EXEC-" + sequence;
            default -> new UUID(values.nextLong(), values.nextLong()).toString();
        };
    }

    private static Instrument createInstrument(int id) {
        BigDecimal multiplier = BigDecimal.valueOf(id % 4 == 0 ? 100 : 1);
        return new Instrument(id, "I" + id, Instrument.DEFAULT_CURRENCY, multiplier, 4 + id % 2 * 5, id % 3);
    }

    private static <T> List<T> createList(int count, IntFunction<T> createForId) {
        return IntStream.rangeClosed(1, count).mapToObj(createForId).toList();
    }
}
