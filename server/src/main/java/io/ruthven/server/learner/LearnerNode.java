package io.ruthven.server.learner;

import io.ruthven.client.transport.RequestConnection;
import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.consensus.HardState;
import io.ruthven.consensus.LearnerProgress;
import io.ruthven.consensus.LogEntry;
import io.ruthven.consensus.Membership;
import io.ruthven.consensus.RaftHost;
import io.ruthven.consensus.RaftLog;
import io.ruthven.consensus.RaftNode;
import io.ruthven.consensus.RaftRole;
import io.ruthven.consensus.RaftStatus;
import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.consensus.VoterState;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.wire.ClusterDirectory;
import io.ruthven.protocol.wire.ClusterHealth;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.runtime.Clock;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a learner. It serves once it has applied a read index that it obtained after its start, so an old
 * or empty disk catches up before it answers. The voters keep no state for it beyond its connections.
 */
public final class LearnerNode implements ReplicatedLog {
    private static final long LAG_SAMPLE_INTERVAL_NS = 200_000_000;

    private static final long MAX_CURRENT_LAG_MS = 500;
    private static final long CHECKPOINT_REQUEST_TIMEOUT_NS = 5_000_000_000L;

    private record LagSample(long readIndex, long receivedNs) {}

    private final LearnerEnvironment environment;
    private final RaftLog log;
    private final RaftHost host;
    private final Clock clock;
    private final UUID incarnation;
    private final LogCopy copy;
    private final SourceSelector selector;
    private final ReadIndexQueue reads;
    private final ArrayDeque<LagSample> unappliedSamples = new ArrayDeque<>();
    private HardState hardState;
    private Membership membership;
    private boolean isCatchingUpFromEmptyDisk;
    private @Nullable LogSubscription subscription;
    private long readIndex;
    private boolean isServing;
    private boolean isClearingDamagedFlag;
    private volatile int sourceId;

    /** Throws {@link IllegalArgumentException} if the data directory belongs to another replica. */
    public LearnerNode(LearnerEnvironment environment, RaftHost host) {
        this.environment = environment;
        this.host = host;
        log = environment.log();
        clock = environment.platform().getClock();
        RandomGenerator random = environment.platform().getRandom();
        incarnation = new UUID(random.nextLong(), random.nextLong());
        hardState = Objects.requireNonNullElse(
                log.getHardState(),
                new HardState(environment.replicaId(), environment.getVoterIds(), null, 0, null, false));
        // The number of reports that confirm a checksum depends on whether there is one voter.
        if (hardState.nodeId() != environment.replicaId()
                || (hardState.voterIds().size() == 1)
                        != (environment.getVoterIds().size() == 1)) {
            throw new IllegalArgumentException("the data directory belongs to replica " + hardState.nodeId()
                    + " of voters " + hardState.voterIds() + ", not to learner " + environment.replicaId()
                    + " of voters " + environment.getVoterIds());
        }
        isCatchingUpFromEmptyDisk = log.getHardState() == null;
        log.saveHardState(hardState);
        membership = hardState.findMembership(log);
        copy = new LogCopy(log, host);
        selector = new SourceSelector(environment, this::getClusterId);
        reads = new ReadIndexQueue(this::onReadIndex, clock.getMonotonicNs());
    }

    @Override
    public void tick(long nowNs) {
        if (!copy.isLoaded() && !copy.isLoading()) {
            copy.requestCheckpoint(0);
        }
        if (isClearingDamagedFlag && log.isHardStateDurable()) {
            isClearingDamagedFlag = false;
            host.onStatusChanged("cleared the damaged flag");
        }
        recordMembership(copy.getApplied());
        SourceSession source = selector.selectSource(nowNs);
        if (source != getSource()) {
            changeSource(source);
        }
        if (subscription != null) {
            subscription.tick(nowNs, readIndex);
        }
        reads.sendIfDue(source, nowNs);
        while (copy.isLoaded()
                && !unappliedSamples.isEmpty()
                && unappliedSamples.element().readIndex <= getAppliedIndex()) {
            unappliedSamples.remove();
            if (!isServing && !isLagging()) {
                isServing = true;
                isCatchingUpFromEmptyDisk = false;
                log.clearDroppedBatch();
                if (hardState.damaged()) {
                    // Until now the flag was the only evidence of the loss, which an offline backup needs.
                    hardState = hardState.withDamaged(false);
                    log.saveHardState(hardState);
                    isClearingDamagedFlag = true;
                }
                host.onStatusChanged("LEARNER: caught up at index " + getAppliedIndex());
            }
        }
    }

    /** Closes every connection, so that a {@link RaftNode} can take over the log. */
    public LearnerProgress stopFollowing() {
        if (subscription != null) {
            subscription.close();
        }
        selector.close();
        sourceId = 0;
        recordMembership(copy.getApplied());
        // No voter has verified the configured list. An emptied disk may be that of a voter that is configured as a
        // learner.
        hardState = hardState.withVoterIds(List.of()).withDamaged(hardState.damaged() || isCatchingUpFromEmptyDisk);
        log.saveHardState(hardState);
        return new LearnerProgress(
                copy.getApplied(), copy.getCommitIndex(), copy.isLoaded(), copy.isLoading(), isServing());
    }

    /** Returns the callbacks of the read index requests that {@link #stopFollowing} has left unanswered. */
    public List<LongConsumer> listPendingReads() {
        return reads.listUnsentCallbacks();
    }

    public @Nullable ClusterDirectory getSourceDirectory() {
        return subscription == null ? null : subscription.getSource().getDirectory();
    }

    /** Asks the source for its assessment, which {@link #getSourceHealth} then returns. */
    public void requestSourceHealth() {
        if (subscription != null) {
            subscription.getSource().requestHealth();
        }
    }

    public @Nullable ClusterHealth getSourceHealth() {
        return subscription == null ? null : subscription.getSource().getHealth();
    }

    /** Returns the replicas through which entries arrive, from a voter to the source; none without a source. */
    public List<Integer> getSourcePathIds() {
        return subscription == null ? List.of() : subscription.getSource().getPathIds();
    }

    /** Returns 0 without a source. Thread-safe. */
    public int getSourceId() {
        return sourceId;
    }

    /** Returns how long a read index takes through the source, or 0 without one. */
    public long measureRoundTripMs() {
        return subscription == null ? 0 : subscription.getSource().measureRoundTripNs() / 1_000_000;
    }

    public boolean isLagging() {
        return measureLagMs() > MAX_CURRENT_LAG_MS;
    }

    /** Returns for how long this learner has known of a committed entry that it has not applied. */
    public long measureLagMs() {
        return unappliedSamples.isEmpty()
                ? 0
                : (clock.getMonotonicNs() - unappliedSamples.element().receivedNs) / 1_000_000;
    }

    @Override
    public @Nullable LogEntry pollCommittedEntry(Predicate<LogEntry> isReady) {
        return copy.pollEntry(isReady);
    }

    @Override
    public void requestReadIndex(LongConsumer callback) {
        reads.addRead(callback, clock.getMonotonicNs());
    }

    @Override
    public CheckpointMetadata getCheckpointMetadata() {
        return copy.getApplied();
    }

    @Override
    public void reloadCheckpoint() {
        copy.requestCheckpoint(0);
    }

    @Override
    public void onCheckpointInstalled(CheckpointMetadata checkpoint) {
        recordMembership(checkpoint);
        copy.onCheckpointInstalled(checkpoint);
    }

    /** Asks the source, if any, for a checkpoint. Release 0.2.0 closes the connection instead, so it is a new one. */
    public void requestCheckpoint() {
        if (sourceId != 0) {
            RequestConnection connection = new RequestConnection(
                    environment.dialer(), environment.loop(), sourceId, Purpose.SESSION, getClusterId());
            var unused = connection
                    .call(new Request.RequestCheckpoint(), Response.Done.class, CHECKPOINT_REQUEST_TIMEOUT_NS)
                    .whenComplete((done, failure) -> connection.close("the request for a checkpoint has ended"));
        }
    }

    @Override
    public void onCheckpointLoaded(CheckpointMetadata checkpoint) {
        isServing = false;
        recordMembership(checkpoint);
        copy.onCheckpointLoaded(checkpoint);
    }

    @Override
    public boolean isLeader() {
        return false;
    }

    @Override
    public boolean canPropose() {
        return false;
    }

    @Override
    public long propose(byte[] payload) {
        throw new IllegalStateException("learner " + environment.replicaId() + " cannot propose");
    }

    /** Drops {@code payload}, so a learner's checksum confirms nothing and is only compared with the confirmed one. */
    @Override
    public void forwardProposal(byte[] payload) {}

    @Override
    public boolean isServing() {
        return isServing && copy.isLoaded();
    }

    @Override
    public int getLeaderId() {
        int leaderId =
                subscription == null ? 0 : subscription.getSource().getNotice().leaderId();
        return leaderId == 0 ? RaftNode.NO_NODE : leaderId;
    }

    @Override
    public long getTerm() {
        return subscription == null
                ? copy.getApplied().term()
                : subscription.getSource().getNotice().term();
    }

    @Override
    public long getCommitIndex() {
        return copy.getCommitIndex();
    }

    @Override
    public long getAppliedIndex() {
        return copy.getApplied().index();
    }

    @Override
    public @Nullable UUID getClusterId() {
        return hardState.clusterId();
    }

    @Override
    public RaftStatus getStatus() {
        return new RaftStatus(
                environment.replicaId(),
                incarnation,
                getClusterId(),
                RaftRole.FOLLOWER,
                isServing() ? VoterState.ACTIVE : hardState.damaged() ? VoterState.DAMAGED : VoterState.RECOVERING,
                isServing(),
                hardState.damaged() || isClearingDamagedFlag,
                getTerm(),
                getLeaderId(),
                log.getLastIndex(),
                log.getDurableIndex(),
                getCommitIndex(),
                getAppliedIndex(),
                describeWait());
    }

    @Override
    public Membership getMembership() {
        return membership;
    }

    /** Keeps the list in the hard state before the log discards its entry. */
    private void recordMembership(CheckpointMetadata applied) {
        Membership committed = applied.membership();
        HardState updated = committed == null ? hardState : hardState.withMembership(committed);
        if (!updated.equals(hardState)) {
            hardState = updated;
            log.saveHardState(hardState);
            membership = hardState.findMembership(log);
        }
    }

    private String describeWait() {
        if (subscription == null) {
            String failures = selector.describeFailures();
            return "a source that reaches a leader" + (failures.isEmpty() ? "" : " (" + failures + ")");
        }
        if (!copy.isLoaded()) {
            return "a checkpoint";
        }
        return isServing ? "" : "the entries up to index " + readIndex;
    }

    private @Nullable SourceSession getSource() {
        return subscription == null ? null : subscription.getSource();
    }

    private void changeSource(@Nullable SourceSession source) {
        String cause = "";
        if (subscription != null) {
            cause = "; left " + subscription.getSource().getFailureText();
            subscription.close();
        }
        if (source != null && hardState.clusterId() == null) {
            // The cluster ID reaches the disk before any entry.
            hardState = hardState.withClusterId(source.getClusterId());
            log.saveHardState(hardState);
        }
        sourceId = source == null ? 0 : source.getSourceId();
        subscription = source == null ? null : new LogSubscription(environment, source, copy);
        host.onStatusChanged(
                "LEARNER: " + (source == null ? "no source" : "the source is replica " + sourceId) + cause);
    }

    /** If the index is beyond the log, the pages that lead up to it perform the same check of terms. */
    private void onReadIndex(ReadIndex result) {
        if (result.index() <= copy.getLastIndex()) {
            copy.confirmEntry(result.index(), result.term());
        }
        readIndex = Math.max(readIndex, result.index());
        long nowNs = clock.getMonotonicNs();
        if (unappliedSamples.isEmpty() || nowNs - unappliedSamples.getLast().receivedNs >= LAG_SAMPLE_INTERVAL_NS) {
            unappliedSamples.add(new LagSample(readIndex, nowNs));
        }
    }
}
