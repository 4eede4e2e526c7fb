package io.ruthven.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.config.Pem;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.TlsCredentials;
import java.nio.file.Path;
import java.security.KeyStore.PrivateKeyEntry;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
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
