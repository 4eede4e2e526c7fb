package io.ruthven.loadgen.run;

import io.ruthven.loadgen.measure.CpuMeter;
import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.measure.Latency;
import io.ruthven.loadgen.measure.Timeline;
import io.ruthven.loadgen.report.BenchmarkResults;
import io.ruthven.loadgen.report.ChartData;
import io.ruthven.loadgen.traffic.GatewayGroup;
import io.ruthven.loadgen.verify.Observation;
import io.ruthven.loadgen.workload.AmendmentMix;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.FillSource;
import io.ruthven.loadgen.workload.IdFormat;
import io.ruthven.loadgen.workload.KeyPattern;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The steps of the main job, from which every scenario is composed: {@link #loadBook}, {@link #warmUp}, one or more
 * calls of {@link #measurePeriod}, and {@link #finishRun}. The gateways send without a pause from warm-up to finish.
 */
public final class MainJob implements AutoCloseable {
    /** The closed-loop window of a gateway that sends at full speed. */
    public static final int FULL_SPEED_IN_FLIGHT = 8192;

    private static final int OPENINGS_PER_FILL_ON_DISK = 3;
    private static final Duration WARM_UP_CUT_INTERVAL = Duration.ofMillis(500);
    private static final Duration CUT_LATENCY_WINDOW = Duration.ofSeconds(1);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

    private final Target target;
    private final JobSettings settings;
    private final Consumer<String> progress;
    private final Generator generator;
    private final Supervisor supervisor;
    private final RiskClient riskClient;
    private final GatewayGroup gateways;
    private final BenchmarkResults loadFigures = new BenchmarkResults();
    private final List<Period> periods = new ArrayList<>();
    private final List<ChartData.Event> events = new CopyOnWriteArrayList<>();

    /** {@code progress} receives one line of text at a time, from any thread. */
    public MainJob(Target target, JobSettings settings, Consumer<String> progress) {
        this(target, settings, AmendmentMix.NONE, progress);
    }

    /** {@code amendments} requires a target that accepts them, IDs that are not {@link IdFormat#MIXED}, and no copies. */
    public MainJob(Target target, JobSettings settings, AmendmentMix amendments, Consumer<String> progress) {
        this.target = target;
        this.settings = settings;
        this.progress = progress;
        generator = new Generator(target, settings);
        supervisor = generator.getSupervisor();
        riskClient = new RiskClient(target, generator.getVerifier());
        gateways = generator.addGateways(
                settings.gatewayCount(), Book.TRADE_DATE, KeyPattern.ZIPF, settings.idFormat(), amendments);
        supervisor.startTask("progress", this::reportProgressPeriodically);
    }

    private void reportProgressPeriodically() {
        while (true) {
            supervisor.sleepUntil(System.nanoTime() + PROGRESS_INTERVAL.toNanos());
            long ackCount = generator.getVerifier().getCheckedAckCount();
            reportProgress("  %,d acknowledgements checked, %d cuts"
                    .formatted(ackCount, riskClient.getSamples().size()));
        }
    }

    /** Loads reference data, marks and opening balances. */
    public void loadBook() {
        int rowCount = settings.bookSize().rowCount();
        reportProgress("Loading %,d accounts, %,d instruments and %,d rows"
                .formatted(
                        settings.bookSize().accountCount(), settings.bookSize().instrumentCount(), rowCount));
        int fillCount = settings.bookSize().getOpeningFillCount();
        requireDiskSpace(fillCount
                + (rowCount - fillCount) / OPENINGS_PER_FILL_ON_DISK
                + settings.fillsPerSecond()
                        * settings.warmUp().plus(settings.duration()).toSeconds());
        long startNs = System.nanoTime();
        target.loadReferenceData(generator.getBook());
        loadFigures.put("reference_data", Interval.since(startNs).getSeconds());
        startNs = System.nanoTime();
        // Other partitions recognize a loaded book by the fill count of one source.
        IdFormat idFormat = settings.idFormat().getSourceCount() == 1 ? settings.idFormat() : IdFormat.UUID;
        GatewayGroup loader = generator.addGateways(1, KeyPattern.OPENING_BALANCES, idFormat);
        if (fillCount < rowCount) {
            FillSource source = loader.gateways().get(0).getSource();
            long position = target.loadOpenings(source);
            generator
                    .getVerifier()
                    .addObservation(new Observation("bulk load", position, model -> model.applyOpenings(source)));
        }
        loader.startClosedLoop(fillCount, 4 * FULL_SPEED_IN_FLIGHT);
        generator.drainGateways(loader);
        loadFigures.put("rows", Interval.since(startNs).getSeconds());
    }

    /** Moves the model to {@code position}, before which this process has no unchecked fill. */
    public void skipToPosition(long position) {
        generator.getVerifier().addObservation(new Observation("load", position, model -> {}));
        generator.drainObservations();
    }

    /** Estimates how many more fills fit on the local disk. An ID of the maximum length doubles the size of a fill. */
    public long getFillCapacity() {
        boolean hasLongIds = settings.idFormat() == IdFormat.LONG || settings.idFormat() == IdFormat.COLLIDING;
        return target.getFillCapacity() / (hasLongIds ? 2 : 1);
    }

    /** Refuses to continue if the local disk cannot hold {@code fillCount} more fills. */
    public void requireDiskSpace(long fillCount) {
        long capacity = getFillCapacity();
        if (fillCount > capacity) {
            throw new IllegalStateException("the run needs disk space for %,d fills, but the free space holds about %,d"
                    .formatted(fillCount, capacity));
        }
    }

    /** Sends {@code fillCount} fills as fast as they are acknowledged. {@code group} must be stopped. */
    public Interval sendAtFullSpeed(GatewayGroup group, long fillCount) {
        requireDiskSpace(fillCount);
        long startNs = System.nanoTime();
        group.startClosedLoop(fillCount, FULL_SPEED_IN_FLIGHT);
        generator.drainGateways(group);
        return Interval.since(startNs);
    }

    /** Starts the gateways, and runs a checkpoint and frequent cuts so that their code is compiled. */
    public void warmUp() {
        reportProgress(
                "Warming up: %d gateways, %,d fills/s".formatted(settings.gatewayCount(), settings.fillsPerSecond()));
        Interval interval = Interval.of(System.nanoTime(), settings.warmUp());
        gateways.startOpenLoop(settings.fillsPerSecond());
        target.requestCheckpoint();
        long cutsEndNs = interval.interpolateNs(0.8);
        for (long startNs = interval.startNs(); startNs < cutsEndNs; startNs = System.nanoTime()) {
            riskClient.takeCut();
            // Comparing a large cut takes longer than the interval, and a backlog would block the gateways' rings.
            generator.drainObservations();
            supervisor.sleepUntil(Math.min(cutsEndNs, startNs + WARM_UP_CUT_INTERVAL.toNanos()));
        }
        supervisor.sleepUntil(interval.endNs());
    }

    public Period measurePeriod(String name) {
        return measurePeriod(name, planned -> supervisor.sleepUntil(planned.endNs()));
    }

    /**
     * Takes periodic cuts and one checkpoint while {@code action} runs. The action receives the interval of the
     * configured duration, but the period ends whenever the action returns.
     */
    public Period measurePeriod(String name, Consumer<Interval> action) {
        reportProgress("Measuring " + name);
        Target.Leader leaderBefore = target.getLeader();
        Interval planned = Interval.of(Timeline.getNextBucketNs(), settings.duration());
        AtomicBoolean hasEnded = new AtomicBoolean();
        List<Thread> tasks = List.of(startCuts(planned, hasEnded::get), startCheckpoint(planned, hasEnded::get));
        supervisor.sleepUntil(planned.startNs());
        CpuMeter replicaMeter = new CpuMeter(target.getReplicaProcesses().values());
        CpuMeter shardMeter = new CpuMeter(target.getShardProcesses().values());
        CpuMeter generatorMeter = new CpuMeter(List.of(ProcessHandle.current()));

        action.accept(planned);

        long endNs = Math.max(planned.startNs() + Timeline.BUCKET_NS, Timeline.getNextBucketNs() - Timeline.BUCKET_NS);
        hasEnded.set(true);
        double replicaCores = replicaMeter.getMaxCores();
        double shardCores = shardMeter.getMaxCores();
        double generatorCores = generatorMeter.getMaxCores();
        tasks.forEach(supervisor::joinTask);
        Target.Leader leaderAfter = target.getLeader();
        Period period = new Period(
                new Interval(planned.startNs(), endNs),
                replicaCores,
                shardCores,
                generatorCores,
                leaderAfter.electionCount() - leaderBefore.electionCount(),
                leaderAfter.checkpointPosition() > leaderBefore.checkpointPosition());
        periods.add(period);
        return period;
    }

    private Thread startCuts(Interval planned, BooleanSupplier hasEnded) {
        // A request at a bucket boundary makes the latency window after it a whole number of buckets.
        long offsetNs = Math.min(settings.cutInterval().toNanos(), planned.getDurationNs()) / 3;
        long firstNs = planned.startNs() + offsetNs - offsetNs % Timeline.BUCKET_NS;
        BooleanSupplier isCancelled = () -> settings.cutInterval().isZero() || hasEnded.getAsBoolean();
        return supervisor.startTask("risk-client", () -> takeCuts(firstNs, isCancelled));
    }

    private void takeCuts(long firstNs, BooleanSupplier isCancelled) {
        long intervalNs = settings.cutInterval().toNanos();
        for (long dueNs = firstNs; supervisor.sleepUntil(dueNs, isCancelled); dueNs += intervalNs) {
            riskClient.takeCut();
        }
    }

    private Thread startCheckpoint(Interval planned, BooleanSupplier hasEnded) {
        return supervisor.startTask("checkpoint", () -> {
            if (supervisor.sleepUntil(planned.interpolateNs(0.25), hasEnded)) {
                markEvent("checkpoint");
                target.requestCheckpoint();
            }
        });
    }

    /** Ends the gateways' schedule and waits until every fill scheduled so far is acknowledged and checked. */
    public void stopGateways() {
        gateways.endSchedule();
        generator.drainGateways(gateways);
    }

    /** Stops the gateways, verifies a final cut and returns the figures of the run, with the latencies of {@code period}. */
    public BenchmarkResults finishRun(Period period) {
        stopGateways();
        CompletableFuture<BigDecimal> profit = new CompletableFuture<>();
        RiskClient.Sample finalCut = riskClient.takeCut(model -> profit.complete(model.computeProfit()));
        generator.drainObservations();
        BenchmarkResults figures = new BenchmarkResults().put("verified", true).putAll(describePeriod(period));
        if (riskClient.getSamples(period.interval()).isEmpty()) {
            figures.put("cut_ms", BenchmarkResults.ofDurations(List.of(finalCut.interval())));
        }
        return figures.put("cut_rows", finalCut.rowCount())
                .put("cut_bytes_per_row", (double) finalCut.byteCount() / finalCut.rowCount())
                .put("profit", profit.join())
                .put("acks_verified", generator.getVerifier().getCheckedAckCount())
                .put("cuts_verified", riskClient.getSamples().size())
                .put("load_seconds", loadFigures)
                .put("seed", settings.seed());
    }

    /** Returns the figures of {@code period}. The gateways must be stopped. */
    public BenchmarkResults describePeriod(Period period) {
        Interval interval = period.interval();
        Timeline timeline = gateways.timeline();
        List<Interval> cuts = getCutIntervals(interval);
        List<Interval> cutWindows = cuts.stream()
                .map(cut -> Interval.of(
                        cut.startNs() - Math.floorMod(cut.startNs(), Timeline.BUCKET_NS), CUT_LATENCY_WINDOW))
                .toList();
        return new BenchmarkResults()
                .put("fills_per_second", timeline.getResponsesPerSecond(interval))
                .put("replica_cores", period.replicaCores())
                .put("ack_ms", BenchmarkResults.ofLatency(getAckLatency(period)))
                .put("cut_ack_ms", BenchmarkResults.ofLatency(timeline.getLatency(cutWindows)))
                .put("cut_ms", BenchmarkResults.ofDurations(cuts))
                .put("longest_ack_gap_ms", timeline.getLongestGapMs(interval))
                .put("elections", period.electionCount())
                .put("checkpoint_completed", period.hasCheckpoint())
                .put("generator_cores", period.generatorCores())
                .put("measured_seconds", interval.getSeconds())
                .putAll(WorkerFigures.describeWorkers(riskClient.getSamples(interval), period));
    }

    /** Returns the acknowledgement latency in {@code period}. The gateways must be stopped. */
    public Latency getAckLatency(Period period) {
        return gateways.timeline().getLatency(period.interval());
    }

    private List<Interval> getCutIntervals(Interval interval) {
        return riskClient.getSamples(interval).stream()
                .map(RiskClient.Sample::interval)
                .toList();
    }

    /** Returns the time series from the first measured period to the last. The gateways must be stopped. */
    public ChartData getChartData() {
        Interval span = new Interval(
                periods.get(0).interval().startNs(),
                periods.get(periods.size() - 1).interval().endNs());
        return new ChartData(span, gateways.timeline().getPoints(span), getCutIntervals(span), List.copyOf(events));
    }

    /** Labels the present time in the chart and in the progress output. */
    public void markEvent(String label) {
        events.add(new ChartData.Event(System.nanoTime(), label));
        reportProgress("  " + label);
    }

    public void reportProgress(String line) {
        progress.accept(line);
    }

    public Target getTarget() {
        return target;
    }

    public JobSettings getSettings() {
        return settings;
    }

    public Generator getGenerator() {
        return generator;
    }

    public Supervisor getSupervisor() {
        return supervisor;
    }

    public RiskClient getRiskClient() {
        return riskClient;
    }

    public GatewayGroup getGateways() {
        return gateways;
    }

    @Override
    public void close() {
        generator.close();
    }
}
