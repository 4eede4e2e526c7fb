package io.ruthven.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A mapping states what the columns and values mean that a loader does not read. */
class ColumnMappingTest {
    private static final AtomicInteger NEXT_ACCOUNT_ID = new AtomicInteger();
    private static final String HEADER = "trade_date,fill_id,symbol,qty,price,";

    @TempDir
    static Path directory;

    private static ClusterFixture cluster;
    /** Also the source of this test's fills. */
    private final int accountId = NEXT_ACCOUNT_ID.incrementAndGet();

    private final Path mapping = directory.resolve(accountId + ".mapping");

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = ClusterFixture.start(directory, LocalClusterSettings.DEFAULT.withReplicaCount(1));
        cluster.loadCsv("instruments", "instrument_id,symbol,multiplier,Sector\n1,ACME,1,Tools\n")
                .assertExitStatus(0);
        cluster.loadCsv(
                        "accounts",
                        IntStream.rangeClosed(1, 40)
                                .mapToObj(id -> id + ",a" + id + "\n")
                                .collect(Collectors.joining("", "account_id,name\n", "")))
                .assertExitStatus(0);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void refusalListsEachUnreadColumnAndTheCommandThatDraftsAMapping() {
        String contents = HEADER + "Unit,Empty,Remark\n2026-03-02,a,ACME,1,1,,,\n2026-03-02,b,ACME,1,1,pence,,\n"
                + "2026-03-02,c,ACME,1,1,,,Test Trade\n";

        assertThat(loadFills(contents).assertExitStatus(2).err())
                .contains("line 3: ", "'Unit': 'pence' (line 3)", "'Test Trade' (line 4)")
                .containsPattern("ruthven load inspect \\S+ --kind fills --value source=\\d+ .* --output \\S+mapping")
                .doesNotContain("'Empty'");
        assertThat(readRows()).isEmpty();
    }

    @Test
    void draftServesLaterFilesAndRefusesANewColumnOrValue() {
        String header = HEADER + "Product,Order,Fee,Flag";
        inspectFile(header + "\n2026-03-02,a,ACME,1,10,Stock,O-1,0.25,\n");
        assertThat(mapping).hasContent("""
                header,rule,value,meaning
                ,read,,source
                ,read,,account_id
                Product,allow,Stock,
                Order,ignore,,
                Fee,ignore,,
                Flag,allow,,
                """);

        loadFills(header + "\n2026-03-03,b,ACME,2,10,STOCK,O-2,1.5,\n", "--mapping", mapping)
                .assertExitStatus(0);
        String warrant = header + "\n2026-03-03,c,ACME,4,10,Warrant,O-3,1,\n";
        for (String contents : new String[] {
            warrant,
            header + "\n2026-03-03,c,ACME,4,10,,O-3,1,\n",
            header + "\n2026-03-03,c,ACME,4,10,Stock,O-3,1,Y\n",
            header + ",Unit\n2026-03-03,c,ACME,4,10,Stock,O-3,1,,pence\n"
        }) {
            assertThat(loadFills(contents, "--mapping", mapping)
                            .assertExitStatus(2)
                            .err())
                    .contains("load inspect");
        }
        assertThat(readRows()).isEqualTo("2 -20");

        Path extended = directory.resolve("extended.mapping");
        cluster.loadCsv("inspect", warrant, "--mapping", mapping, "--output", extended)
                .assertExitStatus(0);
        assertThat(extended).content().contains("Product,allow,Stock,\n", "Product,allow,Warrant,\n");
    }

    @Test
    void draftedSideWithoutAMeaningIsRefusedUntilItHasOne() throws IOException {
        String contents = HEADER + "Way\n2026-03-02,a,ACME,5,1,Market buy\n2026-03-02,b,ACME,2,1,Sell\n";
        inspectFile(contents);
        assertThat(loadFills(contents, "--mapping", mapping).assertExitStatus(2).err())
                .contains("'Market buy'");

        Files.writeString(mapping, Files.readString(mapping).replace("Market buy,", "Market buy,buy"));
        loadFills(contents, "--mapping", mapping).assertExitStatus(0);
        assertThat(readRows()).isEqualTo("3 -3");
    }

    @Test
    void oneColumnSuppliesSidesActionsAndSkippedRows() throws IOException {
        Files.writeString(mapping, """
                header,rule,value,meaning
                Vorgang,side,Kauf,buy
                Vorgang,side,Verkauf,sell
                Vorgang,side,Storno,buy
                Vorgang,action,Kauf,new
                Vorgang,action,Verkauf,new
                Vorgang,action,Storno,cancel
                Vorgang,skip,Dividende,
                Bezug,read,,original_fill_id
                ,date_order,dmy,
                """);
        String contents = HEADER + "Vorgang,Bezug\n02/03/2026,a,ACME,5,1,Kauf,\n02/03/2026,b,ACME,2,1,Verkauf,\n"
                + "02/03/2026,c,ACME,5,1,Storno,a\n02/03/2026,,ACME,,,Dividende,\n";

        assertThat(loadFills(contents, "--mapping", mapping).assertExitStatus(0).err())
                .contains("line 5: skipping");
        assertThat(readRows()).isEqualTo("-2 2");
    }

    @Test
    void selectsRowsButNotByAnAbsentHeaderOrInATruncatedRow() {
        String contents = HEADER + "Status\n2026-03-02,a,ACME,5,1,Filled\n2026-03-02,b,ACME,0,,Cancelled\n";
        assertThat(loadFills(contents, "--select-rows", "State=Filled")
                        .assertExitStatus(2)
                        .err())
                .contains("lacks 'State'");
        assertThat(loadFills(contents + "2026-03-02,c,ACME,7", "--select-rows", "Status=Filled")
                        .assertExitStatus(2)
                        .err())
                .contains("truncated");

        loadFills(contents, "--select-rows", "Status=Filled").assertExitStatus(0);
        assertThat(readRows()).isEqualTo("5 -5");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2026-03-02 23:30:05.113 | --time-zone=America/New_York | 2026-03-02
            2026-03-03T02:30:00Z | --time-zone=America/New_York | 2026-03-02
            20260303-02:30:00 | --time-zone=UTC --date-zone=America/New_York | 2026-03-02
            3/13/2026 11:30 PM | --time-zone=America/New_York --date-zone=Asia/Tokyo | 2026-03-14
            20260302;093000 | --time-zone=UTC | 2026-03-02
            1772505000000 | --date-zone=America/New_York | 2026-03-02
            2026-03-02 | --time-zone=UTC --date-zone=America/New_York | 2026-03-02
            """)
    void takesTheTradeDateOfATimeInTheStatedZone(String time, String options, String expectedDate) {
        String contents = "trade_date,fill_id,symbol,qty,price\n" + time + ",a,ACME,1,1\n";
        if (!time.equals(expectedDate)) {
            assertThat(loadFills(contents).assertExitStatus(2).err()).contains("--time-zone");
        }
        loadFills(contents, (Object[]) options.split(" ")).assertExitStatus(0);
        cluster.runJson("fills", "get", "--trade-date", expectedDate, "--source", accountId, "--fill-id", "a");
    }

    @Test
    void draftKeepsAFormulaAsText() {
        String contents = HEADER + "=Note\n2026-03-02,a,ACME,1,1,=cmd\n";
        inspectFile(contents);
        assertThat(mapping).content().contains("'=Note,allow,'=cmd,");
        loadFills(contents, "--mapping", mapping).assertExitStatus(0);
    }

    @Test
    void rowNumbersOfADataFrameNeedNoMapping() {
        loadFills(",trade_date,fill_id,symbol,qty,price\n0,2026-03-02,a,ACME,1,1\n")
                .assertExitStatus(0);
        loadFills(",trade_date,fill_id,symbol,qty,price\nsell,2026-03-02,b,ACME,1,1\n")
                .assertExitStatus(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Note,ignroe,, | field rule, value 'ignroe'
            ,time_zone,Mars, | not 'Mars'
            Note,read,, | the name of a column
            """)
    void refusesAnInvalidRuleByItsLine(String rule, String expectedMessage) throws IOException {
        Files.writeString(mapping, "header,rule,value,meaning\n" + rule + "\n");
        assertThat(loadFills(HEADER + "Note\n", "--mapping", mapping)
                        .assertExitStatus(2)
                        .err())
                .contains(mapping + ", line 2", expectedMessage);
    }

    private void inspectFile(String contents) {
        cluster.loadCsv("inspect", contents, "--output", mapping).assertExitStatus(0);
    }

    private CommandResult loadFills(String contents, Object... options) {
        Stream<String> constants = Stream.of("--value=source=" + accountId, "--value=account_id=" + accountId);
        return cluster.loadCsv(
                "fills", contents, Stream.concat(constants, Stream.of(options)).toArray());
    }

    private String readRows() {
        return cluster.runJson("positions", "--account", accountId)
                .get("rows")
                .valueStream()
                .map(row ->
                        row.get("quantity").asString() + " " + row.get("cash").asString())
                .collect(Collectors.joining(", "));
    }
}
