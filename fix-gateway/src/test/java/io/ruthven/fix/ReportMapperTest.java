package io.ruthven.fix;

import static io.ruthven.fix.GatewayFixture.PURCHASE;
import static io.ruthven.fix.GatewayFixture.createId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.config.ConfigException;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReportMapperTest {
    private static final LocalDate DATE = LocalDate.of(2026, 3, 3);
    private static final Execution EXECUTION = new Execution(1, 10, new BigDecimal(100), new BigDecimal("10.5"), 0);
    private static final String LEGS = "555=2|600=IBM|624=1|687=100|637=10.5|600=KO|624=2|687=3|637=-1|";

    @TempDir
    Path directory;

    @Test
    void mapsFillsAndAmendmentsOfBothVersions() throws Exception {
        for (String type :
                List.of("20=0|150=1|14=300|", "20=0|150=2|", "150=F|453=2|448=A|448=B|", "150=F|354=6|355=x|32=9|")) {
            assertThat(mapReport("17=E1|" + type + PURCHASE)).isEqualTo(new Fill(createId("E1:1"), EXECUTION));
        }
        for (String type : List.of("20=1|150=2|", "150=H|")) {
            assertThat(mapReport("17=E2|19=E1|54=1|75=20260303|" + type))
                    .isEqualTo(new Cancel(createId("E2:1"), createId("E1:1"), 0, 0, true));
        }
        for (String type : List.of("20=2|150=1|", "150=G|")) {
            assertThat(mapReport("17=E2|19=E1|" + type + PURCHASE))
                    .isEqualTo(new Correction(createId("E2:1"), createId("E1:1"), EXECUTION, true));
        }
        for (String type : List.of("20=3|150=2|", "150=I|")) {
            assertThat(mapReport("17=E1|" + type + PURCHASE)).isNull();
        }
        for (String type : List.of("150=0|", "150=4|")) {
            assertThat(mapReport("17=E1|" + type + PURCHASE.replace("32=100", "32=0")))
                    .isNull();
            assertThat(mapReport("17=E1|" + type + PURCHASE, "RuthvenIgnoredTags=32"))
                    .isNull();
        }
    }

    @Test
    void sidesOfSelfTradeGetDistinctIdentities() throws Exception {
        Fill sale = (Fill) mapReport("17=E1|150=F|" + PURCHASE.replace("54=1", "54=5"));

        assertThat(sale.id()).isEqualTo(createId("E1:5"));
        assertThat(sale.execution().quantity()).isEqualTo("-100");
    }

    @Test
    void recipeZoneAndOriginalDateAreSettings() throws Exception {
        Command cancel = mapReport(
                "17=E2|19=E1|150=H|55=IBM|60=20260304-01:00:00.123|1125=20260302|",
                "RuthvenFillIdTags=55,17",
                "RuthvenTradeDateZone=America/New_York",
                "RuthvenOriginalTradeDateTag=1125");

        assertThat(cancel)
                .isEqualTo(new Cancel(createId("IBM:E2"), new FillId(DATE.minusDays(1), 7, "IBM:E1"), 0, 10, false));
    }

    @Test
    void booksExactlyOneFormOfASpread() throws Exception {
        String leg = "17=L1|150=F|442=2|" + PURCHASE;
        String summary = "17=S1|150=F|442=3|" + PURCHASE + LEGS;

        assertThat(mapReport(leg, "RuthvenMultileg=legs")).isInstanceOf(Fill.class);
        assertThat(mapReport(summary, "RuthvenMultileg=legs")).isNull();
        assertThat(mapReport(leg, "RuthvenMultileg=summary")).isNull();
        assertThat(mapReport(summary, "RuthvenMultileg=summary")).isInstanceOf(Fill.class);
        assertThat(mapReport(leg, "RuthvenMultileg=group")).isNull();
        assertThat(mapReport(summary, "RuthvenMultileg=group"))
                .isEqualTo(Group.of(
                        new Fill(createId("S1:1#1"), EXECUTION),
                        Fill.of(createId("S1:1#2"), 1, 11, new BigDecimal(-3), new BigDecimal(-1))));
        assertThatThrownBy(() -> mapReport(summary)).hasMessageContaining("RuthvenMultileg");
        assertThatThrownBy(() -> mapReport(summary.replace("555=2", "555=3"), "RuthvenMultileg=group"))
                .hasMessageContaining("tag 555 value \"3\"");
    }

    @Test
    void errorsNameTagAndValue() {
        String fill = "17=E1|150=F|" + PURCHASE;
        assertThatThrownBy(() -> mapReport(fill.replace("alpha", "shared")))
                .hasMessage("tag 1 value \"shared\" names more than one account");
        assertThatThrownBy(() -> mapReport(fill.replace("54=1", "54=8"))).hasMessageContaining("tag 54 value \"8\"");
        assertThatThrownBy(() -> mapReport(fill.replace("10.50", "10,5")))
                .hasMessageContaining("tag 31 value \"10,5\"");
        assertThatThrownBy(() -> mapReport(fill.replace("75=20260303|", ""))).hasMessage("tag 75 is missing");
        assertThatThrownBy(() -> mapReport(fill.replace("E1", "E".repeat(64))))
                .isInstanceOf(UnbookableReportException.class);
    }

    @Test
    void settingsErrorsNameTheKey() {
        for (String line : List.of(
                "RuthvenSorce=1",
                "RuthvenSource=0",
                "RuthvenFillIdTags=37",
                "ResetOnLogon=Y",
                "ValidateSequenceNumbers=N",
                "CheckCompID=N",
                "SocketUseSSL=yes",
                "RuthvenExecIdLength=9")) {
            assertThatThrownBy(() -> GatewayFixture.loadSettings(directory, line))
                    .isInstanceOf(ConfigException.class)
                    .hasMessageContaining(line.substring(0, line.indexOf('=')));
        }
    }

    @Test
    void qualifiersArePartOfTheInstrumentKey() throws Exception {
        String fill = "17=E1|150=F|" + PURCHASE;
        String option = fill + "202=180.00|201=0|200=202603|167=OPT|";
        Files.writeString(
                directory.resolve("symbols.csv"), "symbol,instrument_id\nIBM|167=OPT|200=202603|201=0|202=180,11\n");

        assertThatThrownBy(() -> mapReport(fill + "65=PRL|")).hasMessageContaining("IBM|65=PRL");
        assertThatThrownBy(() -> mapReport(option)).hasMessageContaining("names no instrument");
        assertThat(((Fill) mapReport(option, "RuthvenSymbolMap=symbols.csv"))
                        .execution()
                        .instrumentId())
                .isEqualTo(11);
        assertThat(mapReport(fill + "167=CS|461=ESXXXX|202=0.0|15=USD|")).isEqualTo(mapReport(fill));
        assertThat(mapReport(option, "RuthvenInstrumentTags=none")).isEqualTo(mapReport(fill));
    }

    @Test
    void booksACurrencyPairOnlyInItsFirstCurrency() throws Exception {
        String fill = "17=E1|150=F|" + PURCHASE.replace("IBM", "EUR/USD");
        assertThat(mapReport(fill + "15=EUR|")).isEqualTo(mapReport(fill));
        assertThatThrownBy(() -> mapReport(fill + "15=USD|")).hasMessageContaining("first currency of EUR/USD");
    }

    @ParameterizedTest
    @ValueSource(strings = {"15=GBp", "423=9", "32=1E3", "228=0.85", "192=100", "442=4", "555=2"})
    void refusesOtherUnits(String field) {
        assertThatThrownBy(() -> mapReport("17=E1|150=F|" + field + "|"
                        + (field.startsWith("32=") ? PURCHASE.replace("32=100|", "") : PURCHASE)))
                .hasMessageContaining(field.replace("=", " value \""));
    }

    @ParameterizedTest
    @CsvSource({
        "54=B,,,100",
        "54=C,,,-100",
        "54=2,,defined,-100",
        "54=2,,executed,100",
        "54=1|38=200,1418=5|,,5",
        "54=2,,,",
        "54=1|38=200,,,"
    })
    void legsHaveTheExecutedSideAndQuantity(String fields, String legFields, String sideMode, BigDecimal expected)
            throws Exception {
        String report = "17=S1|150=F|442=3|" + fields + "|" + PURCHASE + "555=1|600=IBM|624=1|687=100|637=1|"
                + Objects.toString(legFields, "");
        String[] lines = {"RuthvenMultileg=group", sideMode == null ? "" : "RuthvenLegSides=" + sideMode};
        if (expected == null) {
            assertThatThrownBy(() -> mapReport(report, lines)).hasMessageContaining("set RuthvenLeg");
        } else {
            Fill leg = (Fill) ((Group) mapReport(report, lines)).members().get(0);
            assertThat(leg.execution().quantity()).isEqualByComparingTo(expected);
        }
    }

    @Test
    void cancelsAWrappedReportByItsShortenedId() throws Exception {
        String[] lines = {"RuthvenExecIdLength=9", "RuthvenFillIdTags=17,37"};
        String data = "<RTRF>" + GatewayFixture.frameMessage("35=8|17=70001:M:42TN0000017|37=O1|20=0|150=2|" + PURCHASE)
                + "</RTRF>";
        FillId id = createId("TN0000017:O1");

        assertThat(mapMessage("35=n|212=" + data.length() + "|213=" + data + "|", lines))
                .isEqualTo(new Fill(id, EXECUTION));
        assertThat(mapReport("17=43TN0000017|19=TN0000017|37=O1|20=1|150=H|" + PURCHASE, lines))
                .isEqualTo(new Cancel(createId("43TN0000017:O1"), id, 1, 10, true, new BigDecimal(100)));
    }

    @Test
    void scalesGlobexPricesByTheMappedFactor() throws Exception {
        String fill = "49=CME|17=E1|150=F|" + PURCHASE.replace("10.50", "1050");
        String[] lines = {"TargetCompID=CME", "RuthvenSymbolMap=symbols.csv"};
        Files.writeString(directory.resolve("symbols.csv"), "symbol,instrument_id,price_factor\nIBM,10,0.01\nKO,11,\n");

        assertThat(mapReport(fill, lines)).isEqualTo(new Fill(createId("E1:1"), EXECUTION));
        assertThatThrownBy(() -> mapReport(fill.replace("IBM", "KO"), lines)).hasMessageContaining("price_factor");
    }

    @Test
    void repeatedTagMustHaveOneMeaning() throws Exception {
        String fill = "17=E1|150=F|" + PURCHASE;
        Files.writeString(directory.resolve("accounts.csv"), "account,account_id\nbeta,2\n");
        String[] lines = {"RuthvenAccountTag=448", "RuthvenAccountMap=accounts.csv"};

        assertThat(mapReport(fill + "32=100|453=2|448=BROKER|448=alpha|", lines))
                .isEqualTo(mapReport(fill));
        assertThatThrownBy(() -> mapReport(fill + "453=2|448=beta|448=alpha|", lines))
                .hasMessageContaining("more than one account");
        assertThat(mapReport(fill + "453=2|448=beta|452=17|448=alpha|452=24|", lines))
                .isEqualTo(mapReport(fill));
        assertThatThrownBy(() -> mapReport(fill + "453=2|448=undefined|452=24|448=beta|452=17|", lines))
                .isInstanceOf(UnbookableReportException.class);
        assertThatThrownBy(() -> mapReport(fill + "32=7|")).hasMessage("tag 32 has the values [100, 7]");
    }

    @Test
    void lengthAppliesOnlyToItsOwnDataField() throws Exception {
        String fill = "17=E1|150=F|" + PURCHASE;

        assertThat(mapReport(fill + "93=6|89=x|65=A|")).isEqualTo(mapReport(fill));
        assertThatThrownBy(() -> mapReport(fill + "354=6|58=x|223=4.250|")).hasMessageContaining("IBM|223=4.25\"");
    }

    private Command mapReport(String body, String... settingLines) throws Exception {
        return mapMessage("35=8|" + body, settingLines);
    }

    private Command mapMessage(String fields, String... settingLines) throws Exception {
        GatewaySettings settings = GatewayFixture.loadSettings(directory, settingLines);
        return new ReportMapper(
                        settings,
                        new NameCache(settings, new GatewayFixture()).getNames(),
                        new ExchangeRegistry(settings),
                        date -> settings.recipe.orElse(FillIdRecipe.SIDE_CODES))
                .mapReport(GatewayFixture.frameMessage(fields))
                .map(report -> report.candidates().get(0))
                .orElse(null);
    }
}
