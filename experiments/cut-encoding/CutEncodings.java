import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Times encode, hash, compress, send, decompress and verify, pipelined over 8 loopback connections. */
final class CutEncodings {
    private static final int STREAM_COUNT = 8;
    private static final int BUFFER_BYTES = 1 << 20;
    private static final List<Encoding> ENCODINGS = List.of(
            new Encoding("raw", Encoding::encodeRaw, Encoding.Compressor.NONE),
            new Encoding("raw + LZ4", Encoding::encodeRaw, Encoding.Compressor.LZ4),
            new Encoding("raw + zstd", Encoding::encodeRaw, Encoding.Compressor.ZSTD),
            new Encoding("varints", Encoding::encodeVarints, Encoding.Compressor.NONE),
            new Encoding("decimal varints", Encoding::encodeDecimalVarints, Encoding.Compressor.NONE),
            new Encoding("descriptors", RowCodec::encodeRows, Encoding.Compressor.NONE),
            new Encoding("descriptors + LZ4", RowCodec::encodeRows, Encoding.Compressor.LZ4),
            new Encoding("descriptors + zstd", RowCodec::encodeRows, Encoding.Compressor.ZSTD));

    /** Delays each chunk until a link of the given rate, shared by all streams, would have carried it. */
    private record Link(long nsPerByte, AtomicLong busyUntilNs, AtomicLong byteCount) {
        Link(long nsPerByte) {
            this(nsPerByte, new AtomicLong(System.nanoTime()), new AtomicLong());
        }

        void awaitTransmission(int length) {
            byteCount.addAndGet(length);
            long endNs = busyUntilNs.updateAndGet(busy -> Math.max(busy, System.nanoTime()) + length * nsPerByte);
            while (System.nanoTime() < endNs) {
                LockSupport.parkNanos(endNs - System.nanoTime());
            }
        }
    }

    private static final class Stream {
        final List<RowBatch> chunks = new ArrayList<>();
        private final ByteWriter encoded = new ByteWriter();
        private final byte[] sent = new byte[BUFFER_BYTES];
        private final byte[] received = new byte[BUFFER_BYTES];
        private final byte[] decompressed = new byte[BUFFER_BYTES];
        private final Socket sender;
        private final DataInputStream receiver;

        Stream(ServerSocket server) throws IOException {
            sender = new Socket(server.getInetAddress(), server.getLocalPort());
            sender.setTcpNoDelay(true);
            receiver = new DataInputStream(server.accept().getInputStream());
        }

        Void sendChunks(Encoding encoding, Link link) throws IOException {
            for (RowBatch chunk : chunks) {
                encoded.clear();
                encoding.encoder().accept(chunk, encoded);
                byte[] digest = Sha256.computeDigest(encoded.getArray(), 0, encoded.getLength());
                int length = encoding.compressor().compressBytes(encoded.getArray(), encoded.getLength(), sent);
                link.awaitTransmission(length);
                sender.getOutputStream()
                        .write(ByteBuffer.allocate(Integer.BYTES + digest.length)
                                .putInt(length)
                                .put(digest)
                                .array());
                sender.getOutputStream().write(sent, 0, length);
            }
            return null;
        }

        Void receiveChunks(Encoding encoding) throws IOException {
            for (int index = 0; index < chunks.size(); index++) {
                int length = receiver.readInt();
                byte[] digest = receiver.readNBytes(Sha256.DIGEST_BYTES);
                receiver.readFully(received, 0, length);
                int decompressedLength = encoding.compressor().decompressBytes(received, length, decompressed);
                if (!Arrays.equals(digest, Sha256.computeDigest(decompressed, 0, decompressedLength))) {
                    throw new IllegalStateException("chunk " + index + " does not match its checksum");
                }
            }
            return null;
        }
    }

    public static void main(String[] arguments) throws IOException {
        Cut cut = new SampleBook().renderCut();
        List<Stream> streams = new ArrayList<>();
        try (ServerSocket server = new ServerSocket(0, STREAM_COUNT, InetAddress.getLoopbackAddress())) {
            while (streams.size() < STREAM_COUNT) {
                streams.add(new Stream(server));
            }
        }
        for (int index = 0; index < cut.getChunkCount(); index++) {
            RowBatch chunk = new RowBatch();
            cut.decodeChunk(index, chunk);
            streams.get(index % STREAM_COUNT).chunks.add(chunk);
        }
        ForkJoinPool threads = new ForkJoinPool(2 * STREAM_COUNT);
        for (Encoding encoding : ENCODINGS) {
            Link counter = new Link(0);
            transferCut(threads, streams, encoding, counter);
            System.out.printf(
                    "%-18s %5.2f bytes/row; loopback %s; 100 MB/s %s%n",
                    encoding.name(),
                    counter.byteCount.doubleValue() / cut.getRowCount(),
                    Timing.measureRuns(20, 21, () -> transferCut(threads, streams, encoding, new Link(0))),
                    Timing.measureRuns(0, 3, () -> transferCut(threads, streams, encoding, new Link(10))));
        }
    }

    private static void transferCut(ForkJoinPool threads, List<Stream> streams, Encoding encoding, Link link) {
        List<Callable<Void>> tasks = new ArrayList<>();
        for (Stream stream : streams) {
            tasks.add(() -> stream.sendChunks(encoding, link));
            tasks.add(() -> stream.receiveChunks(encoding));
        }
        tasks.stream().map(threads::submit).toList().forEach(ForkJoinTask::join);
    }
}
