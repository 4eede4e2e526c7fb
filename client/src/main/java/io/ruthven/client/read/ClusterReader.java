package io.ruthven.client.read;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.MarkRead;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.command.Selection.Accounts.Scope;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.ReadKey;
import io.ruthven.protocol.wire.ReferenceFilter;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response.Answer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Internal: sends each read to the servers that hold its rows or accounts. Only the client's loop may call it. */
public final class ClusterReader {
    private final ReadContext context;
    private final ServerLinks links;
    private final CopyMap copyMap;
    private final CompletionOrder order = new CompletionOrder();

    /** Whether the watermark covers everything that was acknowledged before the first account read. */
    private boolean hasReadIndex;

    public ClusterReader(ReadContext context) {
        this.context = context;
        links = new ServerLinks(context.platform().getClock(), context.loop(), context.connector());
        copyMap = new CopyMap(context);
    }

    /** Returns whether shard servers, and not the replicas, answer {@code query} in a sharded cluster. */
    public static boolean isShardQuery(Query query) {
        return query instanceof Query.Positions
                || query instanceof Query.Rows
                || query == Query.Table.ACCOUNTS
                || (query instanceof Query.Lookup lookup && lookup.filter().table() == Query.Table.ACCOUNTS);
    }

    /** Answers {@code query} with the bytes of an unsharded replica, whatever the topology. */
    public CompletableFuture<ReadAnswer> startQuery(Query query, long minPosition) {
        if (!isShardQuery(query)) {
            return context.replicas().startQuery(query, minPosition);
        }
        return routeRead(
                query instanceof Query.Positions && !hasReadIndex,
                () -> context.replicas().startQuery(query, minPosition),
                () -> runAtPosition(minPosition, () -> startShardQuery(query)));
    }

    /** Opens a read that includes every command that was acknowledged before this call. */
    public CompletableFuture<PagedRead> openRead(Selection selection, long minPosition) {
        return routeRead(
                false,
                () -> openOnReplica(selection, minPosition),
                () -> runAtPosition(minPosition, () -> openOnShards(selection)));
    }

    public void close() {
        links.close();
    }

    private CompletableFuture<ReadAnswer> startShardQuery(Query query) {
        if (query == Query.Table.ACCOUNTS) {
            return openOnShards(new Selection.Accounts(List.of(), Scope.ALL)).thenCompose(AnswerCollector::collectList);
        }
        if (query instanceof Query.Lookup lookup) {
            Supplier<CompletableFuture<ReadAnswer>> shardLookup = () -> DividedLookup.lookUpAccounts(
                    lookup.filter(), selection -> openOnShards(selection).thenCompose(AnswerCollector::collectList));
            // A load of fills by ID then needs no shard server.
            return lookup.filter().equals(ReferenceFilter.NUMERIC_ACCOUNTS)
                    ? retryIfSharded(context.replicas().startQuery(query, 0), shardLookup)
                    : shardLookup.get();
        }
        return order.addRead(
                context.getSeenPosition(),
                query instanceof Query.Rows rows
                        ? openOnShards(new Selection.Rows(rows.desk(), rows.instrumentId(), false))
                                .thenCompose(AnswerCollector::collectRows)
                        : readAccount((Query.Positions) query));
    }

    /** A replica's refusal tells of a migration, or of shard servers that the configuration lacks. */
    private <T> CompletableFuture<T> routeRead(
            boolean needsReadIndex, Supplier<CompletableFuture<T>> onReplica, Supplier<CompletableFuture<T>> onShards) {
        Supplier<CompletableFuture<T>> tryReplica = () -> retryIfSharded(
                onReplica.get(),
                () -> loadMap(true).thenCompose(isSharded -> (isSharded ? onShards : onReplica).get()));
        return context.hasShards()
                ? loadMap(needsReadIndex).thenCompose(isSharded -> (isSharded ? onShards : tryReplica).get())
                : tryReplica.get();
    }

    /** Completes with whether the cluster is sharded. */
    private CompletableFuture<Boolean> loadMap(boolean needsReadIndex) {
        return copyMap.loadMap(needsReadIndex).thenApply(isSharded -> {
            hasReadIndex |= needsReadIndex;
            return isSharded;
        });
    }

    private <T> CompletableFuture<T> retryIfSharded(CompletableFuture<T> read, Supplier<CompletableFuture<T>> retry) {
        return read.exceptionallyCompose(
                error -> RequestFailedException.fromCause(error).getCode() == ErrorCode.FAILED_PRECONDITION
                                && context.hasShards()
                        ? retry.get()
                        : CompletableFuture.failedFuture(error));
    }

    private <T> CompletableFuture<T> runAtPosition(long minPosition, Supplier<CompletableFuture<T>> read) {
        return minPosition <= context.getSeenPosition()
                ? read.get()
                : context.replicas().startQuery(new Query.Empty(), minPosition).thenCompose(answer -> read.get());
    }

    private CompletableFuture<ReadAnswer> readAccount(Query.Positions query) {
        return retryOnShards(attempt -> {
                    List<List<Integer>> copies = copyMap.getCopiesBySlice();
                    Request.Read read = new Request.Read(
                            new ReadBarrier(context.connector().getHistory().getWatermark(), false), query);
                    List<Integer> slices = List.of(Slices.getSlice(query.accountId(), copies.size()));
                    return CopyRound.startRound(
                            links, new CopyRound.Target(slices, copies::get, unused -> read, true), attempt);
                })
                .thenCompose(answers -> finishAccountRead(query, answers.get(0)));
    }

    /** Only the replicas know whether the instrument of a missing row is defined. */
    private CompletableFuture<ReadAnswer> finishAccountRead(Query.Positions query, Answer answer) {
        context.connector().getHistory().advanceWatermark(answer.watermark());
        ReadAnswer result = new ReadAnswer(answer.watermark(), answer.fragment());
        return query.instrumentId() == 0 || answer.fragment().length > 0
                ? CompletableFuture.completedFuture(result)
                : context.replicas()
                        .startQuery(new Query.Positions(0, query.instrumentId()), 0)
                        .thenApply(unused -> result);
    }

    private CompletableFuture<PagedRead> openOnShards(Selection selection) {
        return retryOnShards(attempt -> {
                    if (selection instanceof Selection.Rows rows
                            && rows.desk().getBytes(StandardCharsets.UTF_8).length > MarkRead.MAX_DESK_BYTES) {
                        Query.Rows.checkDesk(rows.desk(), false);
                    }
                    MarkRead marker =
                            new MarkRead(context.platform().getRandom().nextLong(), selection);
                    return context.submitter().apply(marker).thenCompose(result -> {
                        checkResult(result, selection);
                        ReadKey key = new ReadKey(marker.readId(), result.position(), selection);
                        return new CopyPages(context, links, key, copyMap.getCopiesBySlice()).openRead(attempt);
                    });
                })
                .thenApply(read -> checkDesk(read, selection));
    }

    private CompletableFuture<PagedRead> openOnReplica(Selection selection, long minPosition) {
        return Retries.runWithRetries(context, attempt -> {
                    long readId = context.platform().getRandom().nextLong();
                    return context.replicas()
                            .startQuery(new Query.OpenRead(readId, selection), minPosition)
                            .thenCompose(answer -> {
                                ReadKey key = new ReadKey(readId, answer.position(), selection);
                                int replicaId = new ByteReader(answer.bytes()).readUnsignedByte();
                                return new CopyPages(context, links, key, List.of(List.of(replicaId)))
                                        .openRead(attempt);
                            });
                })
                .thenApply(read -> checkDesk(read, selection))
                .exceptionallyCompose(
                        error -> RequestFailedException.fromCause(error).getCode() == ErrorCode.MALFORMED_REQUEST
                                ? UnpagedReads.openRead(context, selection, minPosition)
                                : CompletableFuture.failedFuture(error));
    }

    /** A retry needs the current map, and a watermark of the current term. */
    private <T> CompletableFuture<T> retryOnShards(Function<Retries.Attempt, CompletableFuture<T>> operation) {
        return Retries.runWithRetries(
                context,
                attempt -> attempt.isRetry()
                        ? copyMap.refreshBriefly().thenCompose(unused -> operation.apply(attempt))
                        : operation.apply(attempt));
    }

    private static PagedRead checkDesk(PagedRead read, Selection selection) {
        return selection instanceof Selection.Rows rows ? read.checkDesk(rows.desk()) : read;
    }

    private static void checkResult(Result result, Selection selection) {
        if (result.isSuccess()) {
            return;
        }
        ErrorCode code = switch (result.reason()) {
            case UNKNOWN_INSTRUMENT -> ErrorCode.NOT_FOUND;
            case FORBIDDEN -> ErrorCode.FORBIDDEN;
            case HISTORY_CONFLICT -> ErrorCode.HISTORY_CONFLICT;
            default -> result.status() == Status.UNKNOWN ? ErrorCode.UNAVAILABLE : ErrorCode.FAILED_PRECONDITION;
        };
        throw new RequestFailedException(
                code,
                code == ErrorCode.NOT_FOUND && selection instanceof Selection.Rows rows
                        ? "instrument " + rows.instrumentId() + " is not defined"
                        : "the marker of the read is " + result.status().getLabel() + " ("
                                + result.reason().getLabel() + "): "
                                + result.reason().getDescription());
    }
}
