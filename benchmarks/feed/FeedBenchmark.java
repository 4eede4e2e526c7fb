import io.ruthven.client.RuthvenClient;
import io.ruthven.client.feed.FeedListener;
import io.ruthven.client.feed.FeedSubscription;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.FillEncoder;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.Request.SubscribeToFeed;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.EventLoop;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Times the catch-up and the tail of feed subscribers on a running cluster. See README.md. */
public final class FeedBenchmark {
    private static final int ACCOUNT_COUNT = 500_000;
    private static final int INSTRUMENT_COUNT = 100_000;

    /** Gives account IDs the encoded length that they have among 50 million. */
    private static final int ACCOUNT_ID_STEP = 100;

    private static final int SAMPLE_INTERVAL = 50;
    private static final long CUT_INTERVAL_NS = 250_000_000;

    private final RuthvenClient client = RuthvenClient.connect(Path.of(System.getenv("RUTHVEN_CONFIG")));
    private final SplittableRandom random = new SplittableRandom();
    private final FillEncoder fill = new FillEncoder();
    private final ByteWriter command = new ByteWriter();
    private final int epochDay = (int) LocalDate.now().toEpochDay();
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final Map<Integer, EventLoop> loops = new HashMap<>();
    private final Map<Long, Long> fillAckTimesNs = new ConcurrentHashMap<>();
    private final Map<Long, Long> cutAckTimesNs = new ConcurrentHashMap<>();

    public static void main(String[] arguments) {
        FeedBenchmark benchmark = new FeedBenchmark();
        benchmark.loadFills(Long.getLong("fills", 0));
        if (Boolean.getBoolean("disturbance")) {
            benchmark.measureDisturbance(Integer.getInteger("rate"), Integer.getInteger("seconds", 10));
            benchmark.client.close();
            return;
        }
        benchmark.measureCatchUp(Integer.getInteger("subscribers", 6), Long.getLong("staggerMs", 0) * 1_000_000);
        benchmark.measureTail(Integer.getInteger("rate", 0), Integer.getInteger("seconds", 10));
        benchmark.client.close();
    }

    private void loadFills(long fillCount) {
        if (fillCount > 0) {
            IntStream.rangeClosed(1, INSTRUMENT_COUNT)
                    .forEach(id -> submitCommand(new PutInstrument(new Instrument(id, "S" + id, BigDecimal.ONE))));
            IntStream.rangeClosed(1, ACCOUNT_COUNT)
                    .forEach(id -> submitCommand(new PutAccount(new Account(id * ACCOUNT_ID_STEP, "A" + id, "desk"))));
        }
        for (long index = 0; index < fillCount; index++) {
            submitFill(position -> {});
        }
        client.flush();
    }

    private void submitCommand(Command definition) {
        var unused = client.submit(definition);
    }

    /** Low account numbers are the busiest. */
    private void submitFill(LongConsumer onApplied) {
        int account = 1 + random.nextInt(1 + random.nextInt(ACCOUNT_COUNT));
        command.clear();
        fill.setUuid(epochDay, 1, random.nextLong(), random.nextLong())
                .setRow(account * ACCOUNT_ID_STEP, 1 + account % INSTRUMENT_COUNT)
                .setQuantity(random.nextInt(1, 1000) * (random.nextBoolean() ? 1 : -1), 0)
                .setPrice(random.nextInt(1, 50_000), 2)
                .encode(command);
        client.submit(command.getArray(), 0, command.getLength(), 0, (token, status, reason, position) -> {
            if (status != Status.APPLIED) {
                exitWithError("a fill is " + status + ": " + reason);
            } else {
                onApplied.accept(position);
            }
        });
    }

    private void measureCatchUp(int subscriberCount, long staggerNs) {
        long cutPosition = client.submit(createCut()).join().position();
        long startNs = System.nanoTime();
        for (int index = 0; index < subscriberCount; index++) {
            subscribers.add(new Subscriber(index, subscriberCount, Slices.COPY_COUNT, 0, false));
            LockSupport.parkNanos(index + 1 < subscriberCount ? staggerNs : 0);
        }
        subscribers.forEach(subscriber -> subscriber.awaitArrivalNs(cutPosition));
        double seconds = (System.nanoTime() - startNs) / 1e9;
        long byteCount = subscribers.stream()
                .mapToLong(subscriber -> subscriber.byteCount)
                .sum();
        System.out.printf(
                Locale.ROOT,
                "catch-up: %d positions, %d subscribers, %.2f s, %.1f million positions/s, %d MB%n",
                cutPosition,
                subscriberCount,
                seconds,
                cutPosition / seconds / 1e6,
                byteCount >> 20);
    }

    private void measureTail(int fillsPerSecond, int seconds) {
        long startNs = System.nanoTime();
        long nextCutNs = startNs + CUT_INTERVAL_NS;
        for (long index = 0; index < (long) fillsPerSecond * seconds; index++) {
            long dueNs = startNs + (long) (index * 1e9 / fillsPerSecond);
            LockSupport.parkNanos(dueNs - System.nanoTime());
            submitFill(index % 101 == 0 ? position -> fillAckTimesNs.put(position, System.nanoTime()) : position -> {});
            if (dueNs >= nextCutNs) {
                nextCutNs += CUT_INTERVAL_NS;
                var unused = client.submit(createCut())
                        .thenAccept(result -> cutAckTimesNs.put(result.position(), System.nanoTime()));
            }
        }
        client.flush();
        if (fillsPerSecond > 0) {
            double rate = (double) fillsPerSecond * seconds * 1e9 / (System.nanoTime() - startNs);
            System.out.printf(Locale.ROOT, "tail: %.0f fills/s%n", rate);
            printDelays("fill", fillAckTimesNs);
            printDelays("marker", cutAckTimesNs);
        }
    }

    /** The subscribers of each phase stop at its end. The first phase warms the replicas up. */
    private void measureDisturbance(int fillsPerSecond, int seconds) {
        for (String phase : List.of("warm-up", "none", "24 late", "100 eager", "100 live books", "none")) {
            long position = client.submit(createCut()).join().position();
            int count = Character.isDigit(phase.charAt(0)) ? Integer.parseInt(phase.split(" ")[0]) : 0;
            boolean isLate = phase.endsWith("late");
            for (int index = 0; index < count; index++) {
                subscribers.add(
                        isLate
                                ? new Subscriber(index, count, Slices.COPY_COUNT, 0, false)
                                : new Subscriber(index, count, 1, position, phase.endsWith("books")));
            }
            long startNs = System.nanoTime();
            long[] latenciesNs = sendFills(fillsPerSecond, seconds);
            long endPosition = client.getHighestPosition();
            subscribers.forEach(subscriber -> subscriber.awaitArrivalNs(endPosition));
            System.out.printf(
                    Locale.ROOT,
                    "%s: acknowledgement p50 %.2f ms, p99 %.2f ms, %d pages%s%n",
                    phase,
                    latenciesNs[latenciesNs.length / 2] / 1e6,
                    latenciesNs[latenciesNs.length / 100 * 99] / 1e6,
                    subscribers.stream()
                            .mapToLong(subscriber -> subscriber.pageCount)
                            .sum(),
                    isLate ? describeCatchUp(position, startNs) : "");
            subscribers.forEach(subscriber -> subscriber.loop.execute(subscriber.subscription::close));
            subscribers.clear();
        }
    }

    private String describeCatchUp(long position, long startNs) {
        long lastNs = subscribers.stream()
                .mapToLong(subscriber -> subscriber.awaitArrivalNs(position))
                .max()
                .orElseThrow();
        return String.format(Locale.ROOT, "; %d positions in %.1f s", position, (lastNs - startNs) / 1e9);
    }

    /** Returns the sorted latencies of a sample, from their scheduled times. */
    private long[] sendFills(int fillsPerSecond, int seconds) {
        long[] latenciesNs = new long[fillsPerSecond / SAMPLE_INTERVAL * seconds];
        long startNs = System.nanoTime();
        for (long index = 0; index < (long) latenciesNs.length * SAMPLE_INTERVAL; index++) {
            long dueNs = startNs + (long) (index * 1e9 / fillsPerSecond);
            int sampleIndex = (int) (index / SAMPLE_INTERVAL);
            if (index % SAMPLE_INTERVAL != 0) {
                submitFill(position -> {});
                continue;
            }
            LockSupport.parkNanos(dueNs - System.nanoTime());
            submitFill(position -> latenciesNs[sampleIndex] = System.nanoTime() - dueNs);
        }
        client.flush();
        Arrays.sort(latenciesNs);
        return latenciesNs;
    }

    private void printDelays(String subject, Map<Long, Long> ackTimesNs) {
        double[] delaysMs = ackTimesNs.entrySet().stream()
                .flatMapToDouble(ack -> subscribers.stream()
                        .mapToDouble(subscriber -> (subscriber.awaitArrivalNs(ack.getKey()) - ack.getValue()) / 1e6))
                .sorted()
                .toArray();
        System.out.printf(
                Locale.ROOT,
                "%s, from acknowledgement to subscriber: p50 %.2f ms, p99 %.2f ms%n",
                subject,
                delaysMs[delaysMs.length / 2],
                delaysMs[delaysMs.length * 99 / 100]);
    }

    private static CreateCut createCut() {
        return new CreateCut(UUID.randomUUID().toString(), "", CutRoot.FORMAT_VERSION);
    }

    private static void exitWithError(String message) {
        System.err.println(message);
        Runtime.getRuntime().halt(1);
    }

    /** Takes its share of {@code copyCount} copies of the slices. From position 0, it checks their digests at each marker. */
    private final class Subscriber implements FeedListener, ChangeSink {
        private final ConcurrentSkipListMap<Long, Long> arrivalTimesNs = new ConcurrentSkipListMap<>();
        private final long[] digests = new long[Slices.BUCKET_COUNT];
        private final List<Integer> slices;
        private final boolean checksDigests;
        private final EventLoop loop;
        private final FeedSubscription subscription;
        private volatile long pageCount;
        private int currentSlice;
        private volatile long byteCount;

        Subscriber(int index, int count, int copyCount, long afterPosition, boolean isLiveBook) {
            checksDigests = afterPosition == 0 && !Boolean.getBoolean("skipDecoding");
            loop = loops.computeIfAbsent(index % 8, key -> client.getPlatform().startEventLoop("subscriber-" + key, 0));
            slices = IntStream.range(0, Slices.BUCKET_COUNT)
                    .filter(slice -> (slice + index) % count < copyCount)
                    .boxed()
                    .toList();
            subscription = FeedSubscription.start(
                    client,
                    loop,
                    new SubscribeToFeed(new Watermark(afterPosition, 0), Slices.BUCKET_COUNT, slices, isLiveBook),
                    index,
                    this);
        }

        long awaitArrivalNs(long position) {
            while (arrivalTimesNs.ceilingKey(position) == null) {
                LockSupport.parkNanos(1_000_000);
            }
            return arrivalTimesNs.ceilingEntry(position).getValue();
        }

        @Override
        public boolean onPage(FeedPage page) {
            long arrivalNs = System.nanoTime();
            pageCount++;
            for (FeedPage.Section section : page.sections()) {
                currentSlice = section.slice();
                byteCount += section.length();
                if (checksDigests) {
                    section.decodeChanges(this);
                }
            }
            if (checksDigests && page.event() != null && page.event().isMarker()) {
                slices.stream()
                        .filter(slice -> digests[slice] != page.event().bucketDigests()[slice])
                        .forEach(slice -> exitWithError("slice " + slice + " differs at " + page.position()));
            }
            arrivalTimesNs.put(page.position(), arrivalNs);
            return true;
        }

        @Override
        public void onFailure(Failure failure) {
            exitWithError(failure.message());
        }

        @Override
        public void addDelta(long key, int tradeDate, int scales, long quantity, long cashHigh, long cashLow) {
            digests[currentSlice] = RowDigest.addTerms(
                    digests[currentSlice], RowDigest.computeRowTerm(key, quantity, cashHigh, cashLow));
        }

        @Override
        public void removeRow(long key) {}

        @Override
        public void clearOpening(long key, int epochDay) {}

        @Override
        public void putAccount(Account account) {}

        @Override
        public void setAttributes(int accountId, Attributes changes) {}
    }
}
