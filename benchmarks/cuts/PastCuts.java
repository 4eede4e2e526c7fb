import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.ChangeStream;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.cut.RowKey;
import java.util.List;

/**
 * Times retained cuts from all over the log, and past cuts shortly before each. A retained cut must have its logged
 * checksum, and a past cut plus the changes after it must have the retained cut's quantities. Arguments: CONFIG COUNT.
 */
final class PastCuts {
    private static final int DISTANCE = 10_000;

    public static void main(String[] arguments) throws Exception {
        try (RuthvenClient client = PeriodicCuts.openClient(arguments[0])) {
            List<CutInfo> retained = client.listCuts().join().value();
            int count = Integer.parseInt(arguments[1]);
            double[] retainedMs = new double[count];
            double[] pastMs = new double[count];
            for (int index = 0; index < count; index++) {
                CutInfo info = retained.get((2 * index + 1) * retained.size() / (2 * count));
                long startNs = System.nanoTime();
                try (Cut cut = client.getCutClient().getCut(info.position()).join()) {
                    retainedMs[index] = (System.nanoTime() - startNs) / 1e6;
                    if (!cut.getChecksum().equals(info.checksum())) {
                        throw new IllegalStateException("cut " + info.position() + " differs from its logged checksum");
                    }
                    pastMs[index] = measurePastCut(client, cut);
                }
            }
            PeriodicCuts.printDurations("retained", retainedMs);
            PeriodicCuts.printDurations("past", pastMs);
        }
    }

    private static double measurePastCut(RuthvenClient client, Cut later) {
        long position = later.getPosition() - DISTANCE - System.nanoTime() % DISTANCE;
        long startNs = System.nanoTime();
        try (Cut past = client.getCutClient()
                .createCutAt(PeriodicCuts.createRequestId(), position)
                .join()) {
            double durationMs = (System.nanoTime() - startNs) / 1e6;
            if (hashQuantities(past) + hashChanges(client, position, later.getPosition()) != hashQuantities(later)) {
                throw new IllegalStateException("cut " + position + " does not lead to cut " + later.getPosition());
            }
            return durationMs;
        }
    }

    /** The hash is linear, and the instruments of the main job have a quantity scale of 0. */
    private static long hashQuantities(Cut cut) {
        long hash = 0;
        for (RowCursor cursor = cut.openCursor(); cursor.advance(); ) {
            hash += cursor.getKey() * cursor.getQuantity();
        }
        return hash;
    }

    private static long hashChanges(RuthvenClient client, long afterPosition, long lastPosition) {
        ChangeStream stream = client.getHistoryClient()
                .openChangeStream(ChangeSubscription.after(afterPosition).until(lastPosition));
        long hash = 0;
        while (!stream.isFinished()) {
            hash += stream.readBatch().join().events().stream()
                    .flatMap(event -> event.changes().stream())
                    .mapToLong(change -> RowKey.pack(change.accountId(), change.instrumentId())
                            * change.quantity().longValueExact())
                    .sum();
        }
        return hash;
    }
}
