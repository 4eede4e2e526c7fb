package io.ruthven.protocol.cut;

import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.MalformedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;

/**
 * The accounts and rows of a cut that stay in its file. In memory such a part is only an outline: its length, its digest, and
 * the bytes of its prefix. {@link #loadPart} is thread-safe.
 */
final class StoredParts {
    /** Bounds the parts that have been read but not yet hashed. */
    private static final int MAX_PENDING_COUNT = 32;

    /** The CRC-32C is that of bytes whose SHA-256 has been verified, and detects a later change of the file. */
    private record Location(long offset, long crc) {}

    private final Path file;
    private final FileChannel channel;
    private final Map<CutPart, Location> locationsByOutline = new ConcurrentHashMap<>();
    private final Queue<CompletableFuture<CutPart>> pendingParts = new ArrayDeque<>();

    StoredParts(Path file, FileChannel channel) {
        this.file = file;
        this.channel = channel;
    }

    /** Hashes the {@code bytes} that end at the channel's position. Yields an outline if they are accounts or rows. */
    CompletableFuture<CutPart> addPart(byte[] bytes) throws IOException {
        long offset = channel.position() - bytes.length;
        // The header of format 1 comes first, and has no section code.
        boolean isStored = !pendingParts.isEmpty() && hasAccountsOrRows(bytes);
        if (pendingParts.size() == MAX_PENDING_COUNT) {
            pendingParts.remove().join();
        }
        CompletableFuture<CutPart> part =
                CompletableFuture.supplyAsync(() -> isStored ? createOutline(bytes, offset) : CutPart.of(bytes));
        pendingParts.add(part);
        return part;
    }

    /** Returns {@code part} itself unless it is an outline. */
    CutPart loadPart(CutPart part) {
        Location location = locationsByOutline.get(part);
        if (location == null) {
            return part;
        }
        ByteBuffer buffer = ByteBuffer.allocate(part.length());
        try {
            for (int count = 0; count >= 0 && buffer.hasRemaining(); ) {
                count = channel.read(buffer, location.offset + buffer.position());
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file + ": " + e.getMessage(), e);
        }
        if (computeCrc(buffer.array()) != location.crc) {
            throw new MalformedDataException(
                    file + " has changed at offset " + location.offset + " since it was verified");
        }
        return new CutPart(buffer.array(), 0, part.length(), part.digest());
    }

    void closeFile() {
        try {
            channel.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private CutPart createOutline(byte[] bytes, long offset) {
        CutPart outline = new CutPart(
                Arrays.copyOf(bytes, PieceSection.PREFIX_BYTES),
                0,
                bytes.length,
                CutPart.of(bytes).digest());
        locationsByOutline.put(outline, new Location(offset, computeCrc(bytes)));
        return outline;
    }

    private static boolean hasAccountsOrRows(byte[] bytes) {
        int code = bytes.length < PieceSection.PREFIX_BYTES ? 0 : Bytes.getInt(bytes, 0);
        return code == PieceSection.ROWS.getCode()
                || code == PieceSection.ACCOUNTS.getCode()
                || code == CutSection.ACCOUNTS.getCode();
    }

    private static long computeCrc(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return crc.getValue();
    }
}
