package io.ruthven.server.sequencer;

import io.ruthven.consensus.RaftStatus;
import io.ruthven.protocol.wire.ClusterDirectory;
import io.ruthven.protocol.wire.ClusterHealth;
import io.ruthven.protocol.wire.ClusterHealth.Condition;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.runtime.Clock;
import io.ruthven.server.learner.LearnerNode;
import io.ruthven.server.sequencer.admission.InternalCommandProposer;
import io.ruthven.server.sequencer.context.SequencerEnvironment;
import io.ruthven.server.sequencer.health.LinkStatus;
import io.ruthven.server.sequencer.health.ResourcePressure;
import io.ruthven.server.sequencer.peer.PeerLink;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A learner has no peers. It reports its source's assessment of the cluster, with an entry for itself. */
final class LearnerRole implements ReplicaRole {
    private static final long HEALTH_INTERVAL_NS = 500_000_000;

    private static final ClusterHealth WITHOUT_SOURCE = new ClusterHealth(
            ClusterHealth.Availability.NO_LEADER,
            "Check the voters, and this learner's credential and network.",
            List.of());

    private final int replicaId;
    private final Clock clock;
    private final LearnerNode learner;
    private final Supplier<ResourcePressure> pressure;
    private long nextHealthNs;

    LearnerRole(SequencerEnvironment environment, LearnerNode learner, Supplier<ResourcePressure> pressure) {
        this.learner = learner;
        this.pressure = pressure;
        replicaId = environment.replicaId();
        clock = environment.platform().getClock();
        nextHealthNs = clock.getMonotonicNs();
    }

    @Override
    public PeerLink getLink(int peerId) {
        throw new IllegalStateException("learner " + replicaId + " has no consensus link to replica " + peerId);
    }

    @Override
    public void tick(
            long nowNs,
            boolean isVersion2Active,
            boolean isAdmissionStalled,
            InternalCommandProposer internalCommands) {
        if (nowNs - nextHealthNs >= 0) {
            nextHealthNs = nowNs + HEALTH_INTERVAL_NS;
            learner.requestSourceHealth();
        }
    }

    @Override
    public void requestCheckpoint() {
        learner.requestCheckpoint();
    }

    @Override
    public long advanceTime() {
        return clock.getEpochMicros();
    }

    /** No result depends on a learner's clock. */
    @Override
    public long getSkewMicros() {
        return 0;
    }

    @Override
    public boolean isConnectedToAllPeers() {
        return learner.getSourceId() != 0;
    }

    @Override
    public boolean isSlow() {
        return learner.isLagging();
    }

    @Override
    public boolean isLastChoiceForDownloads() {
        return isSlow();
    }

    @Override
    public List<Integer> listPathIds() {
        return Stream.concat(learner.getSourcePathIds().stream(), Stream.of(replicaId))
                .toList();
    }

    @Override
    public @Nullable ClusterDirectory findSourceDirectory() {
        return learner.getSourceDirectory();
    }

    @Override
    public ReplicaStatus.Role describeRole(RaftStatus status) {
        return status.serving() ? ReplicaStatus.Role.LEARNER : ReplicaStatus.Role.RECOVERING;
    }

    @Override
    public Stream<String> listDetails() {
        return learner.getSourceId() == 0 ? Stream.empty() : Stream.of("fed by replica " + learner.getSourceId());
    }

    @Override
    public ClusterHealth assessHealth() {
        ClusterHealth source = Objects.requireNonNullElse(learner.getSourceHealth(), WITHOUT_SOURCE);
        ClusterHealth.Voter own = new ClusterHealth.Voter(
                replicaId,
                getCondition(),
                learner.measureLagMs() + LinkStatus.computeLagMs(learner.measureRoundTripMs()),
                true,
                source.acceptsFills());
        return new ClusterHealth(source.availability(), source.action(), List.of(own));
    }

    @Override
    public Response answerOperatorRequest(Request request) {
        return new Response.Failure(
                ErrorCode.FAILED_PRECONDITION, "replica " + replicaId + " is a learner; send this request to a voter");
    }

    private Condition getCondition() {
        return switch (pressure.get()) {
            case DISK -> Condition.DISK_FULL;
            case MEMORY -> Condition.MEMORY_FULL;
            case NONE ->
                !learner.isServing()
                        ? Condition.CATCHING_UP
                        : isSlow() || learner.getSourceId() == 0 ? Condition.LAGGING : Condition.HEALTHY;
        };
    }
}
