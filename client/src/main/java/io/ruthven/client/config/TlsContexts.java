package io.ruthven.client.config;

import io.ruthven.runtime.nio.TlsEngine;
import io.ruthven.runtime.nio.TlsEngineFactory;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.PublicKey;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The contexts of one key and one set of authorities. Chooses between BoringSSL and the JDK's engine. */
final class TlsContexts {
    private static final String NATIVE_BINDING_RESOURCE = "/io/netty/internal/tcnative/SSL.class";
    private static final int MAX_NATIVE_CURVE_BITS = 384;
    private static final AtomicBoolean HAS_WARNED = new AtomicBoolean();

    private final KeyManagerFactory keyManagers;
    private final TrustManagerFactory trustManagers;
    private final SSLContext jdkContext;
    private final boolean allowsNative;
    private @Nullable TlsEngineFactory engineFactory;

    TlsContexts(PrivateKeyEntry identity, List<X509Certificate> authorities) {
        try {
            keyManagers = createKeyManagers(identity);
            trustManagers = createTrustManagers(authorities);
            jdkContext = SSLContext.getInstance("TLSv1.3");
            jdkContext.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
        } catch (GeneralSecurityException | IOException e) {
            throw new ConfigException("cannot initialize TLS: " + e.getMessage(), e);
        }
        // An authority's key type predicts those of the peers, which are unknown until they connect.
        allowsNative = TlsEngine.isNativeEnabled()
                && hasNativeKeyType(identity.getCertificate())
                && authorities.stream().allMatch(TlsContexts::hasNativeKeyType);
    }

    SSLContext getJdkContext() {
        return jdkContext;
    }

    /** The first call may load the native library. */
    synchronized TlsEngineFactory getEngineFactory() {
        if (engineFactory == null) {
            engineFactory = createEngineFactory();
        }
        return engineFactory;
    }

    private TlsEngineFactory createEngineFactory() {
        if (allowsNative && TlsContexts.class.getResource(NATIVE_BINDING_RESOURCE) != null) {
            try {
                return new BoringSslEngineFactory(keyManagers, trustManagers);
            } catch (LinkageError | SSLException e) {
                warnOnce(e);
            }
        }
        return new JdkEngineFactory(jdkContext);
    }

    private static void warnOnce(Throwable failure) {
        if (HAS_WARNED.compareAndSet(false, true)) {
            System.getLogger(TlsContexts.class.getName())
                    .log(
                            Level.WARNING,
                            "Using the slower TLS engine of the JDK, because BoringSSL failed to initialize: {0}",
                            Objects.requireNonNullElse(failure.getCause(), failure)
                                    .toString());
        }
    }

    /** BoringSSL's default signature algorithms exclude P-521, EdDSA and keys that are restricted to RSASSA-PSS. */
    private static boolean hasNativeKeyType(Certificate certificate) {
        PublicKey key = certificate.getPublicKey();
        return key instanceof ECKey ecKey
                ? ecKey.getParams().getOrder().bitLength() <= MAX_NATIVE_CURVE_BITS
                : key.getAlgorithm().equals("RSA");
    }

    private static KeyManagerFactory createKeyManagers(PrivateKeyEntry identity)
            throws GeneralSecurityException, IOException {
        // The store never leaves memory, so it needs neither a password nor the key derivation of PKCS #12.
        char[] password = {};
        KeyStore store = createEmptyStore();
        store.setEntry("identity", identity, new KeyStore.PasswordProtection(password));
        KeyManagerFactory factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        factory.init(store, password);
        return factory;
    }

    private static TrustManagerFactory createTrustManagers(List<X509Certificate> authorities)
            throws GeneralSecurityException, IOException {
        KeyStore store = createEmptyStore();
        for (X509Certificate authority : authorities) {
            store.setCertificateEntry("authority-" + store.size(), authority);
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
        factory.init(store);
        return factory;
    }

    private static KeyStore createEmptyStore() throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }
}
