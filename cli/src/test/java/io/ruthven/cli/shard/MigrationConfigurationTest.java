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
