package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.protocol.command.CheckpointSlices;
import io.ruthven.protocol.command.DrainShard;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.protocol.wire.Request;
import io.ruthven.shard.file.SliceFileName;
import io.ruthven.simulator.cluster.ShardDisk;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.workload.ShardOperator;
import io.ruthven.simulator.workload.SliceFileAudit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Six shard servers in three domains. The audit compares every held and stable position with the disks. */
class SliceDurabilityScenarioTest {
    private static final int SLICE_COUNT = 4;
    private static final int SUBSCRIBE_TO_FEED_TYPE = 26;

    private final Scenario scenario = new Scenario(3, SimulatedShardServer.createTopology(6, 3, SLICE_COUNT));
    private final SimulatedCluster cluster = scenario.cluster;
    private final ShardOperator operator = new ShardOperator(cluster);
    private final SliceFileAudit audit = new SliceFileAudit(cluster);
    private final SimulatedShardServer server = cluster.getShards().get(0);
    private long retainedPosition;

    @BeforeEach
    void writeFiles() {
        operator.start();
        audit.start();
        scenario.commitFills(10);
        retainedPosition = scenario.submitCommand(new CheckpointSlices(true)).position();
        scenario.commitFills(10);
        audit.awaitDurableFiles();
    }

    @Test
    void restartOfAllServersReplaysOnlyFromTheirOwnFiles() {
        List<Long> startPositions = recordFeedStarts();
        long stablePosition = audit.readStatus(0).stablePosition();
        scenario.commitFills(10);

        cluster.getShards().forEach(SimulatedShardServer::losePower);
        cluster.getShards().forEach(SimulatedShardServer::start);

        assertNewCutIsCorrect();
        assertThat(startPositions).isNotEmpty().allMatch(position -> position >= stablePosition);
    }

    @Test
    void emptyDiskGetsItsFilesFromPeers() {
        List<Long> startPositions = recordFeedStarts();
        List<SliceFileName> names = server.getDisk().listSliceFiles();

        server.eraseDisk();
        server.start();

        cluster.runUntil(
                "the downloads", () -> server.getDisk().listSliceFiles().equals(names));
        assertNewCutIsCorrect();
        assertThat(startPositions).isNotEmpty().allMatch(position -> position > retainedPosition);
    }

    @Test
    void retainedFileThatEveryCopyHasLostIsComputedAgain() {
        SliceFileName name = server.getDisk().listSliceFiles().get(0);
        List<ShardDisk> disks = cluster.getShards().stream()
                .map(SimulatedShardServer::getDisk)
                .filter(disk -> disk.hasFile(name.toString()))
                .toList();

        disks.forEach(disk -> disk.damageFile(name, false));

        assertThat(name.position()).isEqualTo(retainedPosition);
        cluster.runUntil("the repair", () -> disks.stream().noneMatch(disk -> disk.isDamaged(name)));
        audit.awaitDurableFiles();
    }

    @Test
    void serverKeepsOnlyItsRetainedAndTwoNewestFiles() {
        for (int count = 0; count < 3; count++) {
            audit.awaitDurableFiles();
        }
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(server.getDisk().listSliceFiles().stream()
                        .map(SliceFileName::position)
                        .distinct())
                .hasSize(3)
                .startsWith(retainedPosition)
                .endsWith(audit.readStatus(0).stablePosition());
    }

    @Test
    void cutBeforeTheNewestFilesIsRebuiltAfterARestart() {
        long position = scenario.submitCommand(cluster.createCutCommand("old")).position();
        assertThat(cluster.awaitResult(scenario.client.fetchCut(position))).isPresent();
        for (int count = 0; count < 3; count++) {
            scenario.commitFills(3);
            audit.awaitDurableFiles();
        }

        cluster.getShards().forEach(SimulatedShardServer::restart);
        operator.awaitServingShards();

        assertThat(cluster.awaitResult(
                        cluster.startClient(ClientSettings.DEFAULT).fetchCut(position)))
                .isPresent();
    }

    @Test
    void twoFullDisksOfASliceStopFillsUntilTheyHaveSpace() {
        List<Integer> shardIds = audit.readStatus(0).map().getShardIds(0).subList(0, 2);
        List<ShardDisk> disks = cluster.getShards().stream()
                .filter(shard -> shardIds.contains(shard.getId()))
                .map(SimulatedShardServer::getDisk)
                .toList();
        SimulatedClient probe = cluster.startClient(ClientSettings.DEFAULT.withTimeout(Duration.ofSeconds(1)));
        disks.get(0).setCapacityBytes(0);
        cluster.runFor(Duration.ofSeconds(1));
        scenario.commitFills(1);

        disks.get(1).setCapacityBytes(0);
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(cluster.awaitResult(probe.submitCommand(scenario.createFill()))
                        .reason())
                .isEqualTo(Reason.DISK_FULL);
        scenario.submitCommand(new CheckpointSlices(true));
        assertNewCutIsCorrect();

        disks.forEach(disk -> disk.setCapacityBytes(Long.MAX_VALUE));
        scenario.commitFills(1);
        audit.awaitDurableFiles();
    }

    @Test
    void lostDomainIsReplacedUnderLoadAndUsedAgainWhenItReturns() {
        List<SimulatedShardServer> lost = cluster.listShards(server.getFailureDomain());
        scenario.workload.start(Duration.ofMillis(20));

        lost.forEach(SimulatedShardServer::eraseDisk);
        lost.forEach(shard -> awaitCopyCount(shard, 0));
        assertNewCutIsCorrect();
        audit.awaitDurableFiles();

        lost.forEach(SimulatedShardServer::start);
        operator.awaitSettledPlacement();
        assertThat(lost)
                .allMatch(shard -> audit.readStatus(shard.getId()).copies().size() == SLICE_COUNT / 2);
        scenario.auditCluster();
    }

    /** F55: the source or the target restarts at each step of a move. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void drainSurvivesARestartAtEachStep(int serverIndex) {
        for (int delayMs = 0; delayMs < 400; delayMs += 50) {
            scenario.submitCommand(new DrainShard(server.getId(), true));
            scenario.commitFills(2);
            cluster.runFor(Duration.ofMillis(delayMs));
            cluster.getShards().get(serverIndex).losePower();
            cluster.getShards().get(serverIndex).start();

            awaitCopyCount(server, 0);
            cluster.runUntil(
                    "the deletion of the files",
                    () -> server.getDisk().listSliceFiles().isEmpty());
            assertNewCutIsCorrect();
            operator.awaitSettledPlacement();
        }
        audit.awaitDurableFiles();
    }

    private void awaitCopyCount(SimulatedShardServer shard, int copyCount) {
        for (int pollCount = 0; audit.readStatus(shard.getId()).copies().size() != copyCount; pollCount++) {
            assertThat(pollCount)
                    .as("polls until %s has %d copies", shard.getHost(), copyCount)
                    .isLessThan(200);
            cluster.runFor(Duration.ofMillis(50));
        }
    }

    /** The client compares the cut with the model. */
    private void assertNewCutIsCorrect() {
        assertThat(cluster.awaitResult(
                        scenario.client.createCut("cut-" + cluster.getModel().getPosition())))
                .isPresent();
    }

    /** Collects the position after which each later subscription starts. */
    private List<Long> recordFeedStarts() {
        List<Long> positions = new ArrayList<>();
        cluster.getNetwork().setInterceptor((frame, socket) -> {
            byte[] bytes = frame.bytes();
            if (frame.index() > 0
                    && bytes[0] == SUBSCRIBE_TO_FEED_TYPE
                    && Frame.decode(bytes, 0, bytes.length).message() instanceof Request.SubscribeToFeed request) {
                positions.add(request.after().position());
            }
            socket.accept(bytes);
        });
        return positions;
    }
}
