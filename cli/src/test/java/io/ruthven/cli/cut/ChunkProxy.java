package io.ruthven.cli.cut;

import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.runtime.nio.NioPlatform;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Forwards frames to and from one replica, and replaces each large response, which is a chunk of rows. */
final class ChunkProxy implements AutoCloseable {
    private static final int MIN_CHUNK_BYTES = 10_000;

    private final Platform platform = new NioPlatform();

    private record Forwarder(Connection target, Function<byte[], List<byte[]>> fault) implements ConnectionHandler {
        @Override
        public void onFrame(byte[] buffer, int offset, int length) {
            byte[] frame = Arrays.copyOfRange(buffer, offset, offset + length);
            for (byte[] forwarded : length < MIN_CHUNK_BYTES ? List.of(frame) : fault.apply(frame)) {
                target.send(forwarded, 0, forwarded.length);
            }
        }

        @Override
        public void onClosed(String reason) {
            target.close();
        }
    }

    /** Listens on a free port, which it returns. {@code fault} maps a chunk's frame to the frames to deliver. */
    int startListening(InetSocketAddress replica, Function<byte[], List<byte[]>> fault) {
        EventLoop loop = platform.startEventLoop("proxy", 0);
        for (int attemptCount = 1; ; attemptCount++) {
            int port = platform.getRandom().nextInt(5000, 10_000);
            try {
                loop.listen(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
                        client -> new Forwarder(loop.connect(replica, new Forwarder(client, fault)), List::of));
                return port;
            } catch (UncheckedIOException e) {
                if (attemptCount == 100) {
                    throw e;
                }
            }
        }
    }

    @Override
    public void close() {
        platform.close();
    }
}
