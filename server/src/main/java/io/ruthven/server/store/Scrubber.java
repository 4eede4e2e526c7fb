package io.ruthven.server.store;

import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.log.SegmentedLog;
import io.ruthven.storage.sealed.SealedFile;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rereads the log and every retained file, so that corruption is repaired before a second copy is lost. */
final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

    private final StoreEnvironment environment;
    private final SegmentedLog log;
    private final FileCatalog catalog;
    private final StoreHost host;
    private final Consumer<String> corruptionListener;
    private final Executor executor;
    private final IoPacer pacer;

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
        this.executor = environment.platform().startWorkerPool("store-scrubber", 1);
        this.pacer = environment.createPacer(environment.settings().scrubPercent());
    }

    void schedulePass() {
        environment.scheduleTask(environment.settings().scrubIntervalNs(), executor, this::runPass);
    }

    private void runPass() {
        if (!log.scrubEntries(pacer)) {
            environment.sequencer().execute(host::requestCheckpoint);
        }
        for (String name : catalog.getListing().files().keySet()) {
            try (SealedFile file = SealedFile.open(environment.directory(), name)) {
                file.verifyContents(pacer);
            } catch (CorruptFileException | UncheckedIOException e) {
                // The listener ignores a file that was deleted during the pass.
                LOG.debug("Scrub: {}", e.getMessage());
                corruptionListener.accept(name);
            }
        }
        schedulePass();
    }
}
