package io.ruthven.history.index;

import static io.ruthven.history.index.IndexFileWriter.WORDS_PER_BLOCK;
import static io.ruthven.history.index.IndexFileWriter.countBlocks;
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

/** Reads what an {@link IndexFileWriter} wrote, on one thread. It keeps no file open between reads. */
final class IndexFileReader {
    private static final int DATES_PER_BLOCK = PAYLOAD_BYTES / Integer.BYTES;

    /** Everything that a file holds about a run, except its entries. */
    record FileRun(String fileName, Run run, CounterRanges ranges) {}

    private final DataDirectory directory;
    private byte[] buffer = {};

    IndexFileReader(DataDirectory directory) {
        this.directory = directory;
    }

    /** Returns the runs of {@code segment} that have a date from {@code firstOpenDate} on. */
    List<FileRun> readRuns(IndexedSegment segment, int firstOpenDate) {
        String name = segment.indexFileName();
        SealedFile.open(directory, name).close();
        List<FileRun> runs = new ArrayList<>();
        long headerBlock = 0;
        ByteReader header = new ByteReader(readBlocks(name, headerBlock, 1));
        int tag = header.readUnsignedByte();
        for (; tag == IndexFileWriter.RUN_HEADER; tag = header.readUnsignedByte()) {
            long firstBlock = segment.firstBlock() + header.readLong();
            int blockCount = header.readInt();
            int entryCount = header.readInt();
            int rangeWordCount = CounterRanges.WORDS_PER_RANGE * header.readInt();
            int fenceCount = countBlocks(entryCount, Long.BYTES);
            long fencesBlock = headerBlock + 1 + fenceCount;
            long rangesBlock = fencesBlock + countBlocks(fenceCount, Long.BYTES);
            long datesBlock = rangesBlock + countBlocks(rangeWordCount, Long.BYTES);
            if (header.readInt() >= firstOpenDate) {
                long[] fences = readWords(name, fencesBlock, fenceCount);
                StoredRun stored = new StoredRun(firstBlock, headerBlock + 1, entryCount, fences);
                CounterRanges ranges = new CounterRanges(readWords(name, rangesBlock, rangeWordCount), rangeWordCount);
                runs.add(new FileRun(name, new Run(stored, readDates(name, datesBlock, blockCount)), ranges));
            }
            headerBlock = datesBlock + countBlocks(blockCount, Integer.BYTES);
            header = new ByteReader(readBlocks(name, headerBlock, 1));
        }
        if (tag != IndexFileWriter.TRAILER) {
            throw new CorruptFileException(name, "has the unknown tag " + tag + " in block " + headerBlock);
        }
        if (header.readLong() != segment.history().checksum()) {
            throw new CorruptFileException(name, "belongs to a history segment with another checksum");
        }
        return runs;
    }

    /** Copies {@code wordCount} words, from the start of {@code fileBlock} on, into {@code target}. */
    void readWords(String name, long fileBlock, int wordCount, long[] target, int targetIndex) {
        int blockCount = countBlocks(wordCount, Long.BYTES);
        byte[] blocks = readBlocks(name, fileBlock, blockCount);
        for (int block = 0; block < blockCount; block++) {
            int first = block * WORDS_PER_BLOCK;
            int count = Math.min(WORDS_PER_BLOCK, wordCount - first);
            for (int i = 0; i < count; i++) {
                target[targetIndex + first + i] = Bytes.getLong(blocks, block * BLOCK_BYTES + i * Long.BYTES);
            }
        }
    }

    private long[] readWords(String name, long fileBlock, int wordCount) {
        long[] words = new long[wordCount];
        readWords(name, fileBlock, wordCount, words, 0);
        return words;
    }

    private int[] readDates(String name, long fileBlock, int dateCount) {
        byte[] blocks = readBlocks(name, fileBlock, countBlocks(dateCount, Integer.BYTES));
        int[] dates = new int[dateCount];
        for (int i = 0; i < dateCount; i++) {
            dates[i] = Bytes.getInt(blocks, i / DATES_PER_BLOCK * BLOCK_BYTES + i % DATES_PER_BLOCK * Integer.BYTES);
        }
        return dates;
    }

    private byte[] readBlocks(String name, long fileBlock, int blockCount) {
        if (buffer.length < blockCount * BLOCK_BYTES) {
            buffer = new byte[blockCount * BLOCK_BYTES];
        }
        try (BlockReader reader = new BlockReader(directory, name)) {
            reader.readBlocks(fileBlock, blockCount, buffer, 0);
        }
        return buffer;
    }
}
