package io.ruthven.runtime.nio;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.security.cert.X509Certificate;
import org.jspecify.annotations.Nullable;

/** Moves a connection's plaintext to and from its socket without blocking. The defaults describe plain TCP. */
sealed interface Transport permits TcpTransport, TlsTransport {
    SocketChannel getChannel();

    /** Appends the result of one socket read to {@code input}. Returns false at the end of the stream. */
    boolean read(ByteQueue input) throws IOException;

    /** Consumes as much of {@code output} as possible. Returns false if the socket's send buffer became full. */
    boolean write(ByteQueue output) throws IOException;

    /** Returns the number of bytes that were consumed from the output but not accepted by the socket. */
    default int getBufferedBytes() {
        return 0;
    }

    /** Returns slow work that must finish before any other method is called, or null. */
    default @Nullable Runnable pollHandshakeTask() {
        return null;
    }

    default @Nullable X509Certificate getPeerCertificate() {
        return null;
    }

    void shrinkBuffers();

    /** Frees the native memory of the TLS engine. It must be the last call, and no handshake task may be running. */
    default void releaseEngine() {}
}
