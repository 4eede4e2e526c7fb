package io.ruthven.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.client.config.Pem;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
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

    private static ClusterFixture cluster;
    private static Curl administrator;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = ClusterFixture.start(directory, LocalClusterSettings.DEFAULT.withTls(true));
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

        String config = cluster.runJson("credential", "issue", "risk", "--role", "reader")
                .get("config")
                .asString();
        assertThat(new Curl(cluster, "risk").sendRequest(1, "/metrics").body())
                .contains("\nruthven_certificate_expiry_timestamp_seconds");
        CommandResult.runCommand("status", "--config", config).assertExitStatus(0);
        assertThat(CommandResult.runCommand("transfer-leadership", "--config", config)
                        .assertExitStatus(1)
                        .err())
                .contains("role reader");

        cluster.runJson("credential", "revoke", "risk");
        new Curl(cluster, "risk").sendRequest(1, "/health").assertError(401, "revoked");
        assertThat(CommandResult.runCommand("status", "--config", config)
                        .assertExitStatus(1)
                        .err())
                .contains("unknown or revoked");
    }

    @Test
    void rotatesEveryReplicaCertificateWithoutRestart() throws Exception {
        for (int id = 1; id <= 3; id++) {
            String name = "replica-" + id;
            Path identityFile = Path.of(cluster.runJson("credential", "rotate", name)
                    .get("secret_file")
                    .asString());
            assertThat(cluster.runJson("credential", "revoke", name, "--keep-newest")
                            .get("revoked")
                            .size())
                    .isOne();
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
        cluster.loadCsv("accounts", "account_id,name\n1000000,rotated\n").assertExitStatus(0);
    }

    @Test
    void truncatedDownloadIsErrorToCurl() throws Exception {
        // The cut must be larger than the socket buffers.
        String accounts = IntStream.rangeClosed(1, 150_000)
                .mapToObj(id -> "%1$d,%1$060dx,%1$060dx\n".formatted(id))
                .collect(Collectors.joining());
        cluster.loadCsv("accounts", "account_id,name,desk\n" + accounts).assertExitStatus(0);
        long position = cluster.runJson("cut", "create", "--output", directory.resolve("large.cut"))
                .get("position")
                .asLong();

        int followerId = cluster.getCluster().waitForLeader() % 3 + 1;
        Process download = administrator.startRequest(followerId, "/v1/cuts/" + position);
        assertThat(download.getInputStream().readNBytes(100_000)).hasSize(100_000);
        cluster.getCluster().getReplica(followerId).kill();
        download.getInputStream().transferTo(OutputStream.nullOutputStream());
        assertThat(download.waitFor()).isNotZero();
        cluster.getCluster().start();
    }
}
