package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.slice.SliceRange;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Format 2: a root, the header and reference pieces, and the pieces of a range of slices. */
final class PieceBody implements CutBody {
    private final CutRoot root;
    private final SliceRange slices;
    private final List<CutPiece> pieces;
    private final List<Map<PieceSection, List<CutPart>>> sectionsByPiece = new ArrayList<>();
    private final CutHeader header;
    private final String checksum;

    PieceBody(CutRoot root, SliceRange slices, List<CutPiece> pieces) {
        this.root = root;
        this.slices = slices;
        this.pieces = List.copyOf(pieces);
        if (slices.last() >= root.slices().size()) {
            throw new MalformedDataException("a cut of " + root.slices().size() + " slices has no slices " + slices);
        }
        List<Integer> pieceIndexes = CutRoot.listPieceIndexes(slices);
        if (pieces.size() != pieceIndexes.size()) {
            throw new MalformedDataException("cut has " + pieces.size() + " pieces, expected " + pieceIndexes.size());
        }
        for (int index = 0; index < pieces.size(); index++) {
            sectionsByPiece.add(verifyPiece(pieceIndexes.get(index), pieces.get(index)));
        }
        for (int slice = slices.first(); slice <= slices.last(); slice++) {
            long rowCount = countEntries(listParts(PieceSection.ROWS, slice));
            long expectedRowCount = root.slices().get(slice).summary().rowCount();
            if (rowCount != expectedRowCount) {
                throw new MalformedDataException(
                        "slice " + slice + " has " + rowCount + " rows, but its summary has " + expectedRowCount);
            }
        }
        header = decodeHeader().withEntryCounts(countSections());
        checksum = root.computeChecksum();
    }

    /** Returns the parts of each section of the piece. */
    private Map<PieceSection, List<CutPart>> verifyPiece(int pieceIndex, CutPiece piece) {
        String name = CutRoot.describePiece(pieceIndex);
        if (!piece.computeHash().equals(root.getPieceHash(pieceIndex))) {
            throw new MalformedDataException(name + " does not match its hash in the cut's root");
        }
        Map<PieceSection, List<CutPart>> sections = new EnumMap<>(PieceSection.class);
        PieceSection previous = PieceSection.HEADER;
        boolean isSectionEnded = false;
        for (CutPart part : piece.parts()) {
            ByteReader reader = part.openReader();
            PieceSection section = PieceSection.fromCode(reader.readInt());
            int entryCount = reader.readInt();
            if (!section.belongsToPiece(pieceIndex) || section.compareTo(previous) < (isSectionEnded ? 1 : 0)) {
                throw new MalformedDataException(name + " has an unexpected part of section " + section.getCode());
            }
            if (entryCount < 1
                    || entryCount > (section.isDividedById() ? part.length() : section.getEntriesPerPart())) {
                throw new MalformedDataException(
                        name + " has a part of section " + section.getCode() + " with " + entryCount + " entries");
            }
            sections.computeIfAbsent(section, absent -> new ArrayList<>()).add(part);
            previous = section;
            isSectionEnded = entryCount < section.getEntriesPerPart();
        }
        return sections;
    }

    private CutHeader decodeHeader() {
        List<CutPart> parts = listParts(PieceSection.HEADER, 0);
        if (parts.size() != 1) {
            throw new MalformedDataException("cut has " + parts.size() + " headers, expected 1");
        }
        ByteReader reader = parts.get(0).openEntries();
        CutHeader decoded = CutHeader.decodeFields(reader);
        reader.requireEnd();
        if (decoded.position() != root.position()) {
            throw new MalformedDataException(
                    "cut header has position " + decoded.position() + ", but the root has " + root.position());
        }
        return decoded;
    }

    private Map<CutSection, Integer> countSections() {
        Map<CutSection, Integer> counts = new EnumMap<>(CutSection.class);
        for (PieceSection section : PieceSection.values()) {
            CutSection counterpart = section.findCounterpart();
            long count = sectionsByPiece.stream()
                    .mapToLong(sections -> countEntries(sections.getOrDefault(section, List.of())))
                    .sum();
            if (count > Integer.MAX_VALUE) {
                throw new MalformedDataException("section " + section.getCode() + " has " + count
                        + " entries, but one process holds at most " + Integer.MAX_VALUE + "; read fewer slices");
            } else if (counterpart != null) {
                counts.put(counterpart, (int) count);
            }
        }
        return counts;
    }

    private static long countEntries(List<CutPart> parts) {
        return parts.stream().mapToLong(CutPart::getEntryCount).sum();
    }

    CutRoot getRoot() {
        return root;
    }

    @Override
    public int getFormatVersion() {
        return CutRoot.FORMAT_VERSION;
    }

    @Override
    public CutHeader getHeader() {
        return header;
    }

    @Override
    public long getRowCount() {
        return root.getRowCount();
    }

    @Override
    public String getChecksum() {
        return checksum;
    }

    @Override
    public int getSliceCount() {
        return root.slices().size();
    }

    @Override
    public SliceRange getSlices() {
        return slices;
    }

    @Override
    public List<CutPart> listParts(PieceSection section, int slice) {
        int index =
                section.getPieceIndex() == CutRoot.FIRST_SLICE_PIECE ? getListIndex(slice) : section.getPieceIndex();
        return sectionsByPiece.get(index).getOrDefault(section, List.of());
    }

    private int getListIndex(int slice) {
        return CutRoot.FIRST_SLICE_PIECE + slice - slices.first();
    }

    @Override
    public List<CutPart> listParts() {
        return pieces.stream().flatMap(piece -> piece.parts().stream()).toList();
    }

    @Override
    public CutBody selectSlices(SliceRange selected) {
        List<CutPiece> selectedPieces = new ArrayList<>(pieces.subList(0, CutRoot.FIRST_SLICE_PIECE));
        selectedPieces.addAll(pieces.subList(getListIndex(selected.first()), getListIndex(selected.last()) + 1));
        return new PieceBody(root, selected, selectedPieces);
    }

    @Override
    public long getFileLength() {
        return root.encodeFilePrefix(slices).length
                + pieces.stream().mapToLong(CutPiece::getLength).sum();
    }

    @Override
    public void writeTo(OutputStream output, UnaryOperator<CutPart> loader) throws IOException {
        writePortion(output, slices, loader);
    }

    /** Omits what precedes the slices, unless they are the first of {@code fileSlices}. */
    void writePortion(OutputStream output, SliceRange fileSlices, UnaryOperator<CutPart> loader) throws IOException {
        boolean isFirst = slices.first() == fileSlices.first();
        if (isFirst) {
            output.write(root.encodeFilePrefix(fileSlices));
        }
        for (CutPiece piece : pieces.subList(isFirst ? 0 : CutRoot.FIRST_SLICE_PIECE, pieces.size())) {
            piece.writeTo(output, loader);
        }
    }
}
