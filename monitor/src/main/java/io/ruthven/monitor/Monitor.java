package io.ruthven.monitor;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.ChangeEvent;
import io.ruthven.monitor.PhaseTimer.Phase;
import io.ruthven.monitor.book.GroupScan;
import io.ruthven.monitor.limit.LimitReading;
import io.ruthven.monitor.limit.LimitsFile;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a book, its figures and its limits current, and loads a new cut whenever the stream cannot continue. Thread-safe. */
public final class Monitor implements AutoCloseable {
    private static final long POLL_TIMEOUT_MS = 5;
    private static final long RELOAD_DELAY_MS = 1000;
    private static final long TASK_TIMEOUT_MS = 10_000;
    private static final long SUMMARY_INTERVAL_NS = 20_000_000;
    private static final long SAMPLE_INTERVAL_NS = 1_000_000_000;

    /** The summary was current at {@code currentAtNs}. */
    private record Published(@Nullable BookSummary summary, long currentAtNs) {}

    /** What a task has read, and the summary of the same position. */
    public record Answer<T>(T value, BookSummary summary, long currentAtNs) {}

    private final MonitorSettings settings;
    private final Supplier<RuthvenClient> clientFactory;
    private final Function<RuthvenClient, BaselineSource> baselineFactory;
    private final Consumer<String> log;
    private final EventLog events = new EventLog();
    private final PhaseTimer timer = new PhaseTimer();
    private final ProfitHistory history = new ProfitHistory();
    private final TaskQueue shortTasks = new TaskQueue(Duration.ofMillis(250));

    /** The pause after a scan of a large book lasts seconds, so it must not delay other reads. */
    private final TaskQueue scans = new TaskQueue(Duration.ofSeconds(4));

    private final @Nullable LimitsWatcher watcher;
    private final CompletableFuture<Void> started = new CompletableFuture<>();
    private final List<Thread> threads = new CopyOnWriteArrayList<>();

    private volatile Published published = new Published(null, System.nanoTime());
    private volatile @Nullable RuthvenClient client;
    private volatile @Nullable ChangeReader reader;
    private volatile @Nullable RequestFailedException loadFailure;
    private volatile boolean isClosed;

    // Only the thread that owns the book uses these. They outlast a reload.
    private LimitsFile limitsFile;
    private @Nullable String currency;
    private List<LimitReading> savedStatuses = List.of();
    private long currentAtNs;
    private long nextSummaryNs = System.nanoTime();
    private long nextSampleNs = System.nanoTime();

    private Monitor(
            MonitorSettings settings,
            Supplier<RuthvenClient> clientFactory,
            Function<RuthvenClient, BaselineSource> baselineFactory,
            Consumer<String> log) {
        this.settings = settings;
        this.clientFactory = clientFactory;
        this.baselineFactory = baselineFactory;
        this.log = log;
        currency = settings.currency();
        watcher = settings.limitsFile() == null
                ? null
                : new LimitsWatcher(settings.limitsFile(), settings.csvOptions(), log);
        limitsFile = watcher == null ? LimitsFile.EMPTY : watcher.readLimits();
    }

    /**
     * Returns once the book is loaded and the limits are accepted, and otherwise throws.
     *
     * @param clientFactory is called again for each reload, because a client never leaves the history that it has seen
     */
    public static Monitor start(
            MonitorSettings settings,
            Supplier<RuthvenClient> clientFactory,
            Function<RuthvenClient, BaselineSource> baselineFactory,
            Consumer<String> log) {
        Monitor monitor = new Monitor(settings, clientFactory, baselineFactory, log);
        monitor.threads.add(startThread("monitor", monitor::followCluster));
        monitor.started.join();
        LimitsWatcher watcher = monitor.watcher;
        if (watcher != null) {
            monitor.threads.add(startThread("monitor-limits", () -> monitor.watchLimits(watcher)));
        }
        return monitor;
    }

    public EventLog getEvents() {
        return events;
    }

    public PhaseTimer getTimer() {
        return timer;
    }

    public ProfitHistory getProfitHistory() {
        return history;
    }

    public RuthvenClient getClient() {
        return Objects.requireNonNull(client);
    }

    /** Never waits, so it also answers while the book is busy or the cluster is lost. */
    public MonitorStatus getStatus() {
        Published current = published;
        return describeStatus(current.summary(), current.currentAtNs());
    }

    public MonitorStatus getStatus(Answer<?> answer) {
        return describeStatus(answer.summary(), answer.currentAtNs());
    }

    /**
     * Runs {@code task} on the book at one position, and blocks. Its result must not refer to the book.
     *
     * @param key equal only for tasks that have the same result
     * @throws RequestFailedException if the book is not available in time
     */
    public <T> Answer<T> readBook(Object key, Function<BookFollower, T> task) throws InterruptedException {
        TaskQueue tasks = key instanceof GroupScan.Request ? scans : shortTasks;
        CompletableFuture<Answer<T>> result = tasks.addTask(
                key, follower -> new Answer<>(task.apply(follower), publishSummary(follower), currentAtNs));
        try {
            try {
                return result.get(published.summary() == null ? 0 : TASK_TIMEOUT_MS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException e) {
                MonitorStatus status = getStatus();
                tasks.failTask(
                        key,
                        new RequestFailedException(
                                ErrorCode.UNAVAILABLE,
                                "the monitor has no figures now; its state is " + status.state()));
                return result.get();
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        }
    }

    @Override
    public void close() {
        isClosed = true;
        threads.forEach(Thread::interrupt);
        RuthvenClient current = client;
        if (current != null) {
            current.close();
        }
    }

    static Thread startThread(String name, Runnable task) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        thread.start();
        return thread;
    }

    private void followCluster() {
        try {
            while (!isClosed) {
                try (RuthvenClient opened = clientFactory.get()) {
                    client = opened;
                    followHistory(opened);
                } catch (RuntimeException | Error e) {
                    if (started.completeExceptionally(e) || isClosed) {
                        return;
                    }
                    recordFailure(RequestFailedException.fromCause(e));
                    Thread.sleep(RELOAD_DELAY_MS);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void recordFailure(RequestFailedException cause) {
        RequestFailedException previous = loadFailure;
        if (previous == null || !Objects.equals(previous.getMessage(), cause.getMessage())) {
            log.accept("Loading a new cut, because " + cause.getMessage());
        }
        loadFailure = cause;
        published = new Published(null, published.currentAtNs());
    }

    private void followHistory(RuthvenClient opened) throws InterruptedException {
        currentAtNs = System.nanoTime();
        timer.enterPhase(Phase.LOADING);
        BookFollower follower = new BookFollower(opened, currency, baselineFactory.apply(opened), events, timer);
        currency = follower.getCurrency();
        follower.replaceLimits(limitsFile, settings.allowsUnknownKeys() || started.isDone(), savedStatuses);
        try (ChangeReader changes = new ChangeReader(opened, follower.getPosition(), currentAtNs)) {
            reader = changes;
            while (!isClosed) {
                timer.enterPhase(Phase.WAITING);
                ChangeReader.TimedBatch timed = changes.pollBatch(POLL_TIMEOUT_MS);
                timer.enterPhase(Phase.BOOKINGS);
                if (timed != null) {
                    applyBatch(follower, timed);
                }
                follower.finishBatch(
                        timed == null ? follower.getPosition() : timed.batch().position());
                serveReaders(follower);
            }
        } finally {
            reader = null;
            savedStatuses = follower.getLimits().saveStatuses();
        }
    }

    /** Marks that change faster than batches arrive leave the book without figures at the end of each. */
    private void applyBatch(BookFollower follower, ChangeReader.TimedBatch timed) throws InterruptedException {
        List<ChangeEvent> batch = timed.batch().events();
        for (int index = 0; index < batch.size(); index++) {
            if (index % BookFollower.PREFETCH_EVENT_COUNT == 0) {
                follower.prefetchEvents(
                        batch.subList(index, Math.min(batch.size(), index + BookFollower.PREFETCH_EVENT_COUNT)));
            }
            ChangeEvent event = batch.get(index);
            boolean wasValued = follower.isValued();
            follower.applyEvent(event);
            if (!wasValued || !event.referenceCommands().isEmpty()) {
                serveReaders(follower);
            }
        }
        currentAtNs = timed.currentAtNs();
    }

    private void serveReaders(BookFollower follower) {
        if (!follower.isValued()) {
            return;
        }
        Phase previous = timer.enterPhase(Phase.READS);
        long nowNs = System.nanoTime();
        if (nowNs - nextSummaryNs >= 0) {
            nextSummaryNs = nowNs + SUMMARY_INTERVAL_NS;
            sampleProfit(publishSummary(follower), nowNs);
            loadFailure = null;
            started.complete(null);
        }
        shortTasks.runTasks(follower);
        scans.runTasks(follower);
        timer.enterPhase(previous);
    }

    private BookSummary publishSummary(BookFollower follower) {
        BookSummary summary = follower.summarizeBook();
        published = new Published(summary, currentAtNs);
        return summary;
    }

    private void sampleProfit(BookSummary summary, long nowNs) {
        BigDecimal profit = summary.firm().profit();
        if (nowNs - nextSampleNs >= 0
                && profit != null
                && nowNs - currentAtNs <= settings.maxLag().toNanos()) {
            nextSampleNs = nowNs + SAMPLE_INTERVAL_NS;
            history.addSample(new ProfitHistory.Sample(
                    Instant.now(), summary.position(), profit, summary.firm().profitSinceEod()));
        }
    }

    private void watchLimits(LimitsWatcher limitsWatcher) {
        try {
            while (!isClosed) {
                Thread.sleep(LimitsWatcher.POLL_INTERVAL_MS);
                limitsWatcher.pollFile(this::installLimits);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void installLimits(LimitsFile file) {
        try {
            readBook(new Object(), follower -> {
                follower.replaceLimits(
                        file, settings.allowsUnknownKeys(), follower.getLimits().saveStatuses());
                limitsFile = file;
                return file;
            });
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("the monitor is closed", e);
        }
    }

    private MonitorStatus describeStatus(@Nullable BookSummary summary, long summaryAtNs) {
        long lagMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - summaryAtNs);
        BiFunction<MonitorState, @Nullable String, MonitorStatus> status = (state, detail) ->
                new MonitorStatus(state, detail, lagMs, watcher == null ? null : watcher.getError(), summary);
        ChangeReader changes = reader;
        RequestFailedException failure = loadFailure;
        if (changes != null && changes.measureSilenceNs() > settings.maxLag().toNanos()) {
            long seconds = TimeUnit.NANOSECONDS.toSeconds(changes.measureSilenceNs());
            return status.apply(
                    MonitorState.DISCONNECTED, "no replica with a majority has answered for " + seconds + " s");
        }
        if (summary == null) {
            boolean isUnavailable = changes == null && failure != null && failure.getCode() == ErrorCode.UNAVAILABLE;
            return status.apply(
                    isUnavailable ? MonitorState.DISCONNECTED : MonitorState.LOADING,
                    "loading a new cut" + (failure == null ? "" : ", because " + failure.getMessage()));
        }
        if (lagMs > settings.maxLag().toMillis()) {
            return status.apply(MonitorState.LAGGING, "the figures are up to " + lagMs + " ms old");
        }
        Instant marksTime = summary.marksTime();
        if (marksTime == null || Duration.between(marksTime, Instant.now()).compareTo(settings.maxMarksAge()) > 0) {
            return status.apply(
                    MonitorState.STALE_MARKS,
                    summary.marksVersion().isEmpty()
                            ? "the cluster has no marks"
                            : "marks version '" + summary.marksVersion() + "' is as of "
                                    + (marksTime == null ? "an unknown time" : marksTime));
        }
        return summary.firm().unvaluedRowCount() > 0
                ? status.apply(
                        MonitorState.MISSING_MARKS,
                        summary.firm().unvaluedRowCount() + " rows lack a mark or an exchange rate: "
                                + String.join(", ", summary.missingInputs()))
                : status.apply(MonitorState.LIVE, null);
    }
}
