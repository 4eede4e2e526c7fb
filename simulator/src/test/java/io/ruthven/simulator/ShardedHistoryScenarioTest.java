package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CheckpointSlices;
import io.ruthven.protocol.command.CreatePastCut;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.CutPage;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.SetRetention;
import io.ruthven.protocol.slice.SliceRetention;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.SliceStatus;
import io.ruthven.simulator.cluster.FeedInterceptor;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.workload.ShardOperator;
import io.ruthven.simulator.workload.SliceFileAudit;
import io.ruthven.storage.sealed.SealedFileNames;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Ends of day, past cuts and the deletion of history on shard servers. The client compares every cut with the model. */
class ShardedHistoryScenarioTest {
    private final Scenario scenario = new Scenario(3, SimulatedShardServer.createTopology(4, 3, 4));
    private final SimulatedCluster cluster = scenario.cluster;
    private final ShardOperator operator = new ShardOperator(cluster);
    private final SliceFileAudit audit = new SliceFileAudit(cluster);

    @Test
    void everyPositionHasAPastCut() {
        scenario.workload.start(Duration.ofMillis(5));
        cluster.runFor(Duration.ofMillis(300));
        scenario.workload.stop();
        audit.awaitDurableFiles();
        long lastPosition = scenario.submitCommand(scenario.createFill()).position();
        for (long position = lastPosition; position >= cluster.getFirstCutPosition(); position -= 3) {
            if (cluster.getModel().findMarksVersion(position).isEmpty()
                    && position >= cluster.getModel().getMaxOldestPosition()) {
                assertPastCutIsCorrect(position);
            }
        }
    }

    @Test
    void pastCutNeedsOnlyTwoCopiesAndDelaysNoNewCut() {
        long position = scenario.submitCommand(scenario.createFill()).position();
        scenario.commitFills(5);
        cluster.getShards().forEach(SimulatedShardServer::kill);
        for (int offset = 0; offset < 2; offset++) {
            assertThat(scenario.submitCommand(new CreatePastCut("past-" + offset, position + offset, true))
                            .isSuccess())
                    .isTrue();
        }
        assertThat(audit.readStatus(0).oldestUnconfirmedCut()).isEqualTo(Long.MAX_VALUE);
        cluster.getShards().stream().skip(1).forEach(SimulatedShardServer::start);

        assertThat(cluster.awaitResult(scenario.client.createCut("new"))).isPresent();
        assertThat(cluster.awaitResult(scenario.client.fetchCut(position))).isPresent();
    }

    /** All copies get the same wrong changes, and no marker precedes the position. */
    @ParameterizedTest
    @EnumSource(names = {"CASH", "ACCOUNT_NAME", "ROW_OF_ZEROS"})
    void alteredFeedConfirmsNoPastCut(FeedInterceptor.Alteration alteration) {
        scenario.commitFills(10);
        long position = cluster.getModel().getPosition();
        cluster.runFor(Duration.ofMillis(500));
        cluster.getShards().forEach(server -> server.getFeedInterceptor().setAlteration(alteration));
        scenario.submitCommand(new CreatePastCut("altered", position, true));
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(cluster.getShards())
                .anyMatch(server -> server.getFeedInterceptor().hasAltered());
        assertThat(cluster.awaitResult(scenario.client.listCuts()).orElseThrow().value())
                .noneMatch(CutInfo::isConfirmed);
        cluster.getShards().forEach(server -> server.getFeedInterceptor().setAlteration(null));
        assertThat(cluster.awaitResult(scenario.client.fetchCut(position))).isPresent();
    }

    @Test
    void releasedUnconfirmedCutReturnsAsAPastCut() {
        cluster.getShards().forEach(SimulatedShardServer::kill);
        long position =
                scenario.submitCommand(cluster.createCutCommand("released")).position();
        cluster.runFor(Duration.ofSeconds(1));
        scenario.submitCommand(new ReleaseCut(position));
        scenario.submitCommand(new Checkpoint());
        cluster.getShards().forEach(SimulatedShardServer::start);

        assertPastCutIsCorrect(position);
    }

    @Test
    void endOfDayCutOutlivesItsHistoryUntilItIsReleased() {
        long firstPosition = closeDate();
        long secondPosition = closeDate();
        closeDate();
        audit.awaitDurableFiles();

        scenario.submitCommand(new DeleteHistory(secondPosition + 1));
        assertThat(readOldestPosition()).isEqualTo(secondPosition);
        restartEverything();
        assertThat(cluster.awaitResult(
                        cluster.startClient(ClientSettings.DEFAULT).fetchCut(firstPosition)))
                .isPresent();
        assertPastCutIsCorrect(secondPosition + 3);
        assertThat(scenario.submitCommand(new CreatePastCut("deleted", secondPosition - 1, true))
                        .reason())
                .isEqualTo(Reason.HISTORY_DELETED);

        scenario.submitCommand(new ReleaseCut(firstPosition));
        scenario.submitCommand(new ReleaseCut(secondPosition));
        cluster.runUntil(
                "the deletion of the released files",
                () -> cluster.getShards().stream()
                        .allMatch(server ->
                                server.getDisk().listSliceFiles().get(0).position() == secondPosition));
    }

    @Test
    void historyOutlivesItsRetentionPeriodUntilThreeCopiesHoldTheFiles() {
        long firstPosition = closeDate();
        audit.awaitDurableFiles();
        cluster.listShards(cluster.getShards().get(0).getFailureDomain()).forEach(SimulatedShardServer::eraseDisk);
        long secondPosition = closeDate();
        scenario.submitCommand(new SetRetention(1));
        cluster.runFor(Duration.ofSeconds(2));
        scenario.commitFills(1);
        scenario.submitCommand(new DeleteHistory(secondPosition));
        assertThat(readOldestPosition()).isEqualTo(firstPosition);

        cluster.getShards().forEach(SimulatedShardServer::start);
        audit.awaitDurableFiles();
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(readOldestPosition()).isEqualTo(secondPosition);
        restartEverything();
        assertThat(cluster.awaitResult(scenario.client.createCut("new"))).isPresent();
    }

    @Test
    void rowsAboveTheStablePositionNeedNoArchive() {
        cluster.restartWithArchive();
        cluster.awaitHealthyReplicas();
        cluster.listShards(cluster.getShards().get(0).getFailureDomain()).forEach(SimulatedShardServer::eraseDisk);
        for (int count = 0; count < 4; count++) {
            closeDate();
        }
        scenario.submitCommand(new Checkpoint());
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(audit.readStatus(0).stablePosition()).isZero();

        assertThat(cluster.getReplicas())
                .allSatisfy(replica -> assertThat(replica.getDisk().listFiles(SealedFileNames.HISTORY))
                        .hasSizeGreaterThanOrEqualTo(5));
        cluster.getShards().forEach(SimulatedShardServer::start);
        audit.awaitDurableFiles();
        scenario.submitCommand(new Checkpoint());
        cluster.runUntil(
                "the archive to take the stable history",
                () -> cluster.getReplicas().stream()
                        .allMatch(replica -> replica.getDisk()
                                        .listFiles(SealedFileNames.HISTORY)
                                        .size()
                                < 5));
    }

    @Test
    void backupCheckpointReleasesThePreviousOneAndStartsNoHistory() {
        long dayPosition = closeDate();
        scenario.submitCommand(new CheckpointSlices(SliceRetention.BACKUP));
        long backupPosition = scenario.submitCommand(new CheckpointSlices(SliceRetention.BACKUP))
                .position();
        long lastPosition = closeDate();
        audit.awaitDurableFiles();

        scenario.submitCommand(new DeleteHistory(backupPosition));

        assertThat(audit.readStatus(0).checkpoints())
                .filteredOn(SliceStatus.Checkpoint::isRetained)
                .map(SliceStatus.Checkpoint::getPosition)
                .containsExactly(dayPosition, backupPosition, lastPosition);
        assertThat(readOldestPosition()).isEqualTo(dayPosition);
    }

    private long closeDate() {
        scenario.commitFills(5);
        long position = scenario.runEndOfDay(scenario.workload.getGenerator().getTradeDate());
        scenario.workload.getGenerator().advanceTradeDate();
        return position;
    }

    private void restartEverything() {
        cluster.runFor(Duration.ofSeconds(2));
        cluster.getReplicas().forEach(SimulatedReplica::restart);
        cluster.getShards().forEach(SimulatedShardServer::restart);
        cluster.awaitHealthyReplicas();
        operator.awaitServingShards();
    }

    private void assertPastCutIsCorrect(long position) {
        assertThat(cluster.awaitResult(scenario.client.createCutAt("past-at-" + position, position, true)))
                .as("cut %d", position)
                .isPresent();
    }

    private long readOldestPosition() {
        byte[] page = cluster.awaitResult(scenario.client.getUncheckedClient().query(new Query.Cuts(0, 0, false)))
                .value();
        long oldestPosition = CutPage.decode(new ByteReader(page)).oldestPosition();
        assertThat(audit.readStatus(0).historyStart()).isEqualTo(oldestPosition);
        return oldestPosition;
    }
}
