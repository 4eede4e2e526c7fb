package io.ruthven.history.index;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;

import io.ruthven.protocol.ByteReader;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.sealed.BlockReader;
import io.ruthven.storage.sealed.SealedFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads what an {@link IndexFileWriter} wrote, on one thread. It keeps no file open between reads. */
final class IndexFileReader {
    /** Everything that a file holds about a run, except its entries. */
    record FileRun(String fileName, Run run) {}

    private final DataDirectory directory;
    private byte[] buffer = new byte[BLOCK_BYTES];

    IndexFileReader(DataDirectory directory) {
        this.directory = directory;
    }

    /** Returns the runs of {@code segment} that have a date from {@code firstOpenDate} on. */
    List<FileRun> readRuns(IndexedSegment segment, int firstOpenDate) {
        String name = segment.indexFileName();
        SealedFile.open(directory, name).close();
        List<FileRun> runs = new ArrayList<>();
        long headerBlock = 0;
        ByteReader header = readHeader(name, headerBlock);
        int tag = header.readUnsignedByte();
        for (; tag == IndexFileWriter.RUN_HEADER; tag = header.readUnsignedByte()) {
            long firstBlock = segment.firstBlock() + header.readLong();
            int blockCount = header.readInt();
            Column fingerprints = new Column(headerBlock + 1, header.readInt(), header.readUnsignedByte());
            Column fences =
                    StoredRun.locateBlockFields(fingerprints).locateNext(fingerprints.getBlockCount(), Long.BYTES);
            if (header.readInt() != IndexFileWriter.NO_COUNTER_RANGES) {
                throw new CorruptFileException(name, "has counter ranges in block " + headerBlock);
            }
            Column dates = fences.locateNext(blockCount, Integer.BYTES);
            if (header.readInt() >= firstOpenDate) {
                StoredRun stored = new StoredRun(firstBlock, fingerprints, readWords(name, fences));
                runs.add(new FileRun(name, new Run(stored, readDates(name, dates))));
            }
            headerBlock = dates.getEndFileBlock();
            header = readHeader(name, headerBlock);
        }
        if (tag != IndexFileWriter.TRAILER) {
            throw new CorruptFileException(name, "has the unknown tag " + tag + " in block " + headerBlock);
        }
        if (header.readLong() != segment.history().checksum()) {
            throw new CorruptFileException(name, "belongs to a history segment with another checksum");
        }
        return runs;
    }

    /** Returns a source that opens the file for each read, because a load reads thousands of columns at once. */
    static ColumnReader.BlockSource createBlockSource(DataDirectory directory, String name) {
        return (firstFileBlock, blockCount, target, offset) -> {
            try (BlockReader reader = new BlockReader(directory, name)) {
                reader.readBlocks(firstFileBlock, blockCount, target, offset);
            }
        };
    }

    private ByteReader readHeader(String name, long fileBlock) {
        createBlockSource(directory, name).readBlocks(fileBlock, 1, buffer, 0);
        return new ByteReader(buffer);
    }

    private long[] readWords(String name, Column column) {
        ColumnReader reader = openColumn(name, column);
        long[] words = new long[column.valueCount()];
        Arrays.setAll(words, index -> reader.readValue());
        return words;
    }

    private int[] readDates(String name, Column column) {
        ColumnReader reader = openColumn(name, column);
        int[] dates = new int[column.valueCount()];
        Arrays.setAll(dates, index -> (int) reader.readValue());
        return dates;
    }

    private ColumnReader openColumn(String name, Column column) {
        if (buffer.length < column.getBlockCount() * BLOCK_BYTES) {
            buffer = new byte[column.getBlockCount() * BLOCK_BYTES];
        }
        ColumnReader.Buffer blocks = new ColumnReader.Buffer(buffer, 0, column.getBlockCount());
        return new ColumnReader(createBlockSource(directory, name), column, 0, column.valueCount(), blocks);
    }
}
