package io.ruthven.server.store;

import io.ruthven.runtime.Clock;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.log.SegmentedLog;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import io.ruthven.storage.sealed.VerifiedDirectory;
import java.util.Comparator;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Rereads the log and every retained file, so that corruption is repaired before a second copy is lost. A pass over
 * years of files takes days, so it runs in slices, each of which first reads the log and the files that are new.
 */
final class Scrubber {

    /** A slice reads old files for this many times the pause between two slices. */
    private static final int SLICE_INTERVAL_COUNT = 5;

    private final StoreEnvironment environment;
    private final VerifiedDirectory directory;
    private final Clock clock;
    private final SegmentedLog log;
    private final FileCatalog catalog;
    private final StoreHost host;
    private final Consumer<String> corruptionListener;
    private final Executor executor;
    private final IoPacer pacer;
    private volatile ScrubCursor cursor;

    Scrubber(
            StoreEnvironment environment,
            SegmentedLog log,
            FileCatalog catalog,
            StoreHost host,
            Consumer<String> corruptionListener) {
        this.environment = environment;
        this.log = log;
        this.catalog = catalog;
        this.host = host;
        this.corruptionListener = corruptionListener;
        directory = environment.directory();
        clock = environment.platform().getClock();
        executor = environment.platform().startWorkerPool("store-scrubber", 1);
        pacer = environment.createPacer(environment.settings().scrubPercent());
        cursor = ScrubCursor.loadCursor(directory.getDisk(), clock.getEpochMicros());
    }

    /** Thread-safe. */
    long getPassAgeSeconds() {
        return TimeUnit.MICROSECONDS.toSeconds(Math.max(0, clock.getEpochMicros() - cursor.passEndMicros()));
    }

    void scheduleSlice() {
        environment.scheduleTask(environment.settings().scrubIntervalNs(), executor, this::runSlice);
    }

    private void runSlice() {
        if (!log.scrubEntries(pacer)) {
            environment.sequencer().execute(host::requestCheckpoint);
        }
        try {
            verifyFiles();
        } catch (CorruptFileException e) {
            // The file list is damaged, and the next slice resumes after its repair.
            corruptionListener.accept(e.getFileName());
        }
        cursor.saveCursor(directory.getDisk());
        scheduleSlice();
    }

    private void verifyFiles() {
        long oldPosition = cursor.newestPosition();
        long newestPosition = catalog.getListing().checkpoint().position();
        // On a disk without a cursor every file is unread, and belongs to the pass, which can be resumed.
        Predicate<String> isNew = name -> oldPosition > 0 && SealedFileNames.parseNumber(name) > oldPosition;
        for (String subdirectory : SealedFileNames.SUBDIRECTORIES) {
            Stream.iterate(
                            findNextName(SealedFileNames.formatName(subdirectory, oldPosition)),
                            name -> name.startsWith(subdirectory) && isNew.test(name),
                            this::findNextName)
                    .toList()
                    .forEach(this::verifyFile);
        }
        long deadlineNs = clock.getMonotonicNs()
                + SLICE_INTERVAL_COUNT * environment.settings().scrubIntervalNs();
        String name = findNextName(cursor.lastName());
        long unsavedBytes = 0;
        for (; !name.isEmpty() && clock.getMonotonicNs() - deadlineNs < 0; name = findNextName(name)) {
            unsavedBytes += isNew.test(name) ? 0 : verifyFile(name);
            cursor = new ScrubCursor(newestPosition, name, cursor.passEndMicros());
            if (unsavedBytes >= environment.settings().getScrubSaveBytes()) {
                cursor.saveCursor(directory.getDisk());
                unsavedBytes = 0;
            }
        }
        if (name.isEmpty()) {
            cursor = new ScrubCursor(newestPosition, "", clock.getEpochMicros());
        }
    }

    /** Returns the first retained file above {@code name}, or an empty string. */
    private String findNextName(String name) {
        return Stream.concat(
                        Stream.ofNullable(directory.listExpectedNames().higher(name)),
                        catalog.getColdFiles().findNextName(name).stream())
                .min(Comparator.naturalOrder())
                .orElse("");
    }

    /** Returns the size of the file, or 0 if it was deleted during the pass. */
    private long verifyFile(String name) {
        if (!directory.isIntact(name, pacer)) {
            corruptionListener.accept(name);
        }
        SealedFileInfo file = directory.findExpectedFile(name);
        return file == null ? 0 : file.size();
    }
}
