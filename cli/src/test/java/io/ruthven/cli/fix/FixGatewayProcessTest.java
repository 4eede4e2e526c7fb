package io.ruthven.cli.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.Main;
import io.ruthven.cli.local.LocalReplica;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.SourceStatistics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kills the gateway process and the leader while a QuickFIX/J counterparty streams reports. */
@Timeout(180)
class FixGatewayProcessTest {
    private static final int ROUND_COUNT = 3;
    private static final int FILLS_PER_ROUND = 6000;

    @TempDir
    Path directory;

    private Process gateway;
    private long expectedBookingCount;
    private long expectedQuantity;

    @AfterEach
    void killGateway() throws InterruptedException {
        if (gateway != null) {
            gateway.destroyForcibly().waitFor();
        }
    }

    @ParameterizedTest
    @CsvSource({"FIX.4.2,initiator,acceptor", "FIX.4.4,acceptor,initiator"})
    void killingGatewayAndLeaderLosesAndRepeatsNothing(String version, String gatewayRole, String venueRole)
            throws Exception {
        try (ClusterFixture fixture = ClusterFixture.start(directory);
                RuthvenClient client =
                        RuthvenClient.connect(fixture.getCluster().getConfigFile());
                Venue venue = new Venue(version, venueRole, getFixPort(client))) {
            fixture.loadCsv("accounts", "account_id,name\n1,alpha\n").assertExitStatus(0);
            fixture.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,IBM,1\n")
                    .assertExitStatus(0);
            Path settings = Files.writeString(
                    directory.resolve("session.cfg"),
                    Venue.formatSettings(version, gatewayRole, getFixPort(client), "FIRM", "VENUE")
                            + "FileStorePath=store\nRuthvenSource=7\n");
            for (int round = 0; round < ROUND_COUNT; round++) {
                startGateway(fixture, settings, venue);
                LocalReplica leader =
                        fixture.getCluster().getReplica(fixture.getCluster().waitForLeader());
                streamAndKill(venue, version, round, client, leader);
                leader.start();
                fixture.getCluster().waitUntilActive();
            }
            startGateway(fixture, settings, venue);
            Map<Integer, String> unmapped = createFields(version, "unmapped", 5);
            unmapped.put(55, "KO");
            venue.sendReport(unmapped, false);
            waitUntil(() -> fixture.runJson("fix-gateway", "--settings", settings, "--list-unbooked")
                            .get("unbooked")
                            .asInt()
                    > 0);

            assertThat(countBookings(client)).isEqualTo(expectedBookingCount);
            var row = fixture.runJson("positions", "--account", 1).get("rows").get(0);
            assertThat(row.get("quantity").asString()).isEqualTo(Long.toString(expectedQuantity));
            assertThat(row.get("cash").asString()).isEqualTo(Long.toString(-3 * expectedQuantity));

            fixture.runCommand("fix-gateway", "--settings", settings, "--replay")
                    .assertExitStatus(1);
            fixture.loadCsv("instruments", "instrument_id,symbol,multiplier\n2,KO,1\n")
                    .assertExitStatus(0);
            assertThat(fixture.runJson("fix-gateway", "--settings", settings, "--replay")
                            .get("applied")
                            .asInt())
                    .isOne();
        }
    }

    /** Pauses the leader first, so that the gateway dies holding reports that the cluster has not committed. */
    private void streamAndKill(Venue venue, String version, int round, RuthvenClient client, LocalReplica leader)
            throws InterruptedException {
        for (int index = 0; index < FILLS_PER_ROUND; index++) {
            sendTrade(venue, version, round * FILLS_PER_ROUND + index);
            if (index == FILLS_PER_ROUND / 4) {
                waitUntil(() -> countBookings(client) == expectedBookingCount);
            } else if (index == FILLS_PER_ROUND / 2) {
                leader.pause();
            } else if (index == FILLS_PER_ROUND * 3 / 4) {
                Thread.sleep(round * 40L);
                killGateway();
                leader.kill();
            }
        }
        waitUntil(() -> !venue.isLoggedOn());
    }

    /** Sends a fill. Of every ten, one is also resent, one cancelled and one corrected to a quantity of 1. */
    private void sendTrade(Venue venue, String version, int number) {
        long quantity = 2L + number;
        venue.sendReport(createFields(version, "E" + number, quantity), false);
        expectedBookingCount++;
        if (number % 10 == 0) {
            venue.sendReport(createFields(version, "E" + number, quantity), true);
        } else if (number % 10 <= 2) {
            boolean isCancel = number % 10 == 1;
            Map<Integer, String> amendment = createFields(version, "A" + number, 1);
            amendment.put(19, "E" + number);
            amendment.putAll(
                    version.equals("FIX.4.2") ? Map.of(20, isCancel ? "1" : "2") : Map.of(150, isCancel ? "H" : "G"));
            venue.sendReport(amendment, false);
            expectedBookingCount++;
            quantity = isCancel ? 0 : 1;
        }
        expectedQuantity += quantity;
    }

    private static Map<Integer, String> createFields(String version, String executionId, long quantity) {
        Map<Integer, String> fields = new HashMap<>(Map.of(
                1,
                "alpha",
                17,
                executionId,
                31,
                "3.00",
                32,
                Long.toString(quantity),
                54,
                "1",
                55,
                "IBM",
                75,
                "20260303"));
        fields.putAll(version.equals("FIX.4.2") ? Map.of(20, "0", 150, "1") : Map.of(150, "F"));
        return fields;
    }

    private void startGateway(ClusterFixture fixture, Path settings, Venue venue)
            throws IOException, InterruptedException {
        gateway = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "fix-gateway",
                        "--settings=" + settings,
                        "--config=" + fixture.getCluster().getConfigFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("gateway.log").toFile())
                .start();
        waitUntil(() -> venue.isLoggedOn() || !gateway.isAlive());
        assertThat(gateway.isAlive())
                .as(Files.readString(directory.resolve("gateway.log")))
                .isTrue();
    }

    /** Returns an unused port of the local cluster's range. */
    private static int getFixPort(RuthvenClient client) {
        return client.getConfig().getAddress(1).getPort() + 90;
    }

    private static long countBookings(RuthvenClient client) {
        return client.getSummary().join().value().sources().stream()
                .mapToLong(SourceStatistics::fillCount)
                .sum();
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(20);
        }
    }
}
