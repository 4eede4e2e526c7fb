package io.ruthven.server.store;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.sealed.SealedFile;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Serves the intact blocks of files on this machine, on the calling thread. It lists no checkpoint. */
record DirectorySource(Function<Request.FetchFile, byte[]> chunkReader) implements FileSource {
    /** Reads from the file that {@code opener} returns for a name. */
    static DirectorySource ofFiles(Function<String, DataFile> opener) {
        return new DirectorySource(fetch -> {
            try (DataFile file = opener.apply(fetch.name())) {
                return SealedFile.readChunk(file, fetch.name(), fetch.offset(), fetch.length());
            }
        });
    }

    @Override
    public CompletableFuture<byte[]> sendRequest(Request request) {
        try {
            return request instanceof Request.FetchFile fetch
                    ? CompletableFuture.completedFuture(chunkReader.apply(fetch))
                    : CompletableFuture.failedFuture(
                            new RequestFailedException(ErrorCode.NOT_FOUND, "a directory lists no checkpoint"));
        } catch (CorruptFileException | UncheckedIOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
