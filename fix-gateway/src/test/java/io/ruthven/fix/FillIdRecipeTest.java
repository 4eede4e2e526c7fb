package io.ruthven.fix;

import static io.ruthven.fix.GatewayFixture.PURCHASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.AliasCheck;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Reason;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An execution has one ID, whichever session reports it, and no other execution has that ID. */
class FillIdRecipeTest {
    private static final String SALE = PURCHASE.replace("54=1", "54=2");
    private static final String SHORT_SALE = PURCHASE.replace("54=1", "54=5");
    private static final String FILL = "17=E1|150=F|";
    private static final String NEW_RECIPE = "RuthvenFillIdTags=17,direction,order";

    private final ModelCluster cluster = new ModelCluster();

    @TempDir
    Path directory;

    /** Each report has a session of its own, so that none depends on what a gateway remembers. */
    @ParameterizedTest
    @ValueSource(strings = {"", "43=Y|", "97=Y|"})
    void twoOrdersWithOneExecIdAreBookedAndAmendedSeparatelyInAnyOrder(String flag) throws Exception {
        List<String> reports = new ArrayList<>(List.of(
                FILL + "37=A|" + SHORT_SALE,
                FILL + "37=A|" + SALE,
                FILL + "37=B|" + SALE,
                FILL + "37=C|" + SALE,
                "17=C1|19=E1|150=H|37=B|" + SHORT_SALE,
                "17=C1|19=E1|150=G|37=C|" + SALE.replace("32=100", "32=7")));
        Random random = new Random(1);
        for (int round = 0; round < 20; round++) {
            cluster.removeBookings();
            Collections.shuffle(reports, random);
            for (String report : reports) {
                assertThat(bookReports("only", "", flag + report)).isEmpty();
            }
            assertThat(cluster.getQuantity()).as("%s", reports).isEqualTo(-107);
        }
    }

    @ParameterizedTest
    @CsvSource({"'',37=A|,E1:2:A", "'',37=NONE|,E1:2", "'','',E1:2", "RuthvenIgnoredTags=37,37=A|,E1:2"})
    void defaultIdHasTheDirectionAndAnyOrder(String setting, String order, String expectedId) throws Exception {
        assertThat(bookReports("only", setting, FILL + order + SHORT_SALE, FILL + order + SALE))
                .isEmpty();
        assertThat(cluster.appliedIds).containsExactly(expectedId);
    }

    @Test
    void orderThatDoesNotFitIsHashed() throws Exception {
        String uuid = "123e4567-e89b-12d3-a456-426614174000";
        bookReports("only", "", "17=" + uuid + "|150=F|37=" + uuid + "|" + PURCHASE);
        assertThat(cluster.appliedIds).containsExactly(uuid + ":1:986c0dc9");

        bookReports("only", "", "17=C1|19=" + uuid + "|150=H|37=" + uuid + "|" + PURCHASE);
        assertThat(cluster.getQuantity()).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "37=A|14=100,37=A|14=200,1",
        "11=A,11=B,1",
        "37=A,37=NONE,1",
        "11=A,37=A|11=A,1",
        "37=A|11=A|14=100,97=Y|37=A|11=B|14=100.0,0"
    })
    void fillThatContradictsTheRecipeStaysUnbookedAtAReplay(String first, String second, int expectedCount)
            throws Exception {
        bookReports("only", "", FILL + first + "|" + SALE, FILL + second + "|" + SHORT_SALE);

        assertThat(new GatewayStore(loadSettings("only", ""))
                        .replayReports(cluster)
                        .unbooked())
                .isEqualTo(expectedCount);
        assertThat(cluster.getQuantity()).isEqualTo(-100);
    }

    @Test
    void sessionsWithOtherSettingsUseTheFirstRecipeOfTheDate() throws Exception {
        bookReports("first", "", FILL + "37=A|" + SHORT_SALE);

        assertThat(bookReports("second", "RuthvenFillIdTags=17,55", FILL + "37=A|" + SALE))
                .isEmpty();
        assertThat(cluster.appliedIds).containsExactly("E1:2:A");
    }

    @Test
    void recipeUnderWhichNoReportMapsIsNotLogged() throws Exception {
        assertThat(bookReports("only", "RuthvenFillIdTags=17,48", FILL + PURCHASE))
                .containsExactly("tag 48 is missing");

        bookReports("only", "RuthvenFillIdTags=17,55", FILL + PURCHASE);
        assertThat(cluster.appliedIds).containsExactly("E1:IBM");
    }

    @ParameterizedTest
    @CsvSource({"'',E1:5,E2:5", "'RuthvenFillIdTags=17,55',E1:IBM,E2:IBM"})
    void changedRecipeStartsAtANewDateAndEarlierFillsCanBeCancelled(String setting, String firstId, String secondId)
            throws Exception {
        cluster.version = 3;
        bookReports("only", setting, FILL + "37=A|" + SHORT_SALE);
        cluster.version = 4;

        // A report of an earlier date without bookings must not give the booked date its recipe.
        assertThat(bookReports(
                        "only",
                        NEW_RECIPE,
                        FILL + "37=A|" + SHORT_SALE.replace("20260303", "20260302"),
                        FILL + "37=A|" + SALE,
                        "17=E2|150=F|37=A|" + SHORT_SALE,
                        FILL + "37=A|" + SHORT_SALE.replace("20260303", "20260304"),
                        "17=C1|19=E1|150=H|37=A|1125=20260303|" + SALE.replace("20260303", "20260304")))
                .isEmpty();
        assertThat(cluster.appliedIds).containsExactly(firstId, "E1:2:A", secondId, "E1:2:A", "C1:2:A");
        assertThat(cluster.getQuantity()).isEqualTo(-300);
    }

    @Test
    void sessionOfAnEarlierReleaseKeepsItsRecipeUntilAnotherIsStated() throws Exception {
        cluster.isUpgraded = true;
        GatewaySettings settings = loadSettings("only", "");
        Files.createDirectories(settings.storeDirectory);
        Files.writeString(settings.getSessionPath("identity"), "RuthvenFillIdTags=17,54\nRuthvenSource=7\n");

        bookReports("only", "", FILL + "37=A|" + SHORT_SALE);
        assertThat(cluster.appliedIds).containsExactly("E1:5");
    }

    @Test
    void fileThatPrecedesTheGatewayHasTheRecipeOfTheLastDateEvenIfThatIsClosed() throws Exception {
        bookReports("first", "", FILL + "37=A|" + SALE.replace("20260303", "20260302"));
        cluster.submit(createFill("E2:2:A")).join();
        cluster.closeDatesBefore(LocalDate.of(2026, 3, 3));

        bookReports("second", "", "17=E2|150=F|37=A|" + SHORT_SALE);
        assertThat(cluster.getQuantity()).isEqualTo(-200);
    }

    @Test
    void fileThatPrecedesTheFirstReportOfANewClusterNeedsAStatedRecipe() throws Exception {
        cluster.submit(createFill("E1:2:A")).join();

        assertThat(bookReports("only", "", FILL + "37=A|" + SHORT_SALE, FILL + "37=B|" + SHORT_SALE))
                .hasSize(2)
                .allMatch(reason -> reason.contains("RuthvenFillIdTags"));
        assertThat(new GatewayStore(loadSettings("only", NEW_RECIPE)).replayReports(cluster))
                .isEqualTo(new ReportCounts(1, 1, 0, 0));
        assertThat(cluster.appliedIds).containsExactly("E1:2:A", "E1:2:B");
    }

    @Test
    void backdatedFileOfANewClusterHasTheRecipeOfTheSession() throws Exception {
        bookReports("only", "", FILL + "37=A|" + SALE.replace("20260303", "20260304"));
        cluster.submit(createFill("E2:2:A")).join();

        assertThat(bookReports("only", "", "17=E2|150=F|37=A|" + SHORT_SALE)).isEmpty();
        assertThat(cluster.getQuantity()).isEqualTo(-200);
    }

    @Test
    void newClusterBooksNothingUnderSideCodesUntilTheRecipeIsReplaced() throws Exception {
        assertThat(bookReports(
                        "only",
                        "RuthvenFillIdTags=17,54",
                        FILL + "37=A|" + SHORT_SALE,
                        "17=C1|19=E1|150=G|37=A|" + SHORT_SALE.replace("32=100", "32=7")))
                .hasSize(2)
                .allMatch(reason -> reason.contains("'direction' instead of 54"));
        assertThat(cluster.appliedIds).isEmpty();

        assertThat(new GatewayStore(loadSettings("only", "")).replayReports(cluster))
                .isEqualTo(new ReportCounts(2, 0, 0, 0));
        assertThat(cluster.getQuantity()).isEqualTo(-7);
    }

    @Test
    void gatewayOfAnEarlierReleaseCannotBookBesideTheNewRecipe() throws Exception {
        cluster.isUpgraded = true;
        bookReports("only", "", FILL + "37=A|" + SHORT_SALE);

        assertThat(cluster.submit(new Group(List.of(createFill("E1:5")), new AliasCheck(3, 3, "2564", 1, 0, false)))
                        .join()
                        .reason())
                .isEqualTo(Reason.ID_RECIPE_DIFFERS);
        assertThat(cluster.getQuantity()).isEqualTo(-100);
    }

    private static Fill createFill(String text) {
        FillId id = GatewayFixture.createId(text);
        return Fill.of(id, 1, 10, new BigDecimal(-100), new BigDecimal("10.5"));
    }

    private GatewaySettings loadSettings(String session, String setting) throws IOException {
        return GatewayFixture.loadSettings(Files.createDirectories(directory.resolve(session)), setting);
    }

    /** Starts {@code session}, and returns the reasons of the unbooked reports. */
    private List<String> bookReports(String session, String setting, String... bodies) throws IOException {
        GatewaySettings settings = loadSettings(session, setting);
        GatewayStore store = new GatewayStore(settings);
        ReportBooker.Remainder remainder = new ReportBooker(settings, cluster, new NameCache(settings, cluster))
                .bookReports(Stream.of(bodies)
                        .map(body -> GatewayFixture.frameMessage("35=8|" + body))
                        .toList());
        store.addRemainder(remainder);
        return remainder.unbooked().stream().map(StoredReport::reason).toList();
    }
}
