package io.ruthven.server;

import static io.ruthven.server.InProcessCluster.RAFT_SETTINGS;
import static io.ruthven.server.InProcessCluster.TRADE_DATE;
import static io.ruthven.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.LogEntry;
import io.ruthven.history.HistorySettings;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Status;
import io.ruthven.server.sequencer.apply.EntryPayload;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.settings.FeedLimits;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.server.store.StoreSettings;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.log.LogExecutors;
import io.ruthven.storage.log.LogSettings;
import io.ruthven.storage.log.SegmentedLog;
import io.ruthven.storage.sealed.SealedFileNames;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.2.0 has logged a change of units, and the history that would show its result is deleted. */
class UnitChangeReplayTest {
    private static final List<Integer> IDS = List.of(1, 2, 3);

    private final Map<Integer, String> resultsByReplicaId = new HashMap<>();

    @ParameterizedTest
    @CsvSource({"1:applied, 10", "1:rejected, 1"})
    void replicaTakesTheResultFromTheSettingOrFromItsPeers(String results, BigDecimal multiplier) {
        try (InProcessCluster cluster = createClusterThatAwaitsTheResult()) {
            restartWithResults(cluster, 1, results);
            restartWithResults(cluster, 2, results);
            IDS.forEach(cluster::waitUntilActive);

            assertThat(cluster.getClient()
                            .listInstruments()
                            .join()
                            .value()
                            .get(0)
                            .multiplier())
                    .isEqualByComparingTo(multiplier);
        }
    }

    @Test
    void settingListsResultsByInstrumentId() {
        assertThat(ReplicaSettings.parseUnitChangeResults("7:applied, 12:rejected"))
                .isEqualTo(Map.of(7, Status.APPLIED, 12, Status.REJECTED));
    }

    @ParameterizedTest
    @ValueSource(strings = {"7", "7:duplicate", "ACME:applied", "7:applied,7:rejected", "99999999999:applied"})
    void invalidSettingIsRefusedByName(String results) {
        assertThatThrownBy(() -> ReplicaSettings.parseUnitChangeResults(results))
                .hasMessageContaining("unit_change_results");
    }

    private InProcessCluster createClusterThatAwaitsTheResult() {
        InProcessCluster cluster = new InProcessCluster(ReplicaListener.NONE, this::createSettings);
        long position = closeDates(cluster, TRADE_DATE);
        closeDates(cluster, TRADE_DATE.plusDays(1));
        cluster.applyCommand(new DeleteHistory(position));
        String name = SealedFileNames.formatName(SealedFileNames.CHECKPOINTS, cluster.applyCommand(new Checkpoint()));
        waitUntil(
                "every replica has " + name,
                () -> IDS.stream().allMatch(id -> cluster.getDisk(id).hasFile(name)));
        IDS.forEach(cluster::stopReplica);
        appendUnitChange(cluster);
        IDS.forEach(cluster::startReplica);
        waitUntil(
                "every replica names the setting",
                () -> IDS.stream()
                        .allMatch(id -> cluster.getReplica(id)
                                .getStatus()
                                .join()
                                .waitingFor()
                                .contains("server.unit_change_results=1:applied")));
        return cluster;
    }

    /** Extends the longest log, because the leader of this release would refuse the command. */
    private static void appendUnitChange(InProcessCluster cluster) {
        Executor inline = Runnable::run;
        SegmentedLog log = IDS.stream()
                .map(id -> SegmentedLog.open(
                        cluster.getDisk(id),
                        LogSettings.TINY,
                        new LogExecutors(inline, inline, inline, inline),
                        IoPacer.UNPACED))
                .max(Comparator.comparingLong(SegmentedLog::getLastIndex))
                .orElseThrow();
        byte[] payload = EntryPayload.encodeInternal(new PutInstrument(new Instrument(1, "ACME", BigDecimal.TEN)));
        log.append(new LogEntry(log.getLastIndex() + 1, log.getTermAt(log.getLastIndex()), EntryType.COMMAND, payload));
    }

    private static long closeDates(InProcessCluster cluster, LocalDate tradeDate) {
        long position = cluster.applyCommand(
                new PinEndOfDay(tradeDate, "eod-" + tradeDate, "", CreateCut.FORMAT_VERSION, false, true));
        cluster.applyCommand(new CloseDates(tradeDate, position, "", true));
        return position;
    }

    private void restartWithResults(InProcessCluster cluster, int replicaId, String results) {
        cluster.stopReplica(replicaId);
        resultsByReplicaId.put(replicaId, results);
        cluster.startReplica(replicaId);
    }

    private ReplicaSettings createSettings(int replicaId) {
        String results = resultsByReplicaId.get(replicaId);
        ReplicaSettings parsed =
                ReplicaSettings.parse(results == null ? Map.of() : Map.of("unit_change_results", results), 1, false);
        StoreSettings store =
                StoreSettings.TINY.withUnitChangeResults(parsed.store().unitChangeResults());
        return ReplicaSettings.createSmall(
                        RAFT_SETTINGS, replicaId, 100_000, store, HistorySettings.TINY, FeedLimits.DEFAULT)
                .withMaxStateMachineVersion(2);
    }
}
