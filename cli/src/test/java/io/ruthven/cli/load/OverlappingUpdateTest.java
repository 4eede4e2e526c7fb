package io.ruthven.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OverlappingUpdateTest {
    @Test
    void slowLoadKeepsTheColumnThatAnotherLoadChanged(@TempDir Path directory) throws Exception {
        try (ClusterFixture cluster =
                ClusterFixture.start(directory, LocalClusterSettings.DEFAULT.withReplicaCount(1))) {
            cluster.loadCsv("accounts", "account_id,name,desk\n1,alpha,equities\n")
                    .assertExitStatus(0);
            cluster.loadCsv("instruments", "instrument_id,symbol,multiplier\n1,ACME,1\n")
                    .assertExitStatus(0);

            loadOverlapping(cluster, directory, "accounts", "account_id,name\n1,omega\n", "account_id,desk\n1,rates\n");
            loadOverlapping(
                    cluster,
                    directory,
                    "instruments",
                    "instrument_id,symbol\n1,NEW\n",
                    "instrument_id,multiplier\n1,100\n");

            cluster.loadCsv(
                            "fills",
                            "trade_date,source,fill_id,account_id,instrument_id,quantity,price\n2026-03-02,1,A,1,1,2,3\n")
                    .assertExitStatus(0);
            Path export = directory.resolve("rows.csv");
            Path cut = directory.resolve("rows.cut");
            cluster.runCommand("cut", "create", "--output", cut).assertExitStatus(0);
            CommandResult.runCommand("cut", "export", cut, "--format", "csv", "--output", export)
                    .assertExitStatus(0);
            assertThat(Files.readString(export)).contains("omega", "rates", "NEW", "-600");
        }
    }

    /** The slow load opens its pipe only after it has read the cluster's definitions. */
    private static void loadOverlapping(
            ClusterFixture cluster, Path directory, String kind, String slowCsv, String fastCsv) throws Exception {
        Path pipe = directory.resolve(kind + ".pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        CompletableFuture<CommandResult> slowLoad = CompletableFuture.supplyAsync(
                () -> cluster.runCommand("load", kind, pipe), task -> new Thread(task).start());
        try (OutputStream output = Files.newOutputStream(pipe)) {
            cluster.loadCsv(kind, fastCsv).assertExitStatus(0);
            output.write(slowCsv.getBytes(StandardCharsets.UTF_8));
        }
        slowLoad.join().assertExitStatus(0);
    }
}
