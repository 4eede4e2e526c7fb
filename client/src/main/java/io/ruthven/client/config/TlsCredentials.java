package io.ruthven.client.config;

import io.ruthven.runtime.nio.CertificatePath;
import io.ruthven.runtime.nio.TlsEngine;
import io.ruthven.runtime.nio.TlsEngineFactory;
import java.net.InetSocketAddress;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/** A principal's key and the trusted authorities. Each new connection uses the current contents of their files. */
public final class TlsCredentials implements TlsEngineFactory {
    private final Supplier<KeyMaterial> loader;
    private KeyMaterial material;
    private TlsContexts contexts;

    private record KeyMaterial(PrivateKeyEntry identity, List<X509Certificate> authorities) {
        TlsContexts createContexts() {
            return new TlsContexts(identity, authorities);
        }
    }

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
        contexts = material.createContexts();
    }

    /** Returns a context of the JDK's own provider, for HTTPS. */
    public SSLContext loadContext() {
        return loadContexts().getJdkContext();
    }

    /** Returns the authorities that the latest connection trusts. */
    public synchronized List<X509Certificate> getAuthorities() {
        return material.authorities();
    }

    /** Does the slow part of the first connection, which may load a native library. */
    public void prepareEngines() {
        loadContexts().getEngineFactory();
    }

    /** Returns when the first certificate of the chain expires, its trusted authority included. */
    public Instant loadExpiryTime() {
        KeyMaterial current = loader.get();
        List<X509Certificate> chain =
                CertificatePath.selectPath(current.identity().getCertificateChain(), current.authorities());
        Optional<X509Certificate> authority =
                CertificatePath.findIssuer(chain.get(chain.size() - 1), current.authorities());
        return Stream.concat(chain.stream(), authority.stream())
                .map(certificate -> certificate.getNotAfter().toInstant())
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    @Override
    public TlsEngine createClientEngine(InetSocketAddress server) {
        return loadContexts().getEngineFactory().createClientEngine(server).withAuthorities(getAuthorities());
    }

    @Override
    public TlsEngine createServerEngine() {
        return loadContexts().getEngineFactory().createServerEngine().withAuthorities(getAuthorities());
    }

    private synchronized TlsContexts loadContexts() {
        KeyMaterial current = loader.get();
        if (!current.equals(material)) {
            contexts = current.createContexts();
            material = current;
        }
        return contexts;
    }

    private static Supplier<KeyMaterial> openFiles(CredentialsDirectory directory, String principal) {
        var identityFile = new ReloadingFile<>(directory.getIdentityFile(principal), Pem::parseIdentity);
        var authoritiesFile = new ReloadingFile<>(directory.getTrustedCertificatesFile(), Pem::parseCertificates);
        return () -> new KeyMaterial(identityFile.reloadValue(), authoritiesFile.reloadValue());
    }
}
