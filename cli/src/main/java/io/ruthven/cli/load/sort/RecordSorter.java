package io.ruthven.cli.load.sort;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts records by partition, and then by a non-negative key. Writers distribute them over the partitions' blocks in a
 * temporary file. A partition is then sorted in memory, or first distributed over key ranges if it is too large.
 */
public final class RecordSorter implements Closeable {
    private static final int BLOCK_BYTES = 16 << 10;
    private static final int MAX_RANGE_COUNT = 256;

    /** What a record takes during the sort, beyond its bytes. */
    private static final int SORT_BYTES_PER_RECORD = 2 * (Long.BYTES + Integer.BYTES);

    /** {@code sampleKey} is the key of the block's last record. */
    private record Block(long offset, int byteCount, int recordCount, long sampleKey) {}

    private record Range(int partition, List<Block> blocks) {
        long countMemoryBytes() {
            return blocks.stream()
                    .mapToLong(block -> block.byteCount + (long) block.recordCount * SORT_BYTES_PER_RECORD)
                    .sum();
        }
    }

    private final TemporaryFile file = new TemporaryFile();
    private final List<Range> partitions;
    private final long maxRunBytes;
    private @Nullable List<Range> runs;

    /** {@code maxRunBytes} limits the memory of one {@link SortedRun}, beyond a block of 16 KB. */
    public RecordSorter(int partitionCount, long maxRunBytes) {
        this.partitions = createRanges(IntStream.range(0, partitionCount));
        this.maxRunBytes = maxRunBytes;
    }

    /** Returns a writer for one thread, which takes 16 KB for each partition that it uses. */
    public Writer openWriter() {
        return new Writer(partitions);
    }

    /** Counts the records of the flushed writers. */
    public long countRecords() {
        return partitions.stream()
                .flatMap(range -> range.blocks.stream())
                .mapToLong(Block::recordCount)
                .sum();
    }

    /**
     * Passes each run to {@code mapper}, on up to {@code threadCount} threads, and the results in order to {@code
     * consumer}, on this thread. All writers must be flushed. Equal keys of a partition lie in one run if they fit.
     */
    public <T> void readRuns(int threadCount, Function<SortedRun, T> mapper, Consumer<T> consumer) {
        if (runs == null) {
            runs = partitions.stream().flatMap(this::splitRange).toList();
        }
        Queue<CompletableFuture<T>> results = new ArrayDeque<>();
        for (Range range : runs) {
            if (results.size() == threadCount) {
                consumer.accept(results.remove().join());
            }
            results.add(CompletableFuture.supplyAsync(() -> mapper.apply(loadRun(range)), RecordSorter::startThread));
        }
        while (!results.isEmpty()) {
            consumer.accept(results.remove().join());
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private static void startThread(Runnable task) {
        Thread thread = new Thread(task, "input-sorter");
        thread.setDaemon(true);
        thread.start();
    }

    private static List<Range> createRanges(IntStream partitionIndexes) {
        return partitionIndexes
                .mapToObj(partition -> new Range(partition, new ArrayList<>()))
                .toList();
    }

    /** Returns non-empty ranges in key order. */
    private Stream<Range> splitRange(Range range) {
        long memoryBytes = range.countMemoryBytes();
        if (memoryBytes <= maxRunBytes) {
            return range.blocks.isEmpty() ? Stream.empty() : Stream.of(range);
        }
        long[] samples =
                range.blocks.stream().mapToLong(Block::sampleKey).sorted().toArray();
        int pivotCount = (int) Math.min(MAX_RANGE_COUNT, 2 * memoryBytes / maxRunBytes);
        long[] pivots = IntStream.rangeClosed(1, pivotCount)
                .mapToLong(index -> samples[(int) ((long) index * samples.length / (pivotCount + 1))])
                .distinct()
                .toArray();
        // Odd ranges hold the keys that equal a pivot, so every other range is smaller than its parent.
        List<Range> parts =
                createRanges(IntStream.range(0, 2 * pivots.length + 1).map(index -> range.partition));
        Writer writer = new Writer(parts);
        for (Block block : range.blocks) {
            ByteReader records = new ByteReader(readBlocks(List.of(block)));
            while (records.hasRemaining()) {
                long key = records.readVarLong();
                int length = records.readVarInt(records.getRemaining());
                int index = Arrays.binarySearch(pivots, key);
                writer.addRecord(
                        index >= 0 ? 2 * index + 1 : 2 * ~index, key, records.getArray(), records.skip(length), length);
            }
        }
        writer.flush();
        return IntStream.range(0, parts.size())
                .boxed()
                .flatMap(index -> index % 2 == 1 ? splitEqualKeys(parts.get(index)) : splitRange(parts.get(index)));
    }

    private Stream<Range> splitEqualKeys(Range range) {
        return range.countMemoryBytes() <= maxRunBytes
                ? Stream.of(range)
                : range.blocks.stream().map(block -> new Range(range.partition, List.of(block)));
    }

    private SortedRun loadRun(Range range) {
        return new SortedRun(
                range.partition,
                readBlocks(range.blocks),
                range.blocks.stream().mapToInt(Block::recordCount).sum());
    }

    private byte[] readBlocks(List<Block> blocks) {
        byte[] bytes = new byte
                [Math.toIntExact(blocks.stream().mapToLong(Block::byteCount).sum())];
        int offset = 0;
        for (Block block : blocks) {
            file.readBlock(block.offset, bytes, offset, block.byteCount);
            offset += block.byteCount;
        }
        return bytes;
    }

    /** Buffers one block per partition. */
    public final class Writer {
        private final List<Range> ranges;
        private final ByteWriter[] buffers;
        private final int[] recordCounts;
        private final long[] lastKeys;

        private Writer(List<Range> ranges) {
            this.ranges = ranges;
            buffers = new ByteWriter[ranges.size()];
            Arrays.setAll(buffers, index -> new ByteWriter(0));
            recordCounts = new int[buffers.length];
            lastKeys = new long[buffers.length];
        }

        public void addRecord(int partition, long key, ByteWriter value) {
            addRecord(partition, key, value.getArray(), 0, value.getLength());
        }

        public void addRecord(int partition, long key, byte[] value, int offset, int length) {
            ByteWriter buffer = buffers[partition];
            buffer.writeVarLong(key).writeVarLong(length).writeRaw(value, offset, length);
            recordCounts[partition]++;
            lastKeys[partition] = key;
            if (buffer.getLength() >= BLOCK_BYTES - 2 * length) {
                writeBlock(partition);
            }
        }

        public void flush() {
            IntStream.range(0, buffers.length)
                    .filter(index -> recordCounts[index] > 0)
                    .forEach(this::writeBlock);
        }

        private void writeBlock(int index) {
            ByteWriter buffer = buffers[index];
            long offset = file.appendBlock(buffer.getArray(), buffer.getLength());
            List<Block> blocks = ranges.get(index).blocks;
            synchronized (blocks) {
                blocks.add(new Block(offset, buffer.getLength(), recordCounts[index], lastKeys[index]));
            }
            buffer.clear();
            recordCounts[index] = 0;
        }
    }
}
