package io.ruthven.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The {@code credential} commands on a cluster with mutual TLS. */
class CertificateCommandTest {
    @Test
    void issuesRotatesAndRevokesACertificate(@TempDir Path directory) throws IOException {
        try (ClusterFixture cluster = ClusterFixture.start(
                directory, LocalClusterSettings.DEFAULT.withReplicaCount(1).withTls(true))) {
            String config = cluster.runJson("credential", "issue", "risk", "--role", "reader")
                    .get("config")
                    .asString();
            assertThat(Path.of(cluster.runJson("credential", "rotate", "risk")
                            .get("secret_file")
                            .asString()))
                    .exists();
            assertThat(cluster.runJson("credential", "revoke", "risk", "--keep-newest")
                            .get("revoked"))
                    .hasSize(1);
            CommandResult.runCommand("status", "--config", config).assertExitStatus(0);
            assertThat(CommandResult.runCommand("transfer-leadership", "--config", config)
                            .assertExitStatus(1)
                            .err())
                    .contains("role reader");

            cluster.runJson("credential", "revoke", "risk");
            assertThat(CommandResult.runCommand("status", "--config", config)
                            .assertExitStatus(1)
                            .err())
                    .contains("unknown or revoked");
        }
    }
}
