package io.ruthven.http;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import io.ruthven.client.config.TlsCredentials;
import java.security.SecureRandom;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/** Requires TLS 1.3 and a client certificate. */
final class MutualTlsConfigurator extends HttpsConfigurator {
    private static final String PROTOCOL = "TLSv1.3";

    MutualTlsConfigurator(TlsCredentials credentials) {
        super(
                new SSLContext(
                        new CurrentContext(credentials),
                        credentials.loadContext().getProvider(),
                        PROTOCOL) {});
    }

    @Override
    public void configure(HttpsParameters connection) {
        SSLParameters parameters = new SSLParameters(null, new String[] {PROTOCOL});
        parameters.setNeedClientAuth(true);
        connection.setSSLParameters(parameters);
    }

    /** The JDK's server keeps one context for life, so certificate rotation needs this indirection. */
    private static final class CurrentContext extends SSLContextSpi {
        private final TlsCredentials credentials;

        CurrentContext(TlsCredentials credentials) {
            this.credentials = credentials;
        }

        @Override
        protected void engineInit(KeyManager[] keyManagers, TrustManager[] trustManagers, SecureRandom random) {
            throw new IllegalStateException("the context is already initialized");
        }

        @Override
        protected SSLEngine engineCreateSSLEngine() {
            return credentials.loadContext().createSSLEngine();
        }

        @Override
        protected SSLEngine engineCreateSSLEngine(String host, int port) {
            return credentials.loadContext().createSSLEngine();
        }

        @Override
        protected SSLSocketFactory engineGetSocketFactory() {
            return credentials.loadContext().getSocketFactory();
        }

        @Override
        protected SSLServerSocketFactory engineGetServerSocketFactory() {
            return credentials.loadContext().getServerSocketFactory();
        }

        @Override
        protected SSLSessionContext engineGetServerSessionContext() {
            return credentials.loadContext().getServerSessionContext();
        }

        @Override
        protected SSLSessionContext engineGetClientSessionContext() {
            return credentials.loadContext().getClientSessionContext();
        }
    }
}
