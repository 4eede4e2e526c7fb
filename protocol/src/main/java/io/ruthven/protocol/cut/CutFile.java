package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.SliceRange;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads a cut file of either format and verifies every byte. Any mismatch is a {@link MalformedDataException}. */
public final class CutFile {
    /** The magic number, the version and the slices of format 2. */
    private static final int PIECE_PREFIX_BYTES = 16;

    /** Allows for a slice of 2^31 rows. */
    private static final int MAX_PIECE_PART_COUNT = 1 << 20;

    @FunctionalInterface
    private interface PartHasher {
        CompletableFuture<CutPart> hashPart(byte[] bytes) throws IOException;
    }

    private CutFile() {}

    /** Reads a whole cut, and refuses a file that holds only some slices. */
    public static Cut readCut(Path file) throws IOException {
        return readFile(file, true, false);
    }

    /**
     * Does {@link #readCut(Path)}, but leaves the accounts and rows of a regular file in it until the cut is closed. Read them
     * with cursors and streams, or by slice: {@link Cut#decodeChunk} reads a part of every slice at each call.
     */
    public static Cut openCut(Path file) throws IOException {
        return readFile(file, true, true);
    }

    /** Does the same for {@link #readSlices(Path)}. */
    public static Cut openSlices(Path file) throws IOException {
        return readFile(file, false, true);
    }

    /** Reads a file that holds any slices of a cut; see {@link Cut#getSlices}. */
    public static Cut readSlices(Path file) throws IOException {
        return readFile(file, false, false);
    }

    /** Does {@link #readCut(Path)} for all of {@code input}. */
    public static Cut readCut(InputStream input) throws IOException {
        return checkSlices(readSlices(input), true);
    }

    /** Reads {@code input} to its end. Parts are hashed on the common pool while the next ones are read. */
    public static Cut readSlices(InputStream input) throws IOException {
        return readSlices(input, bytes -> CompletableFuture.supplyAsync(() -> CutPart.of(bytes)));
    }

    private static Cut checkSlices(Cut cut, boolean needsAllSlices) {
        if (needsAllSlices && !cut.hasAllSlices()) {
            throw new MalformedDataException("expected a whole cut, but " + cut.describeSlices());
        }
        return cut;
    }

    private static Cut readSlices(InputStream input, PartHasher hasher) throws IOException {
        byte[] prefix = input.readNBytes(PIECE_PREFIX_BYTES);
        ByteReader reader = new ByteReader(prefix);
        if (prefix.length < PIECE_PREFIX_BYTES
                || !Arrays.equals(reader.readRaw(CutManifest.MAGIC.length), CutManifest.MAGIC)
                || reader.readInt() != CutRoot.FORMAT_VERSION) {
            return readManifestCut(prefix, input, hasher);
        }
        int firstSlice = reader.readUnsignedShort();
        int lastSlice = reader.readUnsignedShort();
        CutRoot root = readRoot(input);
        if (firstSlice > lastSlice || lastSlice >= root.slices().size()) {
            throw new MalformedDataException("cut file names slices " + firstSlice + "-" + lastSlice
                    + ", but the cut has " + root.slices().size());
        }
        return readPieces(input, root, new SliceRange(firstSlice, lastSlice), hasher);
    }

    private static Cut readFile(Path file, boolean needsAllSlices, boolean keepsFile) throws IOException {
        if (Files.isDirectory(file)) {
            throw new FileNotFoundException(file + " is a directory; expected a cut file");
        }
        try {
            if (keepsFile && Files.isRegularFile(file)) {
                return openFile(file, needsAllSlices);
            }
            try (InputStream input = Files.newInputStream(file)) {
                return checkSlices(readSlices(input), needsAllSlices);
            }
        } catch (MalformedDataException e) {
            throw new MalformedDataException(file + ": " + e.getMessage());
        }
    }

    private static Cut openFile(Path file, boolean needsAllSlices) throws IOException {
        FileChannel channel = FileChannel.open(file);
        try {
            StoredParts parts = new StoredParts(file, channel);
            return new Cut(
                    checkSlices(readSlices(Channels.newInputStream(channel), parts::addPart), needsAllSlices), parts);
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    private static Cut readManifestCut(byte[] start, InputStream input, PartHasher hasher) throws IOException {
        byte[] prefix = extendBytes(start, CutManifest.PREFIX_BYTES, input);
        byte[] bytes = extendBytes(prefix, CutManifest.readLength(new ByteReader(prefix)), input);
        CutManifest manifest = CutManifest.decode(bytes, 0, bytes.length);
        String expectation = "; expected " + manifest.getFileLength() + " bytes";
        List<CompletableFuture<CutPart>> parts = new ArrayList<>();
        for (int index = 0; index < manifest.getPartCount(); index++) {
            parts.add(hasher.hashPart(readPart(input, manifest.getPartLength(index), "part " + index + expectation)));
        }
        if (input.read() >= 0) {
            throw new MalformedDataException("cut is longer than the expected " + manifest.getFileLength() + " bytes");
        }
        return new Cut(manifest, joinParts(parts), null);
    }

    private static CutRoot readRoot(InputStream input) throws IOException {
        byte[] prefix = readBytes(input, CutRoot.PREFIX_BYTES, "its root");
        byte[] bytes = extendBytes(prefix, CutRoot.readLength(new ByteReader(prefix)), input);
        return CutRoot.fromChecksummedBytes(bytes, 0, bytes.length);
    }

    private static Cut readPieces(InputStream input, CutRoot root, SliceRange slices, PartHasher hasher)
            throws IOException {
        List<List<CompletableFuture<CutPart>>> pieces = new ArrayList<>();
        for (int pieceIndex : CutRoot.listPieceIndexes(slices)) {
            String name = CutRoot.describePiece(pieceIndex);
            byte[] manifest = readPieceManifest(input, name, root.getPieceHash(pieceIndex));
            List<CompletableFuture<CutPart>> parts = new ArrayList<>();
            for (int offset = Integer.BYTES; offset < manifest.length; offset += CutPiece.MANIFEST_ENTRY_BYTES) {
                parts.add(hasher.hashPart(readPart(input, Bytes.getInt(manifest, offset), name)));
            }
            pieces.add(parts);
        }
        if (input.read() >= 0) {
            throw new MalformedDataException("cut has bytes after slice " + slices.last());
        }
        return new Cut(
                root,
                slices,
                pieces.stream().map(parts -> new CutPiece(joinParts(parts))).toList(),
                null);
    }

    private static byte[] readPieceManifest(InputStream input, String name, PieceHash expectedHash) throws IOException {
        byte[] prefix = readBytes(input, Integer.BYTES, name);
        int partCount = Bytes.getInt(prefix, 0);
        if (partCount < 0 || partCount > MAX_PIECE_PART_COUNT) {
            throw new MalformedDataException(
                    name + " has " + partCount + " parts, expected 0 to " + MAX_PIECE_PART_COUNT);
        }
        int length = prefix.length + partCount * CutPiece.MANIFEST_ENTRY_BYTES;
        byte[] manifest = extendBytes(prefix, length, input);
        if (manifest.length < length) {
            throw new MalformedDataException("cut is truncated in " + name);
        }
        if (!PieceHash.ofDigest(Sha256.computeDigest(manifest, 0, length)).equals(expectedHash)) {
            throw new MalformedDataException("the manifest of " + name + " does not match its hash in the cut's root");
        }
        return manifest;
    }

    private static byte[] readPart(InputStream input, int length, String location) throws IOException {
        if (length < 0 || length > CutPart.MAX_BYTES) {
            throw new MalformedDataException("a part of " + location + " exceeds " + CutPart.MAX_BYTES + " bytes");
        }
        return readBytes(input, length, location);
    }

    private static List<CutPart> joinParts(List<CompletableFuture<CutPart>> parts) {
        return parts.stream().map(CompletableFuture::join).toList();
    }

    private static byte[] readBytes(InputStream input, int length, String location) throws IOException {
        byte[] bytes = new byte[length];
        if (input.readNBytes(bytes, 0, length) < length) {
            throw new MalformedDataException("cut is truncated in " + location);
        }
        return bytes;
    }

    /** Returns {@code prefix} and the following bytes: {@code length} in all, or fewer if {@code input} ends. */
    private static byte[] extendBytes(byte[] prefix, int length, InputStream input) throws IOException {
        byte[] rest = input.readNBytes(length - prefix.length);
        byte[] bytes = Arrays.copyOf(prefix, prefix.length + rest.length);
        System.arraycopy(rest, 0, bytes, prefix.length, rest.length);
        return bytes;
    }
}
