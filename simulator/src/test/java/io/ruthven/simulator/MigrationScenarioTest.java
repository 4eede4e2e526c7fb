package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.AbandonMigration;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CutPage;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.DropLocalRows;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SetRetention;
import io.ruthven.protocol.command.StartMigration;
import io.ruthven.protocol.wire.MigrationStatus;
import io.ruthven.protocol.wire.MigrationStatus.Phase;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReferenceFilter;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.workload.SliceFileAudit;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MigrationScenarioTest {
    private static final int SLICE_COUNT = 4;

    private final Scenario scenario = new Scenario(3);
    private final SimulatedCluster cluster = scenario.cluster;
    private final RuthvenClient administrator = scenario.client.getUncheckedClient();

    @Test
    void dropWaitsForTheConfigurationAndForAThirdCopy() {
        scenario.commitFills(20);
        assertThat(submitStep(new DropLocalRows()).reason()).isEqualTo(Reason.NOT_SHARDED);
        long startPosition = submitStep(new StartMigration(SLICE_COUNT)).position();
        assertThat(submitStep(new StartMigration(2 * SLICE_COUNT))).isEqualTo(Result.ofConflict(startPosition));
        assertWaitsFor("configuration");

        addShardServers();
        cluster.getShards().get(0).kill();
        assertWaitsFor("three copies");

        cluster.getShards().get(0).start();
        long dropPosition = finishMigration();
        assertThat(submitStep(new DropLocalRows())).isEqualTo(Result.ofDuplicate(dropPosition));
        assertThat(submitStep(new AbandonMigration()).reason()).isEqualTo(Reason.ALREADY_SHARDED);
        assertThat(readStatus())
                .isEqualTo(new MigrationStatus(Phase.SHARDED, startPosition, dropPosition, SLICE_COUNT, ""));
        scenario.auditCluster();
    }

    @Test
    void votersRebuildAPastCutOfFormat1OnlyBelowTheDrop() {
        scenario.commitFills(20);
        long earlierPosition = cluster.getModel().getPosition();
        long dropPosition = migrateCluster();
        scenario.followers.get(0).eraseDisk();
        scenario.followers.get(0).start();
        cluster.awaitHealthyReplicas();

        for (long position : List.of(earlierPosition, dropPosition - 1)) {
            assertThat(cluster.awaitResult(scenario.client.createCutAt("past-" + position, position, false)))
                    .hasValueSatisfying(
                            cut -> assertThat(cut.getFormatVersion()).isEqualTo(1));
        }
        assertThat(cluster.awaitResult(scenario.client.createCutAt("at-drop", dropPosition, true)))
                .hasValueSatisfying(cut -> assertThat(cut.getSliceCount()).isEqualTo(SLICE_COUNT));
        scenario.auditCluster();
    }

    @Test
    void lossOfEveryShardDiskIsRepairedFromTheCheckpointOfTheMigration() {
        scenario.commitFills(20);
        migrateCluster();
        scenario.commitFills(3 * Scenario.CHECKPOINT_COMMAND_COUNT);

        cluster.getShards().forEach(SimulatedShardServer::eraseDisk);
        cluster.getShards().forEach(SimulatedShardServer::start);

        new SliceFileAudit(cluster).awaitDurableFiles();
        scenario.auditCluster();
    }

    @Test
    void deletionStopsAtTheStartUntilALaterSliceCheckpointIsStable() {
        scenario.commitFills(20);
        long startPosition = submitStep(new StartMigration(SLICE_COUNT)).position();
        cluster.runFor(Duration.ofSeconds(1));
        long pinPosition = scenario.deleteHistory();
        assertThat(readOldestPosition()).isEqualTo(startPosition);

        addShardServers();
        finishMigration();
        new SliceFileAudit(cluster).awaitDurableFiles();
        assertThat(scenario.submitCommand(new DeleteHistory(pinPosition)).isSuccess())
                .isTrue();

        assertThat(readOldestPosition()).isEqualTo(pinPosition);
        cluster.getShards().forEach(SimulatedShardServer::restart);
        scenario.auditCluster();
    }

    @Test
    void retentionStillDeletesTheHistoryFromBeforeTheMigration() {
        scenario.commitFills(20);
        long pinPosition = scenario.runEndOfDay(scenario.workload.getGenerator().getTradeDate());
        scenario.workload.getGenerator().advanceTradeDate();
        long laterPosition =
                scenario.runEndOfDay(scenario.workload.getGenerator().getTradeDate());
        cluster.runFor(Duration.ofSeconds(30));
        migrateCluster();
        // Two more ends of day move the checkpoint of the migration to the file list.
        for (int count = 0; count < 2; count++) {
            scenario.workload.getGenerator().advanceTradeDate();
            scenario.runEndOfDay(scenario.workload.getGenerator().getTradeDate());
            new SliceFileAudit(cluster).awaitDurableFiles();
        }
        scenario.submitCommand(new Checkpoint());

        scenario.submitCommand(new SetRetention(25));
        scenario.submitCommand(new Checkpoint());

        assertThat(readOldestPosition()).isBetween(pinPosition, laterPosition);
    }

    @Test
    void numericAccountNameFromBeforeTheMigrationIsStillFound() {
        scenario.submitCommand(new PutAccount(new Account(900, "12345", "")));
        migrateCluster();

        byte[] answer = cluster.awaitResult(administrator.query(new Query.Lookup(ReferenceFilter.NUMERIC_ACCOUNTS)))
                .value();

        assertThat(new ByteReader(answer).readList(Account::decode))
                .extracting(Account::id)
                .containsExactly(900);
    }

    private long migrateCluster() {
        addShardServers();
        assertThat(submitStep(new StartMigration(SLICE_COUNT)).isSuccess()).isTrue();
        return finishMigration();
    }

    private void addShardServers() {
        cluster.addShardServers(SimulatedShardServer.createTopology(3, 3, SLICE_COUNT));
    }

    private long finishMigration() {
        for (int count = 0; readStatus().phase() != Phase.READY; count++) {
            assertThat(count).as("polls until the migration is ready").isLessThan(100);
            cluster.runFor(Duration.ofMillis(100));
        }
        Result result = submitStep(new DropLocalRows());
        assertThat(result.isSuccess()).isTrue();
        cluster.recordDrop(result.position());
        return result.position();
    }

    private void assertWaitsFor(String reason) {
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(readStatus().waitReason()).contains(reason);
        assertThat(submitStep(new DropLocalRows()).reason()).isEqualTo(Reason.MIGRATION_NOT_READY);
    }

    private Result submitStep(Command command) {
        return cluster.awaitResult(administrator.submit(command));
    }

    private MigrationStatus readStatus() {
        return cluster.awaitResult(administrator.getMigrationStatus());
    }

    private long readOldestPosition() {
        byte[] page = cluster.awaitResult(administrator.query(new Query.Cuts(0, 0, false)))
                .value();
        return CutPage.decode(new ByteReader(page)).oldestPosition();
    }
}
