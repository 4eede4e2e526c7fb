package io.ruthven.runtime;

import java.security.cert.X509Certificate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An ordered, reliable stream of length-prefixed frames. Only the thread of its event loop may use it. */
public interface Connection {
    int MAX_FRAME_BYTES = 4 << 20;

    /** Copies one frame to the output buffer. Does nothing once the connection is closed. */
    void send(byte[] frame, int offset, int length);

    /** Writes buffered output now instead of at the end of the loop iteration. Never blocks. */
    void flush();

    /** Lets another thread make the large writes of this established connection, which {@link #close} may then cut short. */
    default void enableBackgroundWrites() {}

    /** Returns the number of bytes that the socket has not accepted yet. Senders use it to bound their output. */
    int getUnsentBytes();

    /** Returns how many bytes of an incomplete frame have arrived. Any thread may call it. */
    default int getPartialByteCount() {
        return 0;
    }

    /** Stops or resumes the delivery of frames, including frames that are already buffered. */
    void setReadEnabled(boolean enabled);

    /** Sets the length above which a received frame closes the connection; initially {@link #MAX_FRAME_BYTES}. */
    void setFrameLimit(int maxBytes);

    /**
     * Transfers this connection, with its buffered input and output, to {@code target}. {@code handlerFactory} runs on
     * that loop. The previous handler receives no further calls.
     */
    void moveTo(EventLoop target, Function<Connection, ConnectionHandler> handlerFactory);

    /** Returns the peer's validated certificate once a frame has arrived, or null without TLS. */
    @Nullable
    X509Certificate getPeerCertificate();

    String describePeer();

    /** Returns true after {@link #close} or {@link ConnectionHandler#onClosed}. */
    boolean isClosed();

    /** Flushes what the socket accepts and closes it. The handler receives no further calls. */
    void close();
}
