package io.ruthven.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.config.Pem;
import io.ruthven.protocol.command.Account;
import io.ruthven.server.security.CredentialStore;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.Role;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Mutual TLS between three replica processes, their clients and curl. */
@Timeout(180)
class TlsClusterTest {
    @TempDir
    static Path directory;

    private static HttpCluster cluster;
    private static Curl administrator;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new HttpCluster(directory, 3, true);
        administrator = new Curl(cluster, "admin");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void refusesMissingAndRevokedCertificateAndOlderProtocol() throws Exception {
        assertThat(new Curl(cluster, null).sendRequest(1, "/health").exitStatus())
                .isNotZero();
        assertThat(administrator.sendRequest(1, "/health", "--tls-max", "1.2").exitStatus())
                .isNotZero();

        Curl reader = cluster.issueCredential(new Principal("risk", Role.READER));
        assertThat(reader.sendRequest(1, "/metrics").body())
                .contains(
                        "\nruthven_certificate_expiry_timestamp_seconds",
                        "\nruthven_client_certificate_expiry_timestamp_seconds");
        try (CredentialStore store = cluster.openCredentials()) {
            store.revokeCredentials("risk", false);
        }
        reader.sendRequest(1, "/health").assertError(401, "revoked");
    }

    @Test
    void exportsTheExpiryOfEachClientCertificateUntilItIsRevoked() throws Exception {
        Curl reader = cluster.issueCredential(new Principal("expiring", Role.READER));
        String series = "ruthven_client_certificate_expiry_timestamp_seconds{principal=\"expiring\"} ";
        assertThat(administrator.sendRequest(1, "/metrics").body()).doesNotContain(series);
        reader.sendRequest(1, "/health").getJson();

        try (CredentialStore store = cluster.openCredentials()) {
            long expectedSeconds = Pem.parseCertificates(Files.readString(store.getSecretFile("expiring")))
                    .get(0)
                    .getNotAfter()
                    .toInstant()
                    .getEpochSecond();
            assertThat(administrator.sendRequest(1, "/metrics").body().lines().filter(line -> line.startsWith(series)))
                    .map(line -> new BigDecimal(line.substring(series.length())).longValueExact())
                    .containsExactly(expectedSeconds);
            store.revokeCredentials("expiring", false);
        }
        assertThat(administrator.sendRequest(1, "/metrics").body()).doesNotContain(series);
    }

    @Test
    void rotatesEveryReplicaCertificateWithoutRestart() throws Exception {
        for (int id = 1; id <= 3; id++) {
            String name = "replica-" + id;
            Path identityFile;
            try (CredentialStore store = cluster.openCredentials()) {
                store.rotateCredential(name, null);
                assertThat(store.revokeCredentials(name, true)).hasSize(1);
                identityFile = store.getSecretFile(name);
            }
            byte[] publicKey = Pem.parseCertificates(Files.readString(identityFile))
                    .get(0)
                    .getPublicKey()
                    .getEncoded();
            Path pinnedKey = Files.write(directory.resolve(name + ".der"), publicKey);
            assertThat(administrator
                            .sendRequest(id, "/health", "--pinnedpubkey", pinnedKey.toString())
                            .httpStatus())
                    .isEqualTo(200);
        }
        // Connections with the old certificates close within a second.
        Thread.sleep(1500);
        cluster.loadReferenceData(List.of(new Account(1, "rotated", "")), List.of());
    }

    @Test
    void truncatedDownloadIsErrorToCurl(@TempDir Path otherDirectory) throws Exception {
        try (HttpCluster other = new HttpCluster(otherDirectory, 1, true)) {
            // The cut must be larger than the socket buffers.
            other.loadReferenceData(
                    IntStream.rangeClosed(1, 150_000)
                            .mapToObj(id -> new Account(id, "%060dx".formatted(id), "%060dx".formatted(id)))
                            .toList(),
                    List.of());
            Curl curl = new Curl(other, "admin");
            Process download = curl.startRequest(
                    1,
                    "/v1/cuts/" + curl.postJson(1, "/v1/cuts", "{}").getJson().get("position"));
            assertThat(download.getInputStream().readNBytes(100_000)).hasSize(100_000);
            other.stopService(1);
            download.getInputStream().transferTo(OutputStream.nullOutputStream());
            assertThat(download.waitFor()).isNotZero();
        }
    }
}
