package io.ruthven.server.store;

import io.ruthven.state.StateMachine;
import io.ruthven.state.StateSnapshot;
import io.ruthven.state.catalog.CatalogEntry;
import io.ruthven.state.catalog.StoredCatalog;
import io.ruthven.state.catalog.StoredFile;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import io.ruthven.storage.sealed.SealedFileWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Connects each {@link StoredCatalog} to its file. */
record CatalogFiles(StoreEnvironment environment, Consumer<String> corruptionListener) {
    private record NewFile(StoredCatalog catalog, String subdirectory, Supplier<Stream<CatalogEntry>> entries) {}

    /** Blocks to open the existing files of {@code state}. */
    void attachFiles(StateMachine state) {
        attachFile(state.getStoredCatalog(), SealedFileNames.CATALOG);
        attachFile(state.getCheckpoints().getFileList(), SealedFileNames.FILE_LIST);
    }

    private void attachFile(StoredCatalog catalog, String subdirectory) {
        if (catalog.getPosition() > 0) {
            catalog.attachFile(new CatalogFile(
                    environment.directory(),
                    SealedFileNames.formatName(subdirectory, catalog.getPosition()),
                    corruptionListener));
        }
    }

    /**
     * Writes the catalogs that {@code snapshot} created, if any, on {@code writer}. While a previous file is damaged it
     * retries, until that is repaired or {@code isDiscarded}. In that last case it closes the snapshot and never completes.
     */
    CompletableFuture<Void> writeNewCatalog(
            StateSnapshot snapshot, Executor writer, IoPacer pacer, BooleanSupplier isDiscarded) {
        StoredCatalog catalog = snapshot.getStoredCatalog();
        StoredCatalog fileList = snapshot.getCheckpoints().getFileList();
        List<NewFile> newFiles = Stream.of(
                        new NewFile(catalog, SealedFileNames.CATALOG, () -> catalog.streamFrom(new byte[0])),
                        new NewFile(
                                fileList,
                                SealedFileNames.FILE_LIST,
                                () -> StoredFile.streamAll(fileList).map(this::describeFile)))
                .filter(file -> file.catalog.getPosition() == snapshot.getPosition())
                .toList();
        if (newFiles.isEmpty()) {
            return CompletableFuture.allOf();
        }
        CompletableFuture<Void> written = new CompletableFuture<>();
        writer.execute(new Runnable() {
            @Override
            public void run() {
                if (isDiscarded.getAsBoolean()) {
                    snapshot.close();
                } else if (newFiles.stream().allMatch(file -> tryWriteFile(file, pacer))) {
                    written.complete(null);
                } else {
                    environment.scheduleTask(environment.settings().retryIntervalNs(), writer, this);
                }
            }
        });
        return written;
    }

    /** Adds the size and checksum of a file that is new in the list. */
    private CatalogEntry describeFile(StoredFile file) {
        if (file.size() > 0) {
            return file.toCatalogEntry();
        }
        SealedFileInfo contents = environment.directory().resolveExpectedFile(ColdFileSet.formatName(file));
        return file.withContents(contents.size(), contents.checksum()).toCatalogEntry();
    }

    private boolean tryWriteFile(NewFile source, IoPacer pacer) {
        String scratchName = SealedFileNames.SCRATCH + "/" + SealedFileNames.CATALOG;
        DataDirectory directory = environment.directory();
        try (SealedFileWriter file = new SealedFileWriter(directory, scratchName, pacer)) {
            new CatalogFileWriter(file).writeEntries(source.entries.get().iterator());
            file.seal(SealedFileNames.formatName(source.subdirectory, source.catalog.getPosition()));
            attachFile(source.catalog, source.subdirectory);
            return true;
        } catch (CorruptFileException e) {
            if (directory.hasFile(scratchName)) {
                directory.deleteFile(scratchName);
            }
            return false;
        }
    }
}
