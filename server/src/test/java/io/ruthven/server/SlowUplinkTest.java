package io.ruthven.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.handshake.HandshakeMessage;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.handshake.Token;
import io.ruthven.protocol.wire.ClusterDirectory;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.protocol.wire.Response;
import io.ruthven.server.sequencer.context.ReplicaListener;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SlowUplinkTest {
    @AutoClose
    private final InProcessCluster cluster = new InProcessCluster(ReplicaListener.NONE);

    @Test
    void replicaSendsHeartbeatsWhileAFrameArrives() throws IOException {
        int leaderId = cluster.getLeaderId();
        InetSocketAddress address = cluster.getClient().getConfig().getAddress(leaderId);
        try (Socket socket = new Socket(address.getHostString(), address.getPort())) {
            socket.setSoTimeout(30_000);
            DataInputStream input = new DataInputStream(socket.getInputStream());
            DataOutputStream output = new DataOutputStream(socket.getOutputStream());
            authenticateSession(leaderId, input, output);
            assertThat(readMessage(input)).isInstanceOf(Response.LeaderNotice.class);

            output.writeInt(Integer.reverseBytes(100_000));
            for (int count = 0; count < 3; count++) {
                InProcessCluster.waitUntil("a heartbeat arrives", () -> sendOneByte(input, output));
                assertThat(readMessage(input)).isInstanceOf(Response.LeaderNotice.class);
            }
        }
    }

    /** Returns whether the replica has sent anything. */
    private static boolean sendOneByte(DataInputStream input, DataOutputStream output) {
        try {
            output.write(0);
            return input.available() > 0;
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private static void authenticateSession(int replicaId, DataInputStream input, DataOutputStream output)
            throws IOException {
        Token token = new Token(InProcessCluster.GATEWAY.name());
        var hello = new HandshakeMessage.Hello(
                HandshakeMessage.PROTOCOL_VERSION,
                Purpose.SESSION,
                replicaId,
                null,
                token.computeFingerprint(),
                new UUID(1, 1));
        writeFrame(output, hello.encode());
        byte[] frame = input.readNBytes(Integer.reverseBytes(input.readInt()));
        var challenge = (HandshakeMessage.Challenge) HandshakeMessage.decode(frame, 0, frame.length);
        writeFrame(output, new HandshakeMessage.Proof(token.computeClientProof(hello, challenge.nonce())).encode());
        input.skipNBytes(Integer.reverseBytes(input.readInt()));
    }

    private static void writeFrame(DataOutputStream output, byte[] frame) throws IOException {
        output.writeInt(Integer.reverseBytes(frame.length));
        output.write(frame);
    }

    private static Object readMessage(DataInputStream input) throws IOException {
        byte[] frame = input.readNBytes(Integer.reverseBytes(input.readInt()));
        Object message = Frame.decode(frame, 0, frame.length).message();
        return message instanceof ClusterDirectory ? readMessage(input) : message;
    }
}
