package io.ruthven.server.store;

import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.sealed.Archive;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import io.ruthven.storage.sealed.VerifiedDirectory;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an intact copy of every cold file: in the archive if there is one, and otherwise on this disk. Those of the open dates are in both places, so an outage of the archive affects only readers of closed history. It works on one
 * file at a time on its own thread, for which nothing but the readers of that file wait. Thread-safe.
 */
final class ColdFiles {
    private static final Logger LOG = LoggerFactory.getLogger(ColdFiles.class);
    private static final int MAX_RETRY_MULTIPLE = 32;

    private final StoreEnvironment environment;
    private final VerifiedDirectory directory;
    private final List<FileSource> peers;
    private final Consumer<String> archivedListener;
    private final Consumer<String> unlistedListener;
    private final Consumer<String> damageListener;
    private final Executor executor;
    private final FileTransfer transfer;
    private final Supplier<ColdFileSet> files;
    private final AtomicInteger pendingCheckCount = new AtomicInteger();

    /** The files of which this replica has, or may have, no copy. */
    private final Set<String> missingNames = new ConcurrentSkipListSet<>();

    private final Set<String> corruptNames = new ConcurrentSkipListSet<>();

    /** The files that failed a read, possibly before their download or repair. */
    private final Set<String> suspectNames = new ConcurrentSkipListSet<>();

    /** The files for which a reader waits. */
    private final NavigableSet<String> urgentNames = new ConcurrentSkipListSet<>();

    /** Ordered by position, because a segment is of no use to a cut without the checkpoint before it. */
    private final NavigableSet<String> queuedNames = new ConcurrentSkipListSet<>(
            Comparator.comparingLong(SealedFileNames::parseNumber).thenComparing(Comparator.naturalOrder()));

    private final AtomicLong repairCount = new AtomicLong();

    // These belong to the executor's thread.
    private final Set<String> failedNames = new TreeSet<>();
    private final Set<String> openDateNames = new TreeSet<>();
    private boolean isWorking;
    private int retryMultiple = 1;

    /**
     * {@code archivedListener} receives the name of a file whose local copy may be deleted, and {@code unlistedListener} that
     * of one which has been released, possibly during its download.
     */
    ColdFiles(
            StoreEnvironment environment,
            Supplier<ColdFileSet> files,
            List<FileSource> peers,
            Consumer<String> damageListener,
            Consumer<String> archivedListener,
            Consumer<String> unlistedListener) {
        this.unlistedListener = unlistedListener;
        this.damageListener = damageListener;
        this.environment = environment;
        this.peers = peers;
        this.archivedListener = archivedListener;
        directory = environment.directory();
        executor = environment.platform().startWorkerPool("store-cold", 1);
        transfer = environment.createTransfer("cold-copy", executor);
        this.files = files;
    }

    /** A check of all files counts as one until it ends. */
    int getMissingCount() {
        return Math.min(1, pendingCheckCount.get()) + missingNames.size();
    }

    long getRepairCount() {
        return repairCount.get();
    }

    int getCorruptCount() {
        return corruptNames.size();
    }

    /** Takes over the files that a new checkpoint has made cold. */
    void addFiles(List<String> names) {
        missingNames.addAll(names);
        queuedNames.addAll(names);
        executor.execute(() -> {
            openDateNames.removeIf(name -> !files.get().servesOpenDates(name) && queuedNames.add(name));
            startWork();
        });
    }

    /**
     * Deletes the archived files that {@code confirmed} has released. They are the only copies, so a checkpoint that
     * may have diverged must not decide that. Every replica does this, because one that lags may have stored a file
     * again after another deleted it.
     */
    void deleteReleasedFiles(ColdFileSet confirmed) {
        Archive archive = directory.getArchive();
        if (archive != null && confirmed.getHeader().getDeletionPosition() > 0) {
            executor.execute(() -> {
                try {
                    archive.deleteFiles(confirmed::isDeleted);
                } catch (CorruptFileException | UncheckedIOException e) {
                    LOG.warn("Deleted history stays in the archive until the next checkpoint: {}", e.getMessage());
                }
            });
        }
    }

    /** Queues every file that is missing or belongs in the archive, after a load. */
    void checkAllFiles() {
        pendingCheckCount.incrementAndGet();
        executor.execute(this::runCheck);
    }

    /** Fetches or repairs the file before any other. */
    void reportFailedRead(String name) {
        suspectNames.add(name);
        if (urgentNames.add(name)) {
            executor.execute(this::startWork);
        }
    }

    private void runCheck() {
        Archive archive = directory.getArchive();
        try {
            files.get().streamFiles().forEach(file -> {
                boolean isMissing = isMissing(file);
                if (isMissing) {
                    missingNames.add(file.name());
                }
                if (isMissing || (archive != null && directory.hasFile(file.name()))) {
                    queuedNames.add(file.name());
                }
            });
            pendingCheckCount.decrementAndGet();
        } catch (CorruptFileException e) {
            environment.scheduleTask(environment.settings().retryIntervalNs(), executor, this::runCheck);
        }
        startWork();
    }

    private boolean isMissing(SealedFileInfo file) {
        Archive archive = directory.getArchive();
        return !directory.hasFile(file.name())
                && (archive == null || files.get().servesOpenDates(file.name()) || !archive.hasFile(file));
    }

    private void startWork() {
        if (!isWorking) {
            isWorking = true;
            processNextFile();
        }
    }

    private void processNextFile() {
        // A peer that lacks the same file reports it with each of its requests, which must not end the pause.
        urgentNames.removeIf(failedNames::contains);
        String name = urgentNames.isEmpty() ? queuedNames.pollLast() : urgentNames.pollLast();
        if (name == null) {
            retryMultiple = failedNames.isEmpty() ? 1 : retryMultiple;
            isWorking = false;
            return;
        }
        lookUpFile(name, file -> processFile(name, file));
    }

    /** Calls {@code action}, unless the file list is unreadable, in which case it continues with the next file. */
    private void lookUpFile(String name, Consumer<@Nullable SealedFileInfo> action) {
        SealedFileInfo file;
        try {
            file = files.get().findFile(name);
        } catch (CorruptFileException e) {
            retryLater(name, String.valueOf(e.getMessage()));
            executor.execute(this::processNextFile);
            return;
        }
        action.accept(file);
    }

    private void processFile(String name, @Nullable SealedFileInfo file) {
        boolean isMissing = file != null && isMissing(file);
        boolean isSuspect = suspectNames.remove(name) && file != null;
        if (isMissing) {
            // The archive may be unreachable, in which case its copy needs no repair.
            missingNames.add(name);
            corruptNames.remove(name);
        } else if (isSuspect && !directory.isIntact(name, transfer.pacer())) {
            // The read also fails if the file has been deleted meanwhile, or if the file list is damaged.
            lookUpFile(name, current -> {
                boolean isPresent = current != null && !isMissing(current);
                if (isPresent && corruptNames.add(name)) {
                    LOG.error("Cold file {} is unreadable or fails a checksum", name);
                    damageListener.accept(name);
                }
                fetchFile(name, current, !isPresent);
            });
            return;
        }
        fetchFile(name, file, isMissing);
    }

    private void fetchFile(String name, @Nullable SealedFileInfo file, boolean isMissing) {
        Archive archive = directory.getArchive();
        if (file != null
                && isMissing
                && archive != null
                && !files.get().servesOpenDates(name)
                && !archive.isReachable()) {
            // Every archived file seems missing now, and this disk has no room for them.
            retryLater(name, "the archive is unreachable");
            executor.execute(this::processNextFile);
        } else if (file != null && (isMissing || corruptNames.contains(name))) {
            Offers.collectOffers(
                    peers,
                    executor,
                    offers -> transfer.downloadFile(file, offers.listSources(), succeeded -> {
                        if (succeeded && corruptNames.remove(name)) {
                            repairCount.incrementAndGet();
                            LOG.warn("Repaired file {}, which was unreadable or failed a checksum", name);
                        }
                        lookUpFile(name, current -> finishFile(name, current, succeeded));
                    }));
        } else {
            finishFile(name, file, true);
        }
    }

    private void finishFile(String name, @Nullable SealedFileInfo file, boolean hasCopy) {
        if (file == null) {
            unlistedListener.accept(name);
            missingNames.remove(name);
            corruptNames.remove(name);
        } else if (hasCopy) {
            missingNames.remove(name);
            moveToArchive(file);
        } else {
            retryLater(name, "no replica or archive supplies an intact copy");
        }
        executor.execute(this::processNextFile);
    }

    private void moveToArchive(SealedFileInfo file) {
        Archive archive = directory.getArchive();
        if (archive == null || !directory.hasFile(file.name())) {
            return;
        }
        try {
            if (!files.get().servesOpenDates(file.name())) {
                archive.storeFile(directory, file, transfer.pacer());
                archivedListener.accept(file.name());
            } else {
                openDateNames.add(file.name());
                if (!archive.hasFile(file)) {
                    archive.storeFile(directory, file, transfer.pacer());
                }
            }
        } catch (CorruptFileException | UncheckedIOException e) {
            retryLater(file.name(), "it stays on this disk: " + e.getMessage());
        }
    }

    private void retryLater(String name, String problem) {
        if (failedNames.isEmpty()) {
            LOG.warn("Cold file {} will be retried; {}", name, problem);
            environment.scheduleTask(retryMultiple * environment.settings().retryIntervalNs(), executor, () -> {
                queuedNames.addAll(failedNames);
                failedNames.clear();
                startWork();
            });
            retryMultiple = Math.min(2 * retryMultiple, MAX_RETRY_MULTIPLE);
        }
        failedNames.add(name);
    }
}
