package io.ruthven.cli.bench;

import io.ruthven.risk.partial.CombinedReport;
import io.ruthven.risk.partial.PartialCodec;
import io.ruthven.risk.partial.PartialReport;
import io.ruthven.risk.partial.RiskCombiner;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Combines the workers' risk vectors in the first partition, to which the others send theirs over plain TCP. Thread-safe. */
final class RiskReducer implements AutoCloseable {
    private static final int MAX_PARTIAL_BYTES = 1 << 28;

    /** {@code endNs} is the monotonic time at which the report was complete. */
    record Result(CombinedReport report, long endNs) {}

    private final Map<Long, RiskCombiner> combinersByPosition = new HashMap<>();
    private final Map<Long, Result> resultsByPosition = new ConcurrentHashMap<>();
    private final @Nullable InetSocketAddress remoteAddress;
    private final @Nullable ServerSocket listener;

    private @Nullable Socket connection;
    private volatile @Nullable RuntimeException failure;

    /** {@code address} is that of the first partition, or null if there is no other. */
    RiskReducer(@Nullable InetSocketAddress address, boolean isFirstPartition) throws IOException {
        remoteAddress = isFirstPartition ? null : address;
        listener = isFirstPartition && address != null ? new ServerSocket() : null;
        if (listener != null) {
            ServerSocket server = listener;
            server.bind(address);
            startThread(() -> acceptConnections(server));
        }
    }

    void submitPartial(byte[] bytes) throws IOException {
        if (remoteAddress == null) {
            addPartial(bytes);
            return;
        }
        synchronized (this) {
            if (connection == null) {
                connection = new Socket(remoteAddress.getAddress(), remoteAddress.getPort());
                connection.setTcpNoDelay(true);
            }
            try {
                DataOutputStream output = new DataOutputStream(connection.getOutputStream());
                output.writeInt(bytes.length);
                output.write(bytes);
            } catch (SocketException ignored) {
                // The first partition has ended, so it measures no further cut.
            }
        }
    }

    /** Returns null unless this process has combined all slices of that cut. Throws if it has refused any vectors. */
    @Nullable
    Result findResult(long position) {
        if (failure != null) {
            throw failure;
        }
        return resultsByPosition.get(position);
    }

    @Override
    public synchronized void close() throws IOException {
        if (listener != null) {
            listener.close();
        }
        if (connection != null) {
            connection.close();
        }
    }

    private void addPartial(byte[] bytes) {
        PartialReport partial = PartialCodec.decodePartial(bytes);
        long position = partial.inputs().cutHeader().position();
        synchronized (combinersByPosition) {
            RiskCombiner combiner = combinersByPosition.computeIfAbsent(position, absent -> new RiskCombiner());
            combiner.addPartial("slices " + partial.totals().slices(), partial);
            if (combiner.hasAllSlices()) {
                combinersByPosition.remove(position);
                resultsByPosition.put(position, new Result(combiner.combinePartials(), System.nanoTime()));
            }
        }
    }

    private void acceptConnections(ServerSocket server) {
        try {
            while (true) {
                Socket socket = server.accept();
                startThread(() -> readPartials(socket));
            }
        } catch (IOException e) {
            // The listener is closed.
        }
    }

    private void readPartials(Socket socket) {
        try (socket) {
            DataInputStream input = new DataInputStream(socket.getInputStream());
            while (true) {
                addPartial(input.readNBytes(Math.min(input.readInt(), MAX_PARTIAL_BYTES)));
            }
        } catch (IOException e) {
            // That partition has ended. Cuts that lack its slices have no result.
        } catch (RuntimeException e) {
            failure = e;
        }
    }

    private static void startThread(Runnable task) {
        Thread thread = new Thread(task, "risk-reducer");
        thread.setDaemon(true);
        thread.start();
    }
}
