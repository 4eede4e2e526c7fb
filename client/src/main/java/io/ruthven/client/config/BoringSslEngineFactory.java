package io.ruthven.client.config;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCachingX509KeyManagerFactory;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import io.ruthven.runtime.nio.TlsEngine;
import io.ruthven.runtime.nio.TlsEngineFactory;
import java.net.InetSocketAddress;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;

/**
 * Engines whose handshake and records are BoringSSL's, while the JDK still verifies certificates and host names. This is
 * the only class that refers to Netty, which is an optional dependency. See journal/design/tls-engine.md.
 */
final class BoringSslEngineFactory implements TlsEngineFactory {
    private final SslContext clientContext;
    private final SslContext serverContext;

    /** Throws a {@link LinkageError} if the native library cannot be loaded. */
    BoringSslEngineFactory(KeyManagerFactory keyManagers, TrustManagerFactory trustManagers) throws SSLException {
        OpenSsl.ensureAvailability();
        KeyManagerFactory cachedKeys = new OpenSslCachingX509KeyManagerFactory(keyManagers);
        clientContext = buildContext(SslContextBuilder.forClient().keyManager(cachedKeys), trustManagers);
        serverContext = buildContext(SslContextBuilder.forServer(cachedKeys), trustManagers);
    }

    @Override
    public TlsEngine createClientEngine(InetSocketAddress server) {
        return wrapEngine(
                clientContext.newEngine(UnpooledByteBufAllocator.DEFAULT, server.getHostString(), server.getPort()));
    }

    @Override
    public TlsEngine createServerEngine() {
        return wrapEngine(serverContext.newEngine(UnpooledByteBufAllocator.DEFAULT));
    }

    /** With this provider the garbage collector frees a replaced context, and the engines of a closed platform. */
    private static SslContext buildContext(SslContextBuilder builder, TrustManagerFactory trustManagers)
            throws SSLException {
        return builder.sslProvider(SslProvider.OPENSSL)
                .trustManager(trustManagers)
                .build();
    }

    private static TlsEngine wrapEngine(SSLEngine engine) {
        return new TlsEngine(engine, true, () -> ReferenceCountUtil.release(engine));
    }
}
