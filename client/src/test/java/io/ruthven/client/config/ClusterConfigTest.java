package io.ruthven.client.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterConfigTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            tsl=true | unknown setting tsl
            replica.3.http_address=localhost:3 | unknown setting replica.3.http_address
            replica.256.address=localhost:3 | voter ID 256 exceeds the limit of 255
            tls=yes | setting tls has the invalid value 'yes': expected true or false
            replica.2.address=host | expected host:port
            replica.2.address=192.0.2.1:1;tls=false | tls=false is allowed only if every address is a loopback address
            replica.1.http_address=0.0.0.0:2;tls=false | tls=false is allowed only if every address is a loopback address
            shard.2.address=localhost:2 | setting shard.2.failure_domain is missing
            shard.2.address=localhost:2;shard.2.failure_domain=a | at least 3 failure domains, one for each copy of a slice; found 1
            shard.2.address=localhost:2;shard.2.failure_domain=a;shard.2.http_address=localhost:3 | has no HTTP port
            shard.2.address=localhost:2;shard.2.failure_domain=a;shard.2.site=a b | site 'a b' must have
            slices=4 | a slice count of 4 requires shard servers
            slices=3 | power of two up to 256, not 3
            0123456789abcdef | a line is not of the form name=value
            """)
    void namesFileAndInvalidSetting(String lines, String expected) throws IOException {
        Path file = Files.writeString(
                directory.resolve("cluster.properties"), "replica.1.address=localhost:1\n" + lines.replace(';', '\n'));
        assertThatThrownBy(() -> ClusterConfig.load(file))
                .isInstanceOf(ConfigException.class)
                .hasMessageStartingWith(file.toString())
                .hasMessageContaining(expected);
    }

    @Test
    void parsesShardServersAndRefusesAnIdThatIsTaken() throws IOException {
        String text = """
                replica.1.address=localhost:1
                shard.10.address=localhost:10
                shard.10.failure_domain=c
                shard.3.address=localhost:3
                shard.3.failure_domain=a
                shard.4.address=localhost:4
                shard.4.failure_domain=b
                shard.4.site=west
                """;
        ClusterProperties properties = ClusterProperties.parse(text);

        assertThat(properties.topology().shards())
                .extracting(ShardAddress::getId)
                .containsExactly(3, 4, 10);
        assertThat(properties.topology().sliceCount()).isEqualTo(256);
        assertThat(ClusterProperties.parse(properties.formatText())).isEqualTo(properties);
        assertThat(properties.topology().shards())
                .extracting(ShardAddress::getSite)
                .containsExactly("main", "west", "main");
        assertThatThrownBy(
                        () -> ClusterProperties.parse(text + "shard.5.address=localhost:5\nshard.5.failure_domain=b"))
                .hasMessageStartingWith("failure domain 'b' has servers in the sites 'west' and 'main'");
        assertThatThrownBy(() -> ClusterProperties.parse(text + "learner.3.address=localhost:5"))
                .hasMessage("ID 3 names both a learner and a shard server");
        assertThatThrownBy(() -> ClusterProperties.parse(text.replace("shard.3.", "shard.1.")))
                .hasMessageStartingWith("ID 1 names both a voter and a shard server");
        assertThatThrownBy(() -> ClusterProperties.parse(text.replace("localhost:4", "192.0.2.1:4")))
                .hasMessageContaining("every address is a loopback address");
    }

    @Test
    void impliesTlsOffLoopbackAndFormatsWhatItParses() throws IOException {
        ClusterProperties properties = ClusterProperties.parse("""
                replica.1.address=[::1]:7000
                replica.2.address=127.0.0.1.example.com:7000
                server.shards=2
                """);
        assertThat(properties.tls()).isTrue();
        assertThat(properties.serverSettings()).containsExactly(Map.entry("shards", "2"));
        assertThat(ClusterProperties.parse(properties.formatText())).isEqualTo(properties);
    }

    @Test
    void keepsLastValidContentsOfReloadedFile() throws IOException {
        Path file = Files.writeString(directory.resolve("number"), "1");
        ReloadingFile<Integer> number = new ReloadingFile<>(file, Integer::valueOf);
        Files.writeString(file, "invalid");
        assertThat(number.reloadValue()).isEqualTo(1);
        Files.writeString(file, "2");
        assertThat(number.reloadValue()).isEqualTo(2);
    }
}
