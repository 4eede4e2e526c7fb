package io.ruthven.loadgen.measure;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.FutureTask;
import org.HdrHistogram.Histogram;

/**
 * What this machine needs for the two steps that no durable, replicated acknowledgement can avoid.
 *
 * @param fdatasync a 4 KiB write into a preallocated, written file, and {@code fdatasync}
 * @param roundTrip one byte there and back over blocking loopback TCP sockets
 */
public record HardwareLimits(Latency fdatasync, Latency roundTrip) {
    private static final int BLOCK_BYTES = 4096;
    private static final int MAX_SAMPLE_COUNT = 2000;
    private static final long MAX_SAMPLING_NS = 500_000_000;

    private interface Operation {
        void run(int sampleIndex) throws IOException;
    }

    /** Measures the file system that holds {@code directory}. Takes about a second. */
    public static HardwareLimits measureMachine(Path directory) throws IOException {
        return new HardwareLimits(measureFdatasync(directory), measureRoundTrip());
    }

    private static Latency measureFdatasync(Path directory) throws IOException {
        Path path = Files.createTempFile(directory, "fdatasync", ".tmp");
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
            ByteBuffer block = ByteBuffer.allocateDirect(BLOCK_BYTES);
            for (int index = 0; index < MAX_SAMPLE_COUNT; index++) {
                file.write(block.clear());
            }
            file.force(true);
            return sampleLatency(index -> {
                file.write(block.clear(), (long) index * BLOCK_BYTES);
                file.force(false);
            });
        } finally {
            Files.delete(path);
        }
    }

    private static Latency measureRoundTrip() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
                Socket server = listener.accept()) {
            client.setTcpNoDelay(true);
            server.setTcpNoDelay(true);
            Runnable echo = new FutureTask<>(() -> server.getInputStream().transferTo(server.getOutputStream()));
            new Thread(echo, "echo").start();
            return sampleLatency(index -> {
                client.getOutputStream().write(1);
                if (client.getInputStream().read() != 1) {
                    throw new IOException("the loopback echo failed at sample " + index);
                }
            });
        }
    }

    private static Latency sampleLatency(Operation operation) throws IOException {
        Histogram micros = new Histogram(2);
        long deadlineNs = System.nanoTime() + MAX_SAMPLING_NS;
        for (int index = 0; index < MAX_SAMPLE_COUNT && System.nanoTime() < deadlineNs; index++) {
            long startNs = System.nanoTime();
            operation.run(index);
            micros.recordValue((System.nanoTime() - startNs) / 1000);
        }
        return Latency.fromMicros(micros);
    }
}
