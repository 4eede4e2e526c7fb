package io.ruthven.loadgen.run;

import io.ruthven.loadgen.traffic.FillSession;
import io.ruthven.loadgen.verify.ReferenceModel;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.FillSource;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A system under test: Ruthven, or a peer that it is compared with. Methods block and are thread-safe. */
public interface Target {
    /**
     * A cut whose delivery is complete.
     *
     * @param check compares every row with the model at {@code position}
     */
    record DeliveredCut(
            long position,
            long rowCount,
            long byteCount,
            String checksum,
            WorkerResults workers,
            Consumer<ReferenceModel> check) {
        public DeliveredCut(
                long position, long rowCount, long byteCount, String checksum, Consumer<ReferenceModel> check) {
            this(position, rowCount, byteCount, checksum, new WorkerResults(List.of(), List.of(), 0), check);
        }
    }

    /**
     * The monotonic times at which the workers, if there are any, had their slices of a cut.
     *
     * @param downloadedSnapshotCount the snapshots that no live book could supply
     */
    record WorkerResults(List<Long> cutEndsNs, List<Long> snapshotEndsNs, long downloadedSnapshotCount) {}

    /** The leader's view of the cluster. */
    record Leader(int replicaId, long electionCount, long checkpointPosition) {}

    /** Returns a new platform for the gateways' event loops. */
    Platform openPlatform(Consumer<Throwable> fatalErrorHandler);

    /** Connects one gateway. Called on {@code loop}. */
    FillSession openSession(Platform platform, EventLoop loop, FillSession.Listener listener);

    default Book createBook(JobSettings settings) {
        return new Book(settings.seed(), settings.bookSize(), settings.partition());
    }

    void loadReferenceData(Book book);

    /** Books the opening balances of {@code source} that are not fills, and returns the position of the last. */
    default long loadOpenings(FillSource source) {
        throw new IllegalStateException("this system has no bulk load");
    }

    DeliveredCut takeCut();

    /** Returns the timed part of {@link #takeCut}, once any other processes that share the cut are due to request it. */
    default Supplier<DeliveredCut> awaitCutRequest() {
        return this::takeCut;
    }

    /** Returns the time before which no process requests the next cut that {@link #awaitCutRequest} would share. */
    default long getEarliestCutEpochMs() {
        return Long.MIN_VALUE;
    }

    /** Starts a checkpoint without waiting for its completion. */
    void requestCheckpoint();

    Leader getLeader();

    /** Estimates how many more fills fit on this machine's disk. */
    long getFillCapacity();

    /** Returns the replicas that run on this machine, by replica ID. */
    Map<Integer, ProcessHandle> getReplicaProcesses();

    /** Returns the shard servers that run on this machine, by ID. */
    default Map<Integer, ProcessHandle> getShardProcesses() {
        return Map.of();
    }
}
