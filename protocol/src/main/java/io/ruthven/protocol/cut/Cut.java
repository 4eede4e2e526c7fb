package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.slice.SliceRange;
import java.io.IOException;
import java.io.OutputStream;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A cut of either format, in memory or {@link CutFile#openCut in its file}. An instance exists only if every part matches the checksum and the row counts add up.
 * Any number of threads may decode it. Decoders throw {@link MalformedDataException}.
 *
 * <p>It holds all slices unless some were requested by name; a cut of format 1 has one. Accounts, chunks and cursors cover
 * the slices that it holds, in key order. Reading slice by slice is faster, because it needs no merge.
 */
public final class Cut extends CutContents {
    private final CutBody body;

    /** Returns a part of {@link #body} with all of its bytes. */
    private final UnaryOperator<CutPart> loader;

    private final Runnable recycler;
    private final AtomicBoolean closed;
    private @Nullable MergedChunks mergedChunks;

    /** Verifies the {@code parts} of format 1, which {@link #close} returns to {@code pool}, if any. */
    public Cut(CutManifest manifest, List<CutPart> parts, @Nullable PartPool pool) {
        this(new ManifestBody(manifest, parts), pool);
    }

    /** Does the same for format 2. {@code pieces} are the header, the reference data and each of {@code slices}. */
    public Cut(CutRoot root, SliceRange slices, List<CutPiece> pieces, @Nullable PartPool pool) {
        this(new PieceBody(root, slices, pieces), pool);
    }

    private Cut(CutBody body, @Nullable PartPool pool) {
        this(
                body,
                UnaryOperator.identity(),
                pool == null ? () -> {} : () -> body.listParts().forEach(pool::recyclePart),
                new AtomicBoolean());
    }

    /** Takes over {@code outline}, whose accounts and rows are in {@code parts}. */
    Cut(Cut outline, StoredParts parts) {
        this(outline.body, parts::loadPart, parts::closeFile, new AtomicBoolean());
    }

    private Cut(CutBody body, UnaryOperator<CutPart> loader, Runnable recycler, AtomicBoolean closed) {
        this.body = body;
        this.loader = loader;
        this.recycler = recycler;
        this.closed = closed;
    }

    @Override
    public int getFormatVersion() {
        return body.getFormatVersion();
    }

    /** Returns the manifest. Throws {@link IllegalStateException} unless the cut has format 1. */
    public CutManifest getManifest() {
        if (body instanceof ManifestBody manifestBody) {
            return manifestBody.getManifest();
        }
        throw new IllegalStateException("cut " + getPosition() + " has format 2, which has no manifest");
    }

    /** Returns the root. Throws {@link IllegalStateException} unless the cut has format 2. */
    public CutRoot getRoot() {
        if (body instanceof PieceBody pieceBody) {
            return pieceBody.getRoot();
        }
        throw new IllegalStateException("cut " + getPosition() + " has format 1, which has no root");
    }

    /** Returns a copy of one part, by its index in the file, which stays valid after {@link #close}. */
    public CutPart copyPart(int index) {
        CutPart part = loader.apply(body.listParts().get(index));
        return new CutPart(
                Arrays.copyOfRange(part.bytes(), part.offset(), part.offset() + part.length()),
                0,
                part.length(),
                part.digest());
    }

    @Override
    public CutHeader getHeader() {
        return body.getHeader();
    }

    /** Returns the row count of the whole cut, even if this instance holds only some slices. */
    public long getRowCount() {
        return body.getRowCount();
    }

    /** Returns the checksum of the whole cut, in lower-case hexadecimal. */
    public String getChecksum() {
        return body.getChecksum();
    }

    /** Returns the number of bytes that {@link #writeTo} writes. */
    public long getFileLength() {
        return body.getFileLength();
    }

    @Override
    public int getSliceCount() {
        return body.getSliceCount();
    }

    @Override
    public SliceRange getSlices() {
        return body.getSlices();
    }

    /** Returns a view of some of this instance's slices. Closing either closes both. */
    public Cut selectSlices(SliceRange slices) {
        requireSlices(slices);
        return slices.equals(getSlices()) ? this : new Cut(body.selectSlices(slices), loader, recycler, closed);
    }

    public List<SourceStatistics> decodeSources() {
        return decodeSection(PieceSection.SOURCES, 0, SourceStatistics::decode);
    }

    /** Returns the number of chunks, all of which but the last have {@link RowCodec#CHUNK_ROW_COUNT} rows. */
    public int getChunkCount() {
        return getHeader().countParts(CutSection.ROWS);
    }

    /**
     * Replaces the contents of {@code rows} with one chunk. An account's rows may continue in the next chunk. With several
     * slices, the first calls together take one pass over all rows.
     */
    public void decodeChunk(int chunkIndex, RowBatch rows) {
        if (getSlices().getCount() == 1) {
            decodeSliceChunk(getSlices().first(), chunkIndex, rows);
        } else {
            getMergedChunks().decodeChunk(chunkIndex, rows);
        }
    }

    @Override
    public int getSliceChunkCount(int slice) {
        return listChunks(slice).size();
    }

    @Override
    public void decodeSliceChunk(int slice, int chunkIndex, RowBatch rows) {
        requireOpen();
        CutPart chunk = listChunks(slice).get(chunkIndex);
        ByteReader reader = chunk.openEntries();
        RowCodec.decodeRows(reader, chunk.getEntryCount(), rows);
        reader.requireEnd();
    }

    /** Returns a cursor before the first row. */
    public RowCursor openCursor() {
        return new RowCursor(this, getChunkCount(), openChunkDecoder());
    }

    /** Returns a {@link #decodeChunk} that takes each chunk index in turn, and so needs no index of the slices. */
    public ObjIntConsumer<RowBatch> openChunkDecoder() {
        if (getSlices().getCount() == 1) {
            return (rows, chunkIndex) -> decodeChunk(chunkIndex, rows);
        }
        requireOpen();
        SliceMerger merger = new SliceMerger(this, getSlices());
        merger.seekAccount(0);
        return (rows, chunkIndex) -> {
            requireOpen();
            merger.readRows(rows, RowCodec.CHUNK_ROW_COUNT, SliceReader.END_ACCOUNT);
        };
    }

    @Override
    public List<CutPart> listParts(PieceSection section, int slice) {
        List<CutPart> parts = body.listParts(section, slice);
        return new AbstractList<>() {
            @Override
            public CutPart get(int index) {
                return loader.apply(parts.get(index));
            }

            @Override
            public int size() {
                return parts.size();
            }
        };
    }

    /** Writes the canonical cut file. */
    public void writeTo(OutputStream output) throws IOException {
        requireOpen();
        body.writeTo(output, loader);
    }

    /** Writes this cut's portion of the file that holds {@code fileSlices}. The portions of consecutive slices add up to it. */
    public void writePortion(OutputStream output, SliceRange fileSlices) throws IOException {
        requireOpen();
        if (!(body instanceof PieceBody pieces)) {
            throw new IllegalStateException("a cut of format " + getFormatVersion() + " has no portions");
        }
        pieces.writePortion(output, fileSlices, loader);
    }

    /** Closes this cut's file, or lets the next download reuse its memory. Without this call the memory is garbage-collected. */
    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            recycler.run();
        }
    }

    private synchronized MergedChunks getMergedChunks() {
        requireOpen();
        if (mergedChunks == null) {
            mergedChunks = new MergedChunks(this);
        }
        return mergedChunks;
    }

    private List<CutPart> listChunks(int slice) {
        requireSlices(new SliceRange(slice, slice));
        return listParts(PieceSection.ROWS, slice);
    }

    @Override
    public void requireOpen() {
        if (closed.get()) {
            throw new IllegalStateException("cut " + getPosition() + " is closed");
        }
    }
}
