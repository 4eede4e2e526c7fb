package io.ruthven.cli.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ShardAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Enforces the tables of docs/sharding.md: a command works on a sharded cluster, or is refused by name. */
class ShardedCommandsTest {
    private static final String BOOKING_COLUMNS = "trade_date,booking_id,instrument_id,reason,";

    @TempDir
    static Path directory;

    private static ClusterFixture fixture;

    @BeforeAll
    static void startCluster() throws IOException {
        fixture = ClusterFixture.start(
                directory,
                LocalClusterSettings.DEFAULT
                        .withReplicaCount(1)
                        .withLearnerCount(1)
                        .withShardCount(3)
                        .withSliceCount(4));
        fixture.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,ES,1\n")
                .assertExitStatus(0);
        fixture.loadCsv("accounts", "account_id,name,desk\n1,alpha,macro\n2,beta,macro\n")
                .assertExitStatus(0);
        fixture.loadCsv("marks", "instrument_id,mark\n1,2\n", "--marks-version", "close")
                .assertExitStatus(0);
        fixture.loadCsv("fills", SampleBook.FILL_HEADER + "2026-03-02,1,a,1,1,10,2\n")
                .assertExitStatus(0);
    }

    @AfterAll
    static void stopCluster() {
        fixture.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            cut create --cut-format 1 --output OUTPUT | takes cuts only in format 2
            """)
    void refusesACommandThatNeedsRowsOnAVoter(String commandLine, String message, @TempDir Path outputDirectory) {
        Object[] arguments = commandLine
                .replace("OUTPUT", outputDirectory.resolve("output").toString())
                .split(" ", -1);

        CommandResult result = fixture.runCommand(arguments).assertExitStatus(1);

        assertThat(result.out() + result.err()).contains(message);
    }

    @Test
    void bookingsThatReadNoRowReachTheShardServers() throws IOException {
        fixture.loadCsv(
                        "adjustments",
                        BOOKING_COLUMNS
                                + "account_id,quantity,cash\n2026-03-02,a,1,test,1,100,0\n2026-03-02,b,1,test,1,1000,0\n")
                .assertExitStatus(0);
        fixture.loadCsv(
                        "transfers",
                        BOOKING_COLUMNS + "from_account_id,to_account_id,quantity,price\n2026-03-02,t,1,test,1,2,3,2\n")
                .assertExitStatus(0);
        fixture.loadCsv("reversals", "trade_date,booking_id,original_booking_id,reason\n2026-03-02,r,b,test\n")
                .assertExitStatus(0);
        fixture.loadCsv(
                        "fills",
                        SampleBook.FILL_HEADER.strip()
                                + ",action,original_fill_id\n2026-03-02,1,c,1,1,20,2,correct,a\n")
                .assertExitStatus(0);
        fixture.loadCsv("accounts", "account_id,name\n2,renamed\n").assertExitStatus(0);

        assertThat(SampleBook.exportRows(fixture, directory).lines().skip(1))
                .containsExactly("1,1,ES,USD,117,-34,2,200,alpha,macro,1", "2,1,ES,USD,3,-6,2,0,renamed,macro,1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --shards=2 | --shards must be from 3 to 45, not 2
            --slices=4 | --slices requires --shards
            --shards=3 --slices=6 | --slices must be a power of two up to 256, not 6
            --shards=4 | cannot change an existing cluster
            --shards=3 --slices=8 | has 3 shard servers and a slice count of 4
            """)
    void localStartRefusesAnInvalidTopology(String options, String message) {
        String commandLine = "local start --directory=" + directory.resolve("cluster") + " " + options;

        assertThat(CommandResult.runCommand((Object[]) commandLine.split(" ", -1))
                        .assertExitStatus(2)
                        .err())
                .contains(message);
    }

    @Test
    void initCreatesShardServersInTheirFailureDomains(@TempDir Path outputDirectory) throws IOException {
        assertThat(runInit(outputDirectory, "s1:7000@a,s2:7000@b,s3:7000@b")
                        .assertExitStatus(2)
                        .err())
                .contains("at least 3 failure domains");
        assertThat(runInit(outputDirectory, "s1:7000").assertExitStatus(2).err())
                .contains("expected host:port@failure-domain");
        assertThat(runInit(outputDirectory, "localhost:7001@a")
                        .assertExitStatus(2)
                        .err())
                .contains("is used by another server");

        runInit(outputDirectory, "s1:7000@a,s2:7000@b,s3:7000@c").assertExitStatus(0);

        ClusterConfig config = ClusterConfig.loadForReplica(outputDirectory.resolve("cluster.properties"), 4);
        assertThat(config.isTls()).isTrue();
        assertThat(config.getShards()).extracting(ShardAddress::failureDomain).containsExactly("a", "b", "c");
        assertThat(Files.readString(config.getCredentialsDirectory().getRegistryFile()))
                .contains("replica-4.role=shard");
    }

    private static CommandResult runInit(Path outputDirectory, String shardAddresses) {
        return CommandResult.runCommand(
                "init",
                "--directory",
                outputDirectory,
                "--addresses=localhost:7000",
                "--shard-addresses",
                shardAddresses);
    }
}
