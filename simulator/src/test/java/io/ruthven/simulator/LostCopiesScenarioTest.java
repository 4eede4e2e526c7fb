package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.wire.Query;
import io.ruthven.simulator.cluster.ShardDisk;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.workload.ShardOperator;
import io.ruthven.simulator.workload.SliceFileAudit;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Copies in different failure domains lose their files after the history was deleted. Each of the three servers has
 * every slice. The client compares every cut and read with the model.
 */
class LostCopiesScenarioTest {
    private final Scenario scenario = new Scenario(3, SimulatedShardServer.createTopology(3, 3, 2));
    private final SimulatedCluster cluster = scenario.cluster;
    private final List<SimulatedShardServer> servers = cluster.getShards();
    private final SliceFileAudit audit = new SliceFileAudit(cluster);
    private long firstDayPosition;
    private long historyStart;

    enum Damage {
        EMPTY_DISK,
        /** Its newest files precede the start of the history. */
        OLD_DISK,
        CORRUPT_FILES,
        MISSING_FILES
    }

    static Stream<Arguments> listDamagePairs() {
        return Stream.of(Damage.values())
                .flatMap(first -> Stream.of(Damage.values())
                        .filter(second -> first.compareTo(second) <= 0)
                        .map(second -> Arguments.of(first, second)));
    }

    @BeforeEach
    void deleteHistory() {
        audit.start();
        firstDayPosition = closeDate();
        servers.forEach(SimulatedShardServer::saveDisk);
        historyStart = closeDate();
        closeDate();
        scenario.submitCommand(new DeleteHistory(historyStart));
        cluster.runFor(Duration.ofSeconds(2));
        scenario.commitFills(5);
        assertThat(audit.readStatus(0).historyStart()).isEqualTo(historyStart);
    }

    @ParameterizedTest
    @MethodSource("listDamagePairs")
    void thirdCopyRepairsTwo(Damage first, Damage second) {
        restartWithDamage(servers.get(0), first);
        restartWithDamage(servers.get(1), second);
        scenario.commitFills(5);
        assertThat(requestAnswers("during-repair", ClientSettings.DEFAULT)).containsOnly(true);
        audit.awaitDurableFiles();
        new ShardOperator(cluster).awaitServingShards();

        servers.get(2).eraseDisk();

        assertThat(requestAnswers("repaired", ClientSettings.DEFAULT)).containsOnly(true);
    }

    @ParameterizedTest
    @EnumSource
    void twoDamagedCopiesAnswerNothingUntilTheThirdReturns(Damage damage) {
        servers.get(2).kill();
        restartWithDamage(servers.get(0), damage);
        restartWithDamage(servers.get(1), damage);
        scenario.commitFills(5);
        assertNoCurrentAnswer();

        servers.get(2).start();

        audit.awaitDurableFiles();
        assertThat(requestAnswers("repaired", ClientSettings.DEFAULT)).containsOnly(true);
    }

    /** This exceeds the failure model. */
    @ParameterizedTest
    @EnumSource
    void threeDamagedCopiesAnswerNothing(Damage damage) {
        servers.forEach(server -> restartWithDamage(server, damage));
        scenario.commitFills(5);

        assertNoCurrentAnswer();
        assertThat(audit.readStatus(0).historyStart()).isEqualTo(historyStart);
    }

    private long closeDate() {
        scenario.commitFills(10);
        long position = scenario.runEndOfDay(scenario.workload.getGenerator().getTradeDate());
        scenario.workload.getGenerator().advanceTradeDate();
        audit.awaitDurableFiles();
        return position;
    }

    private static void restartWithDamage(SimulatedShardServer server, Damage damage) {
        server.kill();
        ShardDisk disk = server.getDisk();
        switch (damage) {
            case EMPTY_DISK -> server.eraseDisk();
            case OLD_DISK -> server.restoreOldDisk();
            case CORRUPT_FILES -> disk.listSliceFiles().forEach(disk::corruptPayload);
            case MISSING_FILES -> disk.listSliceFiles().forEach(name -> disk.damageFile(name, true));
        }
        server.start();
    }

    /** Returns whether a read, a new cut, a past cut and an end-of-day cut of the deleted history each arrived. */
    private List<Boolean> requestAnswers(String requestId, ClientSettings settings) {
        SimulatedClient client = cluster.startClient(settings);
        return Stream.of(
                        client.streamRows(new Query.Rows("", 0)),
                        client.createCut(requestId),
                        client.createCutAt("past", historyStart + 3, true),
                        client.fetchCut(firstDayPosition))
                .map(answer -> cluster.awaitResult(answer).isPresent())
                .toList();
    }

    /** An old disk may still deliver the first end of day. */
    private void assertNoCurrentAnswer() {
        assertThat(requestAnswers("unavailable", ClientSettings.DEFAULT.withTimeout(Duration.ofSeconds(5))))
                .startsWith(false, false, false);
    }
}
