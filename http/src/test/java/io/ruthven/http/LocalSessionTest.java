package io.ruthven.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.runtime.nio.NioPlatform;
import io.ruthven.server.security.Acceptor;
import org.junit.jupiter.api.Test;

class LocalSessionTest {
    private static final Watermark WATERMARK = new Watermark(7, 1);

    /** Precedes each response with a notice, as a busy leader does. */
    private record PacingReplica(Connection connection) implements ConnectionHandler {
        @Override
        public void onFrame(byte[] buffer, int offset, int length) {
            sendFrame(new Frame(Frame.NOTICE_ID, new Response.PacingNotice(500)));
            sendFrame(new Frame(
                    Frame.decode(buffer, offset, length).requestId(), new Response.Results(WATERMARK, new byte[0])));
        }

        @Override
        public void onClosed(String reason) {}

        private void sendFrame(Frame frame) {
            ByteWriter writer = new ByteWriter();
            frame.encode(writer);
            connection.send(writer.getArray(), 0, writer.getLength());
        }
    }

    @Test
    void noticeDoesNotAnswerACall() {
        try (NioPlatform platform = new NioPlatform(null, Throwable::printStackTrace);
                LocalSession session = new LocalSession(new Acceptor.Route(
                        platform.startEventLoop("session", 0),
                        (connection, protocolVersion) -> new PacingReplica(connection)))) {
            assertThat(session.call(new Request.GetStatus(), Response.Results.class)
                            .watermark())
                    .isEqualTo(WATERMARK);
        }
    }
}
