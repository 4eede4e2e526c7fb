package io.ruthven.http;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.RowNames;
import io.ruthven.protocol.wire.Watermark;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Positions and source statistics. */
final class ReadEndpoints {
    record PositionsBody(UUID clusterId, long position, long term, Iterable<?> rows) {}

    record NamedRowBody(
            int accountId,
            int instrumentId,
            String quantity,
            String cash,
            @Nullable String accountName,
            @Nullable String symbol) {}

    record RowBody(int accountId, int instrumentId, String quantity, String cash) {
        RowBody(PositionRow row) {
            this(
                    row.accountId(),
                    row.instrumentId(),
                    Decimals.formatDecimal(row.quantity()),
                    Decimals.formatDecimal(row.cash()));
        }
    }

    record SourcesBody(UUID clusterId, long position, Instant time, List<SourceBody> sources) {}

    record SourceBody(LocalDate tradeDate, int source, long fillCount, long lastPosition, Instant lastFillTime) {
        SourceBody(SourceStatistics source) {
            this(
                    source.tradeDate(),
                    source.source(),
                    source.fillCount(),
                    source.lastPosition(),
                    EpochMicros.toInstant(source.lastTimestampMicros()));
        }
    }

    private ReadEndpoints() {}

    static void getPositions(ApiCall call) throws IOException {
        int accountId = ReferenceLookup.resolveParameter(
                        call, "account_id", "account_name", ReferenceLookup::indexAccounts)
                .orElse(0);
        String desk = call.findParameter("desk").orElse("");
        int instrumentId = ReferenceLookup.resolveParameter(
                        call, "instrument_id", "symbol", ReferenceLookup::indexInstruments)
                .orElse(0);
        if (accountId == 0 ? desk.isEmpty() && instrumentId == 0 : !desk.isEmpty()) {
            throw ApiException.ofBadRequest(
                    "expected account_id, account_name or desk, or instrument_id or symbol, or one of each");
        }
        sendPositions(call, accountId, desk, instrumentId);
    }

    private static void sendPositions(ApiCall call, int accountId, String desk, int instrumentId) throws IOException {
        Response.Answer answer = call.runQuery(
                accountId == 0 ? new Query.Rows(desk, instrumentId) : new Query.Positions(accountId, instrumentId));
        Iterable<?> rows = accountId == 0
                ? describeNamedRows(call, PositionRow.decodeAll(answer.fragment()))
                : PositionRow.decodeAll(accountId, answer.fragment()).stream()
                        .map(RowBody::new)
                        .toList();
        Watermark watermark = answer.watermark();
        PositionsBody body = new PositionsBody(call.getClusterId(), watermark.position(), watermark.term(), rows);
        if (accountId == 0) {
            // Each row repeats its names, so the text can be many times the memory that the queries reserved.
            call.streamJson(body);
        } else {
            call.sendJson(body);
        }
    }

    private static Iterable<NamedRowBody> describeNamedRows(ApiCall call, List<PositionRow> rows) {
        RowNames names = RowNames.of(
                new ByteReader(call.runQuery(Query.Table.ACCOUNTS).fragment()).readList(Account::decode),
                new ByteReader(call.runQuery(Query.Table.INSTRUMENTS).fragment()).readList(Instrument::decode));
        return () -> rows.stream()
                .map(RowBody::new)
                .map(row -> new NamedRowBody(
                        row.accountId,
                        row.instrumentId,
                        row.quantity,
                        row.cash,
                        names.accountNames().get(row.accountId),
                        names.symbols().get(row.instrumentId)))
                .iterator();
    }

    static void getSources(ApiCall call) throws IOException {
        LedgerSummary summary = LedgerSummary.decode(
                new ByteReader(call.runQuery(Query.Table.SUMMARY).fragment()));
        List<SourceBody> sources =
                summary.sources().stream().map(SourceBody::new).toList();
        call.sendJson(new SourcesBody(call.getClusterId(), summary.position(), Instant.now(), sources));
    }
}
