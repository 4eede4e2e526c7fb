package io.ruthven.server.sequencer.peer;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.transport.DialHandler;
import io.ruthven.client.transport.Dialer;
import io.ruthven.consensus.RaftHost;
import io.ruthven.consensus.RaftNode;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.handshake.HandshakeMessage.Refusal;
import io.ruthven.protocol.handshake.HandshakeMessage.Welcome;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.wire.ClusterHealth.Condition;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.runtime.EventLoop;
import io.ruthven.server.sequencer.context.SequencerEnvironment;
import io.ruthven.server.sequencer.health.ClusterClock;
import io.ruthven.server.sequencer.health.LinkStatus;
import io.ruthven.server.sequencer.health.PeerStatus;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one consensus connection to a peer. The replica with the lower ID dials it, and after a delay also the other, which
 * may be a voter that the first does not know of. Beside Raft messages it carries a periodic {@link PeerStatus}, whose absence exposes a half-open connection.
 */
public final class PeerLink implements DialHandler {
    private static final Logger LOG = LoggerFactory.getLogger(PeerLink.class);
    private static final int RAFT_FRAME = 1;
    private static final int PEER_STATUS_FRAME = 2;
    private static final long TICK_INTERVAL_NS = 100_000_000;

    /** Silence is counted in ticks of this process, so that its own pause does not count against the peer. */
    private static final int MAX_SILENT_TICKS = 30;

    /** A peer that is silent for longer counts as unreachable, although its connection stays open. */
    private static final int MAX_STATUS_AGE_TICKS = 5;

    /** A leader whose statuses arrive at under half their rate, until this many are late, counts as silent. */
    private static final int MAX_LATE_STATUS_COUNT = 10;

    private static final long MAX_ROUND_TRIP_MS = 150;

    /** Outlasts most stalls that an extended election timeout is meant for. */
    private static final int MIN_SATURATED_TICKS = 7;

    /** A leader admits nothing while the target of a transfer catches up. */
    private static final long MAX_SUCCESSOR_LAG_MS = 500;

    /** Far above Raft's window. Beyond it frames are dropped, which Raft tolerates. */
    private static final int MAX_UNSENT_BYTES = 32 << 20;

    /** A second process with the peer's ID dials every tick, so it has stopped after this many without an attempt. */
    private static final int DUPLICATE_TIMEOUT_TICKS = 20;

    /** Gives the replica with the lower ID time to dial first. */
    private static final int REVERSE_DIAL_DELAY_TICKS = 2;

    private final int ownId;
    private final int peerId;
    private final Clock clock;
    private final DialProbe probe;
    private final RaftNode raft;
    private final EventLoop loop;
    private final Dialer dialer;
    private final ClusterConfig config;
    private final Supplier<PeerStatus> ownStatus;
    private final ClusterClock clusterClock;
    private final DistanceEstimator distance = new DistanceEstimator();
    private final ByteWriter frame = new ByteWriter();
    private final ByteReader reader = new ByteReader(new byte[0]);
    private Dialer.@Nullable Attempt dialAttempt;
    private @Nullable Connection connection;

    /** The latest on the current connection. */
    private @Nullable PeerStatus peerStatus;

    private @Nullable UUID lastIncarnation;
    private @Nullable UUID supersededIncarnation;
    private int duplicateTicksLeft;
    private long statusArrivalNs;

    /** When this voter sent the latest status that the peer is known to have received, plus its wait there. */
    private long echoNs;

    /** The shortest round trip of this connection, which is due to distance; {@link Long#MAX_VALUE} before the first. */
    private long minRoundTripMs;

    private boolean isRequired = true;
    private boolean mayDialLowerId;
    private boolean isStopped;
    private boolean hasDialed;
    private int closedTickCount;
    private int silentTickCount;
    private int lateStatusCount;
    private int delayedTickCount;
    private String lastCloseReason = "";

    PeerLink(
            SequencerEnvironment environment,
            int peerId,
            RaftNode raft,
            DialProbe probe,
            Supplier<PeerStatus> ownStatus,
            ClusterClock clusterClock) {
        this.peerId = peerId;
        this.raft = raft;
        this.probe = probe;
        ownId = environment.replicaId();
        clock = environment.platform().getClock();
        loop = environment.loop();
        dialer = environment.dialer();
        config = environment.config();
        this.ownStatus = ownStatus;
        this.clusterClock = clusterClock;
    }

    int getPeerId() {
        return peerId;
    }

    Optional<PeerStatus> findRecentStatus() {
        return silentTickCount > MAX_STATUS_AGE_TICKS ? Optional.empty() : Optional.ofNullable(peerStatus);
    }

    /** Returns null without a connection. Up to one interval of waiting at each end is no delay of the link. */
    @Nullable
    LinkStatus measureLink() {
        if (peerStatus == null) {
            return null;
        }
        long nowNs = clock.getMonotonicNs();
        return new LinkStatus(
                peerId,
                Math.max(0, computeRoundTripMs(nowNs) - getDistanceCorrectionMs()),
                probe.isFailing(),
                peerStatus.monotonicNs() + computeWaitNs(nowNs));
    }

    OptionalLong findDistanceMs() {
        return distance.findDistanceMs();
    }

    long getDistanceCorrectionMs() {
        return LinkStatus.computeDistanceCorrectionMs(minRoundTripMs);
    }

    private long computeRoundTripMs(long nowNs) {
        return Math.max(0, nowNs - computeWaitNs(nowNs) - echoNs) / 1_000_000;
    }

    private long computeWaitNs(long nowNs) {
        return Math.max(0, Math.min(nowNs - statusArrivalNs, TICK_INTERVAL_NS));
    }

    boolean isDelayed() {
        return isConnected() && computeRoundTripMs(clock.getMonotonicNs()) > MAX_ROUND_TRIP_MS;
    }

    /** Returns the highest state machine version that the connected incarnation accepts, or 1 if none is connected. */
    int getSupportedVersion() {
        return peerStatus == null ? 1 : peerStatus.supportedVersion();
    }

    boolean isConnected() {
        return peerStatus != null;
    }

    /** Says that two processes use the peer's ID, or returns an empty string. */
    String describeDuplicate() {
        return duplicateTicksLeft == 0
                ? ""
                : "two live processes have the replica ID " + peerId
                        + "; stop the one that is not at its configured address";
    }

    void start() {
        probe.start();
        maintainConnection();
    }

    /** Requires that the link is not open. */
    void stop() {
        isStopped = true;
        probe.stop();
    }

    /** A link that is not required lasts as long as its connection. */
    void setDialPolicy(boolean isLinkRequired, boolean mayDialLower) {
        isRequired = isLinkRequired;
        mayDialLowerId = mayDialLower;
    }

    /** Dials, or sends a peer status, now and after every interval. */
    private void maintainConnection() {
        if (isStopped) {
            return;
        }
        duplicateTicksLeft = Math.max(0, duplicateTicksLeft - 1);
        if (isOpen() && ++silentTickCount > MAX_SILENT_TICKS) {
            onClosed("no frame for " + MAX_SILENT_TICKS * TICK_INTERVAL_NS / 1_000_000 + " ms");
        }
        // A saturated link delivers old entries for many seconds, and a transfer of leadership waits behind them.
        lateStatusCount = isConnected() ? Math.min(lateStatusCount + 1, MAX_LATE_STATUS_COUNT + 3) : 0;
        if (lateStatusCount > MAX_LATE_STATUS_COUNT) {
            raft.setPeerUnanswered(peerId, true);
        }
        delayedTickCount = isDelayed() ? Math.min(delayedTickCount + 1, MIN_SATURATED_TICKS) : 0;
        if (delayedTickCount == MIN_SATURATED_TICKS) {
            raft.onPeerSaturated(peerId);
        }

        closedTickCount = isOpen() ? 0 : Math.min(closedTickCount, REVERSE_DIAL_DELAY_TICKS) + 1;
        boolean isOwnTurn = ownId < peerId || (mayDialLowerId && closedTickCount > REVERSE_DIAL_DELAY_TICKS);
        if (!isOpen() && isRequired && isOwnTurn && config.hasAddress(peerId)) {
            dialAttempt = dialer.connect(loop, peerId, Purpose.CONSENSUS, raft.getFinalClusterId(), this);
        }
        sendPeerStatus();
        loop.schedule(TICK_INTERVAL_NS, this::maintainConnection);
    }

    public ConnectionHandler acceptConnection(Connection accepted) {
        if (duplicateTicksLeft > 0 && isConnected()) {
            // Otherwise the two processes would keep replacing each other.
            duplicateTicksLeft = DUPLICATE_TIMEOUT_TICKS;
            accepted.close();
            return this;
        }
        if (ownId < peerId && connection != null && hasDialed) {
            // Both have dialed, and the peer takes this replica's connection. If that is dead, it closes within
            // seconds.
            accepted.close();
            return this;
        }
        onClosed("the peer opened a new connection");
        hasDialed = false;
        startConnection(accepted);
        return this;
    }

    public void sendRaftFrame(byte[] buffer, int offset, int length) {
        int typeOffset = offset - RaftHost.HEADER_BYTES;
        buffer[typeOffset] = RAFT_FRAME;
        sendFrame(buffer, typeOffset, RaftHost.HEADER_BYTES + length);
    }

    void flush() {
        if (connection != null && connection.getUnsentBytes() > 0) {
            connection.flush();
        }
    }

    @Override
    public void onAuthenticated(Connection dialed, Welcome welcome) {
        hasDialed = true;
        startConnection(dialed);
    }

    @Override
    public void onRefused(Refusal refusal) {
        onClosed(refusal.message());
        if (refusal.cause() == Refusal.Cause.WRONG_CLUSTER) {
            raft.onClusterMismatch(peerId);
        }
    }

    @Override
    public void onFrame(byte[] buffer, int offset, int length) {
        silentTickCount = 0;
        try {
            int type = reader.wrap(buffer, offset, length).readUnsignedByte();
            if (type == RAFT_FRAME && isConnected()) {
                raft.onMessage(peerId, buffer, reader.getOffset(), reader.getRemaining());
            } else if (type == PEER_STATUS_FRAME) {
                onPeerStatus(PeerStatus.decode(reader));
            } else {
                throw new MalformedDataException("unexpected frame type " + type);
            }
        } catch (MalformedDataException e) {
            onClosed("malformed frame: " + e.getMessage());
        }
    }

    @Override
    public void onClosed(String reason) {
        if (!isOpen()) {
            return;
        }
        if (!reason.equals(lastCloseReason)) {
            LOG.warn("No connection to replica {}: {}", peerId, reason);
            lastCloseReason = reason;
        }
        if (dialAttempt != null) {
            dialAttempt.close();
        }
        if (connection != null) {
            connection.close();
        }
        dialAttempt = null;
        connection = null;
        silentTickCount = 0;
        if (peerStatus != null) {
            peerStatus = null;
            probe.setPeerConnected(false);
            raft.onPeerDisconnected(peerId);
        }
    }

    boolean isOpen() {
        return dialAttempt != null || connection != null;
    }

    private void startConnection(Connection authenticated) {
        dialAttempt = null;
        connection = authenticated;
        echoNs = clock.getMonotonicNs();
        minRoundTripMs = Long.MAX_VALUE;
        authenticated.enableBackgroundWrites();
        sendPeerStatus();
    }

    private void onPeerStatus(PeerStatus status) {
        boolean isFirst = peerStatus == null;
        peerStatus = status;
        statusArrivalNs = clock.getMonotonicNs();
        // An earlier release sends no echo, so only its silence is measured.
        echoNs = status.links() == null
                ? statusArrivalNs
                : status.findLink(ownId).map(LinkStatus::echoNs).orElse(echoNs);
        if (status.findLink(ownId).isPresent()) {
            minRoundTripMs = Math.min(minRoundTripMs, computeRoundTripMs(statusArrivalNs));
            distance.addSample(computeRoundTripMs(statusArrivalNs));
        }
        if (isFirst) {
            probe.setPeerConnected(true);
            lastCloseReason = "";
            LOG.info("Connected to replica {}, incarnation {}", peerId, status.incarnation());
            detectDuplicate(status.incarnation());
            raft.onPeerConnected(peerId, status.incarnation());
        }
        raft.setPeerServing(peerId, status.isServing() && status.health().lagMs() <= MAX_SUCCESSOR_LAG_MS);
        raft.setSlow(peerId, status.health().slowness() != Condition.HEALTHY || probe.isFailing());
        lateStatusCount = isFirst ? 0 : Math.max(0, lateStatusCount - 2);
        raft.setPeerUnanswered(peerId, status.health().isUnansweredLeader() || lateStatusCount > MAX_LATE_STATUS_COUNT);
        raft.setPeerSilenceLimit(peerId, status.silenceLimitNs());
        clusterClock.addSample(peerId, status.epochMicros());
        if (isFirst) {
            // The peer counts the link as established once a status lists it.
            sendPeerStatus();
        }
    }

    /** An incarnation that returns after a newer one has connected was alive beside it. */
    private void detectDuplicate(UUID incarnation) {
        if (incarnation.equals(supersededIncarnation)) {
            duplicateTicksLeft = DUPLICATE_TIMEOUT_TICKS;
            LOG.error("Keeping incarnation {}, because {}", incarnation, describeDuplicate());
        }
        if (!incarnation.equals(lastIncarnation)) {
            supersededIncarnation = lastIncarnation;
            lastIncarnation = incarnation;
        }
    }

    void sendPeerStatus() {
        frame.clear();
        ownStatus.get().encode(frame.writeByte(PEER_STATUS_FRAME));
        sendFrame(frame.getArray(), 0, frame.getLength());
    }

    private void sendFrame(byte[] buffer, int offset, int length) {
        if (connection != null && connection.getUnsentBytes() < MAX_UNSENT_BYTES) {
            connection.send(buffer, offset, length);
        }
    }
}
