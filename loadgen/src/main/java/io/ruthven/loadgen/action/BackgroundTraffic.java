package io.ruthven.loadgen.action;

import io.ruthven.client.RuthvenClient;
import io.ruthven.loadgen.action.StockModel.Effect;
import io.ruthven.loadgen.measure.Latency;
import io.ruthven.loadgen.run.JobSettings;
import io.ruthven.loadgen.verify.VerificationException;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Status;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Sends fills and account reads on an open-loop schedule, and measures each from the time at which it was due. */
final class BackgroundTraffic implements AutoCloseable {
    static final int OTHER_INSTRUMENT_COUNT = 100;

    /** One in this many fills buys the stock, for any holder. The others go to the first accounts. */
    private static final int FILLS_PER_STOCK_FILL = 100;

    private static final int ACTIVE_ACCOUNT_COUNT = 1000;
    private static final long SEND_INTERVAL_NS = 500_000;
    private static final long READ_INTERVAL_NS = 10_000_000;

    private final List<RuthvenClient> gateways;
    private final RuthvenClient reader;
    private final JobSettings settings;
    private final StockModel model;
    private final int holderCount;
    private final Recorder ackMicros = new Recorder(2);
    private final Recorder readMicros = new Recorder(2);
    private final AtomicReference<@Nullable String> firstFailure = new AtomicReference<>();
    private final CompletableFuture<Void> sending;
    private volatile boolean isOnExDate;
    private volatile boolean isClosed;

    /** Starts at once. Each client must stay open until {@link #close} has returned. */
    BackgroundTraffic(
            List<RuthvenClient> gateways,
            RuthvenClient reader,
            JobSettings settings,
            StockModel model,
            int holderCount) {
        this.gateways = gateways;
        this.reader = reader;
        this.settings = settings;
        this.model = model;
        this.holderCount = holderCount;
        sending = CompletableFuture.runAsync(
                this::sendTraffic, reader.getPlatform().startWorkerPool("traffic", 1));
    }

    /** Dates the later fills on the ex-date instead of the day before. */
    void startExDate() {
        isOnExDate = true;
    }

    /** Returns the latency of the acknowledgements since the previous call. */
    Latency takeAckLatency() {
        return Latency.fromMicros(ackMicros.getIntervalHistogram());
    }

    Latency takeReadLatency() {
        return Latency.fromMicros(readMicros.getIntervalHistogram());
    }

    /** Waits for every fill's result, and throws {@link VerificationException} if a fill or a read has failed. */
    @Override
    public void close() {
        isClosed = true;
        sending.join();
        gateways.forEach(RuthvenClient::flush);
        String failure = firstFailure.get();
        if (failure != null) {
            throw new VerificationException(failure);
        }
    }

    private void sendTraffic() {
        SplittableRandom random = new SplittableRandom(settings.seed());
        double fillIntervalNs = 1e9 / settings.fillsPerSecond();
        long startNs = System.nanoTime();
        long fillCount = 0;
        long readCount = 0;
        while (!isClosed) {
            long elapsedNs = System.nanoTime() - startNs;
            for (; fillCount * fillIntervalNs <= elapsedNs; fillCount++) {
                sendFill(fillCount, startNs + (long) (fillCount * fillIntervalNs), random);
            }
            for (; readCount * READ_INTERVAL_NS <= elapsedNs; readCount++) {
                sendRead(1 + random.nextInt(holderCount), startNs + readCount * READ_INTERVAL_NS);
            }
            LockSupport.parkNanos(SEND_INTERVAL_NS);
        }
    }

    private void sendFill(long index, long dueNs, SplittableRandom random) {
        boolean isStock = random.nextInt(FILLS_PER_STOCK_FILL) == 0;
        boolean isInNewUnits = isOnExDate;
        int gatewayIndex = (int) (index % gateways.size());
        int accountId = 1 + random.nextInt(isStock ? holderCount : Math.min(holderCount, ACTIVE_ACCOUNT_COUNT));
        int instrumentId = StockModel.STOCK_ID + (isStock ? 0 : 1 + random.nextInt(OTHER_INSTRUMENT_COUNT));
        LocalDate date = isInNewUnits ? LargeSplitScenario.EX_DATE : LargeSplitScenario.OPENING_DATE;
        FillId id = new FillId(date, 1 + gatewayIndex, Long.toString(index));
        byte[] fill = Fill.of(id, accountId, instrumentId, BigDecimal.ONE, BigDecimal.TEN)
                .toBytes();
        gateways.get(gatewayIndex).submit(fill, 0, fill.length, dueNs, (token, status, reason, position) -> {
            ackMicros.recordValue((System.nanoTime() - token) / 1000);
            if (status != Status.APPLIED && status != Status.DUPLICATE) {
                firstFailure.compareAndSet(null, "fill " + id + " is " + status + " with the reason " + reason);
            } else if (isStock) {
                model.addEvent(
                        position,
                        isInNewUnits ? Effect.PURCHASE_IN_NEW_UNITS : Effect.PURCHASE_IN_OLD_UNITS,
                        accountId);
            }
        });
    }

    private void sendRead(int accountId, long dueNs) {
        var unused = reader.readPositions(accountId, StockModel.STOCK_ID, 0).whenComplete((rows, failure) -> {
            readMicros.recordValue((System.nanoTime() - dueNs) / 1000);
            if (failure != null || rows.value().size() != 1) {
                firstFailure.compareAndSet(
                        null,
                        "the read of account " + accountId + " gave " + (failure != null ? failure : rows.value()));
            }
        });
    }
}
