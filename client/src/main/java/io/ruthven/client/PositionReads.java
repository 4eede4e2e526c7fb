package io.ruthven.client;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.read.ClusterReader;
import io.ruthven.client.read.NamedRow;
import io.ruthven.client.read.ReadAnswer;
import io.ruthven.client.read.ReadContext;
import io.ruthven.client.read.ReadStream;
import io.ruthven.client.transport.BulkConnector;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Internal: connects the {@link ClusterReader} to the queries and commands of one client. Thread-safe. */
public final class PositionReads {
    private final PendingCalls calls;
    private final ClusterReader reader;

    PositionReads(
            Platform platform,
            EventLoop loop,
            ClusterConfig config,
            ClientSettings settings,
            BulkConnector connector,
            PendingCalls calls,
            QuerySender queries,
            CommandQueue commands) {
        this.calls = calls;
        reader = new ClusterReader(new ReadContext(
                platform,
                loop,
                connector,
                settings.timeout().toNanos(),
                config::getShards,
                (query, minPosition) -> queries.startQuery(query, new Watermark(minPosition, 0))
                        .thenApply(answer -> new ReadAnswer(new Watermark(answer.position(), 0), answer.value())),
                command -> submitMarker(commands, command, new CompletableFuture<>())));
    }

    public CompletableFuture<ReadAnswer> runQuery(Query query) {
        return calls.startCall(() -> startQuery(query, 0));
    }

    <T> CompletableFuture<Versioned<T>> runQuery(Query query, long minPosition, Function<byte[], T> decoder) {
        return calls.startCall(() -> startQuery(query, minPosition)
                .thenApply(answer -> new Versioned<>(answer.position(), decoder.apply(answer.bytes()))));
    }

    CompletableFuture<ReadStream<NamedRow>> openPositions(Query.Rows filter, long minPosition) {
        return calls.startCall(() -> {
            QuerySender.validateQuery(filter);
            return reader.openRead(new Selection.Rows(filter.desk(), filter.instrumentId(), true), minPosition)
                    .thenApply(read -> ReadStream.ofRows(read, this::runLookup, calls::trackCall));
        });
    }

    CompletableFuture<ReadStream<Account>> openAccounts() {
        return openAccounts(new Selection.Accounts(List.of(), Selection.Accounts.Scope.ALL));
    }

    public CompletableFuture<ReadStream<Account>> openAccounts(Selection.Accounts selection) {
        return calls.startCall(
                () -> reader.openRead(selection, 0).thenApply(read -> ReadStream.ofAccounts(read, calls::trackCall)));
    }

    /** Must be called on the loop. */
    void close() {
        reader.close();
    }

    private CompletableFuture<ReadAnswer> startQuery(Query query, long minPosition) {
        QuerySender.validateQuery(query);
        return reader.startQuery(query, minPosition);
    }

    private CompletableFuture<byte[]> runLookup(Query.Lookup lookup) {
        return runQuery(lookup).thenApply(ReadAnswer::bytes);
    }

    private static CompletableFuture<Result> submitMarker(
            CommandQueue commands, Command marker, CompletableFuture<Result> result) {
        byte[] encoded = marker.toBytes();
        ResultListener listener =
                (token, status, reason, position) -> result.complete(new Result(status, position, reason));
        if (!commands.offerCommand(encoded, 0, encoded.length, 0, listener)) {
            commands.addCapacityCallback(() -> {
                var unused = submitMarker(commands, marker, result);
            });
        }
        return result;
    }
}
