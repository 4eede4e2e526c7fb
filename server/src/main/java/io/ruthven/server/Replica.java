package io.ruthven.server;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.transport.Dialer;
import io.ruthven.consensus.Membership;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.server.security.Acceptor;
import io.ruthven.server.security.ClusterMembership;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.PrincipalRegistry;
import io.ruthven.server.sequencer.Sequencer;
import io.ruthven.server.sequencer.apply.HeapBudget;
import io.ruthven.server.sequencer.context.ReplicaActivity;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.sequencer.context.SequencerEnvironment;
import io.ruthven.server.sequencer.health.ClockStatus;
import io.ruthven.server.session.SessionLoop;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.server.settings.ThreadSettings;
import io.ruthven.server.store.PeerFileSources;
import io.ruthven.server.store.RemoteFileSource;
import io.ruthven.server.store.StateStore;
import io.ruthven.server.store.StorageStatus;
import io.ruthven.server.store.StoreEnvironment;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.log.LogExecutors;
import io.ruthven.storage.log.SegmentedLog;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One voter or learner with all its threads. It runs from construction until its platform closes. */
public final class Replica {
    private static final int LOG_ALLOCATION_DUTY_PERCENT = 20;

    private final int replicaId;
    private final Sequencer sequencer;
    private final Acceptor acceptor;
    private final Queue<SessionLoop> sessionLoops = new ArrayDeque<>();
    private final Queue<SessionLoop> bulkLoops = new ArrayDeque<>();

    /** Blocks while it recovers the log, then listens. The state loads in the background. */
    public Replica(
            int replicaId,
            ClusterConfig config,
            ReplicaSettings settings,
            Platform platform,
            DataDirectory directory,
            ByteBuffer resumeMemory,
            Supplier<PrincipalRegistry> principals,
            ReplicaListener listener) {
        this.replicaId = replicaId;
        acceptor = new Acceptor(
                platform,
                platform.startEventLoop("acceptor", 0),
                replicaId,
                this::getMembership,
                principals,
                settings.maxConnections(),
                this::routeConnection);
        Dialer dialer = new Dialer(platform, config, acceptor::isRevoked);

        EventLoop loop = platform.startEventLoop("sequencer", settings.threads().sequencerSpinNs());
        SegmentedLog log = SegmentedLog.open(
                directory,
                settings.log(),
                LogExecutors.start(platform, loop),
                IoPacer.withDutyCycle(platform.getClock(), LOG_ALLOCATION_DUTY_PERCENT),
                () -> StateStore.readCheckpointMetadata(directory));
        StoreEnvironment storeEnvironment = new StoreEnvironment(
                platform,
                loop,
                settings.store().wrapDirectory(directory, log::getHardState),
                settings.store(),
                settings.history(),
                settings.positions(),
                platform.startWorkerPool("shard", settings.positions().shardCount()),
                Math.min(2, config.getReplicaIds().size()));
        EventLoop transferLoop = platform.startEventLoop("transfer", 0);
        PeerFileSources fileSources = new PeerFileSources(
                replicaId, id -> new RemoteFileSource(dialer, transferLoop, id, this::getClusterId));
        sequencer = new Sequencer(new SequencerEnvironment(
                replicaId,
                config,
                settings,
                platform,
                loop,
                dialer,
                log,
                resumeMemory,
                host -> new StateStore(storeEnvironment, log, fileSources.getSources(), host),
                fileSources,
                acceptor::hasVoterCredential,
                listener));

        startSessionLoops(platform, settings.threads());
        sequencer.start();
        acceptor.listen(config.getAddress(replicaId));
    }

    public CompletableFuture<ReplicaStatus> getStatus() {
        return sendControlRequest(new Request.GetStatus()).thenApply(ReplicaStatus.class::cast);
    }

    /** Completes with whether this replica leads and has started to transfer its leadership. */
    public CompletableFuture<Boolean> transferLeadership() {
        return sendControlRequest(new Request.TransferLeadership(0)).thenApply(Response.Done.class::isInstance);
    }

    /** Thread-safe. */
    public ReplicaActivity getActivity() {
        return sequencer.getActivity();
    }

    /** Thread-safe. */
    public ClockStatus getClockStatus() {
        return sequencer.getClockStatus();
    }

    /** Thread-safe. */
    public StorageStatus getStorageStatus() {
        return sequencer.getStore().getStorageStatus();
    }

    /** Returns the replica that feeds this learner; 0 without one, and on a voter. Thread-safe. */
    public int getSourceId() {
        return sequencer.getSourceId();
    }

    public Acceptor getAcceptor() {
        return acceptor;
    }

    /** Makes the cluster refuse fills while this replica is near its heap limit. */
    public void setMemoryLow(boolean isLow) {
        sequencer.setMemoryLow(isLow);
    }

    /** Thread-safe. */
    public void setHeapBudget(HeapBudget budget) {
        sequencer.setHeapBudget(budget);
    }

    /** Returns the size of the rows of a cut. Thread-safe. */
    public long getNextCutBytes() {
        return sequencer.getNextCutBytes();
    }

    /** Makes a rebuild of an old cut fail unless {@code hasFreeBytes} accepts the heap that it needs. */
    public void setHeapCheck(LongPredicate hasFreeBytes) {
        sequencer.getStore().setHeapCheck(hasFreeBytes);
    }

    /** Allocates {@code byteCount} bytes for the first cut. */
    public void reserveCutMemory(long byteCount) {
        sequencer.getCutService().reserveMemory(byteCount);
    }

    /** Returns the loop and the handler for a connection that is already authenticated. */
    public synchronized Acceptor.Route routeConnection(Purpose purpose, Principal principal) {
        if (purpose == Purpose.CONSENSUS
                && principal.getReplicaId() != replicaId
                && principal.getReplicaId() < Membership.ID_COUNT) {
            return new Acceptor.Route(
                    sequencer.getLoop(),
                    (connection, protocolVersion) -> sequencer.acceptPeer(principal.getReplicaId(), connection));
        }
        boolean isSession = purpose == Purpose.SESSION;
        Queue<SessionLoop> loops = isSession ? sessionLoops : bulkLoops;
        SessionLoop next = loops.remove();
        loops.add(next);
        return new Acceptor.Route(
                next.getEventLoop(),
                (connection, protocolVersion) -> next.openSession(connection, principal, protocolVersion, isSession));
    }

    private @Nullable UUID getClusterId() {
        return getMembership().getClusterId();
    }

    private ClusterMembership getMembership() {
        return sequencer.getMembership();
    }

    private CompletableFuture<Response> sendControlRequest(Request request) {
        CompletableFuture<Response> result = new CompletableFuture<>();
        sequencer
                .getLoop()
                .execute(() ->
                        sequencer.answerControlRequest(request, (response, onCopied) -> result.complete(response)));
        return result;
    }

    private void startSessionLoops(Platform platform, ThreadSettings threads) {
        for (int index = 0; index < threads.sessionLoopCount(); index++) {
            EventLoop loop = platform.startEventLoop("session-" + index, threads.sessionSpinNs());
            sessionLoops.add(new SessionLoop(loop, platform.getClock(), sequencer, acceptor::listGatewaySources));
        }
        if (sessionLoops.isEmpty()) {
            sessionLoops.add(
                    new SessionLoop(sequencer.getLoop(), platform.getClock(), sequencer, acceptor::listGatewaySources));
        }
        for (int index = 0; index < threads.bulkLoopCount(); index++) {
            bulkLoops.add(new SessionLoop(
                    platform.startBulkEventLoop("bulk-" + index),
                    platform.getClock(),
                    sequencer,
                    acceptor::listGatewaySources));
        }
    }
}
