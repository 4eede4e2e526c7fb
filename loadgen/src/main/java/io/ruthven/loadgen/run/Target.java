package io.ruthven.loadgen.run;

import io.ruthven.loadgen.traffic.FillSession;
import io.ruthven.loadgen.verify.ReferenceModel;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.util.Map;
import java.util.function.Consumer;

/** A system under test: Ruthven, or a peer that it is compared with. Methods block and are thread-safe. */
public interface Target {
    /**
     * A cut whose delivery is complete.
     *
     * @param check compares every row with the model at {@code position}
     */
    record DeliveredCut(
            long position, long rowCount, long byteCount, String checksum, Consumer<ReferenceModel> check) {}

    /** The leader's view of the cluster. */
    record Leader(int replicaId, long term, long checkpointPosition) {}

    /** Returns a new platform for the gateways' event loops. */
    Platform openPlatform(Consumer<Throwable> fatalErrorHandler);

    /** Connects one gateway. Called on {@code loop}. */
    FillSession openSession(Platform platform, EventLoop loop, FillSession.Listener listener);

    void loadReferenceData(Book book);

    DeliveredCut takeCut();

    /** Starts a checkpoint without waiting for its completion. */
    void requestCheckpoint();

    Leader getLeader();

    /** Estimates how many more fills fit on this machine's disk. */
    long getFillCapacity();

    /** Returns the replicas that run on this machine, by replica ID. */
    Map<Integer, ProcessHandle> getReplicaProcesses();
}
