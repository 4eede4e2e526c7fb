package io.ruthven.cli.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.ShardRegistration;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ClusterProperties;
import io.ruthven.client.config.ShardAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code shard migrate configure} only edits files, so no server runs. */
class MigrationConfigurationTest {
    private static final String ADDRESSES = "127.0.0.1:7010@a,127.0.0.1:7011@b,127.0.0.1:7012@east/c";

    @TempDir
    Path directory;

    private Path configFile;
    private String originalText;

    @BeforeEach
    void createConfiguration() throws IOException {
        CommandResult.runCommand("init", "--directory", directory, "--addresses=127.0.0.1:7000")
                .assertExitStatus(0);
        configFile = directory.resolve("cluster.properties");
        originalText = Files.readString(configFile);
    }

    @Test
    void repeatedCommandKeepsTheCredentialsAndRemovalRestoresTheFile() throws IOException {
        String output = configureShards(ADDRESSES, 8).assertExitStatus(0).out();
        var token = ClusterConfig.loadForReplica(configFile, 4).getToken();

        assertThat(configureShards(ADDRESSES, 8).assertExitStatus(0).out()).isEqualTo(output);
        assertThat(configureShards(ADDRESSES, 16).err()).contains("already has 3 shard servers and 8 slices");
        assertThat(ClusterConfig.loadForReplica(configFile, 4).getToken()).isEqualTo(token);
        assertThat(ClusterProperties.readFile(configFile).topology().shards())
                .map(ShardAddress::getSite)
                .containsExactly("main", "main", "east");

        ShardRegistration.removeShards(configFile);
        assertThat(configFile).hasContent(originalText);
        assertThat(directory.resolve("credentials/principals.conf")).content().doesNotContain("replica-4");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            127.0.0.1:7010@a,127.0.0.1:7011@b,127.0.0.1:7012@b | 8 | at least 3 failure domains
            127.0.0.1:7010@a,127.0.0.1:7011@b,127.0.0.1:7001@c | 8 | 127.0.0.1:7001 is used by another server
            127.0.0.1:7010@a,127.0.0.1:7011@b,127.0.0.1:7012   | 8 | expected host:port@failure-domain
            127.0.0.1:7010@a,127.0.0.1:7011@b,192.0.2.1:7012@c | 8 | tls=false is allowed only
            127.0.0.1:7010@a,127.0.0.1:7011@b,127.0.0.1:7012@c | 1 | at least 2
            127.0.0.1:7010@a,127.0.0.1:7011@b,127.0.0.1:7012@c | 6 | power of two
            """)
    void invalidServersChangeNothing(String addresses, int sliceCount, String message) {
        assertThat(configureShards(addresses, sliceCount).assertExitStatus(2).err())
                .contains(message);
        assertThat(configFile).hasContent(originalText);
        assertThat(directory.resolve("credentials/replica-2.token")).doesNotExist();
    }

    @ParameterizedTest
    @CsvSource({"missing.pem, no such file", "replica-3.pem, CN=replica-4"})
    void invalidLastCertificateChangesNothing(String fileName, String message) throws IOException {
        Path config = createClusterWithExternalAuthority();
        Path registry = config.resolveSibling("credentials/principals.conf");
        String originalRegistry = Files.readString(registry);

        assertThat(configureCertificates(config, fileName).assertExitStatus(2).err())
                .contains(message);

        assertThat(registry).hasContent(originalRegistry);
        configureCertificates(config, "replica-4.pem").assertExitStatus(0);
        assertThat(registry).content().contains("replica-2", "replica-3", "replica-4");
    }

    @Test
    void interruptedCommandCanBeRepeatedWithTheSameCertificates() throws IOException {
        Path config = createClusterWithExternalAuthority();
        String originalConfig = Files.readString(config);
        configureCertificates(config, "replica-4.pem").assertExitStatus(0);
        String expectedConfig = Files.readString(config);

        // The configuration is written last, so this is the state after an interruption.
        Files.writeString(config, originalConfig);
        configureCertificates(config, "replica-4.pem").assertExitStatus(0);
        assertThat(config).hasContent(expectedConfig);
        assertThat(config.resolveSibling("credentials/revoked.conf")).doesNotExist();
    }

    /** Another cluster's authority stands for the firm's, and has issued certificates for the IDs 1 to 4. */
    private Path createClusterWithExternalAuthority() {
        CommandResult.runCommand(
                        "init",
                        "--directory",
                        directory.resolve("firm"),
                        "--tls",
                        "--addresses=127.0.0.1:7000",
                        "--shard-addresses",
                        ADDRESSES)
                .assertExitStatus(0);
        CommandResult.runCommand(
                        "init",
                        "--directory",
                        directory.resolve("external"),
                        "--tls",
                        "--addresses=127.0.0.1:7000",
                        "--ca-certificate",
                        directory.resolve("firm/credentials/ca.crt"))
                .assertExitStatus(0);
        return directory.resolve("external/cluster.properties");
    }

    private CommandResult configureCertificates(Path config, String lastFileName) {
        return CommandResult.runCommand(
                "shard",
                "migrate",
                "configure",
                "--config",
                config,
                "--shard-addresses",
                ADDRESSES,
                "--certificates",
                Stream.of("replica-2.pem", "replica-3.pem", lastFileName)
                        .map(name ->
                                directory.resolve("firm/credentials/" + name).toString())
                        .collect(Collectors.joining(",")));
    }

    private CommandResult configureShards(String addresses, int sliceCount) {
        return CommandResult.runCommand(
                "shard",
                "migrate",
                "configure",
                "--config",
                configFile,
                "--shard-addresses",
                addresses,
                "--slices",
                sliceCount);
    }
}
