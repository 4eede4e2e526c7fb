package io.ruthven.shard;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.SliceStatus;
import io.ruthven.rows.position.PagePool;
import io.ruthven.rows.slice.CheckpointSplitter;
import io.ruthven.rows.slice.Slice;
import io.ruthven.server.store.CheckpointParts;
import io.ruthven.server.store.FileDownload;
import io.ruthven.server.store.FileSource;
import io.ruthven.server.store.StoreSettings;
import io.ruthven.shard.SliceCopies.Copy;
import io.ruthven.shard.file.PeerSources;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import io.ruthven.storage.sealed.SealedFileReceiver;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates copies at the {@link SliceStatus.Origin}: empty ones, or for a migrated cluster the parts of the voters'
 * checkpoint, which it downloads and then deletes. Runs on the client's loop.
 */
final class OriginLoader {
    private static final Logger LOG = LoggerFactory.getLogger(OriginLoader.class);
    private static final String FILE_NAME = DataDirectory.SCRATCH + "/migration-checkpoint";

    private final ClusterLink link;
    private final RuthvenClient client;
    private final DataDirectory directory;
    private final StoreSettings settings;
    private final SliceCopies threads;
    private final PeerSources voters;
    private final String sealedName;
    private @Nullable Executor worker;

    OriginLoader(ClusterLink link, DataDirectory directory, StoreSettings settings, SliceCopies threads) {
        this.link = link;
        this.directory = directory;
        this.settings = settings;
        this.threads = threads;
        client = link.getClient();
        voters = new PeerSources(client);
        sealedName = SealedFileNames.formatName(
                SealedFileNames.CHECKPOINTS,
                link.getStatus().origin().watermark().position());
    }

    /** {@code onLoaded} gets the copies that could be loaded. Only one call at a time may download. */
    void loadCopies(List<Integer> slices, boolean mayDownload, Consumer<List<Copy>> onLoaded) {
        SliceStatus.Origin origin = link.getStatus().origin();
        if (origin.watermark().position() == 0) {
            onLoaded.accept(slices.stream().map(threads::createEmptyCopy).toList());
        } else if (slices.isEmpty() || !mayDownload || origin.checkpointSize() == 0) {
            onLoaded.accept(List.of());
        } else {
            downloadCheckpoint(origin, slices, onLoaded);
        }
    }

    private void downloadCheckpoint(SliceStatus.Origin origin, List<Integer> slices, Consumer<List<Copy>> onLoaded) {
        if (worker == null) {
            worker = client.getPlatform().startWorkerPool("migration", 1);
        }
        Executor executor = worker;
        long position = origin.watermark().position();
        SealedFileInfo file = new SealedFileInfo(sealedName, origin.checkpointSize(), origin.checkpointChecksum());
        List<FileSource> sources = voters.listSources(client.getConfig().getReplicaIds()).stream()
                .map(OriginLoader::renameRequests)
                .toList();
        LOG.info(
                "Downloading the {} bytes of the voters' checkpoint {} for {} slices",
                file.size(),
                position,
                slices.size());
        Consumer<String> onFailed = cause -> {
            LOG.warn("Cannot load the voters' checkpoint {} now: {}", position, cause);
            deleteFile(() -> onLoaded.accept(List.of()));
        };
        AtomicReference<SealedFileReceiver> receiver = new AtomicReference<>();
        Executor steps = step -> executor.execute(() -> {
            try {
                step.run();
            } catch (UncheckedIOException | CorruptFileException e) {
                // An open file would keep its blocks on a full disk.
                Optional.ofNullable(receiver.get()).ifPresent(SealedFileReceiver::close);
                onFailed.accept(String.valueOf(e.getMessage()));
            }
        });
        steps.execute(() -> {
            SealedFileReceiver opened =
                    new SealedFileReceiver(directory, file, FILE_NAME + "-part", FILE_NAME, IoPacer.UNPACED);
            receiver.set(opened);
            new FileDownload(file, opened, sources, settings.chunkBytes(), steps, isPublished -> {
                        if (isPublished) {
                            splitCheckpoint(position, slices, onLoaded);
                        } else {
                            onFailed.accept("no voter supplies it");
                        }
                    })
                    .requestChunks();
        });
    }

    /** A shard server may fetch no other checkpoint, so this one has a name of its own. */
    private static FileSource renameRequests(FileSource voter) {
        return request -> {
            Request.FetchFile fetch = (Request.FetchFile) request;
            return voter.sendRequest(
                    new Request.FetchFile(SealedFileNames.MIGRATION_CHECKPOINT, fetch.offset(), fetch.length()));
        };
    }

    /** Runs on the worker. The accounts are decoded once, and each row thread then reads the rows of its slices. */
    private void splitCheckpoint(long position, List<Integer> slices, Consumer<List<Copy>> onLoaded) {
        CheckpointSplitter splitter =
                readCheckpoint(input -> CheckpointParts.readSplitter(input, threads.getSliceCount()));
        client.getLoop()
                .execute(() -> threads.loadCopies(
                        position,
                        slices,
                        (threadSlices, pool) -> loadSlices(splitter, threadSlices, pool),
                        copies -> Objects.requireNonNull(worker)
                                .execute(() -> deleteFile(() -> onLoaded.accept(copies)))));
    }

    private Map<Integer, Slice> loadSlices(CheckpointSplitter splitter, List<Integer> slices, PagePool pool) {
        try {
            return readCheckpoint(input -> {
                CheckpointParts.skipToRows(input);
                return splitter.loadSlices(input, slices, pool);
            });
        } catch (UncheckedIOException | CorruptFileException e) {
            LOG.warn("Cannot read the rows of the voters' checkpoint: {}", e.getMessage());
            return Map.of();
        }
    }

    private interface CheckpointReader<T> {
        T readCheckpoint(InputStream input) throws IOException;
    }

    private <T> T readCheckpoint(CheckpointReader<T> reader) {
        try (SealedFile file = SealedFile.open(directory.openFile(FILE_NAME), sealedName)) {
            return reader.readCheckpoint(file.openStream(IoPacer.UNPACED));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Runs on the worker, and then {@code onDeleted} on the loop. */
    private void deleteFile(Runnable onDeleted) {
        directory.listFiles(DataDirectory.SCRATCH).stream()
                .filter(name -> name.startsWith(FILE_NAME))
                .forEach(directory::deleteFile);
        client.getLoop().execute(onDeleted);
    }
}
