package io.ruthven.history.index;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;
import static io.ruthven.storage.sealed.Blocks.PAYLOAD_BYTES;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.Bytes;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.sealed.BlockReader;
import io.ruthven.storage.sealed.SealedFile;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** Streams the runs that an {@link IndexFileWriter} wrote. It keeps no file open between reads. */
public final class IndexFileReader {
    private static final int DATES_PER_BLOCK = PAYLOAD_BYTES / Integer.BYTES;
    private static final int ENTRIES_PER_BLOCK = PAYLOAD_BYTES / Long.BYTES;
    private static final int MAX_ENTRIES_PER_READ = 64 * ENTRIES_PER_BLOCK;

    private final DataDirectory directory;
    private final String name;
    private final long segmentFirstBlock;
    private final long historyChecksum;
    private byte[] buffer = {};

    public IndexFileReader(DataDirectory directory, String name, long segmentFirstBlock, long historyChecksum) {
        this.directory = directory;
        this.name = name;
        this.segmentFirstBlock = segmentFirstBlock;
        this.historyChecksum = historyChecksum;
    }

    /** Returns the runs that have a date from {@code firstOpenDate} on. */
    List<Run> readRuns(int firstOpenDate) {
        SealedFile.open(directory, name).close();
        List<Run> runs = new ArrayList<>();
        long fileBlock = 0;
        ByteReader header = new ByteReader(readBlocks(fileBlock, 1));
        while (header.readUnsignedByte() == IndexFileWriter.RUN_HEADER) {
            long firstBlock = segmentFirstBlock + header.readLong();
            int blockCount = header.readInt();
            int entryCount = header.readInt();
            long entriesBlock = fileBlock + 1 + divideRoundingUp(blockCount, DATES_PER_BLOCK);
            if (header.readInt() >= firstOpenDate) {
                BlockRange range = new BlockRange(firstBlock, readDates(fileBlock + 1, blockCount), entryCount);
                long[] entries = new long[Math.min(entryCount, MAX_ENTRIES_PER_READ)];
                runs.add(new Run(range, entries, 0, new EntryReader(entriesBlock, entryCount)));
            }
            fileBlock = entriesBlock + divideRoundingUp(entryCount, ENTRIES_PER_BLOCK);
            header = new ByteReader(readBlocks(fileBlock, 1));
        }
        if (header.readLong() != historyChecksum) {
            throw new CorruptFileException(name, "belongs to a history segment with another checksum");
        }
        return runs;
    }

    private int[] readDates(long fileBlock, int dateCount) {
        byte[] blocks = readBlocks(fileBlock, divideRoundingUp(dateCount, DATES_PER_BLOCK));
        int[] dates = new int[dateCount];
        for (int i = 0; i < dateCount; i++) {
            dates[i] = Bytes.getInt(blocks, i / DATES_PER_BLOCK * BLOCK_BYTES + i % DATES_PER_BLOCK * Integer.BYTES);
        }
        return dates;
    }

    private byte[] readBlocks(long fileBlock, int blockCount) {
        if (buffer.length < blockCount * BLOCK_BYTES) {
            buffer = new byte[blockCount * BLOCK_BYTES];
        }
        try (BlockReader reader = new BlockReader(directory, name)) {
            reader.readBlocks(fileBlock, blockCount, buffer, 0);
        }
        return buffer;
    }

    private static int divideRoundingUp(int dividend, int divisor) {
        return (dividend + divisor - 1) / divisor;
    }

    /** Refills the entries of one {@link Run}. */
    private final class EntryReader implements ToIntFunction<long[]> {
        private long fileBlock;
        private int remainingCount;

        EntryReader(long fileBlock, int entryCount) {
            this.fileBlock = fileBlock;
            this.remainingCount = entryCount;
        }

        @Override
        public int applyAsInt(long[] entries) {
            int entryCount = Math.min(remainingCount, entries.length);
            if (entryCount == 0) {
                return 0;
            }
            int blockCount = divideRoundingUp(entryCount, ENTRIES_PER_BLOCK);
            byte[] blocks = readBlocks(fileBlock, blockCount);
            for (int block = 0; block < blockCount; block++) {
                int first = block * ENTRIES_PER_BLOCK;
                int count = Math.min(ENTRIES_PER_BLOCK, entryCount - first);
                for (int i = 0; i < count; i++) {
                    entries[first + i] = Bytes.getLong(blocks, block * BLOCK_BYTES + i * Long.BYTES);
                }
            }
            fileBlock += blockCount;
            remainingCount -= entryCount;
            return entryCount;
        }
    }
}
