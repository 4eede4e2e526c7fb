package io.ruthven.server.sequencer.query;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.PositionReads;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.read.ReadStream;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.collection.IdBitmap;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.server.security.AccountCondition;
import io.ruthven.state.catalog.ReferenceCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads from shard servers for {@link LimitedReads}, with this replica's credential, so its results are unfiltered unless they
 * have a condition. Only {@link #runQuery} is thread-safe; the other methods run on the sequencer.
 */
public final class LimitedRelay {
    /** The replica holds such a list until it is sent. */
    private static final int MAX_LISTED_ACCOUNT_COUNT = 1_000_000;

    private static final int MAX_CACHED_CONDITION_COUNT = 256;
    private static final ClientSettings SETTINGS = ClientSettings.DEFAULT.withTimeout(Duration.ofSeconds(10));

    record AccountList(Watermark watermark, List<Account> accounts) {}

    private record PermittedIds(Object valuesVersion, CompletableFuture<IntPredicate> ids) {}

    private final Platform platform;
    private final ClusterConfig config;
    private final Executor sequencerLoop;
    private final Map<AccountCondition, PermittedIds> idsByCondition = new LinkedHashMap<>();
    private @Nullable EventLoop clientLoop;
    private @Nullable RuthvenClient client;

    public LimitedRelay(Platform platform, ClusterConfig config, Executor sequencerLoop) {
        this.platform = platform;
        this.config = config;
        this.sequencerLoop = sequencerLoop;
    }

    Executor getSequencerLoop() {
        return sequencerLoop;
    }

    /** Yields the accounts that satisfy {@code condition} at or after {@code applied}, the position of {@code reference}. */
    CompletableFuture<IntPredicate> loadPermittedIds(
            AccountCondition condition, ReferenceCatalog reference, Watermark applied) {
        PermittedIds cached = idsByCondition.remove(condition);
        if (cached == null
                || !cached.valuesVersion.equals(reference.getAccountValuesVersion())
                || cached.ids.isCompletedExceptionally()) {
            IdBitmap ids = new IdBitmap();
            cached = new PermittedIds(
                    reference.getAccountValuesVersion(),
                    scanAccounts(condition, reference, applied, account -> ids.addId(account.id()))
                            .thenApply(watermark -> ids::containsId));
        }
        idsByCondition.put(condition, cached);
        if (idsByCondition.size() > MAX_CACHED_CONDITION_COUNT) {
            idsByCondition.remove(idsByCondition.keySet().iterator().next());
        }
        return cached.ids;
    }

    CompletableFuture<AccountList> listAccounts(
            AccountCondition condition, ReferenceCatalog reference, Watermark applied) {
        List<Account> accounts = new ArrayList<>();
        return scanAccounts(condition, reference, applied, account -> {
                    if (accounts.size() == MAX_LISTED_ACCOUNT_COUNT) {
                        throw new RequestFailedException(
                                ErrorCode.FAILED_PRECONDITION,
                                "the role account_reader can list at most " + MAX_LISTED_ACCOUNT_COUNT
                                        + " accounts of a sharded cluster; look them up by ID or name");
                    }
                    accounts.add(account);
                })
                .thenApply(watermark -> new AccountList(watermark, accounts));
    }

    CompletableFuture<Response.Answer> runQuery(Query query, Watermark applied) {
        return startCall(applied, reads -> reads.runQuery(query))
                .thenApply(answer -> new Response.Answer(answer.watermark(), true, answer.bytes()));
    }

    /** Yields the position of the scan. */
    private CompletableFuture<Watermark> scanAccounts(
            AccountCondition condition, ReferenceCatalog reference, Watermark applied, Consumer<Account> consumer) {
        Selection.Accounts selection = new Selection.Accounts(
                condition.resolveTerms(reference.getAttributes()), Selection.Accounts.Scope.MATCHING_TERMS);
        return startCall(
                applied,
                reads -> reads.openAccounts(selection).thenCompose(stream -> {
                    CompletableFuture<Watermark> result = new CompletableFuture<>();
                    readBatches(stream, consumer, result);
                    return result.whenComplete((watermark, error) -> stream.close());
                }));
    }

    private static void readBatches(
            ReadStream<Account> stream, Consumer<Account> consumer, CompletableFuture<Watermark> result) {
        var unused = stream.readBatch()
                .thenAccept(batch -> {
                    batch.forEach(consumer);
                    if (batch.isEmpty()) {
                        result.complete(stream.getWatermark());
                    } else {
                        readBatches(stream, consumer, result);
                    }
                })
                .exceptionally(error -> {
                    result.completeExceptionally(error);
                    return null;
                });
    }

    private <T> CompletableFuture<T> startCall(
            Watermark applied, Function<PositionReads, CompletableFuture<T>> operation) {
        return SharedClients.startCall(openClient(), applied, current -> operation.apply(current.getPositionReads()));
    }

    private synchronized RuthvenClient openClient() {
        clientLoop = clientLoop == null ? platform.startEventLoop("relay", 0) : clientLoop;
        if (client == null || client.isClosed()) {
            client = new RuthvenClient(platform, clientLoop, config, SETTINGS);
        }
        return client;
    }
}
