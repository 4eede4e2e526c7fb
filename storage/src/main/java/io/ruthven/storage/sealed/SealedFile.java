package io.ruthven.storage.sealed;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.IoPacer;

/** An open sealed file with a valid footer. Thread-safe. Invalid contents cause a {@link CorruptFileException}. */
public final class SealedFile implements AutoCloseable {
    private final DataFile file;
    private final SealedFileInfo info;
    private final BlockReader blockReader;

    private SealedFile(DataFile file, SealedFileInfo info) {
        this.file = file;
        this.info = info;
        this.blockReader = new BlockReader(file, info.name());
    }

    public static SealedFile open(DataDirectory directory, String name) {
        return open(directory.openFile(name), name);
    }

    /** Takes ownership of {@code file}, which was sealed as {@code name}. */
    public static SealedFile open(DataFile file, String name) {
        try {
            long footerIndex = Math.max(0, file.getSize() / BLOCK_BYTES - 1);
            byte[] footer = new byte[BLOCK_BYTES];
            file.read(footerIndex * BLOCK_BYTES, footer, 0, BLOCK_BYTES);
            return new SealedFile(file, decodeFooter(footer, 0, footerIndex, name));
        } catch (RuntimeException e) {
            file.close();
            throw e;
        }
    }

    /** Reads only the footer. */
    public static SealedFileInfo readInfo(DataDirectory directory, String name) {
        try (SealedFile file = open(directory, name)) {
            return file.info;
        }
    }

    public SealedFileInfo getInfo() {
        return info;
    }

    /** Returns the number of data blocks. */
    public long getBlockCount() {
        return info.getBlockCount();
    }

    /** Returns a reader that shares this file's handle. */
    public BlockReader getBlockReader() {
        return blockReader;
    }

    /** Returns the concatenated payloads. */
    public PayloadInputStream openStream(IoPacer pacer) {
        return new PayloadInputStream(this, pacer);
    }

    /** Reads the whole file and verifies every checksum. */
    public void verifyContents(IoPacer pacer) {
        openStream(pacer).skipToEnd();
    }

    /** Also requires that the file is {@code expected}. */
    public void verifyContents(SealedFileInfo expected, IoPacer pacer) {
        if (!info.equals(expected)) {
            throw new CorruptFileException(
                    info.name(),
                    "has the checksum " + info.formatChecksum() + "; expected " + expected.formatChecksum());
        }
        verifyContents(pacer);
    }

    /** Returns blocks with valid checksums as stored, footer included, for a {@link SealedFileReceiver}. */
    public static byte[] readChunk(DataFile file, String name, long fileOffset, int length) {
        byte[] chunk = new byte[length];
        file.read(fileOffset, chunk, 0, length);
        for (int offset = 0; offset < length; offset += BLOCK_BYTES) {
            long blockIndex = (fileOffset + offset) / BLOCK_BYTES;
            if (!Blocks.isValid(chunk, offset, Blocks.DATA, blockIndex, name)) {
                decodeFooter(chunk, offset, blockIndex, name);
            }
        }
        return chunk;
    }

    @Override
    public void close() {
        file.close();
    }

    static SealedFileInfo decodeFooter(byte[] buffer, int offset, long blockIndex, String name) {
        Blocks.verifyBlock(buffer, offset, Blocks.FOOTER, blockIndex, name);
        try {
            ByteReader reader = new ByteReader(buffer, offset, Blocks.getPayloadLength(buffer, offset));
            long checksum = reader.readLong();
            String sealedName = reader.readString();
            if (!sealedName.equals(name)) {
                throw new CorruptFileException(name, "was sealed as " + sealedName);
            }
            return new SealedFileInfo(name, (blockIndex + 1) * BLOCK_BYTES, checksum);
        } catch (MalformedDataException e) {
            throw new CorruptFileException(name, "has a malformed footer: " + e.getMessage());
        }
    }
}
