package io.ruthven.runtime.nio;

import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * The TLS engine of one connection.
 *
 * @param usesDirectBuffers true for a native engine, which copies heap buffers; the JDK's copies direct ones
 * @param releaseAction frees the engine's native memory
 */
public record TlsEngine(
        SSLEngine sslEngine, boolean usesDirectBuffers, Runnable releaseAction, List<X509Certificate> authorities) {
    public TlsEngine(SSLEngine sslEngine, boolean usesDirectBuffers, Runnable releaseAction) {
        this(sslEngine, usesDirectBuffers, releaseAction, List.of());
    }

    public TlsEngine withAuthorities(List<X509Certificate> trusted) {
        return new TlsEngine(sslEngine, usesDirectBuffers, releaseAction, trusted);
    }

    /**
     * Returns the peer's certificate, once per connection. A resumed session skips the validation of the chain, so this
     * checks its expiry again.
     */
    public static X509Certificate verifyPeerCertificate(SSLSession session, List<X509Certificate> authorities)
            throws SSLPeerUnverifiedException {
        Certificate[] chain = session.getPeerCertificates();
        for (X509Certificate certificate : CertificatePath.selectPath(chain, authorities)) {
            try {
                certificate.checkValidity();
            } catch (CertificateException e) {
                throw new SSLPeerUnverifiedException("the certificate of " + certificate.getSubjectX500Principal()
                        + " is not valid now: " + e.getMessage());
            }
        }
        return (X509Certificate) chain[0];
    }

    /** Returns false if this process must use the JDK's engine even if a native one is on the class path. */
    public static boolean isNativeEnabled() {
        return !"false".equals(System.getProperty("ruthven.tls.native"));
    }
}
