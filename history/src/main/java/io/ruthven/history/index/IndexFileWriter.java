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
    static final int RUN_HEADER = 1;
    static final int TRAILER = 2;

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

    public void writeRun(Memtable memtable) {
        if (memtable.getEntryCount() == 0) {
            return;
        }
        BlockRange range = memtable.copyBlockRange();
        ByteWriter block = new ByteWriter(PAYLOAD_BYTES);
        appendBlock(block.writeByte(RUN_HEADER)
                .writeLong(range.firstBlock() - segmentFirstBlock)
                .writeInt(range.maxDates().length)
                .writeInt(range.entryCount())
                .writeInt(Arrays.stream(range.maxDates()).max().orElseThrow()));
        for (int date : range.maxDates()) {
            if (block.writeInt(date).getLength() == PAYLOAD_BYTES) {
                appendBlock(block);
            }
        }
        appendBlock(block);
        writeEntries(memtable.getSlots(), block.getArray());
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

    private void writeEntries(long[] slots, byte[] payload) {
        int length = 0;
        for (long slot : slots) {
            // Half of the slots are empty at random, so a branch would often be mispredicted.
            Bytes.putLong(payload, length, slot);
            length += (int) ((slot | -slot) >>> 63) * Long.BYTES;
            if (length == PAYLOAD_BYTES) {
                getFile().appendBlock(payload, 0, length);
                length = 0;
            }
        }
        if (length > 0) {
            getFile().appendBlock(payload, 0, length);
        }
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
