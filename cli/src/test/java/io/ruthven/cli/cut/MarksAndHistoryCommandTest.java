package io.ruthven.cli.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.protocol.cut.CutFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarksAndHistoryCommandTest {
    @TempDir
    static Path directory;

    private static ClusterFixture cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = ClusterFixture.start(directory, LocalClusterSettings.DEFAULT);
        cluster.loadCsv("instruments", "instrument_id,symbol,multiplier,currency\n1,A,1,GBP\n2,B,1,GBP\n")
                .assertExitStatus(0);
        cluster.loadCsv("accounts", "account_id,name,desk\n1,alpha,\n2,beta,energy\n3,gamma,rates\n")
                .assertExitStatus(0);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void changesInheritTheirBaseAndACorrectedCloseIsNotLive() throws IOException {
        cluster.runJson("load", "marks", writeMarks("1,10\n2,20"), "--marks-version", "open");
        cluster.runJson(
                "load", "marks", writeMarks("2,21"), "--marks-version", "tick", "--base", "open", "--as-of=now");
        assertThat(cluster.runJson(
                                "load",
                                "marks",
                                writeMarks("1,9"),
                                "--marks-version",
                                "close",
                                "--as-of",
                                "2020-03-02T16:00:00-05:00")
                        .get("live_marks_version")
                        .asString())
                .isEqualTo("tick");

        Path file = directory.resolve("marks.cut");
        cluster.runJson("cut", "create", "--output", file);
        assertThat(CutFile.readCut(file).decodeMarks())
                .map(mark -> mark.price().intValueExact())
                .containsExactly(10, 21);
    }

    @Test
    void marksInAnotherCurrencyAndATimeWithoutOffsetAreRefused() throws IOException {
        Path pence = Files.writeString(directory.resolve("pence.csv"), "symbol,price,currency\nA,245,GBX\n");
        cluster.runCommand("load", "marks", pence, "--marks-version", "pence").assertExitStatus(2);
        cluster.runCommand(
                        "load", "marks", writeMarks("1,1"), "--marks-version", "local", "--as-of", "2020-03-02T16:00")
                .assertExitStatus(2);
    }

    @Test
    void listEscapesControlCharacters() {
        cluster.runJson("cut", "create", "--request-id", "a\u001b[2J\nb", "--output", directory.resolve("escape.cut"));
        assertThat(cluster.runCommand("cut", "list", "--limit", 1).out())
                .contains("a\\x1b[2J\\x0ab")
                .hasLineCount(3);
    }

    @Test
    void deletionNeedsConsentToReleaseACut() {
        cluster.loadCsv(
                        "fills",
                        "trade_date,source,fill_id,account_id,instrument_id,quantity,price\n2020-03-02,1,F,1,1,1,1\n")
                .assertExitStatus(0);
        Path file = directory.resolve("intraday.cut");
        Object position = cluster.runJson("cut", "create", "--output", file).get("position");
        Object pinned = cluster.runJson(
                        "eod",
                        "--finished-sources=1",
                        "--trade-date",
                        "2020-03-02",
                        "--output-directory",
                        directory.resolve("eod"))
                .get("position");

        // The restated cut lies beyond the archived position.
        cluster.runJson(
                "eod",
                "--finished-sources=1",
                "--trade-date",
                "2020-03-02",
                "--output-directory",
                directory.resolve("eod"),
                "--restate");

        cluster.runCommand("history", "delete", "--through-date", "2020-03-02").assertExitStatus(1);
        assertThat(cluster.runJson("history", "show").get("oldest_position").asLong())
                .isZero();
        cluster.runJson("history", "delete", "--through-date", "2020-03-02", "--release-cuts");

        assertThat(cluster.runJson("history", "show").get("oldest_position")).isEqualTo(pinned);
        cluster.runCommand("cut", "get", position, "--output", file).assertExitStatus(1);
        cluster.runJson("cut", "get", pinned, "--output", file);
    }

    @Test
    void pastCutOmitsLaterFillsThatPositionsShowsByDeskAndInstrument() throws IOException {
        String header = "trade_date,source,fill_id,account_id,instrument_id,quantity,price\n";
        cluster.loadCsv("fills", header + "2020-03-02,1,G,2,2,5,1\n").assertExitStatus(0);
        long position =
                cluster.runJson("positions", "--desk", "energy").get("position").asLong();
        cluster.loadCsv("fills", header + "2020-03-02,1,H,3,2,7,1\n").assertExitStatus(0);

        Path file = directory.resolve("past.cut");
        Object time = cluster.runJson("cut", "create", "--at-position", position, "--output", file)
                .get("timestamp");
        assertThat(cluster.runJson("cut", "list", "--max-position", position, "--limit", 1)
                        .at("/cuts/0/timestamp"))
                .isEqualTo(time);
        assertThat(cluster.runJson("cut", "create", "--output", directory.resolve("now.cut"))
                        .get("row_count")
                        .asLong())
                .isEqualTo(CutFile.readCut(file).getRowCount() + 1);
        cluster.runCommand("cut", "create", "--at-position", position, "--marks-version", "open", "--output", file)
                .assertExitStatus(2);
        cluster.runCommand("cut", "create", "--at-time", "2999-01-01T00:00Z", "--output", file)
                .assertExitStatus(1);

        assertThat(cluster.runJson("positions", "--instrument", "B").get("rows"))
                .map(row -> row.get("account_name").asString())
                .containsExactly("beta", "gamma");
        assertThat(cluster.runJson("positions", "--desk", "rates").get("rows"))
                .map(row -> row.get("quantity").asString())
                .containsExactly("7");
        assertThat(cluster.runJson("positions", "--desk", "Rates").get("rows")).hasSize(1);
        cluster.runCommand("positions", "--desk", "unknown").assertExitStatus(2);
    }

    private static Path writeMarks(String rows) throws IOException {
        return Files.writeString(directory.resolve("marks.csv"), "instrument_id,mark\n" + rows + "\n");
    }
}
