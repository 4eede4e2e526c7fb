package io.ruthven.loadgen.cluster;

import io.ruthven.client.transport.DialHandler;
import io.ruthven.client.transport.Dialer;
import io.ruthven.loadgen.run.RiskClient;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.handshake.HandshakeMessage.Welcome;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.protocol.wire.Request;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Opens connections that request the parts of a cut and then stop reading, as a suspended client would. */
public final class StalledReader {
    private final Dialer dialer;
    private final EventLoop loop;
    private final List<Integer> replicaIds;
    private final AtomicInteger connectionCount = new AtomicInteger();

    public StalledReader(Platform platform, EventLoop loop, RuthvenTarget target) {
        this.loop = loop;
        dialer = new Dialer(platform, target.getConfig());
        replicaIds = target.getReplicaIds();
    }

    /** Stalls one new connection to each replica. They stay open until the platform is closed. */
    public void requestCut(RiskClient.Sample cut) {
        replicaIds.forEach(replicaId ->
                loop.execute(() -> dialer.connect(loop, replicaId, Purpose.BULK, null, new Download(cut))));
    }

    public int getConnectionCount() {
        return connectionCount.get();
    }

    private final class Download implements DialHandler {
        private final RiskClient.Sample cut;

        Download(RiskClient.Sample cut) {
            this.cut = cut;
        }

        @Override
        public void onAuthenticated(Connection connection, Welcome welcome) {
            connection.setReadEnabled(false);
            int partCount = CutSection.ROWS.countParts(cut.rowCount());
            for (int partIndex = 0; partIndex < partCount; partIndex++) {
                ByteWriter writer = new ByteWriter();
                new Frame(partIndex + 1L, new Request.GetCutPart(cut.position(), partIndex)).encode(writer);
                connection.send(writer.getArray(), 0, writer.getLength());
            }
            connectionCount.incrementAndGet();
        }

        @Override
        public void onFrame(byte[] buffer, int offset, int length) {}

        /** A replica is entitled to disconnect a stalled reader. */
        @Override
        public void onClosed(String reason) {}
    }
}
