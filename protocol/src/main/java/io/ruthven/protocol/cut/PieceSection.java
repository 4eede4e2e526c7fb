package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Attributes;
import org.jspecify.annotations.Nullable;

/** The sections of a cut of format 2, in file order. {@link SectionWriter} divides their entries into parts. */
public enum PieceSection {
    HEADER(7, CutRoot.HEADER_PIECE, 1),
    SOURCES(1, CutRoot.HEADER_PIECE, 2000),
    ATTRIBUTE_NAMES(8, CutRoot.REFERENCE_PIECE, 2 * Attributes.MAX_NAME_COUNT),
    INSTRUMENTS(9, CutRoot.REFERENCE_PIECE, 0),
    MARKS(4, CutRoot.REFERENCE_PIECE, 0),
    EXCHANGE_RATES(5, CutRoot.REFERENCE_PIECE, 2000),
    SPLITS(10, CutRoot.REFERENCE_PIECE, 2000),
    ACCOUNTS(11, CutRoot.FIRST_SLICE_PIECE, 0),
    ROWS(6, CutRoot.FIRST_SLICE_PIECE, RowCodec.CHUNK_ROW_COUNT);

    /** The length of a part's section code and entry count. */
    public static final int PREFIX_BYTES = 2 * Integer.BYTES;

    private final int code;
    private final int pieceIndex;
    private final int entriesPerPart;

    PieceSection(int code, int pieceIndex, int entriesPerPart) {
        this.code = code;
        this.pieceIndex = pieceIndex;
        this.entriesPerPart = entriesPerPart;
    }

    static PieceSection fromCode(int code) {
        for (PieceSection section : values()) {
            if (section.code == code) {
                return section;
            }
        }
        throw new MalformedDataException("cut has a part of the unknown section " + code);
    }

    /** Returns the section of format 1 that lists the same things, if any. */
    @Nullable
    CutSection findCounterpart() {
        return switch (this) {
            case SOURCES -> CutSection.SOURCES;
            case INSTRUMENTS -> CutSection.INSTRUMENTS;
            case MARKS -> CutSection.MARKS;
            case EXCHANGE_RATES -> CutSection.EXCHANGE_RATES;
            case ACCOUNTS -> CutSection.ACCOUNTS;
            case ROWS -> CutSection.ROWS;
            case HEADER, ATTRIBUTE_NAMES, SPLITS -> null;
        };
    }

    /** Returns the index of the section's piece, or of the first if it is in every slice. */
    int getPieceIndex() {
        return pieceIndex;
    }

    public int getCode() {
        return code;
    }

    /** Returns whether the IDs of the entries decide where a part ends; see {@link CutPiece#endsPart}. */
    public boolean isDividedById() {
        return entriesPerPart == 0;
    }

    /** Returns the entry count of every part except the last, unless {@link #isDividedById}. */
    public int getEntriesPerPart() {
        return entriesPerPart;
    }

    public boolean belongsToPiece(int index) {
        return pieceIndex == Math.min(index, CutRoot.FIRST_SLICE_PIECE);
    }

    public void writePrefix(ByteWriter writer, int entryCount) {
        writer.writeInt(code).writeInt(entryCount);
    }
}
