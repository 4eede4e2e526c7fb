package io.ruthven.http;

import io.ruthven.client.HistoryToken;
import io.ruthven.client.changes.ChangeBatch;
import io.ruthven.client.changes.ChangeCursor;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.http.transport.Exchange;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Answers a long poll with the next batch of the change stream, as JSON lines. */
final class ChangesEndpoint {
    private ChangesEndpoint() {}

    static void getChanges(ApiCall call) throws IOException {
        ChangeSubscription subscription = parseSubscription(call);
        ChangeCursor cursor = new ChangeCursor(subscription);
        Response.Answer answer;
        ChangeBatch batch;
        do {
            answer = call.runQuery(cursor.createQuery());
            batch = cursor.acceptPage(answer.fragment());
        } while (batch.position() == subscription.afterPosition() && cursor.isWithinPosition());

        Watermark watermark = answer.watermark();
        call.setHeader("Ruthven-Position", Long.toString(batch.position()));
        call.setHeader(
                "Ruthven-History-Token",
                new HistoryToken(call.getClusterId(), watermark.position(), watermark.term()).toString());
        if (subscription.accountId() != 0) {
            call.setHeader("Ruthven-Account-Id", Integer.toString(subscription.accountId()));
        }
        if (subscription.instrumentId() != 0) {
            call.setHeader("Ruthven-Instrument-Id", Integer.toString(subscription.instrumentId()));
        }
        call.setHeader("Ruthven-Leader-Id", Integer.toString(call.getStatus().leaderId()));
        OutputStream output = call.startResponse("application/x-ndjson", Exchange.UNKNOWN_LENGTH);
        try {
            batch.writeJsonLines(piece -> writeText(output, piece));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        output.close();
    }

    private static void writeText(OutputStream output, CharSequence text) {
        try {
            output.write(text.toString().getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ChangeSubscription parseSubscription(ApiCall call) {
        long afterPosition = call.findParameter("after", 0, Long.MAX_VALUE)
                .orElseThrow(() -> ApiException.ofBadRequest("parameter after is missing"));
        String reference = call.findParameter("reference").orElse("false");
        if (!reference.equals("true") && !reference.equals("false")) {
            throw ApiException.ofBadRequest("parameter reference must be true or false, not '" + reference + "'");
        }
        ChangeSubscription rows = ChangeSubscription.after(afterPosition)
                .until(call.findParameter("until", afterPosition + 1, Long.MAX_VALUE)
                        .orElse(ChangeSubscription.UNBOUNDED))
                .withRows(
                        ReferenceLookup.resolveParameter(
                                        call, "account_id", "account_name", ReferenceLookup::indexAccounts)
                                .orElse(0),
                        ReferenceLookup.resolveParameter(
                                        call, "instrument_id", "symbol", ReferenceLookup::indexInstruments)
                                .orElse(0));
        return reference.equals("true") ? rows.withReference() : rows;
    }
}
