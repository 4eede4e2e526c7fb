package io.ruthven.server.sequencer;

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
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.runtime.EventLoop;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one consensus connection to a peer, which the replica with the lower ID dials. Beside Raft messages it carries
 * periodic peer statuses, which announce the sender's incarnation, its resource pressure and whether it serves, and expose a
 * half-open connection.
 */
final class PeerLink implements DialHandler {
    private static final Logger LOG = LoggerFactory.getLogger(PeerLink.class);
    private static final int RAFT_FRAME = 1;
    private static final int PEER_STATUS_FRAME = 2;
    private static final long TICK_INTERVAL_NS = 100_000_000;

    /** Silence is counted in ticks of this process, so that its own pause does not count against the peer. */
    private static final int MAX_SILENT_TICKS = 30;

    /** Far above Raft's window. Beyond it frames are dropped, which Raft tolerates. */
    private static final int MAX_UNSENT_BYTES = 32 << 20;

    private final int peerId;
    private final int ownSupportedVersion;
    private final RaftNode raft;
    private final EventLoop loop;
    private final @Nullable Dialer dialer;
    private final Supplier<ResourcePressure> ownPressure;
    private final ByteWriter frame = new ByteWriter();
    private final ByteReader reader = new ByteReader(new byte[0]);

    private Dialer.@Nullable Attempt dialAttempt;
    private @Nullable Connection connection;
    private boolean hasPeerStatus;
    private int silentTickCount;
    private ResourcePressure peerPressure = ResourcePressure.NONE;
    private int supportedVersion;
    private String lastCloseReason = "";

    /** {@code dialer} is null on the side that accepts the connection. */
    PeerLink(
            int peerId,
            int ownSupportedVersion,
            RaftNode raft,
            EventLoop loop,
            @Nullable Dialer dialer,
            Supplier<ResourcePressure> ownPressure) {
        this.peerId = peerId;
        this.ownSupportedVersion = ownSupportedVersion;
        this.raft = raft;
        this.loop = loop;
        this.dialer = dialer;
        this.ownPressure = ownPressure;
    }

    int getPeerId() {
        return peerId;
    }

    ResourcePressure getPeerPressure() {
        return peerPressure;
    }

    /** Returns the highest state machine version that the connected incarnation accepts, or 1 if none is connected. */
    int getSupportedVersion() {
        return hasPeerStatus ? supportedVersion : 1;
    }

    boolean isConnected() {
        return hasPeerStatus;
    }

    /** Dials, or sends a peer status, now and after every interval. */
    void maintainConnection() {
        if (isOpen() && ++silentTickCount > MAX_SILENT_TICKS) {
            onClosed("no frame for " + MAX_SILENT_TICKS * TICK_INTERVAL_NS / 1_000_000 + " ms");
        }
        if (!isOpen() && dialer != null) {
            dialAttempt = dialer.connect(loop, peerId, Purpose.CONSENSUS, raft.getFinalClusterId(), this);
        }
        sendPeerStatus();
        loop.schedule(TICK_INTERVAL_NS, this::maintainConnection);
    }

    ConnectionHandler acceptConnection(Connection accepted) {
        onClosed("the peer opened a new connection");
        startConnection(accepted);
        return this;
    }

    void sendRaftFrame(byte[] buffer, int offset, int length) {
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
            if (type == RAFT_FRAME && hasPeerStatus) {
                raft.onMessage(peerId, buffer, reader.getOffset(), reader.getRemaining());
            } else if (type == PEER_STATUS_FRAME) {
                onPeerStatus(reader.readUuid(), reader.readEnum(ResourcePressure.values()));
                raft.setPeerServing(peerId, reader.readBoolean());
                // The status of release 0.1.0 ends here, and that release ignores further bytes.
                supportedVersion = reader.hasRemaining() ? reader.readVarInt(Integer.MAX_VALUE) : 1;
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
        peerPressure = ResourcePressure.NONE;
        if (hasPeerStatus) {
            hasPeerStatus = false;
            raft.onPeerDisconnected(peerId);
        }
    }

    private boolean isOpen() {
        return dialAttempt != null || connection != null;
    }

    private void startConnection(Connection authenticated) {
        dialAttempt = null;
        connection = authenticated;
        sendPeerStatus();
    }

    private void onPeerStatus(UUID incarnation, ResourcePressure pressure) {
        peerPressure = pressure;
        if (!hasPeerStatus) {
            hasPeerStatus = true;
            lastCloseReason = "";
            LOG.info("Connected to replica {}, incarnation {}", peerId, incarnation);
            raft.onPeerConnected(peerId, incarnation);
        }
    }

    void sendPeerStatus() {
        frame.clear();
        frame.writeByte(PEER_STATUS_FRAME).writeUuid(raft.getIncarnation()).writeEnum(ownPressure.get());
        frame.writeBoolean(raft.isServing()).writeVarLong(ownSupportedVersion);
        sendFrame(frame.getArray(), 0, frame.getLength());
    }

    private void sendFrame(byte[] buffer, int offset, int length) {
        if (connection != null && connection.getUnsentBytes() < MAX_UNSENT_BYTES) {
            connection.send(buffer, offset, length);
        }
    }
}
