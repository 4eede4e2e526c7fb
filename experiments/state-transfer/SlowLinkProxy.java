import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * Forwards loopback port P + 10 to each given port P, with the round trip and the rate of one TCP stream that were
 * measured between machines. It does not limit the sum of the streams.
 */
final class SlowLinkProxy {
    private static final int PORT_OFFSET = 10;
    private static final long ONE_WAY_DELAY_NS = 1_000_000;
    private static final long BYTES_PER_SECOND = 80_000_000;
    private static final ExecutorService THREADS = Executors.newCachedThreadPool();

    private record Packet(long dueNs, byte[] bytes) {}

    public static void main(String[] ports) {
        for (String port : ports) {
            THREADS.submit(() -> acceptConnections(Integer.parseInt(port)));
        }
    }

    private static Void acceptConnections(int port) throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (ServerSocket listener = new ServerSocket(port + PORT_OFFSET, 0, loopback)) {
            while (true) {
                Socket client = listener.accept();
                Socket replica = new Socket(loopback, port);
                startForwarding(client, replica);
                startForwarding(replica, client);
            }
        }
    }

    private static void startForwarding(Socket source, Socket target) {
        BlockingQueue<Packet> packets = new LinkedBlockingQueue<>();
        THREADS.submit(() -> readPackets(source, packets));
        THREADS.submit(() -> writePackets(packets, target));
    }

    private static Void readPackets(Socket source, BlockingQueue<Packet> packets) throws IOException {
        byte[] buffer = new byte[64 << 10];
        long transmittedNs = System.nanoTime();
        for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
            transmittedNs = Math.max(transmittedNs, System.nanoTime()) + length * 1_000_000_000L / BYTES_PER_SECOND;
            packets.add(new Packet(transmittedNs + ONE_WAY_DELAY_NS, Arrays.copyOf(buffer, length)));
        }
        return null;
    }

    private static Void writePackets(BlockingQueue<Packet> packets, Socket target)
            throws IOException, InterruptedException {
        target.setTcpNoDelay(true);
        while (true) {
            Packet packet = packets.take();
            while (packet.dueNs - System.nanoTime() > 0) {
                LockSupport.parkNanos(packet.dueNs - System.nanoTime());
            }
            target.getOutputStream().write(packet.bytes);
        }
    }
}
