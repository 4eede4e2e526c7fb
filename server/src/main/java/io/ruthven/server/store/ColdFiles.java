package io.ruthven.server.store;

import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.sealed.Archive;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.VerifiedDirectory;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an intact copy of every cold file: in the archive if there is one, and otherwise on this disk. It works on one
 * file at a time on its own thread, for which nothing but the readers of that file wait. Thread-safe.
 */
final class ColdFiles {
    private static final Logger LOG = LoggerFactory.getLogger(ColdFiles.class);
    private static final int MAX_RETRY_MULTIPLE = 32;

    private final StoreEnvironment environment;
    private final VerifiedDirectory directory;
    private final List<FileSource> peers;
    private final Consumer<String> archivedListener;
    private final Consumer<String> damageListener;
    private final Executor executor;
    private final FileTransfer transfer;
    private final String writerId;

    /** The files of which this replica has, or may have, no copy. */
    private final Set<String> missingNames = new ConcurrentSkipListSet<>();

    private final Set<String> corruptNames = new ConcurrentSkipListSet<>();

    /** The files that failed a read, possibly before their download or repair. */
    private final Set<String> suspectNames = new ConcurrentSkipListSet<>();

    /** The files for which a reader waits. */
    private final NavigableSet<String> urgentNames = new ConcurrentSkipListSet<>();

    private final NavigableSet<String> queuedNames = new ConcurrentSkipListSet<>();
    private final AtomicLong repairCount = new AtomicLong();
    private volatile Map<String, SealedFileInfo> files = Map.of();

    // These belong to the executor's thread.
    private final Set<String> failedNames = new TreeSet<>();
    private boolean isWorking;
    private int retryMultiple = 1;

    /** {@code archivedListener} receives the name of a file whose local copy may be deleted. */
    ColdFiles(
            StoreEnvironment environment,
            List<FileSource> peers,
            Consumer<String> damageListener,
            Consumer<String> archivedListener) {
        this.damageListener = damageListener;
        this.environment = environment;
        this.peers = peers;
        this.archivedListener = archivedListener;
        directory = environment.directory();
        executor = environment.platform().startWorkerPool("store-cold", 1);
        transfer = environment.createTransfer("cold-copy", executor);
        writerId = Long.toHexString(environment.platform().getRandom().nextLong());
    }

    int getMissingCount() {
        return missingNames.size();
    }

    long getRepairCount() {
        return repairCount.get();
    }

    int getCorruptCount() {
        return corruptNames.size();
    }

    /** Replaces the cold files with those of a new checkpoint. Only the recovery thread calls it. */
    void setFiles(List<SealedFileInfo> coldFiles) {
        Map<String, SealedFileInfo> previous = files;
        Map<String, SealedFileInfo> current = new TreeMap<>();
        coldFiles.forEach(file -> current.put(file.name(), file));
        files = current;
        directory.setColdFiles(current::containsKey);
        List<String> addedNames = current.keySet().stream()
                .filter(name -> !previous.containsKey(name))
                .toList();
        missingNames.addAll(addedNames);
        if (queuedNames.addAll(addedNames)) {
            executor.execute(this::startWork);
        }
    }

    /** Fetches or repairs the file before any other. */
    void reportFailedRead(String name) {
        suspectNames.add(name);
        if (urgentNames.add(name)) {
            executor.execute(this::startWork);
        }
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
        SealedFileInfo file = files.get(name);
        Archive archive = directory.getArchive();
        boolean isMissing = file != null && !directory.hasFile(name) && (archive == null || !archive.hasFile(file));
        boolean isSuspect = suspectNames.remove(name) && file != null;
        if (isMissing) {
            // The archive may be unreachable, in which case its copy needs no repair.
            missingNames.add(name);
            corruptNames.remove(name);
        } else if (isSuspect
                && !directory.isIntact(name, transfer.pacer())
                && files.containsKey(name)
                && corruptNames.add(name)) {
            LOG.error("Cold file {} is unreadable or fails a checksum", name);
            damageListener.accept(name);
        }
        if (file != null && (isMissing || corruptNames.contains(name))) {
            Offers.collectOffers(
                    peers,
                    executor,
                    offers -> transfer.downloadFile(file, offers.listSources(), succeeded -> {
                        if (succeeded && corruptNames.remove(name)) {
                            repairCount.incrementAndGet();
                            LOG.warn("Repaired file {}, which was unreadable or failed a checksum", name);
                        }
                        finishFile(name, succeeded);
                    }));
        } else {
            finishFile(name, true);
        }
    }

    private void finishFile(String name, boolean hasCopy) {
        SealedFileInfo file = files.get(name);
        if (file == null) {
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
            archive.storeFile(directory, file, writerId, transfer.pacer());
            archivedListener.accept(file.name());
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
