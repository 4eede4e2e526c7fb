package io.ruthven.runtime;

/** Receives the events of one connection on its event loop, never from inside a {@link Connection} method. */
public interface ConnectionHandler {
    /** Delivers one frame without its length prefix. {@code buffer} is reused after the call. */
    void onFrame(byte[] buffer, int offset, int length);

    /** Reports that bytes have arrived which end within a frame. */
    default void onPartialFrame() {}

    /** Reports that {@link Connection#getUnsentBytes} has returned to zero. */
    default void onDrained() {}

    /** Reports, once, that the peer closed the connection or that it failed. */
    void onClosed(String reason);
}
