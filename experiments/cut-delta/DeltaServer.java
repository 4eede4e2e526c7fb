import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.ChangeBatch;
import io.ruthven.client.changes.ChangeEvent;
import io.ruthven.client.changes.ChangeStream;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.protocol.history.RowChange;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Runs beside a follower and nets the changes since its one client's last cut as they arrive, which is the best case for
 * a delta. A request is the base position, the cut's position and a range of keys. Arguments: CONFIG PORT
 * REPLICA_ID.
 */
final class DeltaServer {
    /** Covers the changes between a cut's position and the request for its delta. */
    private static final int RECENT_EVENT_COUNT = 100_000;

    private final RuthvenClient client;
    private final Map<Integer, Instrument> instruments = new HashMap<>();
    private final Deque<ChangeEvent> recentEvents = new ArrayDeque<>();
    private int[] accountIds;
    private NetChanges openDelta;
    private NetChanges closedDelta;
    private long closedPosition;
    private long streamPosition;

    private DeltaServer(RuthvenClient client) {
        this.client = client;
    }

    public static void main(String[] arguments) throws Exception {
        DeltaServer server = new DeltaServer(RuthvenClient.connect(
                ClusterConfig.load(Path.of(arguments[0])),
                ClientSettings.DEFAULT.withReplica(Integer.parseInt(arguments[2]))));
        RawStreams.acceptConnections(Integer.parseInt(arguments[1]), server::serveConnection);
    }

    private void serveConnection(Socket socket) throws Exception {
        DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        DataOutputStream output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 64 << 10));
        RowBatch rows = new RowBatch();
        ByteWriter writer = new ByteWriter();
        while (true) {
            awaitDelta(input.readLong(), input.readLong()).copyRows(input.readLong(), input.readLong(), rows);
            writer.clear();
            RowCodec.encodeRows(rows, writer.writeInt(rows.getRowCount()));
            output.writeInt(writer.getLength());
            output.write(writer.getArray(), 0, writer.getLength());
            if (input.available() == 0) {
                output.flush();
            }
        }
    }

    private synchronized NetChanges awaitDelta(long basePosition, long position) throws InterruptedException {
        if (streamPosition == 0) {
            streamPosition = basePosition;
            client.listInstruments().join().value().forEach(instrument -> instruments.put(instrument.id(), instrument));
            accountIds = client.listAccounts().join().value().stream()
                    .mapToInt(Account::id)
                    .sorted()
                    .toArray();
            openDelta = new NetChanges(instruments, accountIds);
            followStream(ChangeSubscription.after(basePosition).until(position));
            new Thread(() -> followStream(ChangeSubscription.after(position))).start();
        }
        while (streamPosition < position) {
            wait();
        }
        if (closedPosition != position) {
            closedPosition = position;
            closedDelta = openDelta;
            openDelta = new NetChanges(instruments, accountIds);
            while (!recentEvents.isEmpty() && recentEvents.getLast().position() > position) {
                for (RowChange change : recentEvents.removeLast().changes()) {
                    closedDelta.addChange(change.negate());
                    openDelta.addChange(change);
                }
            }
        }
        return closedDelta;
    }

    private void followStream(ChangeSubscription subscription) {
        ChangeStream stream = client.getHistoryClient().openChangeStream(subscription);
        while (!stream.isFinished()) {
            applyBatch(stream.readBatch().join());
        }
    }

    private synchronized void applyBatch(ChangeBatch batch) {
        for (ChangeEvent event : batch.events()) {
            event.changes().forEach(openDelta::addChange);
            recentEvents.add(event);
            if (recentEvents.size() > RECENT_EVENT_COUNT) {
                recentEvents.remove();
            }
        }
        streamPosition = batch.position();
        notifyAll();
    }
}
