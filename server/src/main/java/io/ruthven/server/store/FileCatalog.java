package io.ruthven.server.store;

import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFileNames;
import io.ruthven.storage.sealed.VerifiedDirectory;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Knows which sealed files are needed and which are corrupt, and deletes the rest. Owned by the recovery thread. */
final class FileCatalog {
    private static final Logger LOG = LoggerFactory.getLogger(FileCatalog.class);

    /** Holds an empty file, named by the old checkpoint's position, while a newer checkpoint is downloaded. */
    private static final String INSTALLATION = "installation";

    private final VerifiedDirectory directory;
    private final Consumer<String> damageListener;
    private final RandomGenerator random;
    private final Executor deleter;
    private final IoPacer deletionPacer;
    private final NavigableSet<String> corruptNames = new ConcurrentSkipListSet<>();
    private volatile FileListing listing = new FileListing(false, CheckpointHeader.EMPTY, new TreeMap<>());
    private final AtomicLong repairCount = new AtomicLong();
    private List<String> hotNames = List.of();
    private volatile ColdFileSet coldFiles = ColdFileSet.EMPTY;

    /** The files of the previous checkpoint that stay only for downloads in progress. */
    private List<String> supersededNames = List.of();

    FileCatalog(StoreEnvironment environment, Consumer<String> damageListener) {
        this.damageListener = damageListener;
        directory = environment.directory();
        random = environment.platform().getRandom();
        deleter = environment.platform().startWorkerPool("store-deleter", 1);
        deletionPacer = environment.createPacer(environment.settings().writePercent());
    }

    /** Returns the current checkpoint. Thread-safe; the result is never modified. */
    FileListing getListing() {
        return listing;
    }

    /** Offers the files of a checkpoint that is not loaded yet. */
    void publishListing(CheckpointHeader checkpoint) {
        listing = FileListing.describeCheckpoint(checkpoint, directory);
    }

    /** Thread-safe. */
    ColdFileSet getColdFiles() {
        return coldFiles;
    }

    /** Returns the hot files that await repair. Thread-safe. */
    List<String> listCorruptFiles() {
        return List.copyOf(corruptNames);
    }

    /** Returns false for a file that is deleted or known to be corrupt, or that an installation has yet to download. */
    boolean isPresumedIntact(String name) {
        return !corruptNames.contains(name)
                && directory.findExpectedFile(name) != null
                && (directory.hasFile(name) || hotNames.contains(name));
    }

    /** Returns whether the file exists and is not known to be corrupt. */
    boolean isUsable(String name) {
        return !corruptNames.contains(name) && directory.hasFile(name);
    }

    /** Returns the position of the newest usable checkpoint that is not part of an incomplete installation, or 0. */
    long findNewestCheckpoint() {
        long maxPosition = getMaxInstalledPosition();
        return directory.listFiles(SealedFileNames.CHECKPOINTS).stream()
                .filter(name -> SealedFileNames.isSealedName(name) && !coldFiles.needsFileList(name))
                .sorted(Comparator.reverseOrder())
                .filter(this::isUsable)
                .mapToLong(SealedFileNames::parseNumber)
                .filter(position -> position <= maxPosition)
                .findFirst()
                .orElse(0);
    }

    /**
     * Hides the checkpoints that arrive from now on, because each arrives before the files that it lists.
     */
    void beginInstallation() {
        if (listInstallationMarkers().isEmpty()) {
            String scratchName = DataDirectory.SCRATCH + "/" + INSTALLATION;
            directory.createFile(scratchName).close();
            directory.renameFile(scratchName, SealedFileNames.formatName(INSTALLATION, findNewestCheckpoint()));
        }
    }

    /** Makes the checkpoint at {@code position} the newest. Any later one is left from an incomplete installation. */
    void commitInstallation(long position) {
        directory.listFiles(SealedFileNames.CHECKPOINTS).stream()
                .filter(name -> SealedFileNames.parseNumber(name) > position)
                .forEach(this::deleteFile);
        listInstallationMarkers().forEach(directory::deleteFile);
    }

    /** Deletes the checkpoints of an incomplete installation, if any. Its history stays for the next attempt. */
    void abortInstallation() {
        commitInstallation(getMaxInstalledPosition());
    }

    void deleteCheckpoint(CheckpointHeader checkpoint) {
        deleteFile(checkpoint.getFileName());
    }

    boolean hasCorruptCheckpointAfter(long position) {
        return corruptNames.stream()
                .anyMatch(name ->
                        name.startsWith(SealedFileNames.CHECKPOINTS) && SealedFileNames.parseNumber(name) > position);
    }

    /** Deletes an index file instead, which the next load rebuilds, and a superseded file, which no peer may have. */
    void markCorrupt(CorruptFileException cause) {
        String name = cause.getFileName();
        if (CheckpointHeader.isIndexFile(name) || supersededNames.contains(name)) {
            deleteFile(name);
        } else if (corruptNames.add(name)) {
            LOG.error("The disk is damaged: {}", cause.getMessage());
            damageListener.accept(name);
        }
    }

    /** Thread-safe. */
    long getRepairCount() {
        return repairCount.get();
    }

    void markRepaired(String name) {
        if (corruptNames.remove(name)) {
            repairCount.incrementAndGet();
            LOG.info("Repaired file {}", name);
        }
    }

    /** Deletes the corrupt files above {@code position}, which the replay of the log writes again. */
    void deleteCorruptFilesAfter(long position) {
        listCorruptFiles().stream()
                .filter(name -> SealedFileNames.parseNumber(name) > position)
                .forEach(this::deleteFile);
    }

    /**
     * Makes the checkpoint of {@code files} the current one and deletes the recent files that it does not need. The previous
     * checkpoint's own file and catalog stay until the next call, for downloads that are in progress.
     */
    void retainCheckpoint(ColdFileSet files) {
        CheckpointHeader checkpoint = files.getHeader();
        coldFiles = files;
        directory.setColdFiles(files);
        Set<String> retainedNames = new TreeSet<>(checkpoint.listHotNames());
        Predicate<String> isObsolete = name -> SealedFileNames.isSealedName(name)
                && SealedFileNames.parseNumber(name) <= checkpoint.position()
                && !retainedNames.contains(name)
                && !files.isColdFile(name);
        listCorruptFiles().stream().filter(isObsolete).forEach(this::deleteFile);
        retainedNames.addAll(checkpoint.listIndexNames());
        supersededNames = hotNames.stream()
                .filter(isObsolete.and(name -> !name.startsWith(SealedFileNames.HISTORY)))
                .toList();
        retainedNames.addAll(supersededNames);
        hotNames = checkpoint.listHotNames();
        listing = FileListing.describeCheckpoint(checkpoint, directory);
        for (String subdirectory : SealedFileNames.SUBDIRECTORIES) {
            directory.listFiles(subdirectory).stream().filter(isObsolete).forEach(this::deleteFile);
        }
        directory.listExpectedNames().stream().filter(isObsolete).forEach(this::deleteFile);
        directory.listFilesWithTables().stream().filter(isObsolete).forEach(this::deleteFile);
    }

    /** Deletes the old files that the file list omits. If that is unreadable, they stay until a call after its repair. */
    void deleteUnlistedFiles() {
        deleteIfUnlisted(directory.listFiles(SealedFileNames.CHECKPOINTS));
        deleteIfUnlisted(directory.listFiles(SealedFileNames.HISTORY));
        deleteIfUnlisted(directory.listFilesWithTables());
    }

    void deleteIfUnlisted(List<String> names) {
        try {
            names.stream()
                    .filter(name -> coldFiles.needsFileList(name) && coldFiles.findFile(name) == null)
                    .forEach(this::deleteFile);
        } catch (CorruptFileException e) {
            markCorrupt(e);
        }
    }

    /** Removes and returns the corrupt files that match {@code filter}. */
    List<String> takeCorruptFiles(Predicate<String> filter) {
        List<String> names = corruptNames.stream().filter(filter).toList();
        names.forEach(corruptNames::remove);
        return names;
    }

    /** Deletes the scratch files whose names start with {@code prefix}. Nothing may be writing them. */
    void deleteScratchFiles(String prefix) {
        directory.listFiles(DataDirectory.SCRATCH).stream()
                .filter(name -> name.startsWith(DataDirectory.SCRATCH + "/" + prefix) && directory.hasFile(name))
                .forEach(this::deleteFile);
    }

    private List<String> listInstallationMarkers() {
        return directory.listFiles(INSTALLATION).stream()
                .filter(name -> SealedFileNames.parseNumber(name) >= 0)
                .toList();
    }

    private long getMaxInstalledPosition() {
        return listInstallationMarkers().stream()
                .mapToLong(SealedFileNames::parseNumber)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Deletes the local copy of a file that the archive holds. The file stays expected. */
    void deleteArchivedFile(String name) {
        if (directory.isColdFile(name)) {
            deleteGradually(directory.getDisk(), name);
        }
    }

    private void deleteFile(String name) {
        deleteGradually(directory, name);
        corruptNames.remove(name);
    }

    /** Frees the name at once, so that the slow deletion cannot hit a new file with that name. */
    private void deleteGradually(DataDirectory view, String name) {
        if (view.hasFile(name)) {
            String obsoleteName = DataDirectory.SCRATCH + "/obsolete-" + Long.toHexString(random.nextLong());
            view.renameFile(name, obsoleteName);
            deleter.execute(() -> directory.getDisk().deleteFileGradually(obsoleteName, deletionPacer));
        } else {
            view.deleteFile(name);
        }
    }
}
