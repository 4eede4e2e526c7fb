package io.ruthven.runtime.nio;

import javax.net.ssl.SSLEngine;

/**
 * The TLS engine of one connection.
 *
 * @param usesDirectBuffers true for a native engine, which copies heap buffers; the JDK's copies direct ones
 * @param releaseAction frees the engine's native memory
 */
public record TlsEngine(SSLEngine sslEngine, boolean usesDirectBuffers, Runnable releaseAction) {
    /** Returns false if this process must use the JDK's engine even if a native one is on the class path. */
    public static boolean isNativeEnabled() {
        return !"false".equals(System.getProperty("ruthven.tls.native"));
    }
}
