package io.ruthven.storage.sealed;

import static io.ruthven.storage.sealed.Blocks.BLOCK_BYTES;

import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.IoPacer;

/**
 * Assembles a copy of a sealed file from consecutive chunks, and publishes it only if its name, size and checksum are
 * the expected ones. One thread at a time may use it.
 */
public final class SealedFileReceiver implements AutoCloseable {
    private final DataDirectory directory;
    private final SealedFileInfo expected;
    private final String scratchName;
    private final String targetName;
    private final DataFile file;
    private final IoPacer pacer;
    private long receivedBytes;
    private long fileChecksum;

    public SealedFileReceiver(DataDirectory directory, SealedFileInfo expected, IoPacer pacer) {
        this(directory, expected, SealedFileNames.SCRATCH + "/copy", expected.name(), pacer);
    }

    /** Assembles the copy in {@code scratchName}, which nothing else may use meanwhile, and publishes it as {@code targetName}. */
    public SealedFileReceiver(
            DataDirectory directory, SealedFileInfo expected, String scratchName, String targetName, IoPacer pacer) {
        this.directory = directory;
        this.expected = expected;
        this.scratchName = scratchName;
        this.targetName = targetName;
        this.file = directory.createFile(scratchName);
        this.pacer = pacer;
    }

    public long getReceivedBytes() {
        return receivedBytes;
    }

    /** Returns whether the file has been published. */
    public boolean isComplete() {
        return receivedBytes == expected.size();
    }

    /**
     * Appends the chunk that starts at {@link #getReceivedBytes}. The last chunk publishes the file.
     *
     * @throws CorruptFileException if the chunk is invalid at that offset; the receiver is then unchanged
     */
    public void appendChunk(byte[] chunk) {
        fileChecksum = verifyChunk(chunk);
        for (int offset = 0; offset < chunk.length; offset += IoPacer.STEP_BYTES) {
            int start = offset;
            int length = Math.min(IoPacer.STEP_BYTES, chunk.length - start);
            pacer.runStep(() -> file.write(receivedBytes + start, chunk, start, length));
        }
        if (receivedBytes + chunk.length == expected.size()) {
            file.sync();
            file.close();
            directory.renameFile(scratchName, targetName);
        }
        receivedBytes += chunk.length;
    }

    /** Appends the rest of the file from {@code source}. */
    public void copyFrom(DataFile source) {
        while (!isComplete()) {
            int length = (int) Math.min(IoPacer.STEP_BYTES, expected.size() - receivedBytes);
            appendChunk(SealedFile.readChunk(source, expected.name(), receivedBytes, length));
        }
    }

    /** Deletes the scratch file of an incomplete copy. */
    @Override
    public void close() {
        if (!isComplete()) {
            file.close();
            directory.deleteFile(scratchName);
        }
    }

    private long verifyChunk(byte[] chunk) {
        if (chunk.length == 0 || chunk.length % BLOCK_BYTES != 0 || receivedBytes + chunk.length > expected.size()) {
            throw new CorruptFileException(
                    expected.name(), "has no chunk of " + chunk.length + " bytes at offset " + receivedBytes);
        }
        long checksum = fileChecksum;
        for (int offset = 0; offset < chunk.length; offset += BLOCK_BYTES) {
            long blockIndex = (receivedBytes + offset) / BLOCK_BYTES;
            if ((blockIndex + 1) * BLOCK_BYTES < expected.size()) {
                Blocks.verifyBlock(chunk, offset, Blocks.DATA, blockIndex, expected.name());
                checksum = Blocks.extendFileChecksum(checksum, Blocks.getChecksum(chunk, offset));
            } else if (checksum != expected.checksum()
                    || !SealedFile.decodeFooter(chunk, offset, blockIndex, expected.name())
                            .equals(expected)) {
                throw new CorruptFileException(expected.name(), "does not have the expected checksum");
            }
        }
        return checksum;
    }
}
