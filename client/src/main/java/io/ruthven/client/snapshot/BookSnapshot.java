package io.ruthven.client.snapshot;

import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutContents;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.PieceSection;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.SnapshotReceipt;
import io.ruthven.protocol.slice.SliceRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The slices of a live book at the position of a cut, with that cut's reference data. Their summaries equal those of two
 * copies and the digests of two voters; docs/snapshots.md says what that proves. It has no sources, and no file.
 *
 * <p>Close it after use: until then the book keeps the old version of each page that it changes. Thread-safe.
 */
public final class BookSnapshot extends CutContents {
    private final CutContents contents;
    private final SnapshotReceipt receipt;
    private final CompletableFuture<String> confirmation;

    BookSnapshot(CutContents contents, SnapshotReceipt receipt, CompletableFuture<String> confirmation) {
        this.contents = contents;
        this.receipt = receipt;
        this.confirmation = confirmation;
    }

    /** Returns what a reducer needs; see {@link io.ruthven.protocol.cut.SnapshotCoverage}. */
    public SnapshotReceipt getReceipt() {
        return receipt;
    }

    /** Returns whether the rows were downloaded, because the book was behind the cut, long past it, or differed from it. */
    public boolean isDownloaded() {
        return contents instanceof Cut;
    }

    /**
     * Yields the cut's checksum once the log has confirmed it and every byte of these slices is known to match it. It fails
     * with {@link DivergenceException} if they differ, and otherwise like a download. Closing the snapshot does not end it.
     */
    public CompletableFuture<String> getConfirmation() {
        return confirmation.copy();
    }

    @Override
    public long getPosition() {
        return receipt.position();
    }

    @Override
    public long getLocalRowCount() {
        return receipt.getRowCount();
    }

    @Override
    public int getFormatVersion() {
        return contents.getFormatVersion();
    }

    @Override
    public CutHeader getHeader() {
        return contents.getHeader();
    }

    @Override
    public int getSliceCount() {
        return receipt.sliceCount();
    }

    @Override
    public SliceRange getSlices() {
        return receipt.slices();
    }

    @Override
    public int getSliceChunkCount(int slice) {
        return contents.getSliceChunkCount(slice);
    }

    @Override
    public void decodeSliceChunk(int slice, int chunkIndex, RowBatch rows) {
        contents.decodeSliceChunk(slice, chunkIndex, rows);
    }

    @Override
    public List<CutPart> listParts(PieceSection section, int slice) {
        return contents.listParts(section, slice);
    }

    @Override
    public void requireOpen() {
        contents.requireOpen();
    }

    @Override
    public void close() {
        contents.close();
    }
}
