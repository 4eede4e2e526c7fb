package io.ruthven.server.store;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileReceiver;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assembles one file through a window of requests, and continues at the same offset from the next source when one
 * fails. A chunk that no source has whole is requested block by block, so one intact copy of each block suffices. The
 * paced writes of the receiver also pace the source's disk and the network.
 */
public final class FileDownload {
    private static final Logger LOG = LoggerFactory.getLogger(FileDownload.class);

    /** 4 MiB of default chunks, which sustain 200 MB/s at a response time of 20 ms. */
    private static final int WINDOW_SIZE = 32;

    private static final int MAX_CHUNK_BYTES = 1 << 20;

    private final SealedFileInfo file;
    private final SealedFileReceiver receiver;
    private final Queue<FileSource> sources;
    private final int chunkBytes;
    private final Executor executor;
    private final Consumer<Boolean> callback;
    private final Queue<CompletableFuture<byte[]>> window = new ArrayDeque<>();
    private long requestedBytes;
    private long singleBlockEndOffset;
    private int consecutiveFailureCount;

    /** {@code callback} learns on {@code executor} whether the file was published. */
    public FileDownload(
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

    /** Returns null if {@code request} asks for whole blocks of a file of {@code fileBytes}, within the limit of a chunk. */
    public static Response.@Nullable Failure checkRange(Request.FetchFile request, long fileBytes) {
        if (request.offset() >= 0
                && request.length() > 0
                && request.length() <= Math.min(MAX_CHUNK_BYTES, fileBytes - request.offset())
                && (request.offset() | request.length()) % DataFile.BLOCK_BYTES == 0) {
            return null;
        }
        return new Response.Failure(
                ErrorCode.MALFORMED_REQUEST,
                "offset " + request.offset() + " and length " + request.length() + " are not whole blocks of "
                        + request.name() + " totalling at most " + MAX_CHUNK_BYTES + " bytes");
    }

    /** Starts the download. Must be called on the executor. */
    public void requestChunks() {
        if (receiver.isComplete() || consecutiveFailureCount == sources.size()) {
            receiver.close();
            callback.accept(receiver.isComplete());
            return;
        }
        // A source gets the whole window only once it has answered.
        boolean isProbing = consecutiveFailureCount > 0 || receiver.getReceivedBytes() <= singleBlockEndOffset;
        while (window.size() < (isProbing ? 1 : WINDOW_SIZE) && requestedBytes < file.size()) {
            int length = requestedBytes < singleBlockEndOffset
                    ? DataFile.BLOCK_BYTES
                    : (int) Math.min(chunkBytes, file.size() - requestedBytes);
            window.add(sources.element().sendRequest(new Request.FetchFile(file.name(), requestedBytes, length)));
            requestedBytes += length;
        }
        var unused = window.element().whenComplete((chunk, error) -> executor.execute(this::storeNextChunk));
    }

    private void storeNextChunk() {
        try {
            receiver.appendChunk(window.remove().join());
            consecutiveFailureCount = 0;
        } catch (CompletionException | CorruptFileException e) {
            LOG.debug(
                    "A source of {} failed at offset {}: {}", file.name(), receiver.getReceivedBytes(), e.getMessage());
            selectNextSource();
        }
        if (window.isEmpty()) {
            requestedBytes = receiver.getReceivedBytes();
        }
        requestChunks();
    }

    private void selectNextSource() {
        sources.add(sources.remove());
        window.clear();
        long offset = receiver.getReceivedBytes();
        if (++consecutiveFailureCount == sources.size()
                && offset >= singleBlockEndOffset
                && chunkBytes > DataFile.BLOCK_BYTES) {
            singleBlockEndOffset = offset + chunkBytes;
            consecutiveFailureCount = 0;
        }
    }
}
