package io.ruthven.server.sequencer;

import io.ruthven.consensus.RaftStatus;
import io.ruthven.protocol.wire.ClusterDirectory;
import io.ruthven.protocol.wire.ClusterHealth;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.server.sequencer.admission.InternalCommandProposer;
import io.ruthven.server.sequencer.peer.PeerLink;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What differs between the sequencer of a voter and that of a learner. */
sealed interface ReplicaRole permits VoterRole, LearnerRole {
    default void start() {}

    PeerLink getLink(int peerId);

    /** Sends what one poll of the sequencer has produced for other voters. */
    default void flush() {}

    default void onServingChanged() {}

    /** Called once per tick interval. */
    void tick(
            long nowNs, boolean isVersion2Active, boolean isAdmissionStalled, InternalCommandProposer internalCommands);

    /** Returns the log time for a new entry. */
    long advanceTime();

    long getSkewMicros();

    boolean isConnectedToAllPeers();

    boolean isSlow();

    boolean isLastChoiceForDownloads();

    /** Returns why commands that add data must be refused, or null. */
    default Response.@Nullable Failure findRefusal() {
        return null;
    }

    /** Returns the replicas through which entries arrive, from a voter to this replica. */
    List<Integer> listPathIds();

    /** Returns the directory that a learner's source has sent, or null. */
    default @Nullable ClusterDirectory findSourceDirectory() {
        return null;
    }

    ReplicaStatus.Role describeRole(RaftStatus status);

    /** Returns sentences for the status. */
    Stream<String> listDetails();

    ClusterHealth assessHealth();

    /** Answers an operator's request to Raft. */
    Response answerOperatorRequest(Request request);

    /** Asks the leader to log a checkpoint. The request may be lost. */
    void requestCheckpoint();
}
