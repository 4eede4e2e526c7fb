package io.ruthven.rows.slice;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.feed.ChangeDigests;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.rows.position.CheckpointRows;
import io.ruthven.rows.section.EntryPart;
import io.ruthven.rows.section.IdSection;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * The contents of a slice file, encoded in memory: a header with the change digests, the rows of a checkpoint with their scales, and the
 * accounts. Each is a sequence of length-prefixed blocks. Immutable.
 */
public final class SliceImage {
    static final int FORMAT_VERSION = 1;

    private final List<byte[]> rowBlocks;
    private final IdSection accounts;
    private final SliceSummary summary;
    private final ChangeDigests changeDigests;

    private SliceImage(List<byte[]> rowBlocks, SliceSnapshot snapshot) {
        this.rowBlocks = rowBlocks;
        this.accounts = snapshot.accounts();
        this.summary = snapshot.getSummary();
        this.changeDigests = snapshot.changeDigests();
    }

    /** The image does not refer to the pages of {@code snapshot}. {@code yieldCore} runs after each block. */
    public static SliceImage encodeSnapshot(SliceSnapshot snapshot, Runnable yieldCore) {
        List<byte[]> blocks = new ArrayList<>();
        CheckpointRows.encodeScaledBlocks(snapshot.rows(), block -> {
            blocks.add(block.toByteArray());
            yieldCore.run();
        });
        return new SliceImage(blocks, snapshot);
    }

    public SliceSummary getSummary() {
        return summary;
    }

    /** Returns the memory that only this image holds. */
    public long getRowBytes() {
        return rowBlocks.stream().mapToLong(block -> block.length).sum();
    }

    /**
     * Writes the image. A file may become the only copy of its rows, so this first decodes them again.
     *
     * @throws IllegalStateException if the encoded rows do not have the summary of the snapshot
     */
    public void writeTo(OutputStream output) throws IOException {
        SliceSummary decoded = CheckpointRows.computeSummary(rowBlocks, accounts.getAccountDigest());
        if (!decoded.equals(summary)) {
            throw new IllegalStateException("the encoded rows have " + decoded + "; expected " + summary);
        }
        ByteWriter block = new ByteWriter().writeInt(0).writeVarLong(FORMAT_VERSION);
        changeDigests.encode(block);
        writeBlock(block, output);
        for (byte[] rows : rowBlocks) {
            output.write(rows);
        }
        output.write(new byte[Integer.BYTES]);
        for (EntryPart part : accounts.getParts()) {
            part.forEachEntry(entry -> block.writeVarLong(entry.getRemaining())
                    .writeRaw(entry.getArray(), entry.getOffset(), entry.getRemaining()));
            writeBlock(block, output);
        }
        output.write(new byte[Integer.BYTES]);
    }

    /** {@code block} starts with room for its length, and is then reset to that. */
    private static void writeBlock(ByteWriter block, OutputStream output) throws IOException {
        Bytes.putInt(block.getArray(), 0, block.getLength() - Integer.BYTES);
        output.write(block.getArray(), 0, block.getLength());
        block.setLength(Integer.BYTES);
    }
}
