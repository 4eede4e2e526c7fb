package io.ruthven.faults.workload;

import io.ruthven.client.NameResolver;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.read.NamedRow;
import io.ruthven.client.read.ReadStream;
import io.ruthven.faults.check.History;
import io.ruthven.faults.check.Row;
import io.ruthven.faults.check.Script;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;

/** Reads desks, instruments and names. Each such read includes what any client has seen. */
record DeskReader(RuthvenClient client, Script script, Recorder recorder) {
    /** Blocks. */
    void readRandomRows(SplittableRandom random) {
        int accountId = script.drawAccountId(random);
        try {
            if (new NameResolver(client).resolveAccount("a" + accountId).join() != accountId) {
                recorder.recordUnexpectedFailure("the name of account " + accountId + " resolves to another ID");
            }
            readRows(
                    random.nextBoolean()
                            ? new Query.Rows(Script.getDesk(accountId), 0)
                            : new Query.Rows("", 1 + random.nextInt(script.instrumentCount())));
        } catch (CompletionException | RequestFailedException e) {
            recorder.recordValidRequestFailure("scan", e, "");
        }
    }

    private void readRows(Query.Rows filter) {
        long minPosition = recorder.observedPosition.get();
        try (ReadStream<NamedRow> stream = client.openPositions(filter, 0).join()) {
            String digest = Row.digestRows(stream.streamBatches()
                    .flatMap(List::stream)
                    .map(NamedRow::row)
                    .map(row -> new Row(row.accountId(), row.instrumentId(), row.quantity(), row.cash())));
            recorder.recordScan(new History.Scan(
                    minPosition,
                    filter.desk(),
                    filter.instrumentId(),
                    stream.getWatermark().position(),
                    digest));
        }
    }
}
