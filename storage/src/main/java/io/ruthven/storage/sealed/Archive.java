package io.ruthven.storage.sealed;

import io.ruthven.consensus.HardState;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.IoPacer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A directory of sealed files that several replicas share. Each cluster has a subdirectory, so a restored copy never
 * deletes the original's files. Every method may block for as long as the directory is unreachable. Thread-safe.
 *
 * @param owner supplies the cluster and replica IDs; without them the archive is unreachable
 */
public record Archive(DataDirectory directory, Supplier<@Nullable HardState> owner) {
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

    public boolean hasFile(SealedFileInfo file) {
        try {
            return directory.hasFile(formatName(file));
        } catch (UncheckedIOException e) {
            return false;
        }
    }

    public boolean isReachable() {
        try {
            return directory.isMounted();
        } catch (UncheckedIOException e) {
            return false;
        }
    }

    public DataFile openFile(SealedFileInfo file) {
        try {
            return new ArchivedFile(directory.openFile(formatName(file)), file);
        } catch (CorruptFileException | UncheckedIOException e) {
            throw describeFailure(file, e);
        }
    }

    /** Deletes each file whose name in a data directory meets {@code isDeleted}. */
    public void deleteFiles(Predicate<String> isDeleted) {
        String prefix = getPrefix();
        for (String subdirectory : List.of(SealedFileNames.CHECKPOINTS, SealedFileNames.HISTORY)) {
            for (String archivedName : directory.listFiles(prefix + subdirectory)) {
                String name = archivedName.substring(prefix.length()).replaceFirst("-[0-9a-f]{16}$", "");
                if (SealedFileNames.isSealedName(name) && isDeleted.test(name)) {
                    directory.deleteFile(archivedName);
                }
            }
        }
    }

    /** Returns only once the archive has a durable copy, and this process has read it back intact. */
    public void storeFile(DataDirectory source, SealedFileInfo file, IoPacer pacer) {
        try {
            verifyFile(file, pacer);
        } catch (CorruptFileException missingOrCorrupt) {
            String scratchName =
                    getPrefix() + DataDirectory.SCRATCH + "/" + getOwner().nodeId();
            try (DataFile input = source.openFile(file.name());
                    SealedFileReceiver receiver =
                            new SealedFileReceiver(directory, file, scratchName, formatName(file), pacer)) {
                receiver.copyFrom(input);
            }
            verifyFile(file, pacer);
        }
        directory.syncName(formatName(file));
    }

    private String formatName(SealedFileInfo file) {
        return getPrefix() + file.name() + "-" + file.formatChecksum();
    }

    private String getPrefix() {
        return getOwner().clusterId() + "/";
    }

    private HardState getOwner() {
        HardState hardState = owner.get();
        if (hardState == null || hardState.clusterId() == null) {
            throw new UncheckedIOException(new IOException("the cluster ID is unknown"));
        }
        return hardState;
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
