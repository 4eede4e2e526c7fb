package io.ruthven.faults.workload;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.client.changes.LiveBook;
import io.ruthven.faults.check.Script;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutRoot;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** Change streams and a live book, which follow the log from the initial cut through all faults. */
final class StreamConsumers {
    private final Activities activities;
    private final Recorder recorder;
    private final Map<String, LongSupplier> positionsByName = new ConcurrentHashMap<>();

    StreamConsumers(Activities activities, Recorder recorder) {
        this.activities = activities;
        this.recorder = recorder;
    }

    void startChangeStream(String name, RuthvenClient client) {
        ChangeSubscriber subscriber = ChangeSubscriber.openStream(
                name, client, ChangeSubscription.after(recorder.cuts.get(0).position()), recorder);
        recorder.changeLogs.add(subscriber.changeLog());
        positionsByName.put(name, subscriber.stream()::getPosition);

        activities.startActivity(
                Activities.POLL_INTERVAL, () -> subscriber.readThrough(recorder.observedPosition.get()));
        activities.addFinalStep(name, () -> subscriber.readThrough(recorder.observedPosition.get()));
    }

    void startLiveBook(RuthvenClient client, Script script, Duration cutInterval) {
        LiveBook book;
        try (Cut cut =
                client.getCutClient().getCut(recorder.cuts.get(0).position()).join()) {
            book = client.getHistoryClient().startLiveBook(cut);
        }
        String name = "live book";
        positionsByName.put(name, book::getPosition);
        SplittableRandom random = new SplittableRandom(script.seed());
        activities.startActivity(Activities.READ_INTERVAL, () -> {
            int accountId = script.drawAccountId(random);
            recorder.recordRead(name, 0, accountId, book.readPositions(accountId));
        });
        CutRequester requester = new CutRequester(ClientSettings.ANY_REPLICA, client.getCutClient(), recorder);
        activities.startActivity(
                cutInterval,
                () -> requester.takeCut(CutRoot.FORMAT_VERSION, requestId -> book.createCut(requestId, "")));
    }

    SortedMap<String, Long> getPositions() {
        SortedMap<String, Long> positions = new TreeMap<>();
        positionsByName.forEach((name, position) -> positions.put(name, position.getAsLong()));
        return positions;
    }

    void waitForPosition(long minPosition) {
        positionsByName.forEach((name, position) -> activities.waitUntil(
                "position " + minPosition + " in the " + name, () -> position.getAsLong() >= minPosition));
    }
}
