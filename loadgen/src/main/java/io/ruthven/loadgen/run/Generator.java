package io.ruthven.loadgen.run;

import io.ruthven.loadgen.measure.Timeline;
import io.ruthven.loadgen.traffic.AckRing;
import io.ruthven.loadgen.traffic.CopyQueue;
import io.ruthven.loadgen.traffic.Gateway;
import io.ruthven.loadgen.traffic.GatewayGroup;
import io.ruthven.loadgen.traffic.GatewayPoller;
import io.ruthven.loadgen.traffic.Traffic;
import io.ruthven.loadgen.verify.Verifier;
import io.ruthven.loadgen.workload.AmendmentMix;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.FillSource;
import io.ruthven.loadgen.workload.IdFormat;
import io.ruthven.loadgen.workload.KeyPattern;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** The threads that send and check fills: event loops for the gateways, and the verifier. */
public final class Generator implements AutoCloseable {
    private static final long TICK_NS = 1_000_000;

    /** The slots of one group's rings. They absorb acknowledgements while the verifier compares a cut. */
    private static final int RING_SLOTS_PER_GROUP = 1 << 22;

    private static final int MAX_RING_CAPACITY = 1 << 19;

    private final Target target;
    private final JobSettings settings;
    private final Book book;
    private final Supervisor supervisor;
    private final Verifier verifier;
    private final Platform platform;
    private final List<GatewayPoller> pollers = new ArrayList<>();
    private int lastSourceId;
    private int gatewayCount;

    public Generator(Target target, JobSettings settings) {
        this.target = target;
        this.settings = settings;
        book = target.createBook(settings);
        supervisor = new Supervisor(settings.timeout());
        verifier = new Verifier(book);
        platform = target.openPlatform(supervisor::reportFailure);
        lastSourceId = settings.getFirstSourceId() - 1;
        for (int index = 0; index < Math.max(1, settings.pollingLoopCount()); index++) {
            pollers.add(new GatewayPoller(startEventLoop("gateways-" + index)));
        }
        supervisor.startTask("verifier", this::runVerifier);
    }

    private void runVerifier() {
        while (true) {
            supervisor.sleepUntil(verifier.poll() ? System.nanoTime() : System.nanoTime() + TICK_NS);
        }
    }

    /** Starts a loop that polls its agents at least once a millisecond. */
    public EventLoop startEventLoop(String name) {
        EventLoop loop = platform.startEventLoop(name, 0);
        loop.execute(() -> scheduleTick(loop));
        return loop;
    }

    private static void scheduleTick(EventLoop loop) {
        loop.schedule(TICK_NS, () -> scheduleTick(loop));
    }

    /** Connects {@code count} gateways, each with a new source. */
    public GatewayGroup addGateways(int count, KeyPattern keyPattern, IdFormat idFormat) {
        return addGateways(count, Book.TRADE_DATE, keyPattern, idFormat);
    }

    public GatewayGroup addGateways(int count, LocalDate tradeDate, KeyPattern keyPattern, IdFormat idFormat) {
        return addGateways(count, tradeDate, keyPattern, idFormat, AmendmentMix.NONE);
    }

    GatewayGroup addGateways(
            int count, LocalDate tradeDate, KeyPattern keyPattern, IdFormat idFormat, AmendmentMix amendments) {
        return addGateways(Stream.generate(() ->
                        new FillSource(book, tradeDate, allocateSourceIds(idFormat), keyPattern, idFormat, amendments))
                .limit(count)
                .toList());
    }

    private int allocateSourceIds(IdFormat idFormat) {
        int firstId = lastSourceId + 1;
        lastSourceId += idFormat.getSourceCount();
        return firstId;
    }

    /** Connects one gateway per source. A source that already has a gateway is replayed from its first fill. */
    public GatewayGroup addGateways(List<FillSource> sources) {
        Gateway.Settings gatewaySettings = new Gateway.Settings(
                settings.seed(),
                settings.pollingLoopCount() > 0,
                settings.sendInterval().toNanos(),
                settings.traffic());
        Timeline timeline = new Timeline();
        Map<Integer, Gateway> gateways = new ConcurrentSkipListMap<>();
        List<CopyQueue> copyQueues = settings.traffic() == Traffic.BURSTY && sources.size() > 1
                ? sources.stream().map(CopyQueue::new).toList()
                : List.of();
        List<Double> rateShares = settings.traffic().listRateShares(settings.partition(), sources.size());
        for (int index = 0; index < sources.size(); index++) {
            int ownIndex = index;
            int nextIndex = (index + 1) % sources.size();
            FillSource source = sources.get(index);
            int slotCount = (int) (RING_SLOTS_PER_GROUP * rateShares.get(index));
            AckRing ring = new AckRing(Math.min(MAX_RING_CAPACITY, Integer.highestOneBit(slotCount)));
            verifier.addGateway(source, sources.get(nextIndex), ring, timeline);
            GatewayPoller poller = pollers.get(gatewayCount++ % pollers.size());
            EventLoop loop = poller.getLoop();
            loop.execute(() -> {
                Gateway gateway = new Gateway(
                        poller,
                        gatewaySettings,
                        source,
                        ring,
                        listener -> target.openSession(platform, loop, listener));
                if (!copyQueues.isEmpty()) {
                    gateway.linkCopies(copyQueues.get(ownIndex), copyQueues.get(nextIndex));
                }
                gateways.put(ownIndex, gateway);
            });
        }
        supervisor.waitUntil("gateways to connect", () -> gateways.size() == sources.size(), gateways::size);
        return new GatewayGroup(List.copyOf(gateways.values()), rateShares, timeline);
    }

    /** Waits until the schedule of {@code group} has ended and all its acknowledgements are checked. */
    public void drainGateways(GatewayGroup group) {
        supervisor.waitUntil("acknowledgements", group::isDrained, group::getAcknowledgedCount);
    }

    /** Waits until every cut and read received so far is checked. */
    public void drainObservations() {
        supervisor.waitUntil(
                "the verification of cuts and reads",
                verifier.requestBarrier()::isDone,
                verifier::getCheckedObservationCount);
    }

    public Book getBook() {
        return book;
    }

    public Supervisor getSupervisor() {
        return supervisor;
    }

    public Verifier getVerifier() {
        return verifier;
    }

    public Platform getPlatform() {
        return platform;
    }

    @Override
    public void close() {
        supervisor.reportFailure(new CancellationException("the generator is closed"));
        platform.close();
    }
}
