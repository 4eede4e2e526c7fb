package io.ruthven.cli.risk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.wire.Query;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The {@code eod} of release 0.2.0 converts marks only if all later-dated splits follow the activation position. */
class ReleasedEndOfDayTest {
    @Test
    @Tag("known-issue")
    void releasedClientIsToldToInvertAnExactMarkBesideARoundedOne(@TempDir Path directory) throws IOException {
        try (ClusterFixture cluster =
                        ClusterFixture.start(directory, LocalClusterSettings.DEFAULT.withReplicaCount(1));
                RuthvenClient client =
                        RuthvenClient.connect(cluster.getCluster().getConfigFile())) {
            cluster.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,EXACT,1\n2,ROUNDED,1\n")
                    .assertExitStatus(0);
            cluster.loadCsv("splits", """
                    trade_date,booking_id,instrument_id,numerator,denominator,reason
                    2026-03-03,S1,1,2,1,ratio
                    2026-03-03,S2,2,3,1,ratio
                    """).assertExitStatus(0);

            long exactSplitPosition = client.listSplits().join().value().get(0).position();
            long roundedSplitPosition =
                    client.listSplits().join().value().get(1).position();
            long activationPosition = new ByteReader(
                            client.query(Query.Table.ACTIVATION_POSITION).join().value())
                    .readVarLong();

            assertThat(activationPosition).isLessThanOrEqualTo(roundedSplitPosition);
            assertThatThrownBy(() -> assertThat(activationPosition).isLessThan(exactSplitPosition))
                    .isInstanceOf(AssertionError.class)
                    .hasMessageContaining(roundedSplitPosition + "L");
        }
    }
}
