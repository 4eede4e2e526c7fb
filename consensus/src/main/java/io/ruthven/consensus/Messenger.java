package io.ruthven.consensus;

import static io.ruthven.consensus.RaftHost.HEADER_BYTES;

import io.ruthven.consensus.Message.AppendRequest;
import io.ruthven.consensus.Message.VoteRequest;
import io.ruthven.consensus.Message.VoteResponse;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tags outgoing messages and holds them until the hard state is durable. Discards incoming messages of other clusters
 * and of, or for, other incarnations.
 */
final class Messenger {
    /** Bounds the queue while a hard state write is blocked. Every sender retries, so further messages are dropped. */
    private static final int MAX_HELD_MESSAGES = 256;

    private static final class Peer {
        @Nullable
        UUID incarnation;

        boolean connected;
        /** The cluster that the last message on this connection named. */
        @Nullable
        UUID clusterId;
        /** What the peer's last message showed about it, for operators. */
        String condition = "silent";

        String disconnectionCause = "down";
    }

    private record HeldMessage(int peerId, Envelope envelope) {}

    private final Voters voters;
    private final UUID incarnation;
    private final PersistentState persistent;
    private final RaftHost host;
    private final BooleanSupplier hasLoadedCheckpoint;
    private final Peer[] peers = new Peer[Membership.ID_COUNT];
    private final Queue<HeldMessage> heldMessages = new ArrayDeque<>();
    private final Queue<Envelope> localMessages = new ArrayDeque<>();
    private final ByteWriter writer = new ByteWriter();

    Messenger(
            Voters voters,
            UUID incarnation,
            PersistentState persistent,
            RaftHost host,
            BooleanSupplier hasLoadedCheckpoint) {
        this.voters = voters;
        this.hasLoadedCheckpoint = hasLoadedCheckpoint;
        this.incarnation = incarnation;
        this.persistent = persistent;
        this.host = host;
        Arrays.setAll(peers, peerId -> new Peer());
        peers[voters.getOwnId()].incarnation = incarnation;
    }

    /** Returns whether {@code peerIncarnation} differs from the one of the previous handshake. */
    boolean onConnected(int peerId, UUID peerIncarnation) {
        Peer peer = peers[peerId];
        boolean restarted = !peerIncarnation.equals(peer.incarnation);
        peer.incarnation = peerIncarnation;
        peer.connected = true;
        peer.clusterId = null;
        peer.condition = "silent";
        return restarted;
    }

    void onDisconnected(int peerId) {
        peers[peerId].connected = false;
        peers[peerId].disconnectionCause = "down";
    }

    void onClusterMismatch(int peerId) {
        peers[peerId].disconnectionCause = "a member of another cluster, according to its last handshake";
    }

    boolean isConnected(int peerId) {
        return peers[peerId].connected;
    }

    /** Returns the incarnation of the latest handshake, or null. */
    @Nullable
    UUID getIncarnation(int peerId) {
        return peers[peerId].incarnation;
    }

    boolean hasHeardOfCluster() {
        return Arrays.stream(peers).anyMatch(peer -> peer.clusterId != null);
    }

    boolean isConnectedToAllPeers() {
        for (int peerId : voters.getIds()) {
            if (peerId != voters.getOwnId() && !peers[peerId].connected) {
                return false;
            }
        }
        return true;
    }

    void send(int peerId, VoterState ownState, @Nullable UUID resumedJoinId, Message message) {
        UUID clusterId = persistent.getClusterId();
        UUID recipient = peers[peerId].incarnation;
        if (clusterId == null || recipient == null) {
            return;
        }
        Envelope envelope = new Envelope(
                clusterId,
                voters.getListHash(),
                incarnation,
                recipient,
                ownState,
                resumedJoinId,
                persistent.getTerm(),
                message);
        if (heldMessages.isEmpty() && persistent.isDurable()) {
            transmitEnvelope(peerId, envelope);
        } else if (heldMessages.size() < MAX_HELD_MESSAGES) {
            heldMessages.add(new HeldMessage(peerId, envelope));
        }
    }

    void releaseHeldMessages() {
        while (!heldMessages.isEmpty() && persistent.isDurable()) {
            HeldMessage held = heldMessages.remove();
            transmitEnvelope(held.peerId(), held.envelope());
        }
    }

    /** Delivers the messages that this voter sent to itself. */
    void deliverLocalMessages(Consumer<Envelope> receiver) {
        while (!localMessages.isEmpty()) {
            receiver.accept(localMessages.remove());
        }
    }

    /** Decodes a frame from {@code peerId}. Returns null if it must be discarded. */
    @Nullable
    Envelope receiveFrame(int peerId, ByteReader frame) {
        Envelope envelope = EnvelopeCodec.decode(frame);
        Peer peer = peers[peerId];
        if (!envelope.senderIncarnation().equals(peer.incarnation)
                || !envelope.recipientIncarnation().equals(incarnation)) {
            return null;
        }
        if (!voters.acceptsListHash(envelope.voterSetHash())) {
            peer.condition = "configured with other voters";
            return null;
        }
        peer.clusterId = envelope.clusterId();
        boolean isOtherCluster = !envelope.clusterId().equals(persistent.getClusterId());
        if (isOtherCluster && !tryAdoptClusterId(peerId, envelope)) {
            peer.condition = persistent.getClusterId() == null
                    ? envelope.senderState() + " in cluster " + envelope.clusterId()
                    : "a member of another cluster, " + envelope.clusterId();
            return null;
        }
        if (envelope.message() instanceof AppendRequest || envelope.message() instanceof VoteRequest) {
            voters.verifyBootstrapList(envelope.voterSetHash(), isOtherCluster, hasLoadedCheckpoint.getAsBoolean());
        }
        peer.condition = envelope.senderState().name();
        return envelope;
    }

    String describePeers() {
        StringJoiner description = new StringJoiner(", ");
        for (int peerId : voters.listPresumedIds()) {
            if (peerId != voters.getOwnId()) {
                Peer peer = peers[peerId];
                description.add(
                        "replica " + peerId + " is " + (peer.connected ? peer.condition : peer.disconnectionCause));
            }
        }
        return description.toString();
    }

    /**
     * An empty disk takes its peers' cluster ID and stays damaged. So does one that was bootstrapped by mistake: it is
     * still in term 0, while its peers have held an election. A single peer may have the disk of another cluster, so the ID must come from a leader or from a candidate that has won its pre-vote. */
    private boolean tryAdoptClusterId(int peerId, Envelope envelope) {
        if (persistent.getClusterId() != null && (persistent.getTerm() > 0 || envelope.term() == 0)) {
            return false;
        }
        if (envelope.message() instanceof VoteRequest request && request.preVote()) {
            // The grant of a DAMAGED voter counts only in the quorum of all voters, which a foreign one never has.
            transmitEnvelope(
                    peerId,
                    new Envelope(
                            envelope.clusterId(),
                            voters.getListHash(),
                            incarnation,
                            envelope.senderIncarnation(),
                            VoterState.DAMAGED,
                            null,
                            envelope.term(),
                            new VoteResponse(true, true)));
            return false;
        }
        boolean adopt = envelope.message() instanceof AppendRequest || envelope.message() instanceof VoteRequest;
        if (adopt) {
            persistent.setClusterId(envelope.clusterId());
            persistent.setDamaged(true);
            host.onStatusChanged("learned cluster ID " + envelope.clusterId() + " from a peer");
        }
        return adopt;
    }

    private void transmitEnvelope(int peerId, Envelope envelope) {
        if (peerId == voters.getOwnId()) {
            localMessages.add(envelope);
        } else {
            writer.setLength(HEADER_BYTES);
            EnvelopeCodec.encode(envelope, writer);
            host.send(peerId, writer.getArray(), HEADER_BYTES, writer.getLength() - HEADER_BYTES);
        }
    }
}
