package io.ruthven.shard.read;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.client.read.ServerLinks;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Asks replicas for the digests at one position, until two agree. A cluster of one voter needs only one. */
final class DigestPoll {
    private static final int QUORUM = 2;

    /** After this silence the next replica is asked too. */
    private static final long HEDGE_DELAY_NS = 20_000_000;

    private static final long TIMEOUT_NS = 2_000_000_000;

    private final ServerLinks links;
    private final List<Integer> slices;
    private final Request.Read request;
    private final int quorum;
    private final Queue<Integer> unaskedIds;
    private final List<List<Long>> answers = new ArrayList<>();

    /** By replica, why it has not contributed to a quorum. */
    private final Map<Integer, String> outcomes = new TreeMap<>();

    private final CompletableFuture<Map<Integer, Long>> result = new CompletableFuture<>();
    private int pendingCount;
    private boolean isPositionUnknown;

    private DigestPoll(RuthvenClient client, ServerLinks links, Watermark watermark, List<Integer> slices) {
        this.links = links;
        this.slices = slices;
        request = new Request.Read(
                new ReadBarrier(watermark, false), new Query.SliceDigests(watermark.position(), slices));
        List<Integer> voterIds = client.getConfig().getReplicaIds();
        quorum = Math.min(QUORUM, voterIds.size());
        unaskedIds = new ArrayDeque<>(Stream.concat(
                        voterIds.stream(),
                        client.getConfig().getLearners().stream().map(LearnerAddress::getId))
                .distinct()
                .sorted(Comparator.comparing(links::isAvoided)
                        .thenComparing(client::isSlow)
                        .thenComparing(id -> !voterIds.contains(id))
                        .thenComparing(id -> id == client.getLeaderId()))
                .toList());
    }

    /**
     * Yields the digests by slice, on the client's loop. Fails with {@link ErrorCode#NOT_FOUND} if a replica has passed
     * {@code watermark} without keeping its digests, and otherwise with {@link ErrorCode#UNAVAILABLE}.
     */
    static CompletableFuture<Map<Integer, Long>> startPoll(
            RuthvenClient client, ServerLinks links, Watermark watermark, List<Integer> slices) {
        DigestPoll poll = new DigestPoll(client, links, watermark, slices);
        for (int count = 0; count < poll.quorum; count++) {
            poll.askNextReplica();
        }
        if (!poll.result.isDone()) {
            client.getLoop().schedule(TIMEOUT_NS, poll::fail);
        }
        return poll.result;
    }

    private void askNextReplica() {
        Integer replicaId = result.isDone() ? null : unaskedIds.poll();
        if (replicaId != null) {
            pendingCount++;
            outcomes.put(replicaId, "no answer");
            links.sendRead(
                    replicaId,
                    request,
                    HEDGE_DELAY_NS,
                    this::askNextReplica,
                    response -> acceptResponse(replicaId, response));
        }
    }

    private void acceptResponse(int replicaId, Response response) {
        pendingCount--;
        if (response instanceof Response.Answer answer) {
            List<Long> digests = new ByteReader(answer.fragment()).readList(ByteReader::readLong);
            if (digests.size() != slices.size()) {
                isPositionUnknown = true;
                outcomes.put(replicaId, "no digests");
            } else if (addAnswer(digests)) {
                return;
            } else {
                outcomes.put(replicaId, "unconfirmed digests");
            }
        } else if (response instanceof Response.Failure failure) {
            outcomes.put(replicaId, failure.message());
        }
        if (pendingCount + Math.min(1, answers.size()) < quorum) {
            askNextReplica();
        }
        if (pendingCount == 0) {
            fail();
        }
    }

    /** Returns whether {@code digests} completes a quorum. */
    private boolean addAnswer(List<Long> digests) {
        answers.add(digests);
        if (Collections.frequency(answers, digests) < quorum) {
            return false;
        }
        Map<Integer, Long> digestsBySlice = new TreeMap<>();
        for (int index = 0; index < slices.size(); index++) {
            digestsBySlice.put(slices.get(index), digests.get(index));
        }
        result.complete(digestsBySlice);
        return true;
    }

    private void fail() {
        if (!result.isDone()) {
            result.completeExceptionally(new RequestFailedException(
                    isPositionUnknown ? ErrorCode.NOT_FOUND : ErrorCode.UNAVAILABLE,
                    "no " + quorum + " replicas confirm position "
                            + request.barrier().minimum().position() + "; by replica: " + outcomes));
        }
    }
}
