package io.ruthven.cli.bench;

import io.ruthven.client.RuthvenClient;
import io.ruthven.loadgen.cluster.Market;
import io.ruthven.loadgen.measure.CpuMeter;
import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.measure.Timeline;
import io.ruthven.loadgen.report.BenchmarkResults;
import io.ruthven.loadgen.run.MainJob;
import io.ruthven.loadgen.run.Period;
import io.ruthven.loadgen.run.Supervisor;
import io.ruthven.loadgen.verify.VerificationException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/**
 * Runs the monitor beside the main job, with 100,000 limits and all marks changing every second. It times each event from the
 * scheduled send of its fill, or from the acknowledgement of its marks, until a subscriber has read it.
 */
final class MonitorScenario {
    private static final int LIMIT_COUNT = 100_000;
    private static final long TICK_INTERVAL_NS = 1_000_000_000;

    /** The baseline of a larger book would take longer than the run. */
    private static final int MAX_ROWS_WITH_END_OF_DAY = 10_000_000;

    private static final int POSITIONS_PER_PAGE = 1 << 20;
    private static final String EVENT_PREFIX = "data: {\"position\":";

    private final MainJob job;
    private final Market market;
    private final MonitorProcess monitor;

    /** The scheduled time of each fill, by position. Only the verifier's thread writes it. */
    private final Map<Long, long[]> fillTimePages = new ConcurrentHashMap<>();

    private final Map<Long, Long> marksTimesByPosition = new ConcurrentHashMap<>();

    /** Pairs of an event's position and the time at which it was read. */
    private final LongStream.Builder events = LongStream.builder();

    private volatile boolean isStopped;
    private volatile boolean isVerified;

    private MonitorScenario(MainJob job, Market market, MonitorProcess monitor) {
        this.job = job;
        this.market = market;
        this.monitor = monitor;
    }

    static BenchmarkResults runMonitor(MainJob job, Path configFile, Path parentDirectory) throws IOException {
        try (TemporaryDirectory directory = new TemporaryDirectory(parentDirectory, "ruthven-monitor-");
                RuthvenClient client = RuthvenClient.connect(configFile)) {
            Market market = new Market(
                    client, job.getGenerator().getBook(), job.getSettings().seed());
            job.reportProgress("Loading attributes");
            market.loadAttributes();
            if (hasEndOfDay(job)) {
                market.pinEndOfDay();
            }
            job.skipToPosition(market.moveMarks());
            job.reportProgress("Starting the monitor");
            long startNs = System.nanoTime();
            MonitorProcess monitor = new MonitorProcess(configFile, directory, job.getSupervisor());
            double startSeconds = Interval.since(startNs).getSeconds();
            return new MonitorScenario(job, market, monitor).measureEvents().put("monitor_start_seconds", startSeconds);
        }
    }

    private static boolean hasEndOfDay(MainJob job) {
        return job.getSettings().bookSize().rowCount() <= MAX_ROWS_WITH_END_OF_DAY;
    }

    private BenchmarkResults measureEvents() throws IOException {
        Supervisor supervisor = job.getSupervisor();
        installLimits();
        job.getGenerator()
                .getVerifier()
                .setFillObserver((position, scheduledNs, quantity) -> fillTimePages
                        .computeIfAbsent(position / POSITIONS_PER_PAGE, page -> new long[POSITIONS_PER_PAGE])[
                        (int) (position % POSITIONS_PER_PAGE)] = scheduledNs);
        Thread subscriber = supervisor.startTask("monitor-events", this::readEvents);
        List<Thread> tasks = List.of(
                supervisor.startTask(
                        "marks",
                        () -> repeatEverySecond(() -> marksTimesByPosition.put(market.moveMarks(), System.nanoTime()))),
                // The reads of one open page.
                supervisor.startTask(
                        "monitor-page",
                        () -> repeatEverySecond(() -> List.of("v1/status", "v1/limits", "v1/figures?group_by=desk")
                                .forEach(monitor::getJson))));
        job.warmUp();
        Map<String, Double> startSeconds = monitor.readPhaseSeconds();
        CpuMeter meter = new CpuMeter(List.of(monitor.getHandle()));
        Period period = job.measurePeriod("the monitor beside the main job");
        double monitorCores = meter.getMaxCores();
        BenchmarkResults phases = describePhases(startSeconds, monitor.readPhaseSeconds());
        isStopped = true;
        tasks.forEach(supervisor::joinTask);
        BenchmarkResults figures = job.finishRun(period);
        checkProfit((BigDecimal) Objects.requireNonNull(figures.getValues().get("profit")));
        supervisor.joinTask(subscriber);
        return figures.putAll(describeEvents(period.interval()))
                .put("limits", monitor.getLimitCount())
                .put("monitor_cores", monitorCores)
                .put("monitor_phase_percent", phases);
    }

    private static BenchmarkResults describePhases(Map<String, Double> startSeconds, Map<String, Double> endSeconds) {
        Map<String, Double> seconds = new TreeMap<>(endSeconds);
        startSeconds.forEach((phase, start) -> seconds.merge(phase, -start, Double::sum));
        double totalSeconds =
                seconds.values().stream().mapToDouble(value -> value).sum();
        BenchmarkResults percentages = new BenchmarkResults();
        seconds.forEach((phase, value) -> percentages.put(phase, 100 * value / totalSeconds));
        return percentages;
    }

    /** The levels are near the figures, so that fills and marks keep crossing them. */
    private void installLimits() throws IOException {
        if (hasEndOfDay(job)) {
            monitor.waitForBook(
                    "the baseline",
                    book -> book.path("profit_since_eod_unavailable").isNull());
        }
        SplittableRandom random = new SplittableRandom(job.getSettings().seed());
        DoubleSupplier headroom = () -> random.nextDouble(1, 1.5);
        for (String scope : List.of("firm", "desk", "legal_entity")) {
            monitor.addLimits(scope, hasEndOfDay(job) ? LIMIT_COUNT : 0, headroom);
        }
        monitor.addLimits("sector", 0, headroom);
        int accountCount = job.getSettings().bookSize().accountCount();
        int missingCount = LIMIT_COUNT - monitor.getLimitCount() - 2 * Math.min(accountCount, Market.CLIENT_COUNT);
        monitor.addLimits(accountCount <= Market.CLIENT_COUNT ? "account_id" : "client", missingCount, headroom);
        monitor.applyLimits();
    }

    private void repeatEverySecond(Runnable task) {
        for (long dueNs = System.nanoTime();
                job.getSupervisor().sleepUntil(dueNs, () -> isStopped) && !isStopped;
                dueNs += TICK_INTERVAL_NS) {
            task.run();
        }
    }

    private void readEvents() {
        try (BufferedReader lines =
                new BufferedReader(new InputStreamReader(monitor.openStream("v1/events"), StandardCharsets.UTF_8))) {
            int snapshotCount = 0;
            for (String line; (line = lines.readLine()) != null; ) {
                if (line.startsWith(EVENT_PREFIX)) {
                    long position = Long.parseLong(line, EVENT_PREFIX.length(), line.indexOf(','), 10);
                    events.add(position).add(System.nanoTime());
                } else if (line.equals("event: snapshot") && ++snapshotCount > 1) {
                    throw new VerificationException("the subscriber of the monitor has lost events");
                } else if (line.equals("event: status") && isVerified) {
                    return;
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The model has the frozen marks. */
    private void checkProfit(BigDecimal expected) {
        long position = market.restoreMarks();
        JsonNode book = monitor.waitForBook(
                "the last marks", summary -> summary.path("position").asLong(0) >= position);
        BigDecimal profit = new BigDecimal(book.at("/firm/profit").asString());
        if (profit.compareTo(expected) != 0) {
            throw new VerificationException("expected the monitor's profit to be " + expected + ", found " + profit);
        }
        isVerified = true;
    }

    private BenchmarkResults describeEvents(Interval interval) {
        Timeline fills = new Timeline();
        Timeline marks = new Timeline();
        long[] pairs = events.build().toArray();
        for (int index = 0; index < pairs.length; index += 2) {
            long position = pairs[index];
            Long marksNs = marksTimesByPosition.get(position);
            long[] page = fillTimePages.get(position / POSITIONS_PER_PAGE);
            long fillNs = page == null ? 0 : page[(int) (position % POSITIONS_PER_PAGE)];
            if (marksNs != null) {
                marks.recordResponse(marksNs, Math.max(marksNs, pairs[index + 1]), 0);
            } else if (fillNs != 0) {
                fills.recordResponse(fillNs, pairs[index + 1], 0);
            }
        }
        Set<Long> reportedPositions = IntStream.range(0, pairs.length / 2)
                .mapToObj(index -> pairs[2 * index])
                .filter(marksTimesByPosition::containsKey)
                .collect(Collectors.toSet());
        return new BenchmarkResults()
                .put("fill_event_ms", BenchmarkResults.ofLatency(fills.getLatency(interval)))
                .put("fill_events", fills.getLatency(interval).count())
                .put("marks_event_ms", BenchmarkResults.ofLatency(marks.getLatency(interval)))
                .put("marks_events", marks.getLatency(interval).count())
                .put("marks_versions", marksTimesByPosition.size())
                .put("marks_versions_with_events", reportedPositions.size());
    }
}
