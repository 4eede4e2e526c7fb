package io.ruthven.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackOfficeCommandsTest {
    private static final String EXPIRIES =
            "trade_date,booking_id,symbol,settlement_price,reason,deliver_instrument_id,deliver_quantity,deliver_price\n";

    @Test
    void groupsExercisesAndReversalsApplyWholeAndRefusalsNameTheirCause(@TempDir Path directory) throws IOException {
        try (ClusterFixture cluster =
                ClusterFixture.start(directory, LocalClusterSettings.DEFAULT.withReplicaCount(1))) {
            cluster.loadCsv("accounts", "account_id,name\n7,seven\n").assertExitStatus(0);
            cluster.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,ACME,1\n2,CALL,100\n")
                    .assertExitStatus(0);
            cluster.loadCsv(
                            "fills",
                            "trade_date,source,fill_id,account_id,instrument_id,quantity,price\n2026-03-02,1,A,7,2,2,1\n")
                    .assertExitStatus(0);
            assertThat(cluster.runJson("fills", "get", "--trade-date", "2026-03-02", "--source", 1, "--fill-id", "A")
                            .get("principal")
                            .asString())
                    .isNotEmpty();

            cluster.loadCsv("adjustments", """
                            trade_date,booking_id,account_id,instrument_id,quantity,cash,reason,group_id
                            2026-03-02,G1,7,2,-2,0,exercise,G
                            2026-03-02,G2,7,9,200,0,exercise,G
                            """).assertExitStatus(1);
            cluster.loadCsv("expiries", EXPIRIES + "2026-03-02,X1,CALL,0,exercise,1,100,\n")
                    .assertExitStatus(2);
            assertThat(readQuantities(cluster)).containsExactly("2");

            cluster.loadCsv("expiries", EXPIRIES + "2026-03-02,X1,CALL,0,exercise,1,100,50\n")
                    .assertExitStatus(0);
            assertThat(readQuantities(cluster)).containsExactly("200", "0");
            assertThat(cluster.loadCsv("expiries", EXPIRIES + "2026-03-02,X2,CALL,3,cash,,,\n")
                            .assertExitStatus(1)
                            .err())
                    .contains("already_expired", "expiry X1 of instrument 2 on 2026-03-02");
            assertThat(cluster.loadCsv(
                                    "splits",
                                    "trade_date,booking_id,symbol,numerator,denominator,reason\n2026-03-03,S,ACME,1,3,split\n")
                            .assertExitStatus(1)
                            .err())
                    .contains("inexact_split", "instrument 1 in account 7");

            cluster.loadCsv(
                            "reversals",
                            "trade_date,booking_id,original_booking_id,original_trade_date,reason\n2026-03-03,R,X1,2026-03-02,error\n")
                    .assertExitStatus(0);
            assertThat(readQuantities(cluster)).containsExactly("0", "2");
            assertThat(cluster.loadCsv("expiries", EXPIRIES + "2026-03-02,X1,CALL,0,exercise,1,100,50\n")
                            .assertExitStatus(1)
                            .err())
                    .contains("already_reversed", "new booking_id");
        }
    }

    private static List<String> readQuantities(ClusterFixture cluster) {
        return cluster.runJson("positions", "--account", 7).get("rows").findValuesAsString("quantity");
    }
}
