package io.ruthven.client.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.CutSummary;
import io.ruthven.protocol.cut.CutSummary.Description;
import io.ruthven.protocol.cut.SnapshotReceipt;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks servers for the summary of a cut until two distinct voters agree on its description, and two copies of each slice
 * on a summary with the voters' digest. A cluster of one voter needs only that one. The confirmed root stands for the same
 * agreement, so it ends a poll that cannot reach enough servers. Thread-safe.
 */
final class SummaryPoll implements Download {
    private static final int QUORUM = 2;
    private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** After this time without a result, the poll asks every server that has not answered, also for a second time. */
    private static final long ROUND_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Request.GetCutSummary request;
    private final SliceMap map;
    private final List<Integer> voterIds;
    private final long timeoutNs;
    private final Runnable onOutdatedMap;
    private final CompletableFuture<AgreedSummary> result = new CompletableFuture<>();
    private final Map<Integer, CutSummary> answersByServer = new TreeMap<>();
    private final Map<Integer, String> failuresByServer = new TreeMap<>();
    private final List<CutDownload.Replica> failedServers = new ArrayList<>();
    private List<CutDownload.Replica> servers = List.of();
    private @Nullable CutRoot root;
    private long startNs;
    private long roundStartNs;
    private long lastRetryNs;

    /** {@code onOutdatedMap} runs if a shard server lacks a slice that {@code map} assigns to it. */
    SummaryPoll(
            Request.GetCutSummary request,
            SliceMap map,
            List<Integer> voterIds,
            long timeoutNs,
            Runnable onOutdatedMap) {
        this.request = request;
        this.map = map;
        this.voterIds = voterIds;
        this.timeoutNs = timeoutNs;
        this.onOutdatedMap = onOutdatedMap;
    }

    @Override
    public CompletableFuture<AgreedSummary> getResult() {
        return result;
    }

    @Override
    public void fail(ErrorCode code, String message) {
        result.completeExceptionally(new CutFailedException(request.position(), code, message));
    }

    /** {@code askedServers} has the replicas first, in order of preference. */
    synchronized void start(
            List<CutDownload.Replica> askedServers, CompletableFuture<CutRoot> confirmedRoot, long nowNs) {
        servers = askedServers;
        startNs = nowNs;
        roundStartNs = nowNs;
        lastRetryNs = nowNs;
        servers.subList(0, confirmedRoot.isDone() ? 1 : servers.size()).forEach(this::askServer);
        var unused = confirmedRoot.whenComplete(this::onRoot);
    }

    @Override
    public synchronized void onTick(long nowNs) {
        if (nowNs - startNs >= timeoutNs) {
            fail(
                    ErrorCode.UNAVAILABLE,
                    "no two voters and two copies agreed on cut " + request.position() + " within "
                            + TimeUnit.NANOSECONDS.toMillis(timeoutNs) + " ms; servers " + answersByServer.keySet()
                            + " answered, and these failed: " + failuresByServer.values());
        } else if (nowNs - roundStartNs >= Math.max(ROUND_TIMEOUT_NS, roundStartNs - startNs)) {
            roundStartNs = nowNs;
            retryServers(servers, nowNs);
        } else if (nowNs - lastRetryNs >= RETRY_DELAY_NS) {
            retryServers(List.copyOf(failedServers), nowNs);
        }
    }

    private void retryServers(List<CutDownload.Replica> candidates, long nowNs) {
        lastRetryNs = nowNs;
        failedServers.clear();
        candidates.stream()
                .filter(server -> !answersByServer.containsKey(server.id()))
                .forEach(this::askServer);
    }

    private void askServer(CutDownload.Replica server) {
        server.streams().get(0).sendRequest(request, response -> onResponse(server, response));
    }

    private synchronized void onRoot(@Nullable CutRoot confirmed, @Nullable Throwable failure) {
        if (confirmed == null) {
            result.completeExceptionally(failure);
        } else if (confirmed.slices().size() != request.sliceCount()) {
            result.completeExceptionally(new SliceCountException(confirmed, request.sliceCount()));
        } else {
            root = confirmed;
            checkAgreement();
        }
    }

    private synchronized void onResponse(CutDownload.Replica server, Response response) {
        try {
            if (!(response instanceof Response.Data data)) {
                throw new MalformedDataException("unexpected response " + response);
            }
            ByteReader reader = new ByteReader(data.array(), data.offset(), data.length());
            CutSummary answer = CutSummary.decode(reader);
            reader.requireEnd();
            answersByServer.put(server.id(), answer);
            if (streamSlices()
                    .anyMatch(slice -> map.getShardIds(slice).contains(server.id())
                            && !answer.slices().containsKey(slice))) {
                onOutdatedMap.run();
            }
            checkAgreement();
        } catch (MalformedDataException e) {
            failuresByServer.put(
                    server.id(),
                    response instanceof Response.Failure failure
                            ? failure.message()
                            : "server " + server.id() + ": " + e.getMessage());
            if (!failedServers.contains(server)) {
                failedServers.add(server);
            }
        }
    }

    private void checkAgreement() {
        for (CutSummary answer : answersByServer.values()) {
            Description description = answer.description();
            if (result.isDone()
                    || description == null
                    || description.header().position() != request.position()
                    || description.rowDigests().size() != request.slices().getCount()) {
                continue;
            }
            List<SliceSummary> summaries =
                    root == null ? findAgreedSlices(answer.term(), description) : findRootSlices(root, description);
            if (summaries.size() == request.slices().getCount()) {
                SnapshotReceipt receipt = new SnapshotReceipt(
                        description.header().clusterId(),
                        request.position(),
                        answer.term(),
                        description.referenceHash(),
                        request.sliceCount(),
                        request.slices(),
                        summaries);
                result.complete(new AgreedSummary(description.header(), receipt));
            }
        }
    }

    private List<SliceSummary> findRootSlices(CutRoot confirmed, Description description) {
        return confirmed.headerHash().equals(description.headerHash())
                        && confirmed.referenceHash().equals(description.referenceHash())
                ? streamSlices()
                        .map(slice -> confirmed.slices().get(slice).summary())
                        .toList()
                : List.of();
    }

    /** Omits each slice on which too few servers agree, and all if too few voters have sent {@code description}. */
    private List<SliceSummary> findAgreedSlices(long term, Description description) {
        int voterQuorum = Math.min(QUORUM, voterIds.size());
        long voterCount = streamAnswers(voterIds, term)
                .filter(answer -> description.equals(answer.description()))
                .count();
        if (voterCount < voterQuorum) {
            return List.of();
        }
        return streamSlices()
                .flatMap(slice -> {
                    long rowDigest = description
                            .rowDigests()
                            .get(slice - request.slices().first());
                    List<SliceSummary> candidates = streamAnswers(
                                    map.isSharded() ? map.getShardIds(slice) : voterIds, term)
                            .flatMap(answer -> Stream.ofNullable(answer.slices().get(slice)))
                            .filter(summary -> summary.rowDigest() == rowDigest)
                            .toList();
                    int copyQuorum = map.isSharded() ? QUORUM : voterQuorum;
                    return candidates.stream()
                            .filter(summary -> Collections.frequency(candidates, summary) >= copyQuorum)
                            .limit(1);
                })
                .toList();
    }

    private Stream<CutSummary> streamAnswers(List<Integer> serverIds, long term) {
        return serverIds.stream()
                .flatMap(serverId -> Stream.ofNullable(answersByServer.get(serverId)))
                .filter(answer -> answer.term() == term);
    }

    private Stream<Integer> streamSlices() {
        return IntStream.rangeClosed(request.slices().first(), request.slices().last())
                .boxed();
    }
}
