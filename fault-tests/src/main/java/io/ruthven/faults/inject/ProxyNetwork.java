package io.ruthven.faults.inject;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * TCP proxies between the replicas on loopback. A blocked direction is silent, as in a real partition: connections stay
 * open, and the bytes in transit arrive after the partition ends.
 */
final class ProxyNetwork implements AutoCloseable {
    // Below the ports of local clusters, which are unbound while a replica restarts.
    private static final int MIN_PORT = 2000;
    private static final int MAX_PORT = 5000;
    private static final int MAX_BIND_ATTEMPTS = 100;
    private static final int BUFFER_BYTES = 256 << 10;
    private static final long POLL_INTERVAL_NS = 5_000_000;

    private static final int SLOW_BYTES_PER_INTERVAL = 250;

    private record Direction(int fromId, int toId) {}

    private final Set<Direction> blockedDirections = ConcurrentHashMap.newKeySet();
    private final Set<Integer> slowSenderIds = ConcurrentHashMap.newKeySet();
    private final Set<Integer> alteredReceiverIds = ConcurrentHashMap.newKeySet();
    private final AtomicLong alteredPageCount = new AtomicLong();
    private final List<ServerSocket> listeners = new ArrayList<>();
    private final int minPort;
    private final int maxPort;

    ProxyNetwork() {
        this(MIN_PORT, MAX_PORT);
    }

    /** Listens on ports from {@code minPort} and below {@code maxPort}. */
    ProxyNetwork(int minPort, int maxPort) {
        this.minPort = minPort;
        this.maxPort = maxPort;
    }

    /** Returns the port at which replica {@code fromId} reaches replica {@code toId}, which listens on {@code port}. */
    int startProxy(int fromId, int toId, int port, boolean isFromShard) throws IOException {
        ServerSocket listener = bindFreePort();
        listeners.add(listener);
        startThread(() -> {
            while (!listener.isClosed()) {
                Socket accepted = listener.accept();
                startThread(() -> forwardConnection(accepted, fromId, toId, port, isFromShard));
            }
        });
        return listener.getLocalPort();
    }

    void blockDirection(int fromId, int toId) {
        blockedDirections.add(new Direction(fromId, toId));
    }

    void limitBandwidth(int fromId) {
        slowSenderIds.add(fromId);
    }

    /** Makes the feeds of shard server {@code shardId} wrong. */
    void alterFeeds(int shardId) {
        alteredReceiverIds.add(shardId);
    }

    long getAlteredPageCount() {
        return alteredPageCount.get();
    }

    void unblockAll() {
        alteredReceiverIds.clear();
        slowSenderIds.clear();
        blockedDirections.clear();
    }

    @Override
    public void close() throws IOException {
        unblockAll();
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }

    private void forwardConnection(Socket accepted, int fromId, int toId, int port, boolean isFromShard)
            throws IOException {
        try (accepted;
                Socket target = new Socket(InetAddress.getLoopbackAddress(), port)) {
            target.setTcpNoDelay(true);
            accepted.setTcpNoDelay(true);
            OutputStream responses =
                    isFromShard ? new FrameFilter(accepted.getOutputStream(), fromId) : accepted.getOutputStream();
            startThread(() -> forwardBytes(target, responses, new Direction(toId, fromId)));
            forwardBytes(accepted, target.getOutputStream(), new Direction(fromId, toId));
        }
    }

    private void forwardBytes(Socket source, OutputStream target, Direction direction) throws IOException {
        try (source;
                target) {
            byte[] buffer = new byte[BUFFER_BYTES];
            for (int length = 0; length >= 0; ) {
                target.write(buffer, 0, length);
                boolean isSlow = slowSenderIds.contains(direction.fromId());
                length = source.getInputStream().read(buffer, 0, isSlow ? SLOW_BYTES_PER_INTERVAL : BUFFER_BYTES);
                if (isSlow) {
                    LockSupport.parkNanos(POLL_INTERVAL_NS);
                }
                while (blockedDirections.contains(direction)) {
                    LockSupport.parkNanos(POLL_INTERVAL_NS);
                }
            }
        }
    }

    private ServerSocket bindFreePort() throws IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return new ServerSocket(
                        ThreadLocalRandom.current().nextInt(minPort, maxPort), 0, InetAddress.getLoopbackAddress());
            } catch (BindException e) {
                if (attemptCount == MAX_BIND_ATTEMPTS) {
                    throw e;
                }
            }
        }
    }

    /** Divides what a replica sends to a shard server into frames, for {@link FeedAlteration}. */
    private final class FrameFilter extends FilterOutputStream {
        private final int shardId;
        private final FeedAlteration alteration = new FeedAlteration();
        private final ByteWriter received = new ByteWriter();

        FrameFilter(OutputStream output, int shardId) {
            super(output);
            this.shardId = shardId;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            received.writeRaw(bytes, offset, length);
            ByteReader reader = new ByteReader(received.getArray(), 0, received.getLength());
            ByteWriter frames = new ByteWriter();
            while (reader.getRemaining() >= Integer.BYTES
                    && reader.getRemaining() - Integer.BYTES >= Bytes.getInt(reader.getArray(), reader.getOffset())) {
                byte[] frame = filterFrame(reader.readRaw(reader.readInt()));
                frames.writeInt(frame.length).writeRaw(frame, 0, frame.length);
            }
            if (frames.getLength() > 0) {
                byte[] rest = reader.readRaw(reader.getRemaining());
                received.clear();
                received.writeRaw(rest, 0, rest.length);
                out.write(frames.getArray(), 0, frames.getLength());
            }
        }

        private byte[] filterFrame(byte[] frame) {
            boolean isAltered = alteredReceiverIds.contains(shardId);
            byte[] result = isAltered || alteration.hasAltered() ? alteration.alterFrame(frame, isAltered) : frame;
            alteredPageCount.addAndGet(isAltered && !Arrays.equals(result, frame) ? 1 : 0);
            return result;
        }
    }

    private interface SocketTask {
        void run() throws IOException;
    }

    private static void startThread(SocketTask task) {
        Thread thread = new Thread(() -> {
            try {
                task.run();
            } catch (IOException expected) {
                // A replica has exited or the proxy was closed. The task has closed its sockets, which tells the peer.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }
}
