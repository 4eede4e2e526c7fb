package io.ruthven.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request.SubscribeToFeed;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.runtime.Clock;
import io.ruthven.server.settings.FeedLimits;
import io.ruthven.state.StateMachine;
import io.ruthven.state.feed.ChangeExtractor;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.history.HistoryDeletedException;
import io.ruthven.state.history.InMemoryFillHistory;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FeedDispatcherTest {
    private static final FeedLimits LIMITS = new FeedLimits(600, 64, 16, 2);
    private static final int ACCOUNT_COUNT = 20;
    private static final long HASH_SEED = 0x5EC2E7_5EC2E7_5EC2L;

    private final FillHistory contents = new InMemoryFillHistory();
    private final StateMachine state =
            new StateMachine(contents, new PositionStore(PositionSettings.createSmall(1), Runnable::run), 1);
    private final FeedRecords history = this::openCursors;
    private final Queue<Runnable> ownerTasks = new ArrayDeque<>();
    private final Queue<Runnable> scanTasks = new ArrayDeque<>();
    private final List<TestSubscriber> subscribers = new ArrayList<>();
    private final List<Long> cutPositions = new ArrayList<>();
    private long nowNs;
    private long largePlanPosition;
    private final FeedDispatcher dispatcher = new FeedDispatcher(
            LIMITS,
            new ChunkCache(LIMITS),
            createProxy(Clock.class, arguments -> nowNs),
            ownerTasks::add,
            scanTasks::add,
            () -> {});
    private long scannedPositionCount;
    private long scannedRecordCount;
    private long deletedPosition;
    private int fillCount;

    FeedDispatcherTest() {
        applyCommand(new Genesis(new UUID(1, 2), HASH_SEED, StateMachine.VERSION));
        applyCommand(new PutInstrument(new Instrument(1, "ACME", BigDecimal.ONE)));
        for (int id = 1; id <= ACCOUNT_COUNT; id++) {
            applyCommand(new PutAccount(new Account(id, "account-" + id, "desk")));
        }
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 25);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everySubscriberGetsExactlyItsChangesAndEventsUnderAnySchedule(int seed) {
        Random random = new Random(seed);
        applyFills(200);
        applyCommand(createGroup(400));
        subscribe(0, 1, List.of(0));
        for (int step = 0; step < 500; step++) {
            switch (random.nextInt(40)) {
                case 0 ->
                    subscribe(random.nextLong(state.getPosition()), 4, List.of(random.nextInt(4), random.nextInt(4)));
                case 1 -> applyCommand(createGroup(1 + random.nextInt(150)));
                case 2 -> {
                    applyCommand(new CreateCut("cut-" + step, ""));
                    cutPositions.add(state.getPosition());
                }
                case 3, 4, 5 -> applyFills(random.nextInt(30));
                case 6, 7, 8 -> dispatcher.publishSource(captureSource());
                case 9 -> dispatcher.sendHeartbeats();
                case 25 -> subscribeLiveBook(random.nextLong(state.getPosition()), random.nextInt(4));
                case 26 -> nowNs += 5_000_000;
                case 10, 11, 12, 13, 14 -> runNextTask(scanTasks);
                case 15, 16, 17, 18, 19, 20, 21, 22, 23, 24 -> runNextTask(ownerTasks);
                default -> runNextTask(subscribers.get(random.nextInt(subscribers.size())).acknowledgements);
            }
        }
        dispatcher.publishSource(captureSource());
        runUntilIdle();
        nowNs += Subscriber.LIVE_BOOK_INTERVAL_NS;
        dispatcher.sendDelayedPages();
        runUntilIdle();

        subscribers.forEach(TestSubscriber::assertIsComplete);
        assertThat(subscribers.get(0).incompletePageCount).isPositive();
    }

    @Test
    void subscribersAtTheTailShareOneExtractionAndNeedNoScanThread() {
        IntStream.range(0, 8).forEach(slice -> subscribe(state.getPosition(), 8, List.of(slice)));
        for (int round = 0; round < 10; round++) {
            applyFills(5);
            dispatcher.publishSource(captureSource());
            runUntilIdle(false);
        }

        subscribers.forEach(TestSubscriber::assertIsComplete);
        assertThat(scannedPositionCount).isEqualTo(50);
    }

    @Test
    void lateSubscribersShareScansAndDoNotDelayTheTail() {
        applyFills(4000);
        IntStream.range(0, 8).forEach(slice -> subscribe(37L * slice, 8, List.of(slice)));
        TestSubscriber current = subscribe(state.getPosition() - 1, 1, List.of(0));

        runUntilIdle(false);
        current.assertIsComplete();
        runUntilIdle();

        subscribers.forEach(TestSubscriber::assertIsComplete);
        assertThat(scannedPositionCount).isLessThan(state.getPosition() * 3 / 2);
    }

    @Test
    void onlyScanThreadsReadALargeStagedPlan() {
        TestSubscriber server = subscribe(state.getPosition(), 1, List.of(0));
        runUntilIdle();
        applyFills(1);
        largePlanPosition = state.getPosition();
        applyFills(3);
        long previousCount = scannedPositionCount;

        dispatcher.publishSource(captureSource());
        runUntilIdle(false);

        assertThat(scannedPositionCount).isEqualTo(previousCount);
        runUntilIdle();
        server.assertIsComplete();
    }

    @Test
    void liveBookGetsAPageEveryIntervalAndAtOnceAtACut() {
        TestSubscriber server = subscribe(state.getPosition(), 4, List.of(0));
        TestSubscriber book = subscribeLiveBook(state.getPosition(), 0);
        runUntilIdle();
        for (int round = 0; round < 35; round++) {
            nowNs += Subscriber.LIVE_BOOK_INTERVAL_NS / 10;
            applyFills(1);
            dispatcher.publishSource(captureSource());
            runUntilIdle(false);
        }
        assertThat(List.of(server.pageCount, book.pageCount)).containsExactly(35, 3);

        applyCommand(new CreateCut("cut", ""));
        cutPositions.add(state.getPosition());
        dispatcher.publishSource(captureSource());
        runUntilIdle(false);

        subscribers.forEach(TestSubscriber::assertIsComplete);
        assertThat(scannedPositionCount).isEqualTo(36);
    }

    @Test
    void lateSubscribersScanLargeCommandsAboutOnce() {
        Stream.generate(() -> createGroup(16)).limit(1500).forEach(this::applyCommand);
        IntStream.range(0, 8).forEach(slice -> subscribe(slice, 8, List.of(slice)));

        runUntilIdle();

        subscribers.forEach(TestSubscriber::assertIsComplete);
        assertThat(scannedRecordCount).isLessThan(fillCount * 5L / 4);
    }

    @Test
    void lateSubscribersNeedAFewCacheLookupsAndScansPerEvent() {
        FeedLimits limits = new FeedLimits(100_000, 1 << 12, 16, 2);
        AtomicLong lookupCount = new AtomicLong();
        ChunkCache cache = new ChunkCache(limits) {
            @Override
            FeedChunk findChunk(FeedOffset start) {
                lookupCount.incrementAndGet();
                return super.findChunk(start);
            }
        };
        FeedDispatcher counted = new FeedDispatcher(
                limits, cache, createProxy(Clock.class, arguments -> nowNs), ownerTasks::add, scanTasks::add, () -> {});
        for (int index = 0; index < 4000; index++) {
            applyFills(1);
            applyCommand(new CreateCut("cut-" + index, ""));
            cutPositions.add(state.getPosition());
        }
        TestSubscriber late = new TestSubscriber(new SubscribeToFeed(Watermark.NONE, 1, List.of(0)));
        subscribers.add(late);

        counted.addSubscriber(new Subscriber(late.request, limits, Runnable::run, late), captureSource());
        runUntilIdle();

        late.assertIsComplete();
        assertThat(lookupCount.get()).isLessThan(10L * cutPositions.size());
        assertThat(scannedRecordCount).isLessThan(2 * state.getPosition());
    }

    @Test
    void subscriberThatDoesNotReadCausesNoWorkAndIsDropped() {
        applyFills(4000);
        TestSubscriber paused = subscribe(0, 1, List.of(0));
        paused.isPaused = true;
        runUntilIdle();
        assertThat(scannedPositionCount).isLessThanOrEqualTo(3L * LIMITS.scanPositionCount());

        nowNs += 10_000_000_000L;
        dispatcher.sendHeartbeats();
        runUntilIdle();

        assertThat(paused.failures).containsExactly(ErrorCode.OVERLOADED);
        assertThat(dispatcher.getSubscriberCount()).isZero();
    }

    @Test
    void deletedHistoryEndsOnlyTheSubscriptionThatNeedsIt() {
        applyFills(500);
        deletedPosition = 100;
        TestSubscriber tooEarly = subscribe(99, 1, List.of(0));
        TestSubscriber retained = subscribe(100, 1, List.of(0));

        runUntilIdle();

        assertThat(tooEarly.failures).containsExactly(ErrorCode.NOT_FOUND);
        retained.assertIsComplete();
    }

    @Test
    void cacheKeepsOnlyABoundedSetOfChunksThatASubscriberWillReach() {
        ChunkCache cache = new ChunkCache(LIMITS);
        List<FeedChunk> chunks = IntStream.range(0, 1000)
                .mapToObj(position -> new FeedChunk(
                        FeedOffset.after(position), FeedOffset.after(position + 1), new byte[0], new int[0], null))
                .toList();

        cache.addChunks(chunks);
        cache.evictChunks(List.of(new ChunkCache.Window(FeedOffset.after(100), LIMITS.getSharingDistance())));
        assertThat(chunks.stream().filter(chunk -> cache.findChunk(chunk.start()) != null))
                .hasSize((int) (LIMITS.getCacheBytes() / chunks.get(0).getMemoryBytes()))
                .allMatch(chunk -> chunk.start().position() <= 101 + LIMITS.getSharingDistance());
        cache.evictChunks(List.of());
        assertThat(chunks).allMatch(chunk -> cache.findChunk(chunk.start()) == null);
    }

    private List<HistoryCursor> openCursors(long firstPosition, long lastPosition) {
        if (firstPosition <= deletedPosition) {
            throw new HistoryDeletedException(firstPosition, deletedPosition + 1);
        }
        scannedPositionCount += lastPosition - firstPosition + 1;
        HistoryCursor cursor = contents.openCursor(firstPosition, lastPosition);
        return List.of(() -> {
            scannedRecordCount++;
            return cursor.readNext();
        });
    }

    private TestSubscriber subscribe(long afterPosition, int sliceCount, List<Integer> slices) {
        return subscribe(new SubscribeToFeed(new Watermark(afterPosition, 0), sliceCount, slices));
    }

    private TestSubscriber subscribeLiveBook(long afterPosition, int slice) {
        return subscribe(new SubscribeToFeed(new Watermark(afterPosition, 0), 4, List.of(slice), true));
    }

    private TestSubscriber subscribe(SubscribeToFeed request) {
        TestSubscriber subscriber = new TestSubscriber(request);
        subscribers.add(subscriber);
        dispatcher.addSubscriber(
                new Subscriber(subscriber.request, LIMITS, Runnable::run, subscriber), captureSource());
        return subscriber;
    }

    private FeedSource captureSource() {
        return new FeedSource(
                history,
                state.getPosition(),
                state.getLog()::getTermAt,
                cutPositions.stream().reduce(0L, Math::max),
                largePlanPosition);
    }

    private void runUntilIdle() {
        runUntilIdle(true);
    }

    private void runUntilIdle(boolean runsScans) {
        for (boolean hasRun = true; hasRun; ) {
            hasRun = runNextTask(ownerTasks);
            for (TestSubscriber subscriber : subscribers) {
                hasRun |= !subscriber.isPaused && runNextTask(subscriber.acknowledgements);
            }
            hasRun = hasRun || (runsScans && runNextTask(scanTasks));
        }
    }

    private static boolean runNextTask(Queue<Runnable> tasks) {
        Runnable task = tasks.poll();
        if (task != null) {
            task.run();
        }
        return task != null;
    }

    private void applyFills(int count) {
        Stream.generate(this::createFill).limit(count).forEach(this::applyCommand);
    }

    private Group createGroup(int count) {
        return new Group(Stream.<Trade>generate(this::createFill).limit(count).toList());
    }

    private Fill createFill() {
        FillId id = new FillId(LocalDate.of(2026, 3, 2), 1, "fill-" + ++fillCount);
        return Fill.of(id, 1 + fillCount % ACCOUNT_COUNT, 1, BigDecimal.valueOf(fillCount), BigDecimal.ONE);
    }

    /** A term has 100 positions. */
    private void applyCommand(Command command) {
        byte[] bytes = command.toBytes();
        state.beginEntry(1 + state.getPosition() / 100, 1_800_000_000_000_000L);
        state.apply(bytes, 0, bytes.length, "", (status, position, reason) -> {});
    }

    private static <T> T createProxy(Class<T> type, Function<Object[], Object> handler) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> switch (method.getName()) {
                    case "equals" -> true;
                    default -> handler.apply(arguments);
                }));
    }

    /** Returns a sink that appends each change to the list of its account. */
    private static ChangeSink collectChanges(Map<Integer, List<String>> changesByAccount) {
        return createProxy(ChangeSink.class, arguments -> {
            int accountId = arguments[0] instanceof Account account ? account.id() : (int) ((Long) arguments[0] >>> 32);
            return changesByAccount
                    .computeIfAbsent(accountId, id -> new ArrayList<>())
                    .add(List.of(arguments).toString());
        });
    }

    private final class TestSubscriber implements Responder {
        final SubscribeToFeed request;
        final Queue<Runnable> acknowledgements = new ArrayDeque<>();
        final List<ErrorCode> failures = new ArrayList<>();
        final Map<Integer, List<String>> changesByAccount = new HashMap<>();
        final List<Long> eventPositions = new ArrayList<>();
        long position;
        long incompletePosition;
        int pageCount;
        int incompletePageCount;
        boolean isPaused;

        TestSubscriber(SubscribeToFeed request) {
            this.request = request;
            position = request.after().position();
        }

        @Override
        public void respond(Response response, Runnable onCopied) {
            if (response instanceof Response.Failure failure) {
                failures.add(failure.code());
                return;
            }
            byte[] bytes = ((Response.Answer) response).fragment();
            assertThat(acknowledgements).isEmpty();
            acknowledgements.add(onCopied);
            assertThat(HexFormat.of().formatHex(bytes))
                    .doesNotContain(HexFormat.of().toHexDigits(Long.reverseBytes(HASH_SEED)));
            assertThat(bytes.length).isLessThan(LIMITS.getPageBytes() + 2 * LIMITS.chunkBytes() + 2200);
            acceptPage(FeedPage.decode(new ByteReader(bytes)));
        }

        private void acceptPage(FeedPage page) {
            assertThat(page.afterPosition()).isEqualTo(position);
            assertThat(page.term()).isEqualTo(state.getTermAt(page.position()));
            if (page.position() == position) {
                assertThat(page.sections()).isEmpty();
                return;
            }
            pageCount++;
            assertThat(incompletePosition).isIn(0L, page.position());
            incompletePosition = page.isComplete() ? 0 : page.position();
            incompletePageCount += page.isComplete() ? 0 : 1;
            position = page.isComplete() ? page.position() : position;
            page.sections().forEach(section -> section.decodeChanges(collectChanges(changesByAccount)));
            if (page.event() != null) {
                eventPositions.add(position);
            }
        }

        void assertIsComplete() {
            long afterPosition = request.after().position();
            Map<Integer, List<String>> expected = new HashMap<>();
            ChangeExtractor extractor = new ChangeExtractor();
            ChangeSink sink = collectChanges(expected);
            FillHistory.scanRecords(
                    contents, afterPosition + 1, state.getPosition(), record -> extractor.extractChanges(record, sink));
            expected.keySet().removeIf(id -> !request.slices().contains(Slices.getSlice(id, request.sliceCount())));
            assertThat(failures).isEmpty();
            assertThat(position).isEqualTo(state.getPosition());
            assertThat(changesByAccount).isEqualTo(expected);
            assertThat(eventPositions)
                    .isEqualTo(cutPositions.stream()
                            .filter(cut -> cut > afterPosition)
                            .toList());
        }
    }
}
