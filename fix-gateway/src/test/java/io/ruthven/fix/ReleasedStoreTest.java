package io.ruthven.fix;

import static io.ruthven.fix.GatewayFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.HistoryToken;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each fixture has the store and the exported bookings of a released gateway. It had received a purchase E1, a short sale
 * E2, a fill E3 of an undefined symbol and a cancel of an unknown fill; later releases also a gap fill, and a fill E4
 * while the cluster was down. Never regenerate the fixtures from later code.
 */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReleasedStoreTest {
    private static final LocalDate DATE = LocalDate.of(2026, 3, 2);
    private static final String TERMS = "|1=alpha|55=ACME|31=100|75=20260302|";

    private final ModelCluster cluster = new ModelCluster();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "release-0.1.0,7,0,1,4",
        "release-0.1.0,7,0,1,3",
        "release-0.2.0,11,1,2,4",
        "release-0.2.0,11,1,2,3",
        "release-0.3.0,11,1,3,3",
        "release-0.3.0,11,1,3,4"
    })
    void storeOpensWholeAndItsFillsStayDuplicatesAndCanBeCancelled(
            String release, int nextInbound, int entryCount, int releasedVersion, int activeVersion) throws Exception {
        cluster.version = releasedVersion;
        loadFixture(Path.of("src/test/fixtures", release));
        cluster.version = activeVersion;
        GatewayStore store = new GatewayStore(GatewayFixture.loadSettings(directory));
        assertThat(store.listUnbooked())
                .hasSize(1 + entryCount)
                .first()
                .asString()
                .contains("17=E3", "NEW");
        assertThat(store.countBacklog()).isEqualTo(entryCount);

        try (ScriptedVenue venue = new ScriptedVenue(directory, cluster).acceptLogon(nextInbound)) {
            venue.sendMessage("8", nextInbound + 1, "97=Y|17=E1|150=F|54=1|32=100" + TERMS);
            venue.sendMessage("8", nextInbound + 2, "97=Y|17=E2|150=F|54=2|32=30" + TERMS);
            venue.sendMessage("8", nextInbound + 3, "17=C1|19=E1|150=H|54=1|32=100" + TERMS);
            venue.sendMessage("8", nextInbound + 4, "17=C2|19=E2|150=H|54=2|32=30" + TERMS);
            venue.awaitDelivery(nextInbound + 5);
            waitUntil(() -> cluster.appliedIds.contains("C2:2"));
        }
        assertThat(store.replayReports(cluster).unbooked()).isEqualTo(entryCount);
        assertThat(store.listGaps()).hasSize(entryCount);
        assertThat(String.join(" ", cluster.appliedIds)).isEqualTo("E4:1 ".repeat(entryCount) + "C1:1 C2:2 E3:1");
        assertThat(List.of("C1:1", "C2:2"))
                .map(id -> ((Amendment) cluster.bookings.get(createId(id))).originalId())
                .containsExactly(createId("E1:1"), createId("E2:5"));
    }

    private void loadFixture(Path fixture) throws IOException {
        try (Stream<Path> paths = Files.walk(fixture.resolve("store"))) {
            for (Path path : paths.toList()) {
                Files.copy(path, directory.resolve(fixture.relativize(path)));
            }
        }
        HistoryToken history = SessionStateFile.readHistory(GatewayFixture.loadSettings(directory));
        if (history != null) {
            cluster.adoptHistory(history);
        }
        cluster.instruments =
                List.of(new Instrument(1, "ACME", BigDecimal.ONE), new Instrument(2, "NEW", BigDecimal.ONE));
        List<String> lines = Files.readAllLines(fixture.resolve("bookings.csv"));
        for (String line : lines.subList(1, lines.size())) {
            String[] fields = line.split(",", -1);
            FillId id = createId(fields[5]);
            cluster.submit(
                            fields[2].equals("cancel")
                                    ? new Cancel(id, createId(fields[14]))
                                    : Fill.of(id, 1, 1, new BigDecimal(fields[8]), new BigDecimal(fields[9])))
                    .join();
        }
        cluster.appliedIds.clear();
    }

    private static FillId createId(String text) {
        return new FillId(DATE, 7, text);
    }
}
