import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;

/** Times one durable 4 KiB append to a zero-filled file, with three writers on one disk. Argument: a directory. */
public final class SyncLatency {
    private static final int BLOCK_BYTES = 4096;
    private static final int APPEND_COUNT = 8192;
    private static final int WRITER_COUNT = 3;

    private enum Method {
        BUFFERED_FDATASYNC(WRITE),
        BUFFERED_DSYNC(WRITE, DSYNC),
        DIRECT_FDATASYNC(WRITE, ExtendedOpenOption.DIRECT),
        DIRECT_DSYNC(WRITE, DSYNC, ExtendedOpenOption.DIRECT);

        final Set<OpenOption> options;

        Method(OpenOption... options) {
            this.options = Set.of(options);
        }
    }

    public static void main(String[] arguments) throws Exception {
        ExecutorService writers = Executors.newFixedThreadPool(WRITER_COUNT);
        for (int round = 0; round < 3; round++) {
            for (Method method : Method.values()) {
                List<Future<long[]>> results = new ArrayList<>();
                for (int i = 0; i < WRITER_COUNT; i++) {
                    Path path = createSegment(Path.of(arguments[0], "segment-" + i));
                    results.add(writers.submit(() -> timeAppends(path, method)));
                }
                LongStream all = LongStream.empty();
                for (Future<long[]> result : results) {
                    all = LongStream.concat(all, LongStream.of(result.get()));
                }
                long[] micros = all.sorted().toArray();
                int count = micros.length;
                System.out.printf(
                        "%-20s p50 %d p99 %d p99.9 %d us%n",
                        method, micros[count / 2], micros[count * 99 / 100], micros[count * 999 / 1000]);
            }
        }
        writers.shutdown();
    }

    private static Path createSegment(Path path) throws IOException {
        if (!Files.exists(path)) {
            Files.write(path, new byte[BLOCK_BYTES * APPEND_COUNT]);
        }
        try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
            channel.force(true);
        }
        return path;
    }

    private static long[] timeAppends(Path path, Method method) throws IOException {
        ByteBuffer block = ByteBuffer.allocateDirect(2 * BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
        long[] micros = new long[APPEND_COUNT];
        try (FileChannel channel = FileChannel.open(path, method.options)) {
            for (int i = 0; i < APPEND_COUNT; i++) {
                long startNs = System.nanoTime();
                channel.write(block.clear().limit(BLOCK_BYTES).putLong(0, startNs), (long) i * BLOCK_BYTES);
                if (!method.options.contains(DSYNC)) {
                    channel.force(false);
                }
                micros[i] = (System.nanoTime() - startNs) / 1000;
            }
        }
        return micros;
    }
}
