package io.ruthven.http;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;

/** Positions and source statistics. */
final class ReadEndpoints {
    record PositionsBody(UUID clusterId, long position, long term, List<RowBody> rows) {}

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
                .orElseThrow(() -> ApiException.ofBadRequest("parameter account_id or account_name is missing"));
        int instrumentId = ReferenceLookup.resolveParameter(
                        call, "instrument_id", "symbol", ReferenceLookup::indexInstruments)
                .orElse(0);
        Response.Answer answer = call.runQuery(new Query.Positions(accountId, instrumentId));
        List<RowBody> rows = PositionRow.decodeAll(accountId, answer.fragment()).stream()
                .map(RowBody::new)
                .toList();
        Watermark watermark = answer.watermark();
        call.sendJson(new PositionsBody(call.getClusterId(), watermark.position(), watermark.term(), rows));
    }

    static void getSources(ApiCall call) throws IOException {
        LedgerSummary summary = LedgerSummary.decode(
                new ByteReader(call.runQuery(Query.Table.SUMMARY).fragment()));
        List<SourceBody> sources =
                summary.sources().stream().map(SourceBody::new).toList();
        call.sendJson(new SourcesBody(call.getClusterId(), summary.position(), Instant.now(), sources));
    }
}
