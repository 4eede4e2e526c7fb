package io.ruthven.monitor;

import io.ruthven.client.RuthvenClient;
import io.ruthven.monitor.BaselineSource.Baseline;
import io.ruthven.monitor.book.AccountBaselines;
import io.ruthven.monitor.book.Book;
import io.ruthven.monitor.limit.LimitTracker;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Recomputes the baseline of the day's profit in the background, after each command that can change it. */
final class DailyBaseline {
    private static final String PENDING_REASON = "the baseline is being computed";
    private static final long RETRY_DELAY_NS = 30_000_000_000L;

    /** For this long, limits on the day's loss keep their status instead of becoming unknown. */
    private static final long GRACE_PERIOD_NS = 10_000_000_000L;

    private record Outcome(long position, Baseline baseline) {}

    private final RuthvenClient client;
    private final BaselineSource source;
    private final String currency;
    private boolean hasEndOfDay;
    private AccountBaselines baselines = AccountBaselines.UNKNOWN;
    private @Nullable String unavailableReason;
    private @Nullable CompletableFuture<Outcome> computation;

    /** The last position that changed the baseline, or 0 if {@link #baselines} include that. */
    private long changePosition;

    private long nextStartNs = System.nanoTime();
    private long graceEndNs;
    private boolean isInGracePeriod;

    DailyBaseline(RuthvenClient client, BaselineSource source, String currency, CutHeader header) {
        this.client = client;
        this.source = source;
        this.currency = currency;
        hasEndOfDay = header.previousEndOfDayPosition() > 0;
        changePosition = hasEndOfDay ? header.position() : 0;
        unavailableReason = hasEndOfDay ? PENDING_REASON : "the cluster has had no end of day";
    }

    @Nullable
    String getUnavailableReason() {
        return unavailableReason;
    }

    void applyTo(LimitTracker limits) {
        limits.setBaselines(baselines, isInGracePeriod);
    }

    /** An opening position joins the baseline, a reversal may undo one, and a split may convert one. */
    void observeCommand(Command command, long position, LimitTracker limits) {
        hasEndOfDay |= command instanceof PinEndOfDay;
        if (hasEndOfDay
                && (command instanceof PinEndOfDay
                        || command instanceof OpeningPosition
                        || command instanceof Reversal
                        || command instanceof Split)) {
            changePosition = position;
            nextStartNs = System.nanoTime();
            unavailableReason = PENDING_REASON;
            if (baselines.isKnown()) {
                baselines = AccountBaselines.UNKNOWN;
                isInGracePeriod = true;
                graceEndNs = System.nanoTime() + GRACE_PERIOD_NS;
                applyTo(limits);
            }
        }
    }

    /** Starts or finishes a computation, with {@code book} at {@code position}. */
    void advanceComputation(Book book, long position, LimitTracker limits) {
        if (computation != null && computation.isDone() && computation.join().position() <= position) {
            Outcome outcome = computation.join();
            computation = null;
            if (outcome.position() == 0 || outcome.position() > changePosition) {
                installBaseline(outcome.baseline(), book, limits);
            }
        }
        if (isInGracePeriod && System.nanoTime() - graceEndNs > 0) {
            isInGracePeriod = false;
            applyTo(limits);
        }
        if (changePosition > 0 && computation == null && System.nanoTime() - nextStartNs >= 0) {
            computation = CompletableFuture.supplyAsync(
                            this::computeBaseline, task -> Monitor.startThread("monitor-baseline", task))
                    .exceptionally(e -> new Outcome(
                            0,
                            new Baseline(
                                    null, RequestFailedException.fromCause(e).getMessage())));
        }
    }

    private void installBaseline(Baseline baseline, Book book, LimitTracker limits) {
        unavailableReason = baseline.unavailableReason();
        if (baseline.profitFinder() == null) {
            nextStartNs = System.nanoTime() + RETRY_DELAY_NS;
        } else {
            changePosition = 0;
            baselines = AccountBaselines.of(book, baseline.profitFinder());
        }
        isInGracePeriod = false;
        applyTo(limits);
    }

    private Outcome computeBaseline() {
        try (Cut cut = BookFollower.createCut(client, new SliceRange(0, 0))) {
            return new Outcome(cut.getPosition(), source.fetchBaseline(cut, currency));
        }
    }
}
