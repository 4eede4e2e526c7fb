package io.ruthven.simulator.platform;

import java.util.function.Consumer;

/** Sees each frame as it reaches a socket. It can break the guarantees of TCP for protocols that claim to need none. */
@FunctionalInterface
public interface FrameInterceptor {
    FrameInterceptor NONE = (frame, socket) -> socket.accept(frame.bytes());

    /**
     * A frame in transit.
     *
     * @param senderThread the name of the event loop that sent it
     * @param index the number of earlier frames in the same direction of the connection
     */
    record SentFrame(String senderHost, String senderThread, String recipientHost, int index, byte[] bytes) {}

    /** Passes {@code socket} the frame, or other bytes, any number of times, now or later. */
    void interceptFrame(SentFrame frame, Consumer<byte[]> socket);
}
