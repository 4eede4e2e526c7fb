package io.ruthven.http;

import io.ruthven.client.read.NamedRow;
import io.ruthven.client.read.ReadStream;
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
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Positions and source statistics. */
final class ReadEndpoints {
    /** A full batch has about 3,000 rows, and the stream behind it up to 8 MB of pages. */
    private static final long MEMORY_PER_FIRST_ROW = 2048;

    record PositionsBody(UUID clusterId, long position, long term, Iterator<?> rows) {}

    record NamedRowBody(
            int accountId,
            int instrumentId,
            String quantity,
            String cash,
            String accountName,
            @Nullable String symbol) {
        NamedRowBody(NamedRow named) {
            this(
                    named.row().accountId(),
                    named.row().instrumentId(),
                    Decimals.formatDecimal(named.row().quantity()),
                    Decimals.formatDecimal(named.row().cash()),
                    named.accountName(),
                    named.symbol());
        }
    }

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
        if (accountId == 0) {
            sendNamedRows(call, new Query.Rows(desk, instrumentId));
        } else {
            Response.Answer answer = call.runQuery(new Query.Positions(accountId, instrumentId));
            List<RowBody> rows = PositionRow.decodeAll(accountId, answer.fragment()).stream()
                    .map(RowBody::new)
                    .toList();
            call.sendJson(createBody(call, answer.watermark(), rows.iterator()));
        }
    }

    private static void sendNamedRows(ApiCall call, Query.Rows filter) throws IOException {
        try (ReadStream<NamedRow> stream = call.openRows(filter)) {
            // A failure before the first batch still has a status code.
            List<NamedRow> firstBatch = LocalSession.awaitResult(stream.readBatch());
            call.reserveMemory(MEMORY_PER_FIRST_ROW * firstBatch.size());
            Iterator<NamedRowBody> rows = Stream.concat(Stream.of(firstBatch), stream.streamBatches())
                    .flatMap(List::stream)
                    .map(NamedRowBody::new)
                    .iterator();
            call.streamJson(createBody(call, stream.getWatermark(), rows));
        }
    }

    private static PositionsBody createBody(ApiCall call, Watermark watermark, Iterator<?> rows) {
        return new PositionsBody(call.getClusterId(), watermark.position(), watermark.term(), rows);
    }

    static void getSources(ApiCall call) throws IOException {
        LedgerSummary summary = LedgerSummary.decode(
                new ByteReader(call.runQuery(Query.Table.SUMMARY).fragment()));
        List<SourceBody> sources =
                summary.sources().stream().map(SourceBody::new).toList();
        call.sendJson(new SourcesBody(call.getClusterId(), summary.position(), Instant.now(), sources));
    }
}
