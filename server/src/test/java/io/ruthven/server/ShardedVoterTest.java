package io.ruthven.server;

import static io.ruthven.server.InProcessCluster.GATEWAY;
import static io.ruthven.server.InProcessCluster.GATEWAY_SOURCE;
import static io.ruthven.server.InProcessCluster.READER;
import static io.ruthven.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.ShardAddress;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.SliceReport;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.runtime.nio.PortReservation;
import io.ruthven.server.security.Principal;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.settings.ReplicaSettings;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The voters of a cluster with one slice, whose shard servers 11 to 13 do not run. */
class ShardedVoterTest {
    private static final List<Integer> SHARD_IDS = List.of(11, 12, 13);
    private static final UUID INCARNATION = new UUID(1, 1);
    private static final SlicePiece EMPTY_PIECE =
            new SlicePiece(0, new PieceHash(1, 2, 3, 4), new SliceSummary(0, 0, 0));

    @AutoClose
    private final InProcessCluster cluster = new InProcessCluster(
            ReplicaListener.NONE,
            new ShardTopology(
                    SHARD_IDS.stream()
                            .map(id -> new ShardAddress(
                                    new ReplicaAddress(
                                            id, PortReservation.getProcessWide().reserveAddress(), null),
                                    "rack-" + id))
                            .toList(),
                    1));

    private final RuthvenClient client = cluster.getClient();

    @Test
    void newClusterHasItsSliceMapAndRefusesPositionReads() {
        cluster.applyCommand(cluster.createFill(GATEWAY_SOURCE));

        assertThat(client.getSliceMap().join().value()).isEqualTo(new SliceMap(List.of(SHARD_IDS)));
        for (var read : List.of(client.readPositions(1), client.readPositions(new Query.Rows("", 1), 0))) {
            assertThatThrownBy(read::join).hasMessageContaining("a sharded cluster does not support position reads");
        }
    }

    @Test
    void cutsThatAwaitShardServersAreLimitedUntilOneIsReleased() {
        RawSession reader = cluster.openLeaderSession(READER);
        int maxCutCount = ReplicaSettings.createSmall(InProcessCluster.RAFT_SETTINGS, 1, 1)
                .cuts()
                .maxCutsInProgress();
        long position = 0;
        for (int index = 0; index < maxCutCount; index++) {
            position = cluster.applyCommand(createCut("cut-" + index));
        }

        assertThat(reader.findError(reader.createSubmit(createCut("refused").toBytes())))
                .isEqualTo(ErrorCode.OVERLOADED);

        cluster.applyCommand(new ReleaseCut(position));
        cluster.applyCommand(createCut("admitted"));
    }

    @Test
    void shardServersRegisterAndReportWhileFillsAreRefused() {
        long position = cluster.applyCommand(createCut("cut"));
        RawSession gateway = cluster.openLeaderSession(GATEWAY);
        Fill fill = cluster.createFill(GATEWAY_SOURCE);
        cluster.getFollowerIds().forEach(id -> cluster.getReplica(id).setMemoryLow(true));
        waitUntil(
                "fills are refused",
                () -> gateway.findError(gateway.createSubmit(fill.toBytes())) == ErrorCode.MEMORY_FULL);

        reportSlice(11, position);
    }

    private void reportSlice(int shardId, long position) {
        RuthvenClient shard = cluster.openClient(Principal.ofShard(shardId));
        for (Command command : List.of(
                new RegisterShard(shardId, "rack", INCARNATION),
                new SliceReport(position, shardId, INCARNATION, List.of(EMPTY_PIECE)))) {
            assertThat(shard.submit(command).join().status()).isEqualTo(Status.APPLIED);
        }
    }

    private static CreateCut createCut(String requestId) {
        return new CreateCut(requestId, "", CutRoot.FORMAT_VERSION);
    }
}
