package io.ruthven.faults.workload;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.ChangeEvent;
import io.ruthven.client.changes.ChangeStream;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.faults.check.ChangeLog;
import io.ruthven.faults.check.Row;
import java.util.concurrent.CompletionException;

/** Records one change stream. */
record ChangeSubscriber(ChangeStream stream, ChangeLog changeLog, Recorder recorder) {
    static ChangeSubscriber openStream(
            String name, RuthvenClient client, ChangeSubscription subscription, Recorder recorder) {
        return new ChangeSubscriber(
                client.getHistoryClient().openChangeStream(subscription),
                new ChangeLog(name, subscription.afterPosition(), subscription.lastPosition()),
                recorder);
    }

    /** Records the changes of a bounded subscription or their denial, and returns false if no replica is available. */
    static boolean recordRange(String name, RuthvenClient client, ChangeSubscription subscription, Recorder recorder) {
        ChangeSubscriber subscriber = openStream(name, client, subscription, recorder);
        boolean isFinished = subscriber.readThrough(subscription.lastPosition());
        if (subscriber.stream.getPosition() >= subscription.lastPosition()) {
            recorder.changeLogs.add(subscriber.changeLog);
            recorder.countEvent("change_range");
        }
        return isFinished;
    }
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
            return recorder.recordFailure("change_batch", stream.getPosition() + 1, e);
        }
    }
}
