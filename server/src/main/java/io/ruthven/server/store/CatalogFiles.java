package io.ruthven.server.store;

import io.ruthven.state.StateSnapshot;
import io.ruthven.state.catalog.StoredCatalog;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFileNames;
import io.ruthven.storage.sealed.SealedFileWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Connects each {@link StoredCatalog} to its file. */
record CatalogFiles(StoreEnvironment environment, Consumer<String> corruptionListener) {
    /** Blocks to open the existing file of {@code catalog}, if it has one. */
    void attachFile(StoredCatalog catalog) {
        if (catalog.getPosition() > 0) {
            catalog.attachFile(new CatalogFile(environment.directory(), catalog.getPosition(), corruptionListener));
        }
    }

    /**
     * Writes the catalog that {@code snapshot} created, if any, on {@code writer}. While the previous file is damaged it
     * retries, until that is repaired or {@code isDiscarded}. In that last case it closes the snapshot and never completes.
     */
    CompletableFuture<Void> writeNewCatalog(
            StateSnapshot snapshot, Executor writer, IoPacer pacer, BooleanSupplier isDiscarded) {
        StoredCatalog catalog = snapshot.getStoredCatalog();
        if (catalog.getPosition() != snapshot.getPosition()) {
            return CompletableFuture.allOf();
        }
        CompletableFuture<Void> written = new CompletableFuture<>();
        writer.execute(new Runnable() {
            @Override
            public void run() {
                if (isDiscarded.getAsBoolean()) {
                    snapshot.close();
                } else if (tryWriteFile(catalog, pacer)) {
                    written.complete(null);
                } else {
                    environment.scheduleTask(environment.settings().retryIntervalNs(), writer, this);
                }
            }
        });
        return written;
    }

    private boolean tryWriteFile(StoredCatalog catalog, IoPacer pacer) {
        String scratchName = SealedFileNames.SCRATCH + "/" + SealedFileNames.CATALOG;
        DataDirectory directory = environment.directory();
        try (SealedFileWriter file = new SealedFileWriter(directory, scratchName, pacer)) {
            new CatalogFileWriter(file).writeEntries(catalog.scanFrom(new byte[0]));
            file.seal(CatalogFile.formatName(catalog.getPosition()));
            attachFile(catalog);
            return true;
        } catch (CorruptFileException e) {
            if (directory.hasFile(scratchName)) {
                directory.deleteFile(scratchName);
            }
            return false;
        }
    }
}
