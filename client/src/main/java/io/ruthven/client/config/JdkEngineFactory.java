package io.ruthven.client.config;

import io.ruthven.runtime.nio.TlsEngine;
import io.ruthven.runtime.nio.TlsEngineFactory;
import java.net.InetSocketAddress;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/** The JDK's engines. They need no library, but allocate 1.3 KB for each record. */
record JdkEngineFactory(SSLContext context) implements TlsEngineFactory {
    private static final String[] CIPHER_SUITES = {"TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384"};

    @Override
    public TlsEngine createClientEngine(InetSocketAddress server) {
        return configureEngine(context.createSSLEngine(server.getHostString(), server.getPort()));
    }

    @Override
    public TlsEngine createServerEngine() {
        return configureEngine(context.createSSLEngine());
    }

    private static TlsEngine configureEngine(SSLEngine engine) {
        engine.setEnabledCipherSuites(CIPHER_SUITES);
        return new TlsEngine(engine, false, () -> {});
    }
}
