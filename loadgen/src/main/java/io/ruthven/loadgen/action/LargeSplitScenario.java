package io.ruthven.loadgen.action;

import io.ruthven.client.ReferenceDataLoader;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.load.AccountLoader;
import io.ruthven.client.load.OpeningLoader;
import io.ruthven.loadgen.action.StockModel.Effect;
import io.ruthven.loadgen.action.StockModel.Holdings;
import io.ruthven.loadgen.cluster.BookLoader;
import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.report.BenchmarkResults;
import io.ruthven.loadgen.run.JobSettings;
import io.ruthven.loadgen.run.Supervisor;
import io.ruthven.loadgen.verify.VerificationException;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.runtime.EventLoop;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Books a split, its reversal, a late split and an expiry of one stock while fills and reads go on, some of them in that
 * stock. Every cut must have all of each action or none of it.
 */
public final class LargeSplitScenario {
    static final LocalDate OPENING_DATE = LocalDate.of(2026, 3, 2);
    static final LocalDate EX_DATE = OPENING_DATE.plusDays(1);

    private static final String MARKS_VERSION = "bench";
    private static final String REASON = "benchmark";

    /** An action takes far longer than the other commands, and only its own client waits for it. */
    private static final int ACTION_TIMEOUT_FACTOR = 10;

    /** The replicas and shard servers change their rows after the result, so the measurement goes on for at most this. */
    private static final Duration MAX_AFTERMATH = Duration.ofSeconds(4);

    private final RuthvenClient client;
    private final JobSettings settings;
    private final int holderCount;
    private final Consumer<String> progress;
    private final StockModel model;
    private final List<Holdings> cuts = new ArrayList<>();
    private final List<Interval> cutIntervals = new ArrayList<>();
    private volatile boolean isFinished;

    /** {@code client} must belong to an empty cluster. */
    public LargeSplitScenario(RuthvenClient client, JobSettings settings, int holderCount, Consumer<String> progress) {
        this.client = client;
        this.settings = settings;
        this.holderCount = holderCount;
        this.progress = progress;
        model = new StockModel(holderCount);
    }

    public BenchmarkResults runActions() {
        loadHolders();
        List<RuthvenClient> clients = new ArrayList<>();
        try {
            EventLoop loop = client.getPlatform().startEventLoop("gateways", 0);
            for (int index = 0; index < settings.gatewayCount(); index++) {
                clients.add(new RuthvenClient(client.getPlatform(), loop, client.getConfig(), client.getSettings()));
            }
            List<RuthvenClient> gateways = List.copyOf(clients);
            RuthvenClient reader =
                    new RuthvenClient(client.getPlatform(), loop, client.getConfig(), client.getSettings());
            RuthvenClient operator = new RuthvenClient(
                    client.getPlatform(),
                    loop,
                    client.getConfig(),
                    client.getSettings().withTimeout(settings.timeout().multipliedBy(ACTION_TIMEOUT_FACTOR)));
            clients.addAll(List.of(reader, operator));

            BenchmarkResults results =
                    new BenchmarkResults().put("holders", holderCount).put("rate", settings.fillsPerSecond());
            try (BackgroundTraffic traffic = new BackgroundTraffic(gateways, reader, settings, model, holderCount)) {
                measureActions(operator, traffic, results);
            }
            takeCut();
            model.verifyCuts(cuts);
            return results.put("cut_ms", BenchmarkResults.ofDurations(cutIntervals))
                    .put("verified", true);
        } finally {
            clients.forEach(RuthvenClient::close);
        }
    }

    private void loadHolders() {
        if (!client.listInstruments().join().value().isEmpty()) {
            throw new IllegalStateException("the cluster already holds data; a benchmark needs an empty cluster");
        }
        progress.accept("Loading %,d holders".formatted(holderCount));
        List<Instrument> instruments = IntStream.rangeClosed(1, 1 + BackgroundTraffic.OTHER_INSTRUMENT_COUNT)
                .mapToObj(id -> new Instrument(id, "S" + id, BigDecimal.ONE))
                .toList();
        ReferenceDataLoader.loadInstruments(client, instruments).join();
        List<Mark> marks = instruments.stream()
                .map(instrument -> new Mark(instrument.id(), BigDecimal.TEN))
                .toList();
        ReferenceDataLoader.loadMarks(client, MarksVersion.of(MARKS_VERSION, marks, List.of()))
                .join();
        AccountLoader accounts = new AccountLoader(client);
        IntStream.rangeClosed(1, holderCount).forEach(id -> accounts.addAccount(new Account(id, "holder-" + id, "")));
        BookLoader.requireLoaded("accounts", accounts.finish());
        OpeningLoader openings = new OpeningLoader(client, OPENING_DATE, REASON);
        IntStream.rangeClosed(1, holderCount)
                .forEach(id -> openings.addRow(id, StockModel.STOCK_ID, StockModel.OPENING_QUANTITY, 0, 0, 0));
        BookLoader.requireLoaded("opening positions", openings.finish());
    }

    private void measureActions(RuthvenClient operator, BackgroundTraffic traffic, BenchmarkResults results) {
        CompletableFuture<Void> cutting =
                CompletableFuture.runAsync(this::takeCuts, client.getPlatform().startWorkerPool("cuts", 1));
        try {
            sleepFor(settings.warmUp());
            long firstElectionCount = client.getElectionCount();
            results.put("before", measurePeriod(traffic, () -> {}));
            Split split = createSplit("split");
            results.put("split", measurePeriod(traffic, () -> bookAction(operator, split, Effect.SPLIT)));
            Reversal reversal = new Reversal(FillId.ofBackOffice(EX_DATE, "reversal"), split.id(), REASON);
            results.put("reversal", measurePeriod(traffic, () -> bookAction(operator, reversal, Effect.REVERSAL)));
            traffic.startExDate();
            sleepFor(settings.duration());
            results.put(
                    "late_split",
                    measurePeriod(traffic, () -> bookAction(operator, createSplit("late-split"), Effect.SPLIT)));
            Expiry expiry =
                    new Expiry(FillId.ofBackOffice(EX_DATE, "expiry"), StockModel.STOCK_ID, BigDecimal.ONE, REASON);
            results.put("expiry", measurePeriod(traffic, () -> bookAction(operator, expiry, Effect.EXPIRY)));
            results.put("elections", client.getElectionCount() - firstElectionCount);
        } finally {
            isFinished = true;
            cutting.join();
        }
    }

    private BenchmarkResults measurePeriod(BackgroundTraffic traffic, Runnable action) {
        traffic.takeAckLatency();
        traffic.takeReadLatency();
        long startNs = System.nanoTime();
        action.run();
        double seconds = (System.nanoTime() - startNs) / 1e9;
        sleepFor(Collections.min(List.of(MAX_AFTERMATH, settings.duration())));
        return new BenchmarkResults()
                .put("seconds", seconds)
                .put("ack_ms", BenchmarkResults.ofLatency(traffic.takeAckLatency()))
                .put("read_ms", BenchmarkResults.ofLatency(traffic.takeReadLatency()));
    }

    private static Split createSplit(String id) {
        return new Split(FillId.ofBackOffice(EX_DATE, id), StockModel.STOCK_ID, StockModel.SPLIT_FACTOR, 1, REASON);
    }

    private void bookAction(RuthvenClient operator, BackOfficeBooking booking, Effect effect) {
        progress.accept("Booking " + booking.id());
        Result result = operator.submit(booking).join();
        if (!result.isSuccess()) {
            throw new VerificationException(booking.id() + " has the result " + result);
        }
        model.addEvent(result.position(), effect, 0);
    }

    private void takeCuts() {
        while (!settings.cutInterval().isZero() && !isFinished) {
            takeCut();
            sleepFor(settings.cutInterval());
        }
    }

    private void takeCut() {
        long startNs = System.nanoTime();
        try (Cut cut = client.getCutClient()
                .createCut("large-split-" + cuts.size(), "")
                .join()) {
            cutIntervals.add(Interval.since(startNs));
            cuts.add(Holdings.ofCut(cut));
        }
    }

    private void sleepFor(Duration duration) {
        new Supervisor(settings.timeout()).sleepUntil(System.nanoTime() + duration.toNanos());
    }
}
