package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.HeaderReport;
import io.ruthven.protocol.command.SliceReport;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.slice.SlicePiece;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The reports on one unconfirmed cut of a sharded cluster, and the voters' digests at its position. Immutable. */
public final class CutReports {
    /** Equal reports of distinct shard servers that confirm a slice. */
    private static final int REQUIRED_COPY_COUNT = 2;

    private final long position;

    /** Confirmed from the start at a marker, and otherwise by the voters' reports. */
    private final PieceReports<SliceDigests> sliceDigests;

    private final PieceReports<HeaderHashes> header;
    private final List<PieceReports<SlicePiece>> slices;

    private CutReports(
            long position,
            PieceReports<SliceDigests> sliceDigests,
            PieceReports<HeaderHashes> header,
            List<PieceReports<SlicePiece>> slices) {
        this.position = position;
        this.sliceDigests = sliceDigests;
        this.header = header;
        this.slices = slices;
    }

    /** {@code digests} is null for a past cut. */
    static CutReports createEmpty(long position, int sliceCount, @Nullable SliceDigests digests) {
        return new CutReports(
                position,
                new PieceReports<>(List.of(), digests),
                PieceReports.createEmpty(),
                Collections.nCopies(sliceCount, PieceReports.createEmpty()));
    }

    public long getPosition() {
        return position;
    }

    /** Returns null while the cut needs a further report of a voter. */
    public @Nullable HeaderHashes findConfirmedHeader() {
        return sliceDigests.confirmed() == null ? null : header.confirmed();
    }

    boolean isSliceConfirmed(int slice) {
        return slices.get(slice).confirmed() != null;
    }

    public boolean hasExpectedDigests(SliceReport report) {
        SliceDigests expected = sliceDigests.confirmed();
        return expected != null
                && expected.matchesReport(
                        report.pieces(), SlicePiece::slice, SlicePiece::summary, report.changeDigest());
    }

    public boolean contradictsConfirmed(SlicePiece piece) {
        return slices.get(piece.slice()).contradictsConfirmed(piece);
    }

    public boolean contradictsConfirmed(HeaderReport report) {
        return header.contradictsConfirmed(HeaderHashes.of(report));
    }

    /** Returns null if {@code report} adds nothing. */
    public @Nullable CutReports withHeaderReport(HeaderReport report, int requiredReportCount) {
        PieceReports<HeaderHashes> next =
                header.withReport(report.replicaId(), HeaderHashes.of(report), requiredReportCount);
        PieceReports<SliceDigests> nextDigests = report.sliceDigests().size() != slices.size()
                ? sliceDigests
                : sliceDigests.withReport(
                        report.replicaId(), SliceDigests.fromSums(report.sliceDigests()), requiredReportCount);
        return next.equals(header) && nextDigests.equals(sliceDigests)
                ? null
                : new CutReports(position, nextDigests, next, slices);
    }

    /** Returns null if {@code report} adds nothing. */
    public @Nullable CutReports withSliceReport(SliceReport report) {
        List<PieceReports<SlicePiece>> next = new ArrayList<>(slices);
        for (SlicePiece piece : report.pieces()) {
            next.set(piece.slice(), next.get(piece.slice()).withReport(report.shardId(), piece, REQUIRED_COPY_COUNT));
        }
        return next.equals(slices) ? null : new CutReports(position, sliceDigests, header, next);
    }

    /** Returns the root if every piece is confirmed, and otherwise null. */
    public @Nullable CutRoot findRoot() {
        HeaderHashes hashes = header.confirmed();
        List<SlicePiece> pieces = slices.stream()
                .map(PieceReports::confirmed)
                .takeWhile(Objects::nonNull)
                .toList();
        return hashes == null || pieces.size() < slices.size()
                ? null
                : new CutRoot(position, hashes.headerHash(), hashes.referenceHash(), pieces);
    }

    /** Confirmed slices stay confirmed. */
    CutReports withoutShard(int shardId) {
        return new CutReports(
                position,
                sliceDigests,
                header,
                slices.stream().map(slice -> slice.withoutServer(shardId)).toList());
    }

    void encode(ByteWriter writer) {
        sliceDigests.encode(writer.writeVarLong(position), SliceDigests::encode);
        header.encode(writer, HeaderHashes::encode);
        writer.writeList(slices, (slice, output) -> slice.encode(output, SlicePiece::encode));
    }

    static CutReports decode(ByteReader reader) {
        return new CutReports(
                reader.readVarLong(),
                PieceReports.decode(reader, SliceDigests::decode),
                PieceReports.decode(reader, HeaderHashes::decode),
                reader.readList(input -> PieceReports.decode(input, SlicePiece::decode)));
    }
}
