package io.ruthven.client.config;

import io.ruthven.runtime.nio.TlsEngineFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManagerFactory;

/** A principal's key and the trusted authorities. Each new connection uses the current contents of their files. */
public final class TlsCredentials implements TlsEngineFactory {
    private final Supplier<KeyMaterial> loader;
    private KeyMaterial material;
    private SSLContext context;

    private record KeyMaterial(PrivateKeyEntry identity, List<X509Certificate> authorities) {}

    public TlsCredentials(CredentialsDirectory directory, String principal) {
        this(openFiles(directory, principal));
    }

    /** Creates fixed credentials without files. */
    public TlsCredentials(PrivateKeyEntry identity, List<X509Certificate> authorities) {
        this(() -> new KeyMaterial(identity, authorities));
    }

    private TlsCredentials(Supplier<KeyMaterial> loader) {
        this.loader = loader;
        material = loader.get();
        context = createContext(material);
    }

    public synchronized SSLContext loadContext() {
        KeyMaterial current = loader.get();
        if (!current.equals(material)) {
            context = createContext(current);
            material = current;
        }
        return context;
    }

    public Instant loadExpiryTime() {
        return ((X509Certificate) loader.get().identity().getCertificate())
                .getNotAfter()
                .toInstant();
    }

    @Override
    public SSLEngine createClientEngine(InetSocketAddress server) {
        SSLEngine engine = loadContext().createSSLEngine(server.getHostString(), server.getPort());
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(parameters);
        return engine;
    }

    @Override
    public SSLEngine createServerEngine() {
        return loadContext().createSSLEngine();
    }

    private static Supplier<KeyMaterial> openFiles(CredentialsDirectory directory, String principal) {
        var identityFile = new ReloadingFile<>(directory.getIdentityFile(principal), Pem::parseIdentity);
        var authoritiesFile = new ReloadingFile<>(directory.getTrustedCertificatesFile(), Pem::parseCertificates);
        return () -> new KeyMaterial(identityFile.reloadValue(), authoritiesFile.reloadValue());
    }

    private static SSLContext createContext(KeyMaterial material) {
        try {
            // The store never leaves memory, so it needs neither a password nor the key derivation of PKCS #12.
            char[] password = {};
            KeyStore keys = createEmptyStore();
            keys.setEntry("identity", material.identity(), new KeyStore.PasswordProtection(password));
            KeyManagerFactory keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keyManagers.init(keys, password);

            KeyStore authorities = createEmptyStore();
            for (X509Certificate authority : material.authorities()) {
                authorities.setCertificateEntry("authority-" + authorities.size(), authority);
            }
            TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
            trustManagers.init(authorities);

            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException | IOException e) {
            throw new ConfigException("cannot initialize TLS: " + e.getMessage(), e);
        }
    }

    private static KeyStore createEmptyStore() throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }
}
