package io.ruthven.fix;

import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.apache.mina.core.filterchain.IoFilterChainBuilder;
import org.apache.mina.core.session.IoSession;
import org.apache.mina.filter.ssl.SslFilter;
import quickfix.mina.message.FIXProtocolCodecFactory;
import quickfix.mina.ssl.SSLConfig;
import quickfix.mina.ssl.SSLSupport;

/**
 * Replaces QuickFIX/J's TLS filter, which accepts an expired certificate if the trust store holds it, and verifies an IP
 * address under the name from an unauthenticated reverse lookup.
 */
final class VenueSslFilter extends SslFilter {
    private final SSLConfig config;
    private final List<String> hosts;

    private VenueSslFilter(SSLContext context, SSLConfig config, List<String> hosts) {
        super(context, false);
        this.config = config;
        this.hosts = hosts;
    }

    /** Loads the stores of {@code config}. {@code hosts} has an initiator's configured names and addresses. */
    static IoFilterChainBuilder createChainBuilder(SSLConfig config, boolean hasKeyStore, List<String> hosts)
            throws IOException, GeneralSecurityException {
        KeyManagerFactory keys = KeyManagerFactory.getInstance(config.getKeyManagerFactoryAlgorithm());
        keys.init(
                hasKeyStore
                        ? KeyStore.getInstance(new File(config.getKeyStoreName()), config.getKeyStorePassword())
                        : null,
                config.getKeyStorePassword());
        TrustManagerFactory trust = TrustManagerFactory.getInstance(config.getTrustManagerFactoryAlgorithm());
        trust.init(KeyStore.getInstance(new File(config.getTrustStoreName()), config.getTrustStorePassword()));
        TrustManager[] trustManagers = {new ValidityCheck((X509TrustManager) trust.getTrustManagers()[0])};
        return chain -> {
            // A new context has no session to resume, which would skip the trust manager.
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keys.getKeyManagers(), trustManagers, null);
            SslFilter original = (SslFilter) chain.remove(SSLSupport.FILTER_NAME);
            SslFilter filter = new VenueSslFilter(context, config, hosts);
            filter.setEnabledProtocols(original.getEnabledProtocols());
            filter.setEnabledCipherSuites(original.getEnabledCipherSuites());
            filter.setNeedClientAuth(original.isNeedClientAuth());
            filter.setEndpointIdentificationAlgorithm(original.getEndpointIdentificationAlgorithm());
            chain.addBefore(FIXProtocolCodecFactory.FILTER_NAME, SSLSupport.FILTER_NAME, filter);
        };
    }

    static boolean isIpAddress(String host) {
        return host.matches("[\\d.]+|.*:.*");
    }

    @Override
    protected SSLEngine createEngine(IoSession session, InetSocketAddress address) {
        if (hosts.isEmpty()) {
            return super.createEngine(session, address);
        }
        SSLEngine engine =
                super.createEngine(session, InetSocketAddress.createUnresolved(selectHost(address), address.getPort()));
        if (config.isUseSNI() && config.getSniHostName() != null) {
            SSLParameters parameters = engine.getSSLParameters();
            parameters.setServerNames(List.of(new SNIHostName(config.getSniHostName())));
            engine.setSSLParameters(parameters);
        }
        return engine;
    }

    /** Returns the configured host of {@code address}, or else the first one. */
    private String selectHost(InetSocketAddress address) {
        return hosts.stream()
                .filter(host -> isIpAddress(host)
                        ? new InetSocketAddress(host, address.getPort()).equals(address)
                        : host.equalsIgnoreCase(address.getHostString()))
                .findFirst()
                .orElse(hosts.get(0));
    }

    /** PKIX does not check the validity period of a certificate that is itself a trust anchor. */
    private record ValidityCheck(X509TrustManager delegate) implements X509TrustManager {
        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            delegate.checkClientTrusted(chain, authType);
            chain[0].checkValidity();
        }

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            delegate.checkServerTrusted(chain, authType);
            chain[0].checkValidity();
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return delegate.getAcceptedIssuers();
        }
    }
}
