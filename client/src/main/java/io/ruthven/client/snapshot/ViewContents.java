package io.ruthven.client.snapshot;

import io.ruthven.client.cut.AgreedSummary;
import io.ruthven.protocol.cut.CutContents;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutPiece;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.PieceSection;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.rows.position.PositionSnapshot;
import io.ruthven.rows.section.EntryPart;
import io.ruthven.rows.slice.SliceSnapshot;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads rows from the pages of a {@link BookView}, of which it owns one reference. */
final class ViewContents extends CutContents {
    /** Releases the view of an instance that was never closed, whose pages the book could otherwise never reuse. */
    private static final Cleaner CLEANER = Cleaner.create();

    private final BookView view;
    private final AgreedSummary summary;
    private final CutPiece reference;
    private final Cleaner.Cleanable releaser;
    private volatile boolean isClosed;

    /** Counted on the first use, because the reference piece can have thousands of parts. */
    private volatile @Nullable CutHeader header;

    ViewContents(BookView view, AgreedSummary summary, CutPiece reference) {
        this.view = view;
        this.summary = summary;
        this.reference = reference;
        releaser = CLEANER.register(this, view::release);
    }

    @Override
    public int getFormatVersion() {
        return CutRoot.FORMAT_VERSION;
    }

    @Override
    public CutHeader getHeader() {
        CutHeader counted = header;
        if (counted == null) {
            counted = summary.header().withEntryCounts(countEntries());
            header = counted;
        }
        return counted;
    }

    private Map<CutSection, Integer> countEntries() {
        return Map.of(
                CutSection.INSTRUMENTS, countEntries(PieceSection.INSTRUMENTS, 0),
                CutSection.MARKS, countEntries(PieceSection.MARKS, 0),
                CutSection.EXCHANGE_RATES, countEntries(PieceSection.EXCHANGE_RATES, 0),
                CutSection.ACCOUNTS,
                        IntStream.rangeClosed(getSlices().first(), getSlices().last())
                                .map(slice -> countEntries(PieceSection.ACCOUNTS, slice))
                                .sum(),
                CutSection.ROWS, Math.toIntExact(summary.receipt().getRowCount()));
    }

    private int countEntries(PieceSection section, int slice) {
        return listParts(section, slice).stream()
                .mapToInt(CutPart::getEntryCount)
                .sum();
    }

    @Override
    public int getSliceCount() {
        return summary.receipt().sliceCount();
    }

    @Override
    public SliceRange getSlices() {
        return summary.receipt().slices();
    }

    @Override
    public int getSliceChunkCount(int slice) {
        return CutSection.ROWS.countParts(getSlice(slice).rows().getRowCount());
    }

    @Override
    public void decodeSliceChunk(int slice, int chunkIndex, RowBatch rows) {
        requireOpen();
        Objects.checkIndex(chunkIndex, getSliceChunkCount(slice));
        PositionSnapshot source = getSlice(slice).rows();
        view.retain();
        try {
            rows.clear();
            source.copyRows(
                    CutSection.ROWS.getFirstEntry(chunkIndex),
                    CutSection.ROWS.countEntries(chunkIndex, source.getRowCount()),
                    rows);
        } finally {
            view.release();
            Reference.reachabilityFence(this);
        }
    }

    @Override
    public List<CutPart> listParts(PieceSection section, int slice) {
        return section == PieceSection.ACCOUNTS
                ? getSlice(slice).accounts().getParts().stream()
                        .map(EntryPart::hashPart)
                        .toList()
                : reference.listParts(section);
    }

    @Override
    public void close() {
        isClosed = true;
        releaser.clean();
    }

    @Override
    public void requireOpen() {
        if (isClosed) {
            throw new IllegalStateException(
                    "the snapshot at position " + summary.header().position() + " is closed");
        }
    }

    private SliceSnapshot getSlice(int slice) {
        requireSlices(new SliceRange(slice, slice));
        return view.getSlice(slice);
    }
}
