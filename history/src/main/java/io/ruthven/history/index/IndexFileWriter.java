package io.ruthven.history.index;

import static io.ruthven.storage.sealed.Blocks.PAYLOAD_BYTES;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFileWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes the runs of one history segment, in the format of docs/history.md. It creates its file on first use. */
public final class IndexFileWriter implements AutoCloseable {
    /** A file with any other tags is rebuilt, so a new layout needs only new tags. */
    static final int RUN_HEADER = 3;

    static final int TRAILER = 4;
    static final int WORDS_PER_BLOCK = PAYLOAD_BYTES / Long.BYTES;

    private final DataDirectory directory;
    private final String scratchName;
    private final IoPacer pacer;
    private final long segmentFirstBlock;
    private @Nullable SealedFileWriter file;

    public IndexFileWriter(DataDirectory directory, String scratchName, IoPacer pacer, long segmentFirstBlock) {
        this.directory = directory;
        this.scratchName = scratchName;
        this.pacer = pacer;
        this.segmentFirstBlock = segmentFirstBlock;
    }

    /** Publishes the file. {@code historyChecksum} ties it to the bytes of its history segment. */
    public void seal(String name, long historyChecksum) {
        appendBlock(new ByteWriter().writeByte(TRAILER).writeLong(historyChecksum));
        getFile().seal(name);
        file = null;
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
        }
    }

    /** Writes a memtable that is not empty. Afterwards the run can be read from the scratch file. */
    Run writeRun(Memtable memtable) {
        int[] maxDates = memtable.copyMaxDates();
        CounterRanges ranges = memtable.getRanges();
        ByteWriter block = new ByteWriter(PAYLOAD_BYTES);
        appendBlock(block.writeByte(RUN_HEADER)
                .writeLong(memtable.getFirstBlock() - segmentFirstBlock)
                .writeInt(maxDates.length)
                .writeInt(memtable.getEntryCount())
                .writeInt(ranges.getCount())
                .writeInt(Arrays.stream(maxDates).max().orElseThrow()));
        long entriesBlock = getFile().getBlockCount();
        long[] fences = writeWords(memtable.getSlots(), memtable.getEntryCount());
        writeWords(fences, fences.length);
        writeWords(ranges.getWords(), CounterRanges.WORDS_PER_RANGE * ranges.getCount());
        for (int date : maxDates) {
            if (block.writeInt(date).getLength() == PAYLOAD_BYTES) {
                appendBlock(block);
            }
        }
        appendBlock(block);
        getFile().flush();
        return new Run(
                new StoredRun(memtable.getFirstBlock(), entriesBlock, memtable.getEntryCount(), fences), maxDates);
    }

    /** Returns the number of file blocks that hold {@code elementCount} integers of {@code elementBytes} each. */
    static int countBlocks(int elementCount, int elementBytes) {
        int elementsPerBlock = PAYLOAD_BYTES / elementBytes;
        return (elementCount + elementsPerBlock - 1) / elementsPerBlock;
    }

    /** Writes the first {@code wordCount} words that are not 0, and returns the first word of each block. */
    private long[] writeWords(long[] words, int wordCount) {
        long[] firstWords = new long[countBlocks(wordCount, Long.BYTES)];
        byte[] payload = new byte[PAYLOAD_BYTES];
        int wordIndex = 0;
        for (int block = 0; block < firstWords.length; block++) {
            int payloadLength = Math.min(WORDS_PER_BLOCK, wordCount - block * WORDS_PER_BLOCK) * Long.BYTES;
            for (int length = 0; length < payloadLength; ) {
                // Half of a memtable's slots are empty at random, so a branch would often be mispredicted.
                long word = words[wordIndex++];
                Bytes.putLong(payload, length, word);
                length += (int) ((word | -word) >>> 63) * Long.BYTES;
            }
            firstWords[block] = Bytes.getLong(payload, 0);
            getFile().appendBlock(payload, 0, payloadLength);
        }
        return firstWords;
    }

    private void appendBlock(ByteWriter block) {
        if (block.getLength() > 0) {
            getFile().appendBlock(block.getArray(), 0, block.getLength());
            block.clear();
        }
    }

    private SealedFileWriter getFile() {
        if (file == null) {
            file = new SealedFileWriter(directory, scratchName, pacer);
        }
        return file;
    }
}
