package io.ruthven.server.session;

import io.ruthven.protocol.handshake.HandshakeMessage;
import io.ruthven.protocol.wire.ClusterDirectory;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Response.LeaderNotice;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.runtime.EventLoop;
import io.ruthven.server.security.Principal;
import io.ruthven.server.sequencer.Outbox;
import io.ruthven.server.sequencer.Sequencer;
import io.ruthven.server.sequencer.admission.SubmissionCodec;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An event loop of a replica with its client connections, and what their submissions share. */
public final class SessionLoop extends RequestLoop {
    static final long HEARTBEAT_INTERVAL_NS = 20_000_000;

    final Sequencer sequencer;
    final Supplier<List<BitSet>> gatewaySources;
    final Outbox toSequencer;
    final SubmissionCodec codec;
    final SubmitterCount submitters = new SubmitterCount();

    /** What the unanswered submissions of all sessions count against their windows. */
    long submissionCost;

    private final Set<Session> noticeReceivers = new LinkedHashSet<>();

    private boolean isHeartbeatScheduled;
    private LeaderNotice notice = new LeaderNotice(0, 0, false);
    private @Nullable ClusterDirectory directory;

    public SessionLoop(EventLoop loop, Clock clock, Sequencer sequencer, Supplier<List<BitSet>> gatewaySources) {
        super(loop, clock);
        this.gatewaySources = gatewaySources;
        this.sequencer = sequencer;
        toSequencer = new Outbox(sequencer.getLoop());
        codec = sequencer.addSessionLoop(loop, toSequencer, this::broadcastNotice);
        loop.execute(() -> loop.addAgent(() -> {
            toSequencer.flush();
            return false;
        }));
    }

    /** Starts to serve an authenticated connection of this loop. */
    public ConnectionHandler openSession(
            Connection connection, Principal principal, int protocolVersion, boolean receivesNotices) {
        Session session = new Session(this, connection, principal, protocolVersion);
        if (receivesNotices) {
            noticeReceivers.add(session);
            sendDirectory(session);
            session.sendResponse(Frame.NOTICE_ID, notice);
        }
        return session;
    }

    LeaderNotice getNotice() {
        return notice;
    }

    /** The timer runs only while a submission is unanswered. */
    void scheduleHeartbeats() {
        if (!isHeartbeatScheduled && submissionCost > 0) {
            isHeartbeatScheduled = true;
            loop.schedule(HEARTBEAT_INTERVAL_NS, () -> {
                isHeartbeatScheduled = false;
                long nowNs = clock.getMonotonicNs();
                noticeReceivers.forEach(session -> session.sendHeartbeatIfDue(nowNs));
                scheduleHeartbeats();
            });
        }
    }

    boolean receivesNotices(Session session) {
        return noticeReceivers.contains(session);
    }

    void removeSession(Session session) {
        noticeReceivers.remove(session);
    }

    private void broadcastNotice(Response received) {
        if (received instanceof LeaderNotice current) {
            notice = current;
            noticeReceivers.forEach(session -> session.onNotice(current));
        } else {
            directory = (ClusterDirectory) received;
            noticeReceivers.forEach(this::sendDirectory);
        }
    }

    private void sendDirectory(Session session) {
        if (directory != null && session.protocolVersion >= HandshakeMessage.DIRECTORY_VERSION) {
            session.sendResponse(Frame.NOTICE_ID, directory);
        }
    }
}
