package io.ruthven.cli.testing;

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

/** Forwards frames to and from one replica, and replaces each response of at least {@code minFrameBytes}. */
public final class FrameProxy implements AutoCloseable {
    private final Platform platform = new NioPlatform();

    private record Forwarder(Connection target, Function<byte[], List<byte[]>> fault) implements ConnectionHandler {
        @Override
        public void onFrame(byte[] buffer, int offset, int length) {
            byte[] frame = Arrays.copyOfRange(buffer, offset, offset + length);
            for (byte[] forwarded : fault.apply(frame)) {
                target.send(forwarded, 0, forwarded.length);
            }
        }

        @Override
        public void onClosed(String reason) {
            target.close();
        }
    }

    /** Listens on a free port, which it returns. {@code fault} maps such a response to the frames to deliver. */
    public int startListening(InetSocketAddress replica, int minFrameBytes, Function<byte[], List<byte[]>> fault) {
        EventLoop loop = platform.startEventLoop("proxy", 0);
        for (int attemptCount = 1; ; attemptCount++) {
            int port = platform.getRandom().nextInt(5000, 10_000);
            try {
                loop.listen(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
                        client -> new Forwarder(
                                loop.connect(
                                        replica,
                                        new Forwarder(
                                                client,
                                                frame -> frame.length < minFrameBytes
                                                        ? List.of(frame)
                                                        : fault.apply(frame))),
                                List::of));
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
