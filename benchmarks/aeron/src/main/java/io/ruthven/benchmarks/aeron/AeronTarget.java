package io.ruthven.benchmarks.aeron;

import io.aeron.Aeron;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.driver.MediaDriver;
import io.ruthven.loadgen.run.Target;
import io.ruthven.loadgen.traffic.FillSession;
import io.ruthven.loadgen.verify.ReferenceModel;
import io.ruthven.loadgen.verify.VerificationException;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.runtime.nio.NioPlatform;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.agrona.concurrent.YieldingIdleStrategy;

/** Connects the load generator to an Aeron cluster through a media driver in this process. */
final class AeronTarget implements Target, AutoCloseable {
    private final AeronProcesses processes;
    private final Endpoints endpoints;
    private final String generatorHost;
    private final Duration timeout;
    private final boolean takesSnapshots;
    private final MediaDriver driver;
    private final Aeron aeron;
    private final ControlSession control;
    private final Map<Integer, List<CutReceiver>> receiversByMemberId = new HashMap<>();
    private long cutNumber;
    private volatile long lastSnapshotMs;

    AeronTarget(
            AeronProcesses processes,
            Endpoints endpoints,
            String generatorHost,
            Duration timeout,
            boolean takesSnapshots) {
        this.takesSnapshots = takesSnapshots;
        this.processes = processes;
        this.endpoints = endpoints;
        this.generatorHost = generatorHost;
        this.timeout = timeout;
        String directory = processes.getClientDirectory().toString();
        driver = MediaDriver.launch(new MediaDriver.Context().aeronDirectoryName(directory));
        aeron = Aeron.connect(
                new Aeron.Context().aeronDirectoryName(directory).awaitingIdleStrategy(YieldingIdleStrategy.INSTANCE));
        control = new ControlSession(timeout, this::connectClient);
    }

    private AeronCluster connectClient(EgressListener listener) {
        return AeronCluster.connect(new AeronCluster.Context()
                .aeron(aeron)
                .egressListener(listener)
                .messageTimeoutNs(timeout.toNanos())
                .newLeaderTimeoutNs(timeout.toNanos())
                .ingressChannel(Endpoints.INGRESS_CHANNEL)
                .ingressEndpoints(endpoints.formatIngressEndpoints())
                .egressChannel(Endpoints.formatEgressChannel(generatorHost))
                .egressStreamId((int) aeron.nextCorrelationId()));
    }

    @Override
    public Platform openPlatform(Consumer<Throwable> fatalErrorHandler) {
        return new NioPlatform(null, fatalErrorHandler);
    }

    @Override
    public FillSession openSession(Platform platform, EventLoop loop, FillSession.Listener listener) {
        AeronSession session = new AeronSession(listener, this::connectClient);
        loop.addAgent(session);
        return session;
    }

    /** The peer has no reference data, so this only checks that {@code book} fits its table. */
    @Override
    public void loadReferenceData(Book book) {
        Book.Size size = book.getSize();
        if (book.getRowCapacity() > PositionTable.MAX_ROW_COUNT
                || book.getAccountId(size.accountCount() - 1) >= (1 << PositionTable.ACCOUNT_BITS)
                || book.getInstrumentId(size.instrumentCount() - 1) >= (1 << PositionTable.INSTRUMENT_BITS)) {
            throw new IllegalArgumentException(size + " exceeds the peer's table, which is sized for the main job");
        }
    }

    @Override
    public synchronized DeliveredCut takeCut() {
        long number = ++cutNumber;
        List<CutReceiver.Part> parts =
                receiversByMemberId.computeIfAbsent(control.takeCut(number), this::connectReceivers).parallelStream()
                        .map(receiver -> receiver.receivePart(number))
                        .toList();
        CutReceiver.Part first = parts.get(0);
        return new DeliveredCut(
                first.position(),
                first.cutRowCount(),
                (long) first.cutRowCount() * CutServer.ROW_LENGTH,
                Long.toHexString(first.checksum()),
                model -> checkCut(parts, model));
    }

    private List<CutReceiver> connectReceivers(int memberId) {
        InetSocketAddress address =
                new InetSocketAddress(endpoints.hosts().get(memberId), CutServer.BASE_PORT + memberId);
        return IntStream.range(0, CutServer.PART_COUNT)
                .mapToObj(partIndex -> new CutReceiver(address, partIndex))
                .toList();
    }

    /** Compares the checksum of each part with that of the model's rows. */
    private static void checkCut(List<CutReceiver.Part> parts, ReferenceModel model) {
        Book book = model.getBook();
        ByteBuffer buffer = ByteBuffer.allocate(CutServer.ROW_LENGTH);
        PrimitiveIterator.OfInt rows =
                IntStream.range(0, book.getRowCapacity()).filter(model::hasRow).iterator();
        for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
            CRC32C checksum = new CRC32C();
            int rowCount = parts.get(partIndex).cutRowCount();
            for (int index = CutServer.getPartStart(rowCount, partIndex);
                    index < CutServer.getPartStart(rowCount, partIndex + 1);
                    index++) {
                int row = rows.nextInt();
                long key = PositionTable.packKey(
                        book.getAccountId(book.getAccountIndex(row)),
                        book.getInstrumentId(book.getInstrumentIndex(row)));
                checksum.update(CutServer.encodeRow(buffer.clear(), key, model.getQuantity(row), -model.getCost(row))
                        .flip());
            }
            if (checksum.getValue() != parts.get(partIndex).checksum()) {
                throw new VerificationException("part " + partIndex + " differs from the model");
            }
        }
        if (rows.hasNext()) {
            throw new VerificationException("the cut lacks row " + rows.nextInt());
        }
    }

    /** By default does nothing, in the peer's favour: an Aeron snapshot stops acknowledgements for its whole duration. */
    @Override
    public void requestCheckpoint() {
        if (takesSnapshots) {
            int leaderId = getLeader().replicaId();
            long startNs = System.nanoTime();
            processes.takeSnapshot(leaderId);
            lastSnapshotMs = Duration.ofNanos(System.nanoTime() - startNs).toMillis();
        }
    }

    long getLastSnapshotMs() {
        return lastSnapshotMs;
    }

    @Override
    public long getFillCapacity() {
        return processes.estimateFillCapacity();
    }

    @Override
    public Leader getLeader() {
        return control.getLeader();
    }

    @Override
    public Map<Integer, ProcessHandle> getReplicaProcesses() {
        return processes.getHandles();
    }

    @Override
    public void close() {
        aeron.close();
        driver.close();
    }
}
