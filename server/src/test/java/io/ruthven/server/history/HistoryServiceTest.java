package io.ruthven.server.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.changes.ChangeBatch;
import io.ruthven.client.changes.ChangeCursor;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AdvanceLogTime;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.history.HistoryPage;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.runtime.Platform;
import io.ruthven.state.StateMachine;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryDeletedException;
import io.ruthven.state.history.InMemoryFillHistory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HistoryServiceTest {
    private static final LocalDate TRADE_DATE = LocalDate.of(2026, 3, 2);
    private static final long START_MICROS = 1_800_000_000_000_000L;
    private static final int ACCOUNT_COUNT = 16;

    private final FillHistory contents = new InMemoryFillHistory();
    private final StateMachine state =
            new StateMachine(contents, new PositionStore(PositionSettings.createSmall(1), Runnable::run), 1);
    private final Map<String, Queue<Runnable>> pools = new TreeMap<>();
    private final HistoryService service = new HistoryService(
            createProxy(Platform.class, (proxy, method, arguments) -> {
                Queue<Runnable> tasks = pools.computeIfAbsent((String) arguments[0], name -> new ArrayDeque<>());
                return (Executor) tasks::add;
            }),
            Runnable::run);
    private final FillHistory history =
            createProxy(FillHistory.class, (proxy, method, arguments) -> callHistory(method, arguments));
    private final List<String> cursorMethods = new ArrayList<>();
    private long minReadPosition = Long.MAX_VALUE;
    private long deletedPosition;
    private long closedPosition;
    private long firstCachedPosition = Long.MAX_VALUE;

    HistoryServiceTest() {
        applyCommand(new Genesis(new UUID(1, 2), 3, StateMachine.VERSION));
        applyCommand(new PutInstrument(new Instrument(1, "ACME", BigDecimal.ONE)));
        for (int id = 1; id <= ACCOUNT_COUNT; id++) {
            applyCommand(new PutAccount(new Account(id, "account-" + id, "desk")));
        }
    }

    /** Of the two kinds of cursor, only that of {@code openCursor} pauses after each disk read. */
    @Test
    void waitingStreamsShareOneUnpacedScanAndGetThePagesOfSeparateScans() {
        applyFillsThrough(1000);
        List<Query> queries = IntStream.range(0, ACCOUNT_COUNT)
                .<Query>mapToObj(id ->
                        new Query.Changes(1 + 30L * id, id % 2, 1000 - 20L * id, HistoryFilter.ofRows(id, 0, true)))
                .toList();

        List<CompletableFuture<byte[]>> pages =
                queries.stream().map(this::startQuery).toList();
        runPools(name -> true);

        assertThat(cursorMethods).containsExactly("openParallelCursors");
        for (int index = 0; index < queries.size(); index++) {
            CompletableFuture<byte[]> expected = startQuery(queries.get(index));
            runPools(name -> true);
            assertThat(pages.get(index).getNow(new byte[0])).isEqualTo(expected.join());
        }
    }

    @Test
    void streamsAtDistantPositionsReachEachOtherAndMissNoChange() {
        int pageCount = 4;
        applyFillsThrough((long) pageCount * PageBuilder.MAX_SCANNED_RECORDS);
        List<ChangeCursor> streams = new ArrayList<>();
        long[] changeCounts = new long[ACCOUNT_COUNT];
        long[] expectedCounts = new long[ACCOUNT_COUNT];
        for (int index = 0; index < ACCOUNT_COUNT; index++) {
            long startPosition = (long) (ACCOUNT_COUNT - index) * PageBuilder.MAX_SCANNED_RECORDS / 8;
            expectedCounts[index] = (state.getPosition() - startPosition) / ACCOUNT_COUNT;
            streams.add(new ChangeCursor(ChangeSubscription.after(startPosition).withRows(index + 1, 0)));
            int streamIndex = index;
            followStream(
                    streams.get(index),
                    batch -> changeCounts[streamIndex] += batch.events().size());
        }

        runPools(name -> true);

        assertThat(streams).allMatch(stream -> stream.getPosition() == state.getPosition());
        assertThat(changeCounts).isEqualTo(expectedCounts);
        assertThat(cursorMethods).hasSizeLessThanOrEqualTo(2 * pageCount);
    }

    @Test
    void deletedHistoryFailsOnlyTheStreamThatNeedsIt() {
        applyFillsThrough(1000);
        deletedPosition = 500;

        CompletableFuture<byte[]> deleted = startQuery(createStreamQuery(499));
        CompletableFuture<byte[]> retained = startQuery(createStreamQuery(500));
        runPools(name -> true);

        assertThat(deleted.handle((page, failure) ->
                        RequestFailedException.fromCause(failure).getCode()))
                .isCompletedWithValue(ErrorCode.NOT_FOUND);
        assertThat(retained).isCompleted();
    }

    @Test
    void queriesOfOpenDatesNeitherReadClosedHistoryNorWaitForItsReaders() {
        applyFillsThrough(1000);
        closedPosition = 500;
        CompletableFuture<byte[]> closedSearch = startQuery(new Query.PositionAt(START_MICROS + 500));
        List<CompletableFuture<byte[]>> closedPages = Stream.generate(() -> startQuery(createStreamQuery(499)))
                .limit(300)
                .toList();

        CompletableFuture<byte[]> openPage = startQuery(createStreamQuery(500));
        CompletableFuture<byte[]> openSearch = startQuery(new Query.PositionAt(START_MICROS + 501));
        runPools(name -> !name.equals("history-closed"));

        assertThat(minReadPosition).isEqualTo(501);
        assertThat(openPage).isCompleted();
        assertThat(openSearch.thenApply(bytes -> new ByteReader(bytes).readVarLong()))
                .isCompletedWithValue(501L);
        runPools(name -> true);
        assertThat(closedPages).allMatch(CompletableFuture::isDone);
        assertThat(closedSearch.thenApply(bytes -> new ByteReader(bytes).readVarLong()))
                .isCompletedWithValue(500L);
    }

    @Test
    void streamInTheCacheDoesNotWaitForTheDisk() {
        applyFillsThrough(1000);
        firstCachedPosition = 900;

        CompletableFuture<byte[]> uncached = startQuery(createStreamQuery(100));
        CompletableFuture<byte[]> cached = startQuery(createStreamQuery(950));
        runPools(name -> name.equals("history-scan"));

        assertThat(cached).isCompleted();
        assertThat(uncached).isNotDone();
    }

    @Test
    void historyOmitsTheCommandsThatThePreviousReleaseCannotDecode() {
        long firstPosition = state.getPosition() + 1;
        applyCommand(new StartSharding(2));
        applyCommand(new AdvanceLogTime());

        CompletableFuture<byte[]> page =
                startQuery(new Query.History(firstPosition, state.getPosition(), HistoryFilter.ofRows(0, 0, true)));
        runPools(name -> true);

        assertThat(HistoryPage.decode(page.join()).entries())
                .extracting(HistoryEntry::command)
                .containsExactly(new AdvanceLogTime());
    }

    private void followStream(ChangeCursor stream, Consumer<ChangeBatch> consumer) {
        if (stream.getPosition() < state.getPosition()) {
            var unused = startQuery(stream.createQuery())
                    .thenApply(stream::acceptPage)
                    .thenAccept(consumer)
                    .thenRun(() -> followStream(stream, consumer));
        }
    }

    private static Query createStreamQuery(long afterPosition) {
        return new ChangeCursor(ChangeSubscription.after(afterPosition)).createQuery();
    }

    private CompletableFuture<byte[]> startQuery(Query query) {
        return service.answer(query, state, history);
    }

    private void runPools(Predicate<String> nameFilter) {
        List<Queue<Runnable>> selected =
                pools.keySet().stream().filter(nameFilter).map(pools::get).toList();
        while (!selected.stream().allMatch(Queue::isEmpty)) {
            selected.stream()
                    .filter(tasks -> !tasks.isEmpty())
                    .forEach(tasks -> tasks.remove().run());
        }
    }

    private Object callHistory(Method method, Object[] arguments) throws ReflectiveOperationException {
        if (method.getName().equals("equals")) {
            return true;
        }
        if (method.getName().equals("getClosedPosition")) {
            return closedPosition;
        }
        long position = (Long) arguments[0];
        if (method.getName().equals("isCached")) {
            return position >= firstCachedPosition;
        }
        if (position <= deletedPosition) {
            throw new HistoryDeletedException(position, deletedPosition + 1);
        }
        cursorMethods.add(method.getName());
        minReadPosition = Math.min(minReadPosition, position);
        return method.invoke(contents, arguments);
    }

    private void applyFillsThrough(long lastPosition) {
        for (long position = state.getPosition() + 1; position <= lastPosition; position++) {
            int accountId = 1 + (int) (position % ACCOUNT_COUNT);
            applyCommand(Fill.of(
                    new FillId(TRADE_DATE, 1, "fill-" + position), accountId, 1, BigDecimal.ONE, BigDecimal.ONE));
        }
    }

    /** The log time of position N is N microseconds after the start. */
    private void applyCommand(Command command) {
        byte[] bytes = command.toBytes();
        state.beginEntry(1, START_MICROS + state.getPosition() + 1);
        state.apply(bytes, 0, bytes.length, "", (status, position, reason) -> {});
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
