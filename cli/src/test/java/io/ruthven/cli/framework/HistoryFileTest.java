package io.ruthven.cli.framework;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.Main;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.client.HistoryToken;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
    @TempDir
    Path directory;

    @Test
    void neverMovesBackwardsOrToAnotherCluster() throws IOException {
        HistoryFile file = new HistoryFile(directory.resolve("history"));
        HistoryToken newest = new HistoryToken(new UUID(1, 1), 10, 2);

        file.writeToken(new HistoryToken(newest.clusterId(), 9, 1));
        file.writeToken(newest);
        file.writeToken(new HistoryToken(newest.clusterId(), 9, 1));
        file.writeToken(new HistoryToken(new UUID(2, 2), 11, 2));

        assertThat(file.readToken()).isEqualTo(newest);
    }

    @Test
    void coversEachChangeBeforeItIsPrinted() throws IOException {
        HistoryFile file = new HistoryFile(directory.resolve("history"));
        List<HistoryToken> savedTokens = new ArrayList<>();
        Writer output = new StringWriter() {
            @Override
            public void flush() {
                savedTokens.add(file.readToken());
            }
        };
        try (ClusterFixture cluster = ClusterFixture.start(directory)) {
            cluster.loadCsv("accounts", "account_id,name\n1,alpha\n").assertExitStatus(0);
            long position =
                    cluster.runJson("positions", "--account", 1).get("position").asLong();

            assertThat(Main.runCommand(new PrintWriter(output), new PrintWriter(new StringWriter()), new String[] {
                        "changes",
                        "--after=0",
                        "--until=" + position,
                        "--history-file=" + file.path(),
                        "--config=" + cluster.getCluster().getConfigFile()
                    }))
                    .isZero();

            assertThat(savedTokens).isNotEmpty().allMatch(token -> token != null && token.position() >= position);
        }
    }
}
