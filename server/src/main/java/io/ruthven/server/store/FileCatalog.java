package io.ruthven.server.store;

import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Knows which sealed files are needed and which are corrupt, and deletes the rest. Owned by the recovery thread. */
final class FileCatalog {
    private static final Logger LOG = LoggerFactory.getLogger(FileCatalog.class);

    /** Holds an empty file, named by the old checkpoint's position, while a newer checkpoint is downloaded. */
    private static final String INSTALLATION = "installation";

    private static final List<String> SUBDIRECTORIES = List.of(
            SealedFileNames.CATALOG, SealedFileNames.CHECKPOINTS, SealedFileNames.HISTORY, SealedFileNames.INDEX);

    private final DataDirectory directory;
    private final RandomGenerator random;
    private final Executor deleter;
    private final IoPacer deletionPacer;
    private final IoPacer verificationPacer;
    private final NavigableSet<String> corruptNames = new TreeSet<>();

    /** Files that failed a read after their sealing. They count as corrupt once a checkpoint in use requires them. */
    private final Set<String> unlistedCorruptNames = new TreeSet<>();

    /** A failed read of one of these may concern the corrupt copy that a repair has since replaced. */
    private final Set<String> formerlyCorruptNames = new TreeSet<>();

    private volatile FileListing listing = new FileListing(false, CheckpointHeader.EMPTY, new TreeMap<>());

    FileCatalog(StoreEnvironment environment) {
        directory = environment.directory();
        random = environment.platform().getRandom();
        deleter = environment.platform().startWorkerPool("store-deleter", 1);
        deletionPacer = environment.createPacer(environment.settings().writePercent());
        verificationPacer = environment.createPacer(environment.settings().transferPercent());
    }

    /** Returns the current checkpoint and its intact files. Thread-safe; the result is never modified. */
    FileListing getListing() {
        return listing;
    }

    List<String> listCorruptFiles() {
        return List.copyOf(corruptNames);
    }

    /** Returns whether the file exists and is not known to be corrupt. */
    boolean isUsable(String name) {
        return !corruptNames.contains(name) && directory.hasFile(name);
    }

    /** Returns the position of the newest usable checkpoint that is not part of an incomplete installation, or 0. */
    long findNewestCheckpoint() {
        long maxPosition = getMaxInstalledPosition();
        return directory.listFiles(SealedFileNames.CHECKPOINTS).stream()
                .filter(this::isUsable)
                .mapToLong(SealedFileNames::parseNumber)
                .filter(position -> position <= maxPosition)
                .reduce(0, Math::max);
    }

    /**
     * Hides the checkpoints that arrive from now on. They include the bases of old cuts, whose own dependencies may be
     * gone, so that loading one would be mistaken for damage.
     */
    void beginInstallation() {
        if (directory.listFiles(INSTALLATION).isEmpty()) {
            String scratchName = DataDirectory.SCRATCH + "/" + INSTALLATION;
            directory.createFile(scratchName).close();
            directory.renameFile(scratchName, SealedFileNames.formatName(INSTALLATION, findNewestCheckpoint()));
        }
    }

    void commitInstallation() {
        directory.listFiles(INSTALLATION).forEach(directory::deleteFile);
    }

    /** Deletes the checkpoints of an incomplete installation, if any. Its history stays for the next attempt. */
    void abortInstallation() {
        long maxPosition = getMaxInstalledPosition();
        directory.listFiles(SealedFileNames.CHECKPOINTS).stream()
                .filter(name -> SealedFileNames.parseNumber(name) > maxPosition)
                .forEach(this::deleteFile);
        commitInstallation();
    }

    /** Ignores a file that neither the current checkpoint nor a later one uses, which may have been deleted. */
    void recordFailedRead(String name) {
        if (listing.files().containsKey(name)
                && listing.checkpoint().listAllFiles().contains(name)) {
            if (!formerlyCorruptNames.contains(name) || !isIntact(name)) {
                markCorrupt(describeFailedRead(name));
            }
        } else if (SealedFileNames.parseNumber(name) > listing.checkpoint().position()) {
            unlistedCorruptNames.add(name);
        }
    }

    private boolean isIntact(String name) {
        try (SealedFile file = SealedFile.open(directory, name)) {
            file.verifyContents(verificationPacer);
            return true;
        } catch (CorruptFileException | UncheckedIOException e) {
            return false;
        }
    }

    /** Throws {@link CorruptFileException} if {@code checkpoint} requires a file that failed a read before its listing. */
    void requireNoFailedReads(CheckpointHeader checkpoint) {
        checkpoint.listRequiredFiles().forEach(this::requireNoFailedRead);
    }

    /** Called after a load, whose replay writes every file after the loaded checkpoint again. */
    void discardFailedReads() {
        unlistedCorruptNames.clear();
    }

    void markCorrupt(CorruptFileException cause) {
        LOG.error("The disk is damaged: {}", cause.getMessage());
        String name = cause.getFileName();
        unlistedCorruptNames.remove(name);
        formerlyCorruptNames.add(name);
        if (CheckpointHeader.isIndexFile(name)) {
            deleteFile(name);
        } else {
            corruptNames.add(name);
        }
        NavigableMap<String, SealedFileInfo> files = new TreeMap<>(listing.files());
        files.remove(name);
        listing = new FileListing(false, listing.checkpoint(), files);
    }

    void markReplaced(String name) {
        if (corruptNames.remove(name)
                && listing.checkpoint().listRequiredFiles().contains(name)) {
            publishListing(listing.checkpoint(), listing.checkpoint().listAllFiles());
        }
    }

    /**
     * Makes {@code checkpoint} the current one and deletes the older files that it does not need. The previous
     * checkpoint's own file stays until the next call, for downloads that are in progress.
     */
    void retainCheckpoint(CheckpointHeader checkpoint) {
        Set<String> retainedNames = new TreeSet<>(checkpoint.listAllFiles());
        corruptNames.stream().filter(name -> !retainedNames.contains(name)).forEach(this::deleteFile);
        corruptNames.retainAll(retainedNames);
        if (listing.files().containsKey(listing.checkpoint().getFileName())) {
            retainedNames.add(listing.checkpoint().getFileName());
        }
        publishListing(checkpoint, retainedNames);
        for (String subdirectory : SUBDIRECTORIES) {
            for (String name : directory.listFiles(subdirectory)) {
                long position = SealedFileNames.parseNumber(name);
                if (position > 0 && position <= checkpoint.position() && !retainedNames.contains(name)) {
                    deleteFile(name);
                }
            }
        }
    }

    /** Deletes the scratch files whose names start with {@code prefix}. Nothing may be writing them. */
    void deleteScratchFiles(String prefix) {
        directory.listFiles(DataDirectory.SCRATCH).stream()
                .filter(name -> name.startsWith(DataDirectory.SCRATCH + "/" + prefix))
                .forEach(this::deleteFile);
    }

    private long getMaxInstalledPosition() {
        return directory.listFiles(INSTALLATION).stream()
                .mapToLong(SealedFileNames::parseNumber)
                .filter(position -> position >= 0)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private void publishListing(CheckpointHeader checkpoint, Collection<String> names) {
        NavigableMap<String, SealedFileInfo> files = new TreeMap<>(listing.files());
        files.keySet().retainAll(names);
        for (String name : names) {
            if (!files.containsKey(name) && !corruptNames.contains(name)) {
                try {
                    requireNoFailedRead(name);
                    files.put(name, SealedFile.readInfo(directory, name));
                } catch (CorruptFileException e) {
                    if (checkpoint.listAllFiles().contains(name)) {
                        markCorrupt(e);
                    }
                }
            }
        }
        listing = new FileListing(false, checkpoint, files);
    }

    private void requireNoFailedRead(String name) {
        if (unlistedCorruptNames.contains(name)) {
            throw describeFailedRead(name);
        }
    }

    private static CorruptFileException describeFailedRead(String name) {
        return new CorruptFileException(name, "is unreadable or fails a checksum");
    }

    /** Frees the name at once, so that the slow deletion cannot hit a new file with that name. */
    private void deleteFile(String name) {
        if (directory.hasFile(name)) {
            String obsoleteName = DataDirectory.SCRATCH + "/obsolete-" + Long.toHexString(random.nextLong());
            directory.renameFile(name, obsoleteName);
            deleter.execute(() -> directory.deleteFileGradually(obsoleteName, deletionPacer));
        }
    }
}
