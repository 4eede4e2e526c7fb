package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.Slices;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The hashes of all pieces of a cut of format 2. The SHA-256 of its encoding is the cut's checksum. */
public record CutRoot(long position, PieceHash headerHash, PieceHash referenceHash, List<SlicePiece> slices) {
    public static final int FORMAT_VERSION = 2;
    public static final int HEADER_PIECE = 0;
    public static final int REFERENCE_PIECE = 1;

    /** The index of a slice's piece is this plus the slice. */
    public static final int FIRST_SLICE_PIECE = 2;

    /** The length of the fields that determine the length of the root. */
    static final int PREFIX_BYTES = 2 * Long.BYTES + Integer.BYTES;

    private static final int SLICE_BYTES = 1 + Sha256.DIGEST_BYTES + 3 * Long.BYTES;

    public CutRoot {
        slices = List.copyOf(slices);
        checkSliceCount(slices.size());
        for (int slice = 0; slice < slices.size(); slice++) {
            if (slices.get(slice).slice() != slice) {
                throw new MalformedDataException(
                        "cut root has slice " + slices.get(slice).slice() + " at index " + slice);
            }
        }
    }

    /** Names a piece in a message. */
    public static String describePiece(int pieceIndex) {
        return switch (pieceIndex) {
            case HEADER_PIECE -> "the header piece";
            case REFERENCE_PIECE -> "the reference piece";
            default -> "slice " + (pieceIndex - FIRST_SLICE_PIECE);
        };
    }

    /** Returns the pieces that a cut of {@code range} holds, in file order. */
    public static List<Integer> listPieceIndexes(SliceRange range) {
        return IntStream.rangeClosed(0, FIRST_SLICE_PIECE + range.last())
                .filter(index -> index < FIRST_SLICE_PIECE || range.containsSlice(index - FIRST_SLICE_PIECE))
                .boxed()
                .toList();
    }

    public long getRowCount() {
        return slices.stream().mapToLong(piece -> piece.summary().rowCount()).sum();
    }

    public PieceHash getPieceHash(int pieceIndex) {
        return switch (pieceIndex) {
            case HEADER_PIECE -> headerHash;
            case REFERENCE_PIECE -> referenceHash;
            default -> slices.get(pieceIndex - FIRST_SLICE_PIECE).hash();
        };
    }

    /** Returns the checksum in lower-case hexadecimal. */
    public String computeChecksum() {
        ByteWriter writer = new ByteWriter();
        encode(writer);
        return Sha256.computeHex(writer.toByteArray());
    }

    public void encode(ByteWriter writer) {
        writer.writeLong(position).writeLong(getRowCount()).writeInt(slices.size());
        headerHash.encode(writer);
        referenceHash.encode(writer);
        slices.forEach(piece -> piece.encode(writer));
    }

    /** Returns the root followed by its checksum, as a file and the answer to {@code GetCutRoot} have them. */
    public byte[] toChecksummedBytes() {
        ByteWriter writer = new ByteWriter();
        encode(writer);
        byte[] digest = Sha256.computeDigest(writer.getArray(), 0, writer.getLength());
        return writer.writeRaw(digest, 0, digest.length).toByteArray();
    }

    /** Returns all that precedes the first piece of a file that holds {@code fileSlices}. */
    public byte[] encodeFilePrefix(SliceRange fileSlices) {
        ByteWriter writer = new ByteWriter().writeRaw(CutManifest.MAGIC, 0, CutManifest.MAGIC.length);
        writer.writeInt(FORMAT_VERSION).writeShort(fileSlices.first()).writeShort(fileSlices.last());
        byte[] rootBytes = toChecksummedBytes();
        return writer.writeRaw(rootBytes, 0, rootBytes.length).toByteArray();
    }

    /** Verifies and decodes the result of {@link #toChecksummedBytes}. */
    public static CutRoot fromChecksummedBytes(byte[] bytes, int offset, int length) {
        int expectedLength = readLength(new ByteReader(bytes, offset, length));
        if (length != expectedLength) {
            throw new MalformedDataException("cut root has " + length + " bytes, expected " + expectedLength);
        }
        ByteReader reader = new ByteReader(bytes, offset, length);
        CutRoot root = decode(reader);
        if (!PieceHash.decode(reader).toString().equals(root.computeChecksum())) {
            throw new MalformedDataException("cut root does not match its checksum");
        }
        return root;
    }

    public static CutRoot decode(ByteReader reader) {
        long position = reader.readLong();
        long rowCount = reader.readLong();
        int sliceCount = reader.readInt();
        checkSliceCount(sliceCount);
        PieceHash headerHash = PieceHash.decode(reader);
        PieceHash referenceHash = PieceHash.decode(reader);
        List<SlicePiece> slices = new ArrayList<>();
        while (slices.size() < sliceCount) {
            slices.add(SlicePiece.decode(reader));
        }
        CutRoot root = new CutRoot(position, headerHash, referenceHash, slices);
        if (root.getRowCount() != rowCount) {
            throw new MalformedDataException(
                    "cut root has row count " + rowCount + ", but its slices have " + root.getRowCount());
        }
        return root;
    }

    /** Returns the length of the root and its checksum. */
    static int readLength(ByteReader reader) {
        reader.skip(2 * Long.BYTES);
        int sliceCount = reader.readInt();
        checkSliceCount(sliceCount);
        return PREFIX_BYTES + 3 * Sha256.DIGEST_BYTES + sliceCount * SLICE_BYTES;
    }

    private static void checkSliceCount(int sliceCount) {
        if (!Slices.isValidCount(sliceCount)) {
            throw new MalformedDataException("cut slice count " + sliceCount + " is not a power of two up to 256");
        }
    }
}
