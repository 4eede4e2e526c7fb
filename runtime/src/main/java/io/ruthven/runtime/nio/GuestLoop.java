package io.ruthven.runtime.nio;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs a loop in the time that another loop's thread, the host, would spend polling. The loop returns to its own thread
 * when the host stops polling or cannot keep up, or when the loop has enough load to poll itself. One thread runs it at a
 * time, and {@link #owner} orders their accesses.
 *
 * <p>Utilization does not show whether the host keeps up, because a busier loop just reads more per system call. The
 * duration of a sweep over the ready sockets does. See journal/fill-latency.md.
 */
final class GuestLoop {
    private static final long SLOW_SWEEP_NS = 500_000;

    /** How far slow sweeps must outnumber the others. The backlog of a collection pause causes only a few. */
    private static final int MAX_SLOW_SWEEP_EXCESS = 12;

    /** A very slow sweep counts several times, but one alone, such as a pause, never suffices. */
    private static final int MAX_SWEEP_WEIGHT = 4;

    private static final long MIN_RETRY_DELAY_NS = 25_000_000;
    private static final long MAX_RETRY_DELAY_NS = 3_200_000_000L;

    private enum Owner {
        OWN_THREAD,
        OFFERED,
        HOST
    }

    private final NioEventLoop loop;
    private final NioEventLoop host;
    private final AtomicReference<Owner> owner = new AtomicReference<>(Owner.OWN_THREAD);
    private volatile @Nullable Thread ownThread;
    private long retryDelayNs = MIN_RETRY_DELAY_NS;
    private long nextOfferNs = System.nanoTime();
    private long sweepStartNs;
    private long slowSweepExcess;

    GuestLoop(NioEventLoop loop, NioEventLoop host) {
        this.loop = loop;
        this.host = host;
        // Only an event causes an offer, and an idle loop must move too, so that its own guest can follow.
        host.setPollingListener(() -> loop.execute(() -> {}));
    }

    /** The body of the loop's own thread. */
    void run() {
        ownThread = Thread.currentThread();
        loop.run(this::shouldPoll, this::offerToHostIfDue);
    }

    /** Polling under heavy input spares the host thousands of wake-ups a second. A polling host implies spare cores. */
    private boolean shouldPoll() {
        return loop.hasSustainedLoad() || (loop.hasHeavyInput() && host.isPolling());
    }

    void wakeUp() {
        loop.wakeUp();
        LockSupport.unpark(ownThread);
    }

    private void offerToHostIfDue() {
        long offerNs = System.nanoTime();
        if (offerNs - nextOfferNs < 0 || !host.isPolling() || hasLoadForOwnThread()) {
            return;
        }
        sweepStartNs = offerNs;
        slowSweepExcess = 0;
        owner.set(Owner.OFFERED);
        host.hostGuest(this);
        awaitReturn();

        long nowNs = System.nanoTime();
        boolean hasFailedEarly = isBehind() && nowNs - offerNs < 4 * MIN_RETRY_DELAY_NS;
        retryDelayNs = hasFailedEarly ? Math.min(2 * retryDelayNs, MAX_RETRY_DELAY_NS) : MIN_RETRY_DELAY_NS;
        nextOfferNs = needsOwnThread() ? nowNs + retryDelayNs : nowNs;
    }

    private void awaitReturn() {
        while (owner.get() != Owner.OWN_THREAD) {
            // A host that has stopped will never take the offer.
            if (!loop.getPlatform().isClosed() || !owner.compareAndSet(Owner.OFFERED, Owner.OWN_THREAD)) {
                LockSupport.park(this);
            }
        }
    }

    /** Called by the host, like the methods below. Returns false if the offer was withdrawn. */
    boolean tryAcceptOffer() {
        return owner.compareAndSet(Owner.OFFERED, Owner.HOST);
    }

    boolean runIteration() throws IOException {
        boolean hadEvent = loop.runHostedIteration();
        if (!loop.hasReadyKeys()) {
            long nowNs = System.nanoTime();
            long weight = Math.min((nowNs - sweepStartNs) / SLOW_SWEEP_NS, MAX_SWEEP_WEIGHT);
            slowSweepExcess = weight > 0 ? slowSweepExcess + weight : Math.max(0, slowSweepExcess - 1);
            sweepStartNs = nowNs;
        }
        return hadEvent;
    }

    /** Leaving takes more load than staying away, or each short burst would leave the loop asleep on its own thread. */
    boolean needsOwnThread() {
        return isBehind() || loop.hasLongEventSeries() || loop.hasHeavyInput();
    }

    /** Parsing heavy input takes a large share of a thread, although each sweep is short. */
    private boolean hasLoadForOwnThread() {
        return loop.hasSustainedLoad() || loop.hasHeavyInput();
    }

    private boolean isBehind() {
        return slowSweepExcess >= MAX_SLOW_SWEEP_EXCESS;
    }

    void returnToOwnThread() {
        owner.set(Owner.OWN_THREAD);
        LockSupport.unpark(ownThread);
    }
}
