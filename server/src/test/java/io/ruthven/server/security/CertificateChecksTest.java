package io.ruthven.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.config.Pem;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.TlsCredentials;
import io.ruthven.runtime.nio.TlsEngine;
import java.lang.reflect.Proxy;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CertificateChecksTest {
    @Test
    void refusesTheKeyOfAnotherCertificate() throws Exception {
        CertificateAuthority authority = CertificateAuthority.generate();
        String text = CertificateAuthority.formatCertificate(authority.issueIdentity("first", List.of()))
                + CertificateAuthority.formatIdentity(authority.issueIdentity("second", List.of()));

        assertThatThrownBy(() -> Pem.parseIdentity(text))
                .hasMessageContaining("does not belong to the certificate of CN=first");
    }

    @Test
    void refusesASessionWhoseCertificateHasExpired() throws Exception {
        PrivateKeyEntry root = CertificateAuthority.generate().identity();
        SSLSession resumed = createSession(issueExpiredCertificate(new X500Principal("CN=expired"), root, root));

        assertThatThrownBy(() -> TlsEngine.verifyPeerCertificate(resumed, List.of(getCertificate(root))))
                .hasMessageContaining("CN=expired is not valid now");
    }

    @Test
    void expiredCrossCertificateMattersOnlyIfThePathNeedsIt() throws Exception {
        PrivateKeyEntry formerRoot = CertificateAuthority.generate().identity();
        CertificateAuthority authority = CertificateAuthority.generate();
        X509Certificate root = getCertificate(authority.identity());
        PrivateKeyEntry leaf = authority.issueIdentity("risk", List.of());
        Certificate[] chain = {
            leaf.getCertificate(),
            issueExpiredCertificate(root.getSubjectX500Principal(), authority.identity(), formerRoot)
        };
        PrivateKeyEntry identity = new PrivateKeyEntry(leaf.getPrivateKey(), chain);
        List<X509Certificate> formerAuthorities = List.of(getCertificate(formerRoot));

        assertThat(TlsEngine.verifyPeerCertificate(createSession(chain), List.of(root)))
                .isEqualTo(chain[0]);
        assertThat(new TlsCredentials(identity, List.of(root)).loadExpiryTime())
                .isEqualTo(getCertificate(leaf).getNotAfter().toInstant());

        assertThatThrownBy(() -> TlsEngine.verifyPeerCertificate(createSession(chain), formerAuthorities))
                .hasMessageContaining("is not valid now");
        assertThat(new TlsCredentials(identity, formerAuthorities).loadExpiryTime())
                .isEqualTo(Instant.ofEpochSecond(1));
    }

    @Test
    void refusesToRegisterARevokedReplicaCertificate(@TempDir Path directory) throws Exception {
        List<ReplicaAddress> replicas =
                List.of(new ReplicaAddress(1, ReplicaAddress.parseAddress("127.0.0.1:1"), null));
        try (CredentialStore store =
                new CredentialStore(ClusterInitializer.createCluster(directory, replicas, true, Map.of()))) {
            store.revokeCredentials("replica-1", false);

            assertThatThrownBy(() -> store.issueCredential(Principal.ofReplica(1), store.getSecretFile("replica-1")))
                    .hasMessageContaining("revoked.conf");
        }
    }

    @Test
    void refusesToIssueFromAnAuthorityThatIsNoLongerTrusted(@TempDir Path directory) throws Exception {
        List<ReplicaAddress> replicas =
                List.of(new ReplicaAddress(1, ReplicaAddress.parseAddress("127.0.0.1:1"), null));
        try (CredentialStore store =
                new CredentialStore(ClusterInitializer.createCluster(directory, replicas, true, Map.of()))) {
            Files.writeString(
                    store.getDirectory().getTrustedCertificatesFile(),
                    CertificateAuthority.formatCertificate(
                            CertificateAuthority.generate().identity()));
            String identity = Files.readString(store.getSecretFile("replica-1"));

            assertThatThrownBy(() -> store.rotateCredential("replica-1", null))
                    .hasMessageContaining("does not list the authority");

            assertThat(store.getSecretFile("replica-1")).hasContent(identity);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.test.", "replica_a.test"})
    void refusesAHostNameThatTlsCannotVerify(String host, @TempDir Path directory) {
        List<ReplicaAddress> replicas = List.of(new ReplicaAddress(1, ReplicaAddress.parseAddress(host + ":1"), null));

        assertThatThrownBy(() -> ClusterInitializer.createCluster(directory, replicas, true, Map.of()))
                .hasMessageContaining(host);
        assertThat(directory).isEmptyDirectory();
    }

    private static X509Certificate issueExpiredCertificate(
            X500Principal name, PrivateKeyEntry subject, PrivateKeyEntry issuer) throws Exception {
        return new JcaX509CertificateConverter()
                .getCertificate(new JcaX509v3CertificateBuilder(
                                getCertificate(issuer).getSubjectX500Principal(),
                                BigInteger.ONE,
                                Date.from(Instant.EPOCH),
                                Date.from(Instant.ofEpochSecond(1)),
                                name,
                                subject.getCertificate().getPublicKey())
                        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuer.getPrivateKey())));
    }

    private static X509Certificate getCertificate(PrivateKeyEntry identity) {
        return (X509Certificate) identity.getCertificate();
    }

    private SSLSession createSession(Certificate... chain) {
        return (SSLSession) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {SSLSession.class}, (proxy, method, arguments) -> chain);
    }
}
