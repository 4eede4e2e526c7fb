package io.ruthven.fix;

import static io.ruthven.fix.GatewayFixture.PURCHASE;
import static io.ruthven.fix.GatewayFixture.createId;
import static io.ruthven.fix.GatewayFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Instrument;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A report is booked once, in the venue's order, and only if none of its tags contradicts the booking. The IDs have Side codes. */
@Timeout(60)
class ReportBookerTest {
    private static final String FILL = "17=E1|150=F|" + PURCHASE;
    private static final String SALE = PURCHASE.replace("54=1", "54=2");
    private static final String SHORT_SALE = PURCHASE.replace("54=1", "54=5");
    private static final String FIRST_LEG = "600=IBM|624=1|1418=10|637=100|";
    private static final String SECOND_LEG = "600=KO|624=2|1418=10|637=99|";
    private static final String SPREAD = "17=S1|150=F|442=3|" + PURCHASE + "555=2|" + FIRST_LEG + SECOND_LEG;
    private static final String SYMBOL_MAP = "RuthvenSymbolMap=symbols.csv";

    private final ModelCluster cluster = ModelCluster.createUpgraded();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void batchIsBookedInTheVenuesOrder(int version) throws Exception {
        cluster.version = version;
        bookReports(createBooker(), FILL, "17=C1|19=E1|150=H|" + PURCHASE, "17=E2|150=F|" + PURCHASE);
        assertThat(cluster.appliedIds).containsExactly("E1:1", "C1:1", "E2:1");
    }

    @ParameterizedTest
    @CsvSource({"3,'',1,100", "3,RuthvenIgnoredTags=32,1,0", "4,'',1,100"})
    void cancelHasEveryCheckThatTheClustersVersionHas(int version, String setting, int accountId, int quantity)
            throws Exception {
        cluster.version = version;
        bookReports(createBooker(setting), FILL, "17=C1|19=E1|150=H|" + PURCHASE);
        Cancel cancel = (Cancel) cluster.bookings.get(createId("C1:1"));
        assertThat(List.of(cancel.accountId(), cancel.quantity().intValueExact()))
                .containsExactly(accountId, quantity);
    }

    @ParameterizedTest
    @ValueSource(strings = {"43=Y|", "97=Y|"})
    void copyWithAnotherSellCodeIsADuplicate(String flag) throws Exception {
        ReportBooker booker = createBooker();
        bookReports(booker, "17=E1|150=F|" + SHORT_SALE, flag + "17=E1|150=F|" + SALE);
        bookReports(booker, flag + "17=E1|150=F|" + SALE, flag + "17=E1|150=F|" + PURCHASE);
        assertThat(cluster.appliedIds).containsExactly("E1:5", "E1:1");
        assertThat(bookReports(booker, flag + "17=E1|150=F|" + SALE.replace("32=100", "32=7")))
                .singleElement()
                .asString()
                .startsWith("conflict");
    }

    @Test
    void replayedFillIsNotBookedBesideItsCopy() throws Exception {
        bookReports(createBooker(), "97=Y|17=E1|150=F|" + SALE);
        GatewayStore store = new GatewayStore(GatewayFixture.loadSettings(directory));
        store.unbooked.addReports(List.of(new StoredReport(frameReport("17=E1|150=F|" + SHORT_SALE), "")));
        assertThat(store.replayReports(cluster)).isEqualTo(new ReportCounts(0, 0, 0, 1));
        assertThat(cluster.appliedIds).containsExactly("E1:2");
    }

    @Test
    void earlyAmendmentsReachAFillWithAnotherSellCode() throws Exception {
        GatewayStore store = new GatewayStore(GatewayFixture.loadSettings(directory));
        List<String> amendments = List.of("17=K1|19=E1|150=G|" + SALE, "17=C1|19=K1|150=H|" + SALE);
        store.addRemainder(createBooker().bookReports(List.of(frameReport(amendments.get(0)))));
        bookReports(createBooker(), amendments.get(1));
        store.pending.addReports(List.of(new StoredReport(frameReport(amendments.get(1)), "pending")));
        store.unbooked.addReports(List.of(new StoredReport(frameReport("17=E1|150=F|" + SHORT_SALE), "")));

        assertThat(store.replayReports(cluster).unbooked()).isZero();
        assertThat(List.of("K1:5", "C1:5"))
                .map(id -> ((Amendment) cluster.bookings.get(createId(id)))
                        .originalId()
                        .text())
                .containsExactly("E1:5", "K1:5");
        assertThat(bookReports(createBooker(), amendments.toArray(String[]::new)))
                .isEmpty();
        assertThat(cluster.appliedIds).containsExactly("K1:2", "C1:2", "E1:5", "K1:5", "C1:5");
    }

    @ParameterizedTest
    @CsvSource({"group,2", "summary,2", "legs,3"})
    void amendmentOfTheSkippedFormOfASpreadIsUnbooked(String mode, int reportingType) throws Exception {
        String cancel = "17=C1|19=E1|150=H|442=" + reportingType + "|" + PURCHASE;
        assertThat(bookReports(createBooker("RuthvenMultileg=" + mode), cancel))
                .singleElement()
                .asString()
                .contains("form of a spread");
    }

    @ParameterizedTest
    @CsvSource({
        "IBM,150=F|63=0|64=20260316|14=100|39=2|19=0|48=X|231=1|854=0|381=1050.00,",
        "IBM,150=F|63=6|64=20260305|14=300|6=10|381=3000,",
        "FUT,150=F|231=50|854=1|381=52500,",
        "BOND,150=F|423=1|231=1|854=0|381=10.5,",
        "IBM,150=F|64=20260603,IBM|64=20260603",
        "IBM,150=F|63=0|64=20260603,IBM|64=20260603",
        "IBM,150=F|63=M3,IBM|63=M3",
        "IBM,150=F|762=General,IBM|762=General",
        "IBM,150=F|231=100,tag 231",
        "FUT,150=F|231=5,tag 231",
        "FUT,150=F|854=0,tag 854",
        "IBM,150=F|854=2,tag 854",
        "IBM,150=F|381=10.50,tag 381",
        "IBM,150=F|48=FUT,tag 48",
        "IBM,150=F|14=40,tag 14",
        "IBM,150=F|39=8,tag 39",
        "IBM,150=F|19=E0,tag 19",
        "IBM,150=4,tag 32"
    })
    void contradictingTagIsRefusedUnlessItIsIgnored(String symbol, String fields, String expectedReason)
            throws Exception {
        cluster.instruments = List.of(
                new Instrument(10, "IBM", BigDecimal.ONE),
                new Instrument(11, "FUT", new BigDecimal(50)),
                new Instrument(12, "BOND", new BigDecimal("0.01")));
        String report = "17=E1|" + fields + "|" + PURCHASE.replace("IBM", symbol);
        List<String> reasons = bookReports(createBooker(), report);
        if (expectedReason == null) {
            assertThat(cluster.appliedIds).as("%s", reasons).hasSize(1);
        } else {
            assertThat(reasons).singleElement().asString().contains(expectedReason);
            assertThat(bookReports(createBooker("RuthvenIgnoredTags=14,19,32,39,48,63,64,231,381,762,854"), report))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"20=1|150=G|", "20=2|150=H|"})
    void cancelThatIsAlsoACorrectionIsRefused(String type) throws Exception {
        assertThat(bookReports(createBooker(), "17=C1|19=E1|" + type + PURCHASE))
                .singleElement()
                .asString()
                .contains("contradicts ExecTransType");
    }

    @Test
    void symbolOnASecondExchangeNeedsItsOwnRow() throws Exception {
        String second = "17=E2|150=F|207=XPAR|" + PURCHASE;
        bookReports(createBooker(), FILL + "207=XAMS|");
        assertThat(bookReports(createBooker(), second))
                .singleElement()
                .asString()
                .contains("XAMS", "IBM|207=XPAR");

        Files.writeString(directory.resolve("symbols.csv"), "symbol,instrument_id\nIBM|207=XPAR,11\n");
        assertThat(bookReports(createBooker(SYMBOL_MAP), second, FILL + "207=XAMS|"))
                .isEmpty();
        assertThat(getExecution("E2:1").instrumentId()).isEqualTo(11);
    }

    @ParameterizedTest
    @ValueSource(strings = {"RuthvenMultileg=summary", "RuthvenSource=8"})
    void identitySettingsCannotChangeWhileATradeDateIsOpen(String setting) throws Exception {
        createBooker(setting);
        bookReports(createBooker(), FILL);
        bookReports(createBooker("RuthvenMultileg=legs"), FILL);
        assertThatThrownBy(() -> createBooker("RuthvenMultileg=legs", setting))
                .hasMessageContaining(setting + " is refused");

        cluster.removeBookings();
        if (setting.startsWith("RuthvenSource")) {
            Files.delete(directory.resolve("store/FIX.4.4-FIRM-VENUE.identity"));
        }
        assertThat(bookReports(createBooker(setting), FILL)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"KO,11,\n", "KO,11,\nIBM,10,", "KO,11,\nIBM,10,0.2"})
    void truncatedSymbolMapIsNotUsed(String truncatedRows) throws Exception {
        String header = "symbol,instrument_id,price_factor\n";
        Path file = Files.writeString(directory.resolve("symbols.csv"), header + "KO,11,\nIBM,10,0.25\n");
        GatewaySettings settings = GatewayFixture.loadSettings(directory, SYMBOL_MAP);
        NameCache names = new NameCache(settings, cluster);
        ReportBooker booker = new ReportBooker(settings, cluster, names);
        waitUntil(names::reloadNames);
        assertThat(bookReports(booker, FILL)).isEmpty();

        String second = "17=E2|150=F|" + PURCHASE;
        Files.writeString(file, header + truncatedRows);
        waitUntil(names::reloadNames);
        assertThat(bookReports(booker, second)).singleElement().asString().contains("complete the file");

        Files.writeString(file, header + "IBM,10,0.5\n");
        waitUntil(names::reloadNames);
        bookReports(booker, second);
        assertThat(getExecution("E2:1").price()).isEqualByComparingTo("5.25");
    }

    /** Two sessions of one source could report a short sale with different codes, and neither marks it as a copy. */
    @Test
    void unmarkedRepeatWithAnotherSellCodeIsUnbooked() throws Exception {
        bookReports(createBooker(), "17=E1|150=F|" + SHORT_SALE);

        assertThat(bookReports(
                        createBooker(), "17=E1|150=F|" + SALE, "17=E2|150=F|" + SALE, "17=E2|150=F|" + SHORT_SALE))
                .hasSize(2)
                .allMatch(reason -> reason.contains("another side code"));
        assertThat(cluster.appliedIds).containsExactly("E1:5", "E2:2");
    }

    @ParameterizedTest
    @CsvSource({"43=Y,37", "97=Y,37", "43=Y|37=NONE,11"})
    void resentFillOfAnotherOrderIsNotDropped(String flag, int orderTag) throws Exception {
        String fill = flag + "|17=E1|150=F|" + orderTag;

        assertThat(bookReports(createBooker(), fill + "=A|" + SHORT_SALE, fill + "=B|" + SALE))
                .singleElement()
                .asString()
                .contains("another order", "as E1:2");
        assertThat(cluster.appliedIds).containsExactly("E1:5");
    }

    @ParameterizedTest
    @CsvSource({"H,37=A|,37=B|", "G,37=A|,37=B|", "H,'',''"})
    void amendmentOfAnUnbookedRepeatLeavesTheOtherOrder(String type, String firstOrder, String secondOrder)
            throws Exception {
        bookReports(createBooker(), "17=E1|150=F|" + firstOrder + SHORT_SALE, "17=E1|150=F|" + secondOrder + SALE);

        assertThat(bookReports(createBooker(), "17=C1|19=E1|150=" + type + "|" + secondOrder + SALE))
                .singleElement()
                .asString()
                .contains("another order");
        assertThat(bookReports(createBooker(), "17=C2|19=E1|150=" + type + "|" + firstOrder + SHORT_SALE))
                .isEmpty();
        assertThat(cluster.appliedIds).containsExactly("E1:5", "C2:5");
    }

    @ParameterizedTest
    @CsvSource({
        "37=A,37=B,1",
        "37=A,43=Y|37=B,1",
        "11=A,11=B,1",
        "37=A|14=100,37=A|14=200,1",
        "37=A|11=A|14=100,97=Y|37=A|11=B|14=100.0,0",
        "37=A|11=B|14=100,11=B,0",
        "11=B,37=A|11=B,0",
        "37=A,37=NONE,0"
    })
    void equalFillOfAnotherExecutionUnderTheSameSideIsUnbooked(String first, String second, int expectedCount)
            throws Exception {
        assertThat(bookReports(createBooker(), first + "|" + FILL, second + "|" + FILL, first + "|" + FILL))
                .hasSize(expectedCount)
                .allMatch(reason -> reason.contains("another order") && reason.contains("under a new ID"));
        assertThat(bookReports(createBooker("RuthvenIgnoredTags=11,14,37"), second + "|" + FILL))
                .isEmpty();
        assertThat(cluster.appliedIds).containsExactly("E1:1");
    }

    @Test
    void earlyCancelOfAnotherOrderStaysListed() throws Exception {
        GatewayStore store =
                bookAndResolveReports("", "17=C1|19=E1|37=B|150=H|" + SALE, "17=E1|37=A|150=F|" + SHORT_SALE);

        assertThat(store.listUnbooked()).singleElement().asString().contains("another order");
        assertThat(cluster.appliedIds).containsExactly("C1:2", "E1:5");
    }

    /** The second session books its copy directly before the first one's submission. */
    @ParameterizedTest
    @CsvSource({"'17,54',E1:5", "'55,17,54,1',IBM:E1:5:alpha", "'54,17,37',5:E1:A"})
    void simultaneousRepeatWithAnotherSellCodeIsADuplicate(String idTags, String expectedId) throws Exception {
        ReportBooker firstSession = createBooker("RuthvenFillIdTags=" + idTags);
        ReportBooker secondSession = createBooker("RuthvenFillIdTags=" + idTags);
        cluster.beforeNextSubmission.set(() -> bookReports(secondSession, "17=E1|37=A|150=F|" + SHORT_SALE));
        bookReports(firstSession, "17=E1|37=A|150=F|" + SALE);

        assertThat(cluster.appliedIds).containsExactly(expectedId);
        assertThat(firstSession.getCounts()).isEqualTo(new ReportCounts(0, 1, 0, 0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelInTheBatchOfARepeatReachesTheBookedFill(boolean isFillInBatch) throws Exception {
        String fill = "17=E1|37=A|150=F|" + SHORT_SALE;
        bookReports(createBooker(), isFillInBatch ? FILL : fill);
        bookReports(
                createBooker(),
                isFillInBatch ? fill : FILL,
                "17=E1|37=A|150=F|" + SALE,
                "17=BUST|19=E1|37=A|150=H|" + SALE);

        assertThat(((Cancel) cluster.bookings.get(createId("BUST:2"))).originalId())
                .isEqualTo(createId("E1:5"));
    }

    /** The file's writer has stalled within the factor 0.25 since before the gateway's start. */
    @Test
    void symbolMapThatIsTruncatedAtTheStartIsNotUsed() throws Exception {
        writeOldSymbolMap("IBM,10,0.2");

        assertThat(bookReports(createBooker(SYMBOL_MAP), FILL))
                .singleElement()
                .asString()
                .contains("line end");
        assertThat(cluster.bookings).isEmpty();
    }

    @Test
    void rowThatIsMissingAfterARestartNeedsConfirmation() throws Exception {
        writeOldSymbolMap("KO,11,\nIBM,10,0.25\n");
        createBooker(SYMBOL_MAP);
        writeOldSymbolMap("KO,11,\n");
        createBooker(SYMBOL_MAP);

        assertThat(bookReports(createBooker(SYMBOL_MAP), FILL))
                .singleElement()
                .asString()
                .contains(".instrument-names");
        Files.delete(directory.resolve("store/FIX.4.4-FIRM-VENUE.instrument-names"));
        assertThat(bookReports(createBooker(SYMBOL_MAP), FILL)).isEmpty();
    }

    /** A timeout ends the commands that fill the client, which then accepts the rest of the batch. */
    @Test
    void reportsThatTimedOutPrecedeTheRestOfTheirBatch() throws Exception {
        // The first report of a date binds its recipe.
        ReportBooker booker = createBooker();
        bookReports(booker, FILL);
        cluster.appliedIds.clear();
        cluster.timeoutCount.set(4096);
        bookReports(
                booker,
                IntStream.rangeClosed(0, 4096)
                        .mapToObj(index -> "17=" + index + "|150=F|" + PURCHASE)
                        .toArray(String[]::new));

        assertThat(cluster.appliedIds.indexOf("4096:1")).isEqualTo(4096);
    }

    @Test
    void accountNamesAreFetchedOncePerChangeOfTheReferenceData() throws Exception {
        ReportBooker booker = createBooker();
        assertThat(cluster.accountLookups).isEmpty();

        assertThat(bookReports(booker, FILL, FILL.replace("alpha", "ALPHA"), FILL.replace("alpha", "shared")))
                .satisfiesExactly(
                        reason -> assertThat(reason).contains("names no account"),
                        reason -> assertThat(reason).contains("names more than one account"));
        bookReports(booker, FILL);
        cluster.instruments = cluster.instruments.subList(0, 2);
        bookReports(booker, FILL);

        assertThat(cluster.accountLookups).containsExactly(Set.of("alpha", "ALPHA", "shared"), Set.of("alpha"));
    }

    @Test
    void upgradeWithUnchangedSettingsBooksTheMissedReports() throws Exception {
        bookWithEarlierRelease("");

        assertThat(bookReports(
                        createBooker(),
                        "43=Y|122=20260303-15:00:00|17=E2|150=F|" + PURCHASE,
                        "97=Y|17=E3|150=F|" + PURCHASE.replace("20260303", "20260304"),
                        "43=Y|122=20260303-14:59:00|" + FILL,
                        "43=Y|122=20260303-14:59:01|17=E4|150=F|" + PURCHASE))
                .isEmpty();
        assertThat(cluster.appliedIds).containsExactly("E1:1", "E2:1", "E3:1", "E4:1");
    }

    @Test
    void resendThatRelease3WithheldIsReplayedOnlyAfterConfirmation() throws Exception {
        GatewayStore store = new GatewayStore(GatewayFixture.loadSettings(directory));
        store.unbooked.addReports(List.of(
                new StoredReport(frameReport(FILL), "may be booked by the previous release under other ID settings")));
        Path upgradeFile = Files.createFile(directory.resolve("store/FIX.4.4-FIRM-VENUE.upgrade"));

        assertThat(store.replayReports(cluster)).isEqualTo(new ReportCounts(0, 0, 0, 1));
        Files.delete(upgradeFile);
        assertThat(store.replayReports(cluster)).isEqualTo(new ReportCounts(1, 0, 0, 0));
    }

    @Test
    @Tag("known-issue")
    void resendAfterAnUpgradeWithOtherIdSettingsIsNotBookedAgain() throws Exception {
        bookWithEarlierRelease("");
        bookReports(createBooker("RuthvenFillIdTags=17,55"), "43=Y|122=20260303-15:00:00|" + FILL);

        assertThatThrownBy(() -> assertThat(cluster.appliedIds).containsExactly("E1:1"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("E1:IBM");
    }

    @Test
    @Tag("known-issue")
    void equalFillOfAnotherOrderThanALoadedOneIsUnbooked() throws Exception {
        cluster.submit(Fill.of(createId("E1:1"), 1, 10, new BigDecimal(100), new BigDecimal("10.5")))
                .join();
        List<String> reasons = bookReports(createBooker(), "37=B|" + FILL);

        assertThatThrownBy(() -> assertThat(reasons).hasSize(1))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("but was: 0");
    }

    @Test
    void reportWaitsInTheStoreUntilVersion3IsActive() throws Exception {
        cluster.version = 2;
        GatewayStore store = bookAndResolveReports("", FILL);
        assertThat(store.listUnbooked()).singleElement().asString().contains("upgrade every voter");

        cluster.version = 4;
        assertThat(store.replayReports(cluster)).isEqualTo(new ReportCounts(1, 0, 0, 0));
    }

    private void bookWithEarlierRelease(String setting) throws IOException {
        cluster.version = 3;
        bookReports(createBooker(setting), FILL);
        convertToReleasedStore();
    }

    /** Releases 0.1.0 and 0.2.0 wrote no identity file. */
    private void convertToReleasedStore() throws IOException {
        SessionStateFile.open(GatewayFixture.loadSettings(directory)).close();
        Files.delete(directory.resolve("store/FIX.4.4-FIRM-VENUE.identity"));
        cluster.version = 4;
    }

    @ParameterizedTest
    @CsvSource({
        "195=0.0002,'',false",
        "195=0,'',true",
        "63=0|195=0.0002,'',false",
        "195=0.0002,RuthvenIgnoredTags=63,true"
    })
    void forwardPointsWithoutASettlementLackTheSpotKey(String fields, String setting, boolean isSpot) throws Exception {
        assertThat(bookReports(createBooker(setting), FILL.replace("IBM", "EUR/USD") + fields + "|"))
                .hasSize(isSpot ? 0 : 1)
                .allMatch(reason -> reason.contains("EUR/USD|63=6"));
    }

    @Test
    void invalidMapFileSuspendsTheOldNames() throws Exception {
        writeOldSymbolMap("IBM,10,\n");
        GatewaySettings settings = GatewayFixture.loadSettings(directory, SYMBOL_MAP);
        NameCache names = new NameCache(settings, cluster);
        ReportBooker booker = new ReportBooker(settings, cluster, names);

        writeOldSymbolMap("IBM,11,\nKO,,\n");
        waitUntil(names::reloadNames);
        assertThat(bookReports(booker, FILL)).singleElement().asString().contains("symbols.csv", "instrument_id");

        writeOldSymbolMap("IBM,11,\n");
        waitUntil(names::reloadNames);
        bookReports(booker, FILL);
        assertThat(getExecution("E1:1").instrumentId()).isEqualTo(11);
    }

    /** The first amendment waits for a plain sale, and the second for the first. */
    @Test
    void earlyAmendmentsWithAlternatingSellCodesReachTheirFill() throws Exception {
        GatewayStore store = bookAndResolveReports(
                "", "17=K1|19=E1|150=G|" + SALE, "17=C1|19=K1|150=H|" + SHORT_SALE, "17=E1|150=F|" + SHORT_SALE);
        assertThat(store.replayReports(cluster).unbooked()).isZero();

        ReportBooker booker = createBooker();
        bookReports(booker, "17=E1|150=F|" + SHORT_SALE, "17=C1|19=K1|150=H|" + SHORT_SALE);
        assertThat(booker.getCounts()).isEqualTo(new ReportCounts(0, 2, 0, 0));
        assertThat(booker.getCancelledCount()).isOne();
    }

    @Test
    void correctionThatReusesAnExecIdIsAConflictUnderAnotherSellCodeToo() throws Exception {
        String correction = "17=K1|19=E1|150=G|" + SALE;
        bookReports(createBooker(), "17=E1|150=F|" + SHORT_SALE, correction);

        assertThat(bookReports(createBooker(), correction.replace("32=100", "32=7")))
                .singleElement()
                .asString()
                .startsWith("conflict");
    }

    @ParameterizedTest
    @CsvSource({
        "64=20260305,true",
        "63=0|64=20260305,true",
        "63=0|64=20260309,false",
        "64=20260305|195=0,true",
        "64=20260306,false",
        "63=6|64=20260309,false",
        "63=W1|64=20260310,false",
        "63=0|64=20260309|195=0.0002,false"
    })
    void shortForwardLacksTheSpotKey(String fields, boolean isSpot) throws Exception {
        List<String> reasons = bookReports(createBooker(), FILL.replace("IBM", "EUR/USD") + fields + "|");

        assertThat(reasons).hasSize(isSpot ? 0 : 1).allMatch(reason -> reason.contains("EUR/USD|64="));
    }

    @ParameterizedTest
    @ValueSource(strings = {"G", "H"})
    void amendmentOfAGroupMustListEveryLeg(String type) throws Exception {
        ReportBooker booker = createBooker("RuthvenMultileg=group");
        String amendment = "17=S2|19=S1|150=" + type + "|442=3|" + PURCHASE;

        assertThat(bookReports(booker, SPREAD, amendment + "555=1|" + SECOND_LEG))
                .singleElement()
                .asString()
                .contains("number of legs");
        assertThat(bookReports(booker, amendment + "555=3|" + FIRST_LEG + SECOND_LEG + FIRST_LEG))
                .hasSize(1);
        assertThat(bookReports(booker, amendment + "555=2|" + FIRST_LEG + SECOND_LEG))
                .isEmpty();
        assertThat(cluster.appliedIds).containsExactly("S1:1#1", "S1:1#2", "S2:1#1", "S2:1#2");
    }

    @Test
    void laterCorrectionOfAForwardKeepsItsKey() throws Exception {
        String correction = "17=K1|19=E1|150=G|1125=20260302|64=20260305|" + PURCHASE.replace("IBM", "EUR/USD");

        assertThat(bookReports(createBooker(), correction))
                .singleElement()
                .asString()
                .contains("EUR/USD|64=");
    }

    /** The cluster would apply a pending cancel when its fill arrives, whatever the group's other legs. */
    @ParameterizedTest
    @CsvSource({
        "H,555=1|" + FIRST_LEG + ",number of legs",
        "G,555=1|" + SECOND_LEG + ",number of legs",
        "H,555=2|" + FIRST_LEG + FIRST_LEG + ",than the cancel states"
    })
    void earlyAmendmentOfSomeLegsIsNotLogged(String type, String legs, String expectedReason) throws Exception {
        GatewayStore store = bookAndResolveReports(
                "RuthvenMultileg=group", "17=S2|19=S1|150=" + type + "|442=3|" + PURCHASE + legs, SPREAD);

        assertThat(cluster.appliedIds).containsExactly("S1:1#1", "S1:1#2");
        assertThat(store.listUnbooked()).singleElement().asString().contains(expectedReason);
    }

    @ParameterizedTest
    @ValueSource(strings = {"G", "H"})
    void earlyAmendmentOfEveryLegIsBookedAfterItsGroup(String type) throws Exception {
        GatewayStore store = bookAndResolveReports(
                "RuthvenMultileg=group", SPREAD.replace("17=S1|150=F", "17=S2|19=S1|150=" + type), SPREAD);

        assertThat(cluster.appliedIds).containsExactly("S1:1#1", "S1:1#2", "S2:1#1", "S2:1#2");
        assertThat(store.listUnbooked()).isEmpty();
    }

    @Test
    void cancelOfAnEarlierDatesGroupDoesNotWaitForTodays() throws Exception {
        GatewayStore store = bookAndResolveReports(
                "RuthvenMultileg=group",
                SPREAD.replace("20260303", "20260302"),
                SPREAD.replace("17=S1|150=F", "17=S2|19=S1|150=H"),
                SPREAD);

        assertThat(cluster.appliedIds).doesNotContain("S2:1#1");
        assertThat(store.listUnbooked()).singleElement().asString().contains("earlier trade date");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void correctionOfAnEarlierDatesShortSaleDoesNotWaitForTodaysSale(boolean isFillInBatch) throws Exception {
        String fill = "17=E1|150=F|" + SHORT_SALE.replace("20260303", "20260302");
        bookReports(createBooker(), isFillInBatch ? FILL : fill);

        assertThat(bookReports(createBooker(), isFillInBatch ? fill : FILL, "17=K1|19=E1|150=G|" + SALE))
                .singleElement()
                .asString()
                .contains("earlier trade date");
        assertThat(cluster.appliedIds).doesNotContain("K1:2");
    }

    @Test
    void partialCancelThatWaitsForItsGroupDoesNotMatchALaterCorrection() throws Exception {
        String half = SPREAD.replace("1418=10", "1418=5");
        bookAndResolveReports(
                "RuthvenMultileg=group",
                half.replace("17=S1|150=F", "17=C1|19=S1|150=H"),
                SPREAD,
                half.replace("17=S1|150=F", "17=K1|19=S1|150=G"));

        assertThat(cluster.appliedIds).containsExactly("S1:1#1", "S1:1#2", "K1:1#1", "K1:1#2");
    }

    /** The cancel gets a second identity, because it is resent with another code or was pending for the wrong one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void partialCancelUnderAnotherSellCodeDoesNotMatchALaterCorrection(boolean precedesFill) throws Exception {
        String fill = "17=E1|150=F|" + SHORT_SALE;
        String cancel = "17=BUST|19=E1|150=H|" + SALE.replace("32=100", "32=50");
        String correction = "17=K1|19=E1|150=G|" + SHORT_SALE.replace("32=100", "32=50");
        if (precedesFill) {
            bookAndResolveReports("", cancel, fill, correction);
        } else {
            bookAndResolveReports("", fill, cancel.replace("54=2", "54=5"), correction, cancel);
        }

        ReportBooker booker = createBooker();
        bookReports(booker, fill);
        assertThat(booker.getCancelledCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"100.0,0", "200,1"})
    void secondHalfOfOneOrderIsNoRepeat(String cumulativeQuantity, int expectedUnbookedCount) throws Exception {
        String fill = "17=E1|37=A|150=F|14=";

        assertThat(bookReports(createBooker(), fill + "100|" + SALE, fill + cumulativeQuantity + "|" + SHORT_SALE))
                .hasSize(expectedUnbookedCount);
    }

    @ParameterizedTest
    @CsvSource({"false,'',1", "true,'',1", "false,RuthvenIgnoredTags=37,0", "true,RuthvenIgnoredTags=37,0"})
    void correctionOfAnotherOrderStaysListed(boolean precedesFill, String setting, int expectedCount) throws Exception {
        String fill = "17=E1|37=A|11=A|150=F|" + SALE;
        String correction = "17=K1|19=E1|37=B|11=B|150=G|" + SALE;

        GatewayStore store = precedesFill
                ? bookAndResolveReports(setting, correction, fill)
                : bookAndResolveReports(setting, fill, correction);

        assertThat(store.listUnbooked()).hasSize(expectedCount);
    }

    @Test
    void resentAmendmentIsADuplicateAfterItsParentIsBookedUnderASecondCode() throws Exception {
        String cancel = "17=C1|19=K1|150=H|" + SALE;
        GatewayStore store = bookAndResolveReports(
                "",
                "17=E1|150=F|" + SHORT_SALE,
                "17=K1|19=E1|150=G|" + SHORT_SALE,
                cancel,
                "17=K1|19=E1|150=G|" + SALE,
                cancel);

        assertThat(store.listUnbooked()).isEmpty();
    }

    @Test
    void correctionOfAGroupOfAClosedDateSaysSo() throws Exception {
        ReportBooker booker = createBooker("RuthvenMultileg=group");
        bookReports(booker, SPREAD.replace("20260303", "20260302"));
        cluster.closeDatesBefore(createId("S1").tradeDate());

        assertThat(bookReports(booker, SPREAD.replace("17=S1|150=F", "17=K1|19=S1|1125=20260302|150=G")))
                .singleElement()
                .asString()
                .contains("the original's trade date is closed");
    }

    /** Under version 3, a cancel of 50 is partial before the correction to 50, and full after it. */
    @ParameterizedTest
    @CsvSource({"H,G,NEW,E0,false", "G,H,NEW,E0,true", "H,G,IBM,E1,false"})
    void amendmentThatTheGatewayRefusedKeepsItsOrder(
            String firstType, String secondType, String symbol, String earlierId, boolean isCancelled)
            throws Exception {
        cluster.version = 3;
        String terms = "|19=E1|" + PURCHASE.replace("32=100", "32=50");
        String first = "17=" + firstType + "|150=" + firstType + terms.replace("IBM", symbol);
        String second = "17=" + secondType + "|150=" + secondType + terms;
        bookReports(createBooker(), FILL.replace("E1", earlierId).replace("20260303", "20260302"), first, FILL, second);

        writeOldSymbolMap("NEW,10,\n");
        bookReports(createBooker(SYMBOL_MAP), first, second);

        assertThat(cluster.appliedIds).contains("G:1");
        assertThat(cluster.appliedIds.contains("H:1")).isEqualTo(isCancelled);
    }

    @Test
    void waitingCorrectionThatBecomesUnmappableCancelsNothing() throws Exception {
        String spread = SPREAD.replace("1418=10", "1418=1");
        GatewayStore store =
                bookAndResolveReports("RuthvenMultileg=group", spread.replace("17=S1|150=F", "17=K1|19=S1|150=G"));
        bookReports(createBooker("RuthvenMultileg=group"), spread);

        store.removeResolvedAmendments(createBooker("RuthvenMultileg=group", "RuthvenAccountTag=448"), cluster);

        assertThat(cluster.appliedIds).containsExactly("S1:1#1", "S1:1#2");
        assertThat(store.listUnbooked()).singleElement().asString().contains("pending");
    }

    /** Books each report as a batch, and then resolves the pending amendments. */
    private GatewayStore bookAndResolveReports(String setting, String... bodies) throws IOException {
        GatewayStore store = new GatewayStore(GatewayFixture.loadSettings(directory));
        ReportBooker booker = createBooker(setting);
        for (String body : bodies) {
            store.addRemainder(booker.bookReports(List.of(frameReport(body))));
        }
        store.removeResolvedAmendments(booker, cluster);
        return store;
    }

    private void writeOldSymbolMap(String rows) throws IOException {
        Files.setLastModifiedTime(
                Files.writeString(directory.resolve("symbols.csv"), "symbol,instrument_id,price_factor\n" + rows),
                FileTime.fromMillis(0));
    }

    private Execution getExecution(String id) {
        return ((Fill) cluster.bookings.get(createId(id))).execution();
    }

    private ReportBooker createBooker(String... settingLines) throws IOException {
        GatewaySettings settings =
                GatewayFixture.loadSettings(directory, "RuthvenFillIdTags=17,54", String.join("\n", settingLines));
        return new ReportBooker(settings, cluster, new NameCache(settings, cluster));
    }

    /** Returns the reasons of the unbooked reports. */
    private static List<String> bookReports(ReportBooker booker, String... bodies) {
        return booker
                .bookReports(
                        Stream.of(bodies).map(ReportBookerTest::frameReport).toList())
                .unbooked()
                .stream()
                .map(StoredReport::reason)
                .toList();
    }

    static String frameReport(String body) {
        return GatewayFixture.frameMessage("35=8|" + body);
    }
}
