package io.ruthven.server;

import static io.ruthven.server.InProcessCluster.GATEWAY;
import static io.ruthven.server.InProcessCluster.GATEWAY_SOURCE;
import static io.ruthven.server.InProcessCluster.READER;
import static io.ruthven.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.ShardAddress;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SliceReport;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.feed.ChangeDigests;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.nio.PortReservation;
import io.ruthven.server.security.Principal;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.storage.sealed.SealedFileNames;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The voters of a cluster with one slice, whose shard servers 11 to 13 do not run. */
@Tag("slow")
class ShardedVoterTest {
    private static final List<Integer> SHARD_IDS = List.of(11, 12, 13);
    private static final List<Integer> VOTER_IDS = List.of(1, 2, 3);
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
        RawSession reader = cluster.openLeaderSession(READER);
        for (Query query : List.of(new Query.Positions(1, 0), new Query.Rows("", 1))) {
            assertThat(reader.sendRequest(new Request.Read(new ReadBarrier(Watermark.NONE, false), query)))
                    .asString()
                    .contains("FAILED_PRECONDITION", "the rows are on shard servers");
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

    @Test
    void rootsAndReportsSurviveARestartOfAllVotersAndAnEmptyDisk() {
        long confirmedPosition = cluster.applyCommand(createCut("confirmed"));
        reportSlice(11, confirmedPosition);
        reportSlice(12, confirmedPosition);
        CutRoot root = requestRoot(1, confirmedPosition);
        long unconfirmedPosition = cluster.applyCommand(createCut("unconfirmed"));
        reportSlice(11, unconfirmedPosition);
        long checkpointPosition = cluster.applyCommand(new Checkpoint());
        waitUntil(
                "the checkpoint is written",
                () -> VOTER_IDS.stream()
                        .allMatch(id -> cluster.getDisk(id).listFiles(SealedFileNames.CHECKPOINTS).stream()
                                .anyMatch(name -> SealedFileNames.parseNumber(name) == checkpointPosition)));

        VOTER_IDS.forEach(cluster::stopReplica);
        VOTER_IDS.forEach(cluster::startReplica);
        VOTER_IDS.forEach(cluster::waitUntilActive);
        cluster.stopReplica(3);
        cluster.eraseDisk(3);
        cluster.startReplica(3);
        cluster.waitUntilActive(3);
        reportSlice(13, unconfirmedPosition);

        assertThat(root.slices()).containsExactly(EMPTY_PIECE);
        for (int voterId : VOTER_IDS) {
            assertThat(requestRoot(voterId, confirmedPosition)).isEqualTo(root);
            assertThat(requestRoot(voterId, unconfirmedPosition).position()).isEqualTo(unconfirmedPosition);
        }
    }

    private void reportSlice(int shardId, long position) {
        ChangeDigests changes = new ChangeDigests();
        changes.putAccount(new Account(1, "account", ""));
        RuthvenClient shard = cluster.openClient(Principal.ofShard(shardId));
        assertThat(shard.submit(new RegisterShard(shardId, "rack", INCARNATION, 1))
                        .join())
                .matches(Result::isSuccess);
        assertThat(shard.submit(new SliceReport(
                                position, shardId, INCARNATION, List.of(EMPTY_PIECE), changes.getSliceDigest(0, 1)))
                        .join()
                        .status())
                .isEqualTo(Status.APPLIED);
    }

    /** Repeats the request after a retryable failure, as a download does. */
    private CutRoot requestRoot(int voterId, long position) {
        AtomicReference<Response> answer = new AtomicReference<>();
        waitUntil("voter " + voterId + " answers for the root of cut " + position, () -> {
            CompletableFuture<Response> response = new CompletableFuture<>();
            client.getLoop()
                    .execute(() -> client.getBulkConnector()
                            .connect(client.getLoop(), voterId)
                            .send(
                                    new Request.GetCutRoot(position),
                                    reply -> response.complete(RequestConnection.detachResponse(reply))));
            answer.set(response.orTimeout(30, TimeUnit.SECONDS).join());
            return !(answer.get() instanceof Response.Failure failure
                    && failure.code().isRetryable());
        });
        assertThat(answer.get()).isInstanceOf(Response.Data.class);
        Response.Data data = (Response.Data) answer.get();
        return CutRoot.fromChecksummedBytes(data.array(), data.offset(), data.length());
    }

    private static CreateCut createCut(String requestId) {
        return new CreateCut(requestId, "", CutRoot.FORMAT_VERSION);
    }
}
