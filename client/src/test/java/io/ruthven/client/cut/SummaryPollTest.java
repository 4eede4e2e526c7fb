package io.ruthven.client.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.CutSummary;
import io.ruthven.protocol.cut.SnapshotReceipt;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Voters 1 to 3, learner 4, and shard servers 5 to 8, of which 8 has no copy of the slice. */
class SummaryPollTest {
    private static final long POSITION = 99;
    private static final long TERM = 7;
    private static final long SECOND_NS = 1_000_000_000;
    private static final PieceHash HASH = new PieceHash(1, 2, 3, 4);
    private static final PieceHash OTHER_HASH = new PieceHash(1, 2, 3, 5);
    private static final SliceSummary SUMMARY = new SliceSummary(10, 20, 30);
    private static final CutHeader HEADER = new CutHeader(new UUID(1, 2), POSITION, 0, 0, "");
    private static final CutSummary VOTER_ANSWER = describeCut(TERM, HASH, 20);

    private final Map<Integer, Consumer<Response>> callbacks = new HashMap<>();
    private final CompletableFuture<CutRoot> root = new CompletableFuture<>();
    private SummaryPoll poll = startPoll(new SliceMap(List.of(List.of(5, 6, 7))), List.of(1, 2, 3));

    @Test
    void needsTwoDistinctVotersThatAgreeInEveryField() {
        answerForCopies(SUMMARY, 5, 6);
        sendAnswer(1, VOTER_ANSWER);
        sendAnswer(1, VOTER_ANSWER);
        sendAnswer(4, VOTER_ANSWER);
        sendAnswer(2, describeCut(TERM, OTHER_HASH, 20));
        sendAnswer(2, describeCut(TERM, HASH, 21));
        sendAnswer(2, describeCut(TERM + 1, HASH, 20));
        assertThat(poll.getResult()).isNotDone();

        sendAnswer(3, VOTER_ANSWER);

        assertAgrees();
    }

    @Test
    void needsTwoDistinctAssignedCopiesThatAgree() {
        sendAnswer(1, VOTER_ANSWER);
        sendAnswer(2, VOTER_ANSWER);
        answerForCopies(SUMMARY, 5, 5, 8);
        answerForCopies(new SliceSummary(11, 20, 30), 6);
        answerForCopies(new SliceSummary(10, 20, 31), 6);
        sendAnswer(6, new CutSummary(TERM + 1, null, new TreeMap<>(Map.of(0, SUMMARY))));
        assertThat(poll.getResult()).isNotDone();

        answerForCopies(SUMMARY, 7);

        assertAgrees();
    }

    @Test
    void copiesThatAgreeAgainstTheVotersDigestCauseATimeout() {
        sendAnswer(1, VOTER_ANSWER);
        sendAnswer(2, VOTER_ANSWER);
        answerForCopies(new SliceSummary(10, 21, 30), 5, 6, 7);

        poll.onTick(10 * SECOND_NS);

        assertThatThrownBy(poll.getResult()::join)
                .hasMessageContaining("no two voters and two copies agreed on cut 99");
    }

    @Test
    void confirmedRootNeedsOneReplicaThatMatchesIt() {
        root.complete(new CutRoot(POSITION, HASH, HASH, List.of(new SlicePiece(0, HASH, SUMMARY))));
        sendAnswer(1, describeCut(TERM, OTHER_HASH, 20));
        assertThat(poll.getResult()).isNotDone();

        sendAnswer(4, VOTER_ANSWER);

        assertAgrees();
    }

    @Test
    void onlyVoterOfAnUnshardedClusterSuffices() {
        poll = startPoll(SliceMap.UNSHARDED, List.of(1));

        sendAnswer(1, new CutSummary(TERM, VOTER_ANSWER.description(), new TreeMap<>(Map.of(0, SUMMARY))));

        assertAgrees();
    }

    @Test
    void repeatsFailedRequestsSoonAndLostOnesLater() {
        callbacks.remove(1).accept(new Response.Failure(ErrorCode.UNAVAILABLE, "starting"));
        callbacks.remove(2).accept(new Response.Data(new byte[1]));
        sendAnswer(3, VOTER_ANSWER);
        callbacks.clear();

        poll.onTick(SECOND_NS / 10);
        assertThat(callbacks).containsOnlyKeys(1, 2);
        poll.onTick(SECOND_NS);
        assertThat(callbacks).containsOnlyKeys(1, 2, 4, 5, 6, 7, 8);
    }

    private SummaryPoll startPoll(SliceMap map, List<Integer> voterIds) {
        SummaryPoll started = new SummaryPoll(
                new Request.GetCutSummary(POSITION, 1, SliceRange.ofAll(1)), map, voterIds, 10 * SECOND_NS, () -> {});
        started.start(
                IntStream.rangeClosed(1, 8)
                        .mapToObj(id -> new CutDownload.Replica(
                                id, List.<CutStream>of((request, callback) -> callbacks.put(id, callback))))
                        .toList(),
                root,
                0);
        return started;
    }

    private static CutSummary describeCut(long term, PieceHash referenceHash, long rowDigest) {
        return new CutSummary(
                term, new CutSummary.Description(HEADER, HASH, referenceHash, List.of(rowDigest)), new TreeMap<>());
    }

    private void answerForCopies(SliceSummary summary, int... shardIds) {
        for (int shardId : shardIds) {
            sendAnswer(shardId, new CutSummary(TERM, null, new TreeMap<>(Map.of(0, summary))));
        }
    }

    private void sendAnswer(int serverId, CutSummary answer) {
        ByteWriter writer = new ByteWriter();
        answer.encode(writer);
        callbacks.get(serverId).accept(new Response.Data(writer.toByteArray()));
    }

    private void assertAgrees() {
        assertThat(poll.getResult())
                .isCompletedWithValue(new AgreedSummary(
                        HEADER,
                        new SnapshotReceipt(
                                HEADER.clusterId(), POSITION, TERM, HASH, 1, SliceRange.ofAll(1), List.of(SUMMARY))));
    }
}
