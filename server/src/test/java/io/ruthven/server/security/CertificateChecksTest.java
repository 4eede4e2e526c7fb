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
        PrivateKeyEntry identity = CertificateAuthority.generate().identity();
        X500Principal name = new X500Principal("CN=expired");
        X509Certificate expired = new JcaX509CertificateConverter()
                .getCertificate(new JcaX509v3CertificateBuilder(
                                name,
                                BigInteger.ONE,
                                Date.from(Instant.EPOCH),
                                Date.from(Instant.ofEpochSecond(1)),
                                name,
                                identity.getCertificate().getPublicKey())
                        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(identity.getPrivateKey())));
        SSLSession resumed = (SSLSession) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {SSLSession.class}, (proxy, method, arguments) ->
                        new Certificate[] {expired});

        assertThatThrownBy(() -> TlsEngine.verifyPeerCertificate(resumed))
                .hasMessageContaining("CN=expired is not valid now");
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

    @Test
    void expiryTimeIsTheEarliestOfTheChain() throws Exception {
        CertificateAuthority authority = CertificateAuthority.generate();
        X509Certificate later = (X509Certificate) authority.identity().getCertificate();
        X509Certificate earlier = (X509Certificate)
                authority.issueIdentity("intermediate", List.of()).getCertificate();
        PrivateKeyEntry identity =
                new PrivateKeyEntry(authority.identity().getPrivateKey(), new Certificate[] {later, earlier});

        assertThat(new TlsCredentials(identity, List.of(later)).loadExpiryTime())
                .isEqualTo(earlier.getNotAfter().toInstant());
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.test.", "replica_a.test"})
    void refusesAHostNameThatTlsCannotVerify(String host, @TempDir Path directory) {
        List<ReplicaAddress> replicas = List.of(new ReplicaAddress(1, ReplicaAddress.parseAddress(host + ":1"), null));

        assertThatThrownBy(() -> ClusterInitializer.createCluster(directory, replicas, true, Map.of()))
                .hasMessageContaining(host);
        assertThat(directory).isEmptyDirectory();
    }
}
