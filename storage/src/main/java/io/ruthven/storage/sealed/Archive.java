package io.ruthven.storage.sealed;

import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.IoPacer;
import java.io.UncheckedIOException;

/**
 * A directory of sealed files that several replicas share. A name includes the file's checksum, so clusters cannot
 * overwrite each other's files. Every method may block for as long as the directory is unreachable. Thread-safe.
 */
public record Archive(DataDirectory directory) {
    /** An archived file, whose every failure is a {@link CorruptFileException} with its name in a data directory. */
    private record ArchivedFile(DataFile file, SealedFileInfo info) implements DataFile {
        @Override
        public long getSize() {
            return info.size();
        }

        @Override
        public void read(long fileOffset, byte[] target, int offset, int length) {
            try {
                file.read(fileOffset, target, offset, length);
            } catch (CorruptFileException | UncheckedIOException e) {
                throw describeFailure(info, e);
            }
        }

        @Override
        public void write(long fileOffset, byte[] source, int offset, int length) {
            throw new UnsupportedOperationException("an archived file is immutable");
        }

        @Override
        public void sync() {}

        @Override
        public void truncate(long size) {
            throw new UnsupportedOperationException("an archived file is immutable");
        }

        @Override
        public void close() {
            file.close();
        }
    }

    public static String formatName(SealedFileInfo file) {
        return file.name() + "-" + file.formatChecksum();
    }

    public boolean hasFile(SealedFileInfo file) {
        return directory.hasFile(formatName(file));
    }

    public DataFile openFile(SealedFileInfo file) {
        try {
            return new ArchivedFile(directory.openFile(formatName(file)), file);
        } catch (CorruptFileException | UncheckedIOException e) {
            throw describeFailure(file, e);
        }
    }

    /**
     * Returns only once it has read an intact copy back from the archive.
     *
     * @param writerId distinguishes the scratch files of concurrent writers
     */
    public void storeFile(DataDirectory source, SealedFileInfo file, String writerId, IoPacer pacer) {
        try {
            verifyFile(file, pacer);
        } catch (CorruptFileException missingOrCorrupt) {
            String scratchName = DataDirectory.SCRATCH + "/" + writerId;
            try (DataFile input = source.openFile(file.name());
                    SealedFileReceiver receiver =
                            new SealedFileReceiver(directory, file, scratchName, formatName(file), pacer)) {
                receiver.copyFrom(input);
            }
            verifyFile(file, pacer);
        }
    }

    private void verifyFile(SealedFileInfo expected, IoPacer pacer) {
        try (SealedFile file = SealedFile.open(openFile(expected), expected.name())) {
            file.verifyContents(expected, pacer);
        }
    }

    private static CorruptFileException describeFailure(SealedFileInfo file, RuntimeException cause) {
        return new CorruptFileException(file.name(), "is unavailable in the archive: " + cause.getMessage());
    }
}
