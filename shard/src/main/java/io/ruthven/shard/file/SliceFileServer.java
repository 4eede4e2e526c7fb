package io.ruthven.shard.file;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.runtime.Platform;
import io.ruthven.server.store.FileDownload;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.sealed.SealedFile;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;

/** Serves the intact blocks of slice files to other shard servers, which verify the whole file against the log. Thread-safe. */
public final class SliceFileServer {
    private final DataDirectory directory;
    private final Executor readers;

    public SliceFileServer(Platform platform, DataDirectory directory) {
        this.directory = directory;
        readers = platform.startWorkerPool("slice-server", 2);
    }

    public void fetchFile(Request.FetchFile request, Responder responder) {
        if (SliceFileName.parseName(request.name()) == null) {
            responder.fail(ErrorCode.NOT_FOUND, "file " + request.name() + " is not a slice file");
        } else {
            readers.execute(() -> responder.respond(readChunk(request)));
        }
    }

    private Response readChunk(Request.FetchFile request) {
        try (DataFile file = directory.openFile(request.name())) {
            Response.Failure refusal = FileDownload.checkRange(request, file.getSize());
            return refusal != null
                    ? refusal
                    : new Response.Data(SealedFile.readChunk(file, request.name(), request.offset(), request.length()));
        } catch (CorruptFileException | UncheckedIOException e) {
            return new Response.Failure(ErrorCode.NOT_FOUND, String.valueOf(e.getMessage()));
        }
    }
}
