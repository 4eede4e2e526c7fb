package io.ruthven.server.sequencer.query;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.server.history.HistoryService;
import io.ruthven.server.security.AccountCondition;
import io.ruthven.server.sequencer.apply.Applier;
import io.ruthven.server.sequencer.apply.ReadBarriers;
import io.ruthven.state.StateMachine;
import io.ruthven.state.catalog.ReferenceCatalog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Answers a principal that may see only some accounts. For it, every other account is undefined. */
public record LimitedReads(
        Applier applier, ReadBarriers barriers, HistoryService history, RowScanner scanner, LimitedRelay relay) {
    /** Returns whether {@link #tryAnswer} removes all other accounts from the answer to {@code query}. */
    public static boolean canLimit(Query query) {
        return query instanceof Query.Positions
                || query instanceof Query.SliceMap
                || query == Query.Table.ACCOUNTS
                || (query instanceof Query.Lookup lookup && lookup.filter().table() == Query.Table.ACCOUNTS)
                || (query instanceof Query.Changes changes && !changes.includesReference());
    }

    /** Requires {@link #canLimit}. Returns false if the ordinary answer has only a permitted account. Runs on the sequencer. */
    boolean tryAnswer(Query query, AccountCondition condition, AnswerChannel channel) {
        StateMachine state = applier.getState();
        if (query instanceof Query.SliceMap) {
            // Shard servers refuse this role, so its client must send every read to a replica.
            ByteWriter map = new ByteWriter();
            SliceMap.UNSHARDED.encode(map);
            channel.sendLastFragment(map.toByteArray());
            return true;
        }
        if (query instanceof Query.Positions positions && positions.accountId() == 0) {
            return false;
        }
        if (state.isSharded()) {
            answerFromShards(query, condition, channel);
            return true;
        }
        ReferenceCatalog reference = state.getReferenceData().copy();
        IntPredicate isPermitted = condition.createMatcher(reference);
        if (query instanceof Query.Positions positions) {
            if (isPermitted.test(positions.accountId())) {
                return false;
            }
            channel.responder().respond(ReferenceQueries.createUndefinedAccount(positions.accountId()));
        } else if (query instanceof Query.Changes changes) {
            channel.sendWhenComplete(
                    history.scanChanges(changes, isPermitted, state.getPosition(), state, applier.getHistory()));
        } else if (query instanceof Query.Lookup lookup) {
            Responder filtered = (response, onCopied) ->
                    channel.responder().respond(filterAccounts(response, isPermitted), onCopied);
            scanner.answerLookup(
                    lookup.filter(), state, new AnswerChannel(channel.watermark(), filtered, channel.workers()));
        } else {
            Supplier<Stream<Account>> accounts =
                    () -> reference.getAccounts().stream().filter(account -> isPermitted.test(account.id()));
            new ListAnswer<>(() -> accounts.get().count(), accounts, Account::encode).send(channel);
        }
        return true;
    }

    private void answerFromShards(Query query, AccountCondition condition, AnswerChannel channel) {
        StateMachine state = applier.getState();
        ReferenceCatalog reference = state.getReferenceData();
        Watermark applied = channel.watermark();
        Supplier<CompletableFuture<IntPredicate>> loader = () -> relay.loadPermittedIds(condition, reference, applied);
        CompletableFuture<?> answered;
        if (query instanceof Query.Changes changes) {
            answered = (changes.fromPosition() > applied.position()
                            ? CompletableFuture.<IntPredicate>completedFuture(accountId -> false)
                            : loader.get())
                    .thenAcceptAsync(
                            isPermitted -> sendChanges(changes, isPermitted, state, channel), relay.getSequencerLoop());
        } else if (query instanceof Query.Positions positions) {
            Response undefined = ReferenceQueries.createUndefinedAccount(positions.accountId());
            answered = loader.get()
                    .thenCompose(isPermitted -> isPermitted.test(positions.accountId())
                            ? relayQuery(
                                    query,
                                    condition,
                                    applied,
                                    (answer, isStillPermitted) ->
                                            isStillPermitted.test(positions.accountId()) ? answer : undefined)
                            : CompletableFuture.completedFuture(undefined))
                    .thenAccept(channel.responder()::respond);
        } else if (query instanceof Query.Lookup) {
            answered = loader.get()
                    .thenCompose(isPermitted -> relayQuery(
                            query,
                            condition,
                            applied,
                            (all, isStillPermitted) -> filterAccounts(all, isPermitted.and(isStillPermitted))))
                    .thenAccept(channel.responder()::respond);
        } else {
            answered = relay.listAccounts(condition, reference, applied)
                    .thenAccept(
                            list -> new ListAnswer<>(list.accounts()::size, list.accounts()::stream, Account::encode)
                                    .send(new AnswerChannel(list.watermark(), channel.responder(), channel.workers())));
        }
        var unused = answered.exceptionally(error -> {
            channel.responder().respond(RequestFailedException.fromCause(error).toFailure());
            return null;
        });
    }

    /**
     * Shard servers answer at a later position than {@code applied}, by which an account may have left {@code condition}.
     * So {@code filter} gets the accounts that satisfy it at or after the answer's position.
     */
    private CompletableFuture<Response> relayQuery(
            Query query,
            AccountCondition condition,
            Watermark applied,
            BiFunction<Response, IntPredicate, Response> filter) {
        return relay.runQuery(query, applied)
                .thenComposeAsync(
                        answer -> loadPermittedIdsAfter(answer.watermark(), condition)
                                .thenApply(isPermitted -> filter.apply(answer, isPermitted)),
                        relay.getSequencerLoop());
    }

    private CompletableFuture<IntPredicate> loadPermittedIdsAfter(Watermark minimum, AccountCondition condition) {
        CompletableFuture<Watermark> reached = new CompletableFuture<>();
        CompletableFuture<IntPredicate> ids = reached.thenCompose(
                applied -> relay.loadPermittedIds(condition, applier.getState().getReferenceData(), applied));
        barriers.runAfter(
                new ReadBarrier(minimum, false),
                ErrorCode.UNAVAILABLE,
                () -> reached.complete(applier.getWatermark()),
                failure ->
                        reached.completeExceptionally(new RequestFailedException(failure.code(), failure.message())));
        return ids;
    }

    /** The page ends at the position of the request, because {@code isPermitted} may lack the accounts of later ones. */
    private void sendChanges(Query.Changes query, IntPredicate isPermitted, StateMachine state, AnswerChannel channel) {
        if (!state.equals(applier.getState())) {
            throw new RequestFailedException(ErrorCode.UNAVAILABLE, "the replica has replaced its state");
        }
        long position = channel.watermark().position();
        channel.sendWhenComplete(history.scanChanges(query, isPermitted, position, state, applier.getHistory()));
    }

    /** The answer to a lookup is one fragment. */
    private static Response filterAccounts(Response response, IntPredicate isPermitted) {
        if (!(response instanceof Response.Answer answer)) {
            return response;
        }
        List<Account> permitted = new ByteReader(answer.fragment())
                .readList(Account::decode).stream()
                        .filter(account -> isPermitted.test(account.id()))
                        .toList();
        return new Response.Answer(
                answer.watermark(),
                true,
                new ByteWriter().writeList(permitted, Account::encode).toByteArray());
    }
}
