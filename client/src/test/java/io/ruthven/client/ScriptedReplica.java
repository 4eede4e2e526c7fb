package io.ruthven.client;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.handshake.HandshakeMessage;
import io.ruthven.protocol.handshake.Token;
import io.ruthven.protocol.wire.ClusterDirectory;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.runtime.EventLoop;
import java.security.cert.X509Certificate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Completes handshakes and answers status requests by itself, and queues every other request for the test. */
final class ScriptedReplica {
    /** A request and the means to answer it; the client has processed the answer when a method returns. */
    record Call(Request request, Consumer<Response> responder) {
        Request.Submit getSubmit() {
            return (Request.Submit) request;
        }

        ReadBarrier getBarrier() {
            return ((Request.Read) request).barrier();
        }

        List<Command> decodeCommands() {
            List<Command> commands = new ArrayList<>();
            for (ByteReader reader = new ByteReader(getSubmit().commands()); reader.hasRemaining(); ) {
                commands.add(Command.decode(reader));
            }
            return commands;
        }

        void sendResults(long position, Result... results) {
            ByteWriter writer = new ByteWriter();
            Stream.of(results).forEach(result -> result.encode(writer));
            responder.accept(
                    new Response.Results(new Watermark(position, getSubmit().term()), writer.toByteArray()));
        }

        void sendAnswer(long position) {
            responder.accept(new Response.Answer(new Watermark(position, 1), true, new byte[0]));
        }

        void sendFailure(ErrorCode code) {
            responder.accept(new Response.Failure(code, code.getLabel()));
        }
    }

    UUID clusterId = new UUID(1, 1);
    Token token = ScriptedCluster.TOKEN;
    boolean isPaused;
    int partialByteCount;

    private final ScriptedCluster cluster;
    private final ArrayDeque<Call> calls = new ArrayDeque<>();
    private Response.LeaderNotice notice = new Response.LeaderNotice(1, 1, true);
    private Link link;

    ScriptedReplica(ScriptedCluster cluster) {
        this.cluster = cluster;
    }

    boolean hasCall() {
        cluster.advanceMs(0);
        return !calls.isEmpty();
    }

    Call takeCall() {
        cluster.advanceMs(0);
        return calls.remove();
    }

    boolean hasReceivedProof() {
        return link.isAuthenticated;
    }

    void announceLeader(long term, int leaderId) {
        sendNotice(new Response.LeaderNotice(term, leaderId, true));
    }

    void sendNotice(Response.LeaderNotice current) {
        notice = current;
        link.sendResponse(Frame.NOTICE_ID, notice);
        cluster.advanceMs(0);
    }

    void announceDirectory(ClusterDirectory directory) {
        link.sendResponse(Frame.NOTICE_ID, directory);
        cluster.advanceMs(0);
    }

    void announcePacing(int maxIntervalMicros) {
        link.sendResponse(Frame.NOTICE_ID, new Response.PacingNotice(maxIntervalMicros));
        cluster.advanceMs(0);
    }

    void resetConnection() {
        link.close();
        link.client.onClosed("connection reset");
    }

    Connection acceptConnection(ConnectionHandler client) {
        link = new Link(client);
        return link;
    }

    private final class Link implements Connection {
        private final ConnectionHandler client;
        private boolean isAuthenticated;
        private boolean isClosed;

        Link(ConnectionHandler client) {
            this.client = client;
        }

        @Override
        public void send(byte[] bytes, int offset, int length) {
            if (isAuthenticated) {
                receiveRequest(Frame.decode(bytes, offset, length));
            } else if (HandshakeMessage.decode(bytes, offset, length) instanceof HandshakeMessage.Hello hello) {
                UUID nonce = new UUID(2, 2);
                sendToClient(new HandshakeMessage.Challenge(nonce, token.computeServerProof(hello, nonce)).encode());
            } else {
                isAuthenticated = true;
                sendToClient(new HandshakeMessage.Welcome(clusterId, HandshakeMessage.PROTOCOL_VERSION).encode());
                sendResponse(Frame.NOTICE_ID, notice);
            }
        }

        private void receiveRequest(Frame frame) {
            if (frame.message() instanceof Request.Ping) {
                sendResponse(frame.requestId(), new Response.Done());
            } else if (frame.message() instanceof Request.GetStatus) {
                sendResponse(
                        frame.requestId(),
                        new ReplicaStatus(
                                1,
                                clusterId,
                                new UUID(3, 3),
                                ReplicaStatus.Role.FOLLOWER,
                                false,
                                1,
                                1,
                                0,
                                0,
                                0,
                                0,
                                "",
                                1,
                                null));
            } else {
                calls.add(new Call((Request) frame.message(), response -> {
                    sendResponse(frame.requestId(), response);
                    cluster.advanceMs(0);
                }));
            }
        }

        private void sendResponse(long requestId, Response response) {
            ByteWriter writer = new ByteWriter();
            new Frame(requestId, response).encode(writer);
            sendToClient(writer.toByteArray());
        }

        private void sendToClient(byte[] frame) {
            cluster.execute(() -> {
                if (!isClosed && !isPaused) {
                    client.onFrame(frame, 0, frame.length);
                }
            });
        }

        @Override
        public void flush() {}

        @Override
        public int getPartialByteCount() {
            return partialByteCount;
        }

        @Override
        public int getUnsentBytes() {
            return 0;
        }

        @Override
        public void setReadEnabled(boolean enabled) {}

        @Override
        public void setFrameLimit(int maxBytes) {}

        @Override
        public void moveTo(EventLoop target, Function<Connection, ConnectionHandler> handlerFactory) {
            throw new AssertionError("the client moves no connection");
        }

        @Override
        public X509Certificate getPeerCertificate() {
            return null;
        }

        @Override
        public String describePeer() {
            return "scripted replica";
        }

        @Override
        public boolean isClosed() {
            return isClosed;
        }

        @Override
        public void close() {
            isClosed = true;
        }
    }
}
