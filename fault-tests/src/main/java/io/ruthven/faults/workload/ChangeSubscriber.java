package io.ruthven.faults.workload;

import io.ruthven.client.changes.ChangeEvent;
import io.ruthven.client.changes.ChangeStream;
import io.ruthven.faults.check.ChangeLog;
import io.ruthven.faults.check.Row;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.concurrent.CompletionException;

/** Records one change stream. */
record ChangeSubscriber(ChangeStream stream, ChangeLog changeLog, Recorder recorder) {
    /** Blocks, and returns false if no replica is available before the stream has reached {@code position}. */
    boolean readThrough(long position) {
        try {
            while (stream.getPosition() < position) {
                for (ChangeEvent event : stream.readBatch().join().events()) {
                    changeLog.appendEntry(
                            event.position(),
                            event.changes().stream()
                                    .map(row ->
                                            new Row(row.accountId(), row.instrumentId(), row.quantity(), row.cash())));
                }
                recorder.countEvent("change_batch");
            }
            return true;
        } catch (CompletionException e) {
            ErrorCode code = RequestFailedException.fromCause(e).getCode();
            if (!code.isRetryable()) {
                throw e;
            }
            recorder.countEvent("change_batch_failed:" + code);
            return false;
        }
    }
}
