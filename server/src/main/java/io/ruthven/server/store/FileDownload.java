package io.ruthven.server.store;

import io.ruthven.protocol.wire.Request;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileReceiver;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads one file through a window of requests, and continues at the same offset from the next source when one
 * fails. The paced writes of the receiver therefore also pace the source's disk and the network.
 */
final class FileDownload {
    private static final Logger LOG = LoggerFactory.getLogger(FileDownload.class);

    /** 4 MiB of default chunks, which sustain 200 MB/s at a response time of 20 ms. */
    private static final int WINDOW_SIZE = 32;

    private final SealedFileInfo file;
    private final SealedFileReceiver receiver;
    private final Queue<FileSource> sources;
    private final int chunkBytes;
    private final Executor executor;
    private final Consumer<Boolean> callback;
    private final Queue<CompletableFuture<byte[]>> window = new ArrayDeque<>();

    /** {@code callback} learns on {@code executor} whether the file was published. */
    FileDownload(
            SealedFileInfo file,
            SealedFileReceiver receiver,
            List<FileSource> sources,
            int chunkBytes,
            Executor executor,
            Consumer<Boolean> callback) {
        this.file = file;
        this.receiver = receiver;
        this.sources = new ArrayDeque<>(sources);
        this.chunkBytes = chunkBytes;
        this.executor = executor;
        this.callback = callback;
    }

    void requestChunks() {
        if (receiver.isComplete() || sources.isEmpty()) {
            receiver.close();
            callback.accept(receiver.isComplete());
            return;
        }
        long offset = receiver.getReceivedBytes() + (long) window.size() * chunkBytes;
        for (; window.size() < WINDOW_SIZE && offset < file.size(); offset += chunkBytes) {
            int length = (int) Math.min(chunkBytes, file.size() - offset);
            window.add(sources.element().sendRequest(new Request.FetchFile(file.name(), offset, length)));
        }
        var unused = window.element().whenComplete((chunk, error) -> executor.execute(this::storeNextChunk));
    }

    private void storeNextChunk() {
        try {
            receiver.appendChunk(window.remove().join());
        } catch (CompletionException | CorruptFileException e) {
            LOG.warn(
                    "A source of {} failed at offset {}: {}", file.name(), receiver.getReceivedBytes(), e.getMessage());
            sources.remove();
            window.clear();
        }
        requestChunks();
    }
}
