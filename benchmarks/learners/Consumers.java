import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.ChangeEvent;
import io.ruthven.client.changes.ChangeStream;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Decimals;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Runs consumers of the given learners until a wall-clock time, checks every answer and prints one JSON object.
 * Arguments: CONFIG cuts|streams CONSUMERS_PER_LEARNER MEASURE_FROM_EPOCH_MS END_EPOCH_MS LEARNER_ID...
 */
public final class Consumers {
    private static final long CUT_INTERVAL_MS = 3000;
    private static final int DIGEST_SCALE = 18;

    private final Histogram latencyMs = new ConcurrentHistogram(3);
    private final LongAdder answerCount = new LongAdder();
    private final Map<Long, Long> digestsByPosition = new ConcurrentHashMap<>();
    private final long startMs;
    private final long endMs;

    private Consumers(long startMs, long endMs) {
        this.startMs = startMs;
        this.endMs = endMs;
    }

    public static void main(String[] arguments) {
        ClusterConfig config = ClusterConfig.load(Path.of(arguments[0]));
        Consumers run = new Consumers(Long.parseLong(arguments[3]), Long.parseLong(arguments[4]));
        Consumer<RuthvenClient> job = arguments[1].equals("cuts") ? run::takeCuts : run::followStream;
        List<CompletableFuture<Void>> consumers = new ArrayList<>();
        for (String learnerId : List.of(arguments).subList(5, arguments.length)) {
            ClientSettings settings = ClientSettings.DEFAULT.withReplica(Integer.parseInt(learnerId));
            Runnable consumer = () -> {
                try (RuthvenClient client = RuthvenClient.connect(config, settings)) {
                    job.accept(client);
                }
            };
            for (int count = Integer.parseInt(arguments[2]); count > 0; count--) {
                consumers.add(CompletableFuture.runAsync(consumer, task -> new Thread(task).start()));
            }
        }
        consumers.forEach(CompletableFuture::join);
        if (run.latencyMs.getTotalCount() == 0) {
            throw new IllegalStateException("the consumers received no answer in the measured period");
        }
        System.out.printf(
                "{\"checked\": %d, \"p50_ms\": %d, \"p99_ms\": %d, \"max_ms\": %d}%n",
                run.answerCount.sum(),
                run.latencyMs.getValueAtPercentile(50),
                run.latencyMs.getValueAtPercentile(99),
                run.latencyMs.getMaxValue());
    }

    /** Open loop, from a random phase. The client checks every byte against the checksum that two voters logged. */
    private void takeCuts(RuthvenClient client) {
        long dueMs = System.currentTimeMillis() + ThreadLocalRandom.current().nextLong(CUT_INTERVAL_MS);
        for (; dueMs < endMs; dueMs += CUT_INTERVAL_MS) {
            while (System.currentTimeMillis() < dueMs) {
                LockSupport.parkUntil(dueMs);
            }
            long minPosition = client.getHighestPosition();
            try (Cut cut = createCut(client)) {
                if (cut.getPosition() <= minPosition) {
                    throw new IllegalStateException("cut " + cut.getPosition() + " precedes position " + minPosition);
                }
                recordAnswers(dueMs, 1);
            }
        }
    }

    /** A first cut plus all changes must equal a last cut. Latency runs from the log time of a batch's first change. */
    private void followStream(RuthvenClient client) {
        long firstPosition = digestNewCut(client);
        long digest = digestsByPosition.get(firstPosition);
        ChangeStream stream = client.getHistoryClient().openChangeStream(ChangeSubscription.after(firstPosition));
        while (System.currentTimeMillis() < endMs) {
            digest += digestNextBatch(stream);
        }
        long lastPosition = digestNewCut(client);
        ChangeSubscription rest = ChangeSubscription.after(stream.getPosition()).until(lastPosition);
        for (stream = client.getHistoryClient().openChangeStream(rest); !stream.isFinished(); ) {
            digest += digestNextBatch(stream);
        }
        if (digest != digestsByPosition.get(lastPosition)) {
            throw new IllegalStateException("cut " + firstPosition + " plus its changes is not cut " + lastPosition);
        }
    }

    private long digestNextBatch(ChangeStream stream) {
        List<ChangeEvent> events = stream.readBatch().join().events();
        long digest = 0;
        for (ChangeEvent event : events) {
            for (RowChange change : event.changes()) {
                digest += digestRow(change.accountId(), change.instrumentId(), change.quantity(), change.cash());
            }
        }
        if (!events.isEmpty()) {
            recordAnswers(events.get(0).timestampMicros() / 1000, events.size());
        }
        return digest;
    }

    /** Returns the cut's position, a key of {@link #digestsByPosition}. */
    private long digestNewCut(RuthvenClient client) {
        try (Cut cut = createCut(client)) {
            digestsByPosition.computeIfAbsent(cut.getPosition(), position -> digestRows(cut.openCursor()));
            return cut.getPosition();
        }
    }

    private void recordAnswers(long originMs, int count) {
        answerCount.add(count);
        if (startMs <= originMs && originMs < endMs - CUT_INTERVAL_MS) {
            latencyMs.recordValueWithCount(Math.max(0, System.currentTimeMillis() - originMs), count);
        }
    }

    private static Cut createCut(RuthvenClient client) {
        return client.getCutClient().createCut(UUID.randomUUID().toString(), "").join();
    }

    private static long digestRows(RowCursor row) {
        long digest = 0;
        while (row.advance()) {
            digest += digestRow(
                    row.getAccountId(), row.getInstrumentId(), row.getDecimalQuantity(), row.getDecimalCash());
        }
        return digest;
    }

    /** Linear in both amounts, modulo 2^64, so the digests of a row's changes sum to that of the row. */
    private static long digestRow(int accountId, int instrumentId, BigDecimal quantity, BigDecimal cash) {
        SplittableRandom weights = new SplittableRandom((long) accountId << Integer.SIZE | instrumentId);
        return (weights.nextLong() | 1) * toUnits(quantity) + (weights.nextLong() | 1) * toUnits(cash);
    }

    private static long toUnits(BigDecimal value) {
        return value.unscaledValue().longValue() * Decimals.getPowerOfTen(DIGEST_SCALE - value.scale());
    }
}
