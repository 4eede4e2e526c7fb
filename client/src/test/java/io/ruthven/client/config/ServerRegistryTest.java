package io.ruthven.client.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.wire.ClusterDirectory;
import io.ruthven.protocol.wire.ClusterDirectory.Kind;
import io.ruthven.protocol.wire.ClusterDirectory.Server;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ServerRegistryTest {
    private static final String CONFIGURED = """
            replica.1.address=localhost:1
            replica.2.address=localhost:2
            replica.3.address=localhost:3
            learner.4.address=localhost:4
            learner.4.site=london
            """;

    private static final ClusterDirectory DIRECTORY = new ClusterDirectory(
            9,
            List.of(2, 4, 5),
            List.of(1, 3),
            "",
            List.of(
                    new Server(2, Kind.VOTER, "localhost:22", "", "main"),
                    new Server(5, Kind.VOTER, "localhost:5", "localhost:55", "paris"),
                    new Server(6, Kind.LEARNER, "localhost:6", "", "paris"),
                    new Server(7, Kind.SHARD, "localhost:7", "", "rack-1")));

    private ClusterProperties properties;
    private final ClusterConfig config;

    ServerRegistryTest() throws IOException {
        properties = ClusterProperties.parse(CONFIGURED);
        config = ClusterConfig.of(() -> properties, null);
    }

    @BeforeEach
    void learnDirectory() {
        config.learnDirectory(DIRECTORY);
    }

    @Test
    void takesRolesAndMissingServersFromTheDirectory() {
        assertThat(config.getReplicaIds()).containsExactly(2, 4, 5);
        assertThat(config.getLearners()).extracting(LearnerAddress::getId).containsExactly(6);
        assertThat(config.getShards()).extracting(ShardAddress::failureDomain).containsExactly("rack-1");
        assertThat(config.getHttpAddress(5).getPort()).isEqualTo(55);
        assertThat(config.getSite(4)).isEqualTo("london");
    }

    @Test
    void prefersConfiguredAddressAndKeepsThatOfRemovedVoter() {
        assertThat(config.getAddress(2).getPort()).isEqualTo(2);
        assertThat(config.getAddress(1).getPort()).isEqualTo(1);
    }

    @Test
    void discardsDirectoryOnlyIfTheConfiguredVotersChange() throws IOException {
        properties = ClusterProperties.parse(CONFIGURED.replace("localhost:2", "localhost:20"));
        assertThat(config.getReplicaIds()).containsExactly(2, 4, 5);
        assertThat(config.getAddress(2).getPort()).isEqualTo(20);

        properties = ClusterProperties.parse("replica.8.address=localhost:8");
        assertThat(config.getReplicaIds()).containsExactly(8);
    }

    @Test
    void ignoresDirectoryWithInvalidAddress() {
        config.learnDirectory(new ClusterDirectory(
                10, List.of(8), List.of(), "", List.of(new Server(8, Kind.VOTER, "no port", "", "main"))));

        assertThat(config.getReplicaIds()).containsExactly(2, 4, 5);
    }
}
