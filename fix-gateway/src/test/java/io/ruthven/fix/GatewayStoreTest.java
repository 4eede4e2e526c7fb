package io.ruthven.fix;

import static io.ruthven.fix.GatewayFixture.PURCHASE;
import static io.ruthven.fix.GatewayFixture.createId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quickfix.FileStore;
import quickfix.FileStoreFactory;

class GatewayStoreTest {
    private final ModelCluster cluster = new ModelCluster();
    private final GatewaySettings settings;
    private final GatewayStore store;

    GatewayStoreTest(@TempDir Path directory) throws IOException {
        settings = GatewayFixture.loadSettings(directory);
        store = new GatewayStore(settings);
    }

    @Test
    void sequenceNumbersSurviveOneDamagedSlotAndRefuseTwo() throws Exception {
        store.setSequenceNumbers(900, 900);
        store.setSequenceNumbers(21, 5);
        Path path = settings.getSessionPath("state");
        String text = Files.readString(path);
        String damaged = text.replace(" 21 ", " 31 ");
        int middle = SessionStateFile.SLOT_BYTES;
        for (String contents : List.of(
                damaged.substring(0, middle) + text.substring(middle),
                text.substring(0, middle) + damaged.substring(middle))) {
            Files.writeString(path, contents);
            assertThat(readState().nextInbound()).isEqualTo(21);
        }
        Files.writeString(path, damaged);
        assertThatThrownBy(this::readState).hasMessageContaining(path + " is damaged");
    }

    @Test
    void importsQuickFixFileStore() throws Exception {
        try (FileStore old = (FileStore) new FileStoreFactory(settings.sessionSettings).create(settings.sessionId)) {
            old.setNextTargetMsgSeqNum(21);
            old.setNextSenderMsgSeqNum(5);
            SessionState expected =
                    new SessionState(old.getCreationTimeCalendar().toInstant(), SessionState.Phase.OPEN, 21, 5, null);
            assertThat(List.of(readState(), readState())).containsOnly(expected);
        }
    }

    @Test
    void damagedAndTruncatedReportsStayVisibleAndAreNotBooked() throws Exception {
        Path file = store.unbooked.createFile(Stream.of("E1", "E2", "E3")
                .map(id -> createReport("17=" + id + "|150=F|" + PURCHASE))
                .toList());
        List<String> lines = Files.readAllLines(file);
        // A transposition keeps the message's own CheckSum.
        Files.write(file, List.of(lines.get(0).replace("10.50", "15.00"), lines.get(1)));

        assertThat(store.replayReports(cluster)).isEqualTo(new ReportCounts(1, 0, 0, 2));
        assertThat(cluster.bookings).containsOnlyKeys(createId("E2:1"));

        String id = store.listUnbooked().get(0).getId();
        assertThat(store.dismissEntries(Set.of(id, "unknown"))).containsExactly("unknown");
        assertThat(store.dismissEntries(Set.of(id))).isEmpty();
        assertThat(store.listUnbooked()).singleElement().asString().contains("had only 2 lines");
    }

    @Test
    void replaysIntactReportsOfPropertiesFiles() throws Exception {
        Properties reports = new Properties();
        reports.setProperty(createReport("17=E1|150=F|" + PURCHASE).message(), "reason");
        reports.setProperty(createReport("17=E2|150=F|" + PURCHASE).message().replace("32=100", "32=900"), "reason");
        Files.createDirectories(settings.storeDirectory.resolve("unbooked-7"));
        try (OutputStream output = Files.newOutputStream(settings.storeDirectory.resolve("unbooked-7/1.properties"))) {
            reports.store(output, "");
        }
        assertThat(new GatewayStore(settings).replayReports(cluster)).isEqualTo(new ReportCounts(1, 0, 0, 1));
        assertThat(store.listUnbooked()).singleElement().asString().contains("32=900", "checksum");
    }

    @ParameterizedTest
    @CsvSource({"5,2,3", "5,5,4", "2,6,4"})
    void fillWithRawSideInItsIdStaysADuplicateAndCanBeCancelled(String fillSide, String cancelSide, int version)
            throws Exception {
        FillId id = createId("E1:" + fillSide);
        cluster.isUpgraded = true;
        cluster.version = version;
        cluster.submit(Fill.of(id, 1, 10, new BigDecimal(-100), new BigDecimal("10.5")))
                .join();

        store.unbooked.addReports(List.of(createReport("17=E1|150=F|" + PURCHASE.replace("54=1", "54=" + fillSide))));
        assertThat(store.replayReports(cluster)).isEqualTo(new ReportCounts(0, 1, 0, 0));

        store.unbooked.addReports(
                List.of(createReport("17=C1|19=E1|150=H|" + PURCHASE.replace("54=1", "54=" + cancelSide))));
        assertThat(store.replayReports(cluster)).isEqualTo(new ReportCounts(1, 0, 0, 0));
        assertThat(((Cancel) cluster.bookings.get(createId("C1:" + cancelSide))).originalId())
                .isEqualTo(id);
    }

    @Test
    void exportsEveryMetricThatAlertRulesUse(@TempDir Path directory) throws Exception {
        int port = GatewayFixture.reservePort();
        store.unbooked.addReports(List.of(createReport("17=E1|"), createReport("17=E2|")));
        store.gaps.addReports(List.of(new StoredReport("range", "cause")));
        GatewayMetrics metrics = new GatewayMetrics(
                GatewayFixture.loadSettings(directory, "RuthvenMetricsPort=" + port),
                store,
                new ReportBooker(settings, cluster, new NameCache(settings, cluster)),
                () -> true);
        try (metrics;
                InputStream response = URI.create("http://127.0.0.1:" + port + "/metrics")
                        .toURL()
                        .openStream()) {
            String text = new String(response.readAllBytes(), StandardCharsets.UTF_8);
            assertThat(text)
                    .contains("ruthven_fix_unbooked_reports{source=\"7\"} 2", "ruthven_fix_gaps{source=\"7\"} 1");
            assertThat(Pattern.compile("ruthven_fix_\\w+")
                            .matcher(Files.readString(Path.of("../deploy/alerts.yml")))
                            .results())
                    .isNotEmpty()
                    .allSatisfy(name -> assertThat(text).contains("\n" + name.group()));
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void stalledRequestDoesNotBlockTheMetricsAndTimesOut(@TempDir Path directory) throws Exception {
        int port = GatewayFixture.reservePort();
        GatewayMetrics metrics = new GatewayMetrics(
                GatewayFixture.loadSettings(directory, "RuthvenMetricsPort=" + port),
                store,
                new ReportBooker(settings, cluster, new NameCache(settings, cluster)),
                () -> true);
        try (metrics;
                Socket stalled = new Socket(InetAddress.getLoopbackAddress(), port)) {
            stalled.getOutputStream().write("GET /metrics HTTP/1.1\r\n".getBytes(StandardCharsets.UTF_8));
            try (InputStream response =
                    URI.create("http://127.0.0.1:" + port + "/metrics").toURL().openStream()) {
                assertThat(response).asString(StandardCharsets.UTF_8).contains("ruthven_fix_gaps");
            }
            assertThat(stalled.getInputStream().read()).isEqualTo(-1);
        }
    }

    private SessionState readState() throws IOException {
        try (SessionStateFile file = SessionStateFile.open(settings)) {
            return file.getState();
        }
    }

    private static StoredReport createReport(String body) {
        return new StoredReport(GatewayFixture.frameMessage("35=8|" + body), "");
    }
}
