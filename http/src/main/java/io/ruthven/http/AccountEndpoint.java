package io.ruthven.http;

import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.Response;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One account for a person to read: found by ID or name, with symbols and currencies. */
final class AccountEndpoint {
    private static final int MAX_ROW_COUNT = 1000;

    record AccountBody(
            int accountId, String accountName, String desk, long position, int rowCount, List<RowBody> rows) {}

    record RowBody(
            int instrumentId,
            @Nullable String symbol,
            @Nullable String currency,
            String quantity,
            String cash) {
        RowBody(PositionRow row, @Nullable Instrument instrument) {
            this(
                    row.instrumentId(),
                    instrument == null ? null : instrument.symbol(),
                    instrument == null ? null : instrument.currency(),
                    Decimals.formatDecimal(row.quantity()),
                    Decimals.formatDecimal(row.cash()));
        }
    }

    private AccountEndpoint() {}

    static void getAccount(ApiCall call) throws IOException {
        Account account = findAccount(
                call,
                call.findParameter("account")
                        .orElseThrow(() -> ApiException.ofBadRequest("parameter account is required")));
        Response.Answer answer = call.runQuery(new Query.Positions(account.id(), 0));
        List<PositionRow> allRows = PositionRow.decodeAll(account.id(), answer.fragment());
        long offset = call.findParameter("offset", 0, Integer.MAX_VALUE).orElse(0L);
        List<PositionRow> rows =
                allRows.stream().skip(offset).limit(MAX_ROW_COUNT).toList();
        List<String> instrumentIds =
                rows.stream().map(row -> Integer.toString(row.instrumentId())).toList();
        Map<Integer, Instrument> instruments = new HashMap<>();
        ReferenceLookup.queryEntries(call, Query.Table.INSTRUMENTS, instrumentIds)
                .readList(Instrument::decode)
                .forEach(instrument -> instruments.put(instrument.id(), instrument));
        call.sendJson(new AccountBody(
                account.id(),
                account.name(),
                account.desk(),
                answer.watermark().position(),
                allRows.size(),
                rows.stream()
                        .map(row -> new RowBody(row, instruments.get(row.instrumentId())))
                        .toList()));
    }

    /** The prefix "id:" or "name:" settles an ambiguous number, as on the command line. */
    private static Account findAccount(ApiCall call, String idOrName) {
        String key = idOrName.replaceFirst("^(id|name):(?=\\d+$)", "");
        List<Account> matches = ReferenceLookup.queryEntries(call, Query.Table.ACCOUNTS, List.of(key))
                .readList(Account::decode);
        try {
            ReferenceIndex index = ReferenceIndex.ofAccounts(() -> matches);
            int id = key.equals(idOrName)
                    ? index.findId(key)
                    : idOrName.startsWith("id:") ? Integer.parseInt(key) : index.findIdByName(key);
            return matches.stream()
                    .filter(account -> account.id() == id)
                    .findFirst()
                    .orElseThrow(() ->
                            new ApiException(ErrorCode.NOT_FOUND, "no account has the ID or name '" + idOrName + "'"));
        } catch (IllegalArgumentException e) {
            throw ApiException.ofBadRequest("parameter account: " + e.getMessage());
        }
    }
}
