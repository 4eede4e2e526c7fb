package io.ruthven.server.sequencer.query;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.server.history.HistoryService;
import io.ruthven.server.security.AccountCondition;
import io.ruthven.server.sequencer.apply.Applier;
import io.ruthven.state.StateMachine;
import io.ruthven.state.catalog.ReferenceCatalog;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Answers a principal that may see only some accounts. For it, every other account is undefined. */
public record LimitedReads(Applier applier, HistoryService history, RowScanner scanner) {
    /** Returns whether {@link #tryAnswer} removes all other accounts from the answer to {@code query}. */
    public static boolean canLimit(Query query) {
        return query instanceof Query.Positions
                || query == Query.Table.ACCOUNTS
                || (query instanceof Query.Lookup lookup && lookup.filter().table() == Query.Table.ACCOUNTS)
                || (query instanceof Query.Changes changes && !changes.includesReference());
    }

    /** Requires {@link #canLimit}. Returns false if the ordinary answer has only a permitted account. Runs on the sequencer. */
    boolean tryAnswer(Query query, AccountCondition condition, AnswerChannel channel) {
        StateMachine state = applier.getState();
        if (state.isSharded()) {
            channel.responder()
                    .fail(
                            ErrorCode.FAILED_PRECONDITION,
                            "the role account_reader is not supported on a sharded cluster");
            return true;
        }
        ReferenceCatalog reference = state.getReferenceData().copy();
        IntPredicate isPermitted = condition.createMatcher(reference);
        if (query instanceof Query.Positions positions) {
            if (positions.accountId() == 0 || isPermitted.test(positions.accountId())) {
                return false;
            }
            channel.responder().respond(ReferenceQueries.createUndefinedAccount(positions.accountId()));
        } else if (query instanceof Query.Changes changes) {
            channel.sendWhenComplete(history.scanChanges(changes, isPermitted, state, applier.getHistory()));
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
