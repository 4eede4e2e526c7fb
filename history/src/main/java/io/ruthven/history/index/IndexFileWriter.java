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
    static final int RUN_HEADER = 5;

    static final int TRAILER = 6;
    /** Release 0.1.0 indexed consecutive IDs as ranges. A file that has any is rebuilt. */
    static final int NO_COUNTER_RANGES = 0;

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

        int fingerprintBytes = chooseFingerprintBytes(memtable.getSlots());
        ByteWriter block = new ByteWriter(PAYLOAD_BYTES);
        appendBlock(block.writeByte(RUN_HEADER)
                .writeLong(memtable.getFirstBlock() - segmentFirstBlock)
                .writeInt(maxDates.length)
                .writeInt(memtable.getEntryCount())
                .writeByte(fingerprintBytes)
                .writeInt(NO_COUNTER_RANGES)
                .writeInt(Arrays.stream(maxDates).max().orElseThrow()));
        Column fingerprints = locateColumn(memtable.getEntryCount(), fingerprintBytes);
        long[] fences = writeColumn(fingerprints, memtable.getSlots(), Entries.BLOCK_BITS);
        writeColumn(locateColumn(memtable.getEntryCount(), Entries.BLOCK_FIELD_BYTES), memtable.getSlots(), 0);
        writeColumn(locateColumn(fences.length, Long.BYTES), fences, 0);

        for (int date : maxDates) {
            if (block.writeInt(date).getLength() == PAYLOAD_BYTES) {
                appendBlock(block);
            }
        }
        appendBlock(block);
        getFile().flush();
        return new Run(new StoredRun(memtable.getFirstBlock(), fingerprints, fences), maxDates);
    }

    /** Returns the size of the largest difference of two consecutive fingerprints, which is 4 for a full memtable. */
    private static int chooseFingerprintBytes(long[] slots) {
        long previous = 0;
        long differenceBits = 1;
        for (long slot : slots) {
            long difference = Entries.getFingerprint(slot) - previous;
            // The difference of an empty slot is negative, and becomes 0.
            difference &= ~(difference >> 63);
            differenceBits |= difference;
            previous += difference;
        }
        return Long.BYTES - Long.numberOfLeadingZeros(differenceBits) / Byte.SIZE;
    }

    private Column locateColumn(int valueCount, int valueBytes) {
        return new Column(getFile().getBlockCount(), valueCount, valueBytes);
    }

    /** Writes the bits from {@code shift} on of the words that are not 0, and returns the first word of each block. */
    private long[] writeColumn(Column column, long[] words, int shift) {
        long[] firstWords = new long[column.getBlockCount()];
        byte[] payload = new byte[PAYLOAD_BYTES + Long.BYTES];
        int valueBytes = column.valueBytes();
        int valuesPerBlock = column.getValuesPerBlock();
        int wordIndex = 0;
        for (int block = 0; block < firstWords.length; block++) {
            while (words[wordIndex] == 0) {
                wordIndex++;
            }
            firstWords[block] = words[wordIndex];
            int payloadLength = Math.min(valuesPerBlock, column.valueCount() - block * valuesPerBlock) * valueBytes;
            for (int length = 0; length < payloadLength; ) {
                // Half of a memtable's slots are empty at random, so a branch would often be mispredicted.
                long word = words[wordIndex++];
                Bytes.putLong(payload, length, word >>> shift);
                length += (int) ((word | -word) >> 63) & valueBytes;
            }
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
