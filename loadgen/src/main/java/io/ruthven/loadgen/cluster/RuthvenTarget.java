package io.ruthven.loadgen.cluster;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ShardAddress;
import io.ruthven.client.cut.CutClient;
import io.ruthven.loadgen.measure.Resources;
import io.ruthven.loadgen.run.JobSettings;
import io.ruthven.loadgen.run.Target;
import io.ruthven.loadgen.traffic.FillSession;
import io.ruthven.loadgen.verify.VerificationException;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.FillSource;
import io.ruthven.loadgen.workload.Partition;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A Ruthven cluster as the system under test. */
public final class RuthvenTarget implements Target, AutoCloseable {
    static final String MARKS_VERSION = "bench";

    private final RuthvenClient client;
    private final CutClient cutClient;
    private final @Nullable LocalReplicas localReplicas;
    private final Partition partition;
    private final BookLoader loader;
    private @Nullable SlicedCuts slicedCuts;

    /**
     * Takes ownership of {@code client}.
     *
     * @param localReplicas null for a remote cluster
     */
    public RuthvenTarget(RuthvenClient client, @Nullable LocalReplicas localReplicas, Consumers consumers) {
        this.localReplicas = localReplicas;
        partition = consumers.partition();
        this.client = client;
        cutClient = new CutClient(client);
        SliceMap map = client.getSliceMap().join().value();
        loader = new BookLoader(client, consumers.partition(), map.getSliceCount());
        slicedCuts = map.isSharded() ? new SlicedCuts(client, consumers, map.getSliceCount()) : null;
    }

    @Override
    public Book createBook(JobSettings settings) {
        return slicedCuts == null
                ? Target.super.createBook(settings)
                : slicedCuts.createBook(settings.seed(), settings.bookSize());
    }

    @Override
    public Platform openPlatform(Consumer<Throwable> fatalErrorHandler) {
        return getConfig().openPlatform(fatalErrorHandler);
    }

    @Override
    public FillSession openSession(Platform platform, EventLoop loop, FillSession.Listener listener) {
        return new RuthvenSession(openClient(platform, loop), listener);
    }

    /** Returns a client that lives as long as {@code platform}. */
    RuthvenClient openClient(Platform platform, EventLoop loop) {
        return new RuthvenClient(platform, loop, getConfig(), client.getSettings());
    }

    @Override
    public void loadReferenceData(Book book) {
        loader.loadReferenceData(book);
    }

    @Override
    public long loadOpenings(FillSource source) {
        return loader.loadOpenings(source);
    }

    public BookLoader getLoader() {
        return loader;
    }

    @Override
    public DeliveredCut takeCut() {
        return awaitCutRequest().get();
    }

    @Override
    public long getEarliestCutEpochMs() {
        SlicedCuts cuts = slicedCuts;
        return cuts == null ? Long.MIN_VALUE : cuts.getEarliestCutEpochMs();
    }

    @Override
    public Supplier<DeliveredCut> awaitCutRequest() {
        SlicedCuts cuts = slicedCuts;
        if (cuts == null) {
            return this::takeWholeCut;
        }
        String requestId = cuts.awaitRequestId();
        return () -> cuts.takeCut(requestId, MARKS_VERSION);
    }

    private DeliveredCut takeWholeCut() {
        Cut cut =
                cutClient.createCut(UUID.randomUUID().toString(), MARKS_VERSION).join();
        return new DeliveredCut(cut.getPosition(), cut.getRowCount(), cut.getFileLength(), cut.getChecksum(), model -> {
            try (cut) {
                CutChecker.checkCut(cut, model, partition.count() > 1, client.getPlatform());
            }
        });
    }

    /**
     * Makes {@link #takeCut} take a snapshot of each worker's live book, and render the cut from it. An unsharded cluster has
     * one worker, and must have one partition. Call this before the threads that take cuts start.
     */
    public void startLiveBooks() {
        getSlicedCuts().startLiveBooks(MARKS_VERSION);
    }

    /** Makes {@link #takeCut} start {@code job}. It has the preconditions of {@link #startLiveBooks}, and comes after it. */
    public void startSliceJob(SliceJob job) {
        getSlicedCuts().startJob(job, MARKS_VERSION);
    }

    private SlicedCuts getSlicedCuts() {
        if (slicedCuts == null) {
            slicedCuts = new SlicedCuts(client, Consumers.SINGLE, 1);
        }
        return slicedCuts;
    }

    /** Downloads and verifies every byte of a retained cut, and returns its root checksum. */
    public String downloadCutChecksum(long position) {
        try (Cut cut = cutClient.getCut(position).join()) {
            return cut.getChecksum();
        }
    }

    /** The first partition requests the checkpoints of all. */
    @Override
    public void requestCheckpoint() {
        if (partition.index() == 0) {
            requireSuccess("a checkpoint", client.submit(new Checkpoint()).join());
        }
    }

    static void requireSuccess(String subject, Result result) {
        if (!result.isSuccess()) {
            throw new VerificationException("the result for %s is %s (%s)"
                    .formatted(
                            subject, result.status().getLabel(), result.reason().getLabel()));
        }
    }

    @Override
    public Leader getLeader() {
        Optional<Leader> leader;
        do {
            client.awaitLeader().join();
            leader = client.getStatus().join().replicas().stream()
                    .filter(status -> status.role() == ReplicaStatus.Role.LEADER)
                    .max(Comparator.comparingLong(ReplicaStatus::term))
                    .map(status ->
                            new Leader(status.replicaId(), client.getElectionCount(), status.checkpointPosition()));
        } while (leader.isEmpty());
        return leader.get();
    }

    /** Returns nothing if the replica does not answer. */
    public Optional<ReplicaStatus> findStatus(int replicaId) {
        return client.getStatus().join().replicas().stream()
                .filter(status -> status.replicaId() == replicaId)
                .findFirst();
    }

    @Override
    public long getFillCapacity() {
        List<Integer> replicaIds = getReplicaIds();
        return localReplicas == null
                ? Long.MAX_VALUE
                : Resources.estimateFillCapacity(localReplicas.getDataDirectory(replicaIds.get(0)), replicaIds.size());
    }

    @Override
    public Map<Integer, ProcessHandle> getReplicaProcesses() {
        return findProcesses(getReplicaIds());
    }

    @Override
    public Map<Integer, ProcessHandle> getShardProcesses() {
        return findProcesses(
                getConfig().getShards().stream().map(ShardAddress::getId).toList());
    }

    private Map<Integer, ProcessHandle> findProcesses(List<Integer> ids) {
        Map<Integer, ProcessHandle> processes = new TreeMap<>();
        if (localReplicas != null) {
            for (int replicaId : ids) {
                localReplicas.findProcess(replicaId).ifPresent(process -> processes.put(replicaId, process));
            }
        }
        return processes;
    }

    public LocalReplicas getLocalReplicas() {
        if (localReplicas == null) {
            throw new IllegalStateException("the replicas do not run on this machine");
        }
        return localReplicas;
    }

    public List<Integer> getReplicaIds() {
        return List.copyOf(getConfig().getReplicaIds());
    }

    ClusterConfig getConfig() {
        return client.getConfig();
    }

    @Override
    public void close() {
        if (slicedCuts != null) {
            slicedCuts.close();
        }
        cutClient.close();
        client.close();
    }
}
