package io.ruthven.client.read;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.ReadKey;
import io.ruthven.protocol.wire.ReadPage;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response.Answer;
import io.ruthven.protocol.wire.Watermark;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Fetches the pages of one read from any copy of each slice, and keeps the read alive on all copies. */
final class CopyPages implements PageSource {
    private static final long KEEP_ALIVE_INTERVAL_NS = 2_000_000_000;

    /** A stream that its consumer has dropped without closing it must not hold the servers' memory for ever. */
    private static final long MAX_IDLE_NS = 60_000_000_000L;

    private final ReadContext context;
    private final ServerLinks links;
    private final ReadKey key;
    private final List<List<Integer>> copiesBySlice;
    private long lastFetchNs;
    private boolean isClosed;

    CopyPages(ReadContext context, ServerLinks links, ReadKey key, List<List<Integer>> copiesBySlice) {
        this.context = context;
        this.links = links;
        this.key = key;
        this.copiesBySlice = copiesBySlice;
        lastFetchNs = context.getNowNs();
        context.loop().schedule(KEEP_ALIVE_INTERVAL_NS, this::keepAlive);
    }

    /** Fetches the first page of every slice, in one round. A failure is retryable if a new read may succeed. */
    CompletableFuture<PagedRead> openRead(Retries.Attempt attempt) {
        List<Integer> slices = IntStream.range(0, copiesBySlice.size()).boxed().toList();
        return startRound(slices, 0, attempt)
                .thenApply(answers ->
                        new PagedRead(answers.get(0).watermark(), decodePages(answers), this, context.loop()))
                .exceptionally(error -> {
                    close();
                    throw convertFailure(error);
                });
    }

    @Override
    public CompletableFuture<ReadPage> fetchPage(int slice, int pageIndex) {
        lastFetchNs = context.getNowNs();
        return Retries.runWithRetries(
                        context,
                        attempt -> isClosed
                                ? CompletableFuture.<List<Answer>>failedFuture(
                                        new RequestFailedException(ErrorCode.NOT_FOUND, "the read is closed"))
                                : startRound(List.of(slice), pageIndex, attempt))
                .thenApply(answers -> decodePages(answers).get(0))
                .exceptionally(error -> {
                    throw convertFailure(error);
                });
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            notifyServers(Query.ReadPages.createRelease(key));
        }
    }

    private CompletableFuture<List<Answer>> startRound(List<Integer> slices, int pageIndex, Retries.Attempt attempt) {
        return CopyRound.startRound(
                links,
                new CopyRound.Target(
                        slices,
                        copiesBySlice::get,
                        ownSlices -> createRequest(new Query.ReadPages(key, ownSlices, pageIndex, false)),
                        false),
                attempt);
    }

    /** Returns one page of each slice, in ascending order. */
    private static List<ReadPage> decodePages(List<Answer> answers) {
        Map<Integer, ReadPage> pages = new TreeMap<>();
        answers.forEach(answer -> ReadPage.decodeAll(answer.fragment()).forEach(page -> pages.put(page.slice(), page)));
        return List.copyOf(pages.values());
    }

    /** To the caller, {@link ErrorCode#NOT_FOUND} means that a desk or an instrument is not defined. */
    private static RequestFailedException convertFailure(Throwable error) {
        RequestFailedException failure = RequestFailedException.fromCause(error);
        return failure.getCode() == ErrorCode.NOT_FOUND
                ? new RequestFailedException(ErrorCode.UNAVAILABLE, String.valueOf(failure.getMessage()))
                : failure;
    }

    private void keepAlive() {
        if (!isClosed && context.getNowNs() - lastFetchNs < MAX_IDLE_NS) {
            notifyServers(new Query.ReadPages(key, List.of(), 0, false));
            context.loop().schedule(KEEP_ALIVE_INTERVAL_NS, this::keepAlive);
        }
    }

    private void notifyServers(Query.ReadPages query) {
        copiesBySlice.stream()
                .flatMap(List::stream)
                .distinct()
                .forEach(serverId -> links.sendRead(
                        serverId, createRequest(query), KEEP_ALIVE_INTERVAL_NS, () -> {}, response -> {}));
    }

    private static Request.Read createRequest(Query.ReadPages query) {
        return new Request.Read(new ReadBarrier(Watermark.NONE, false), query);
    }
}
