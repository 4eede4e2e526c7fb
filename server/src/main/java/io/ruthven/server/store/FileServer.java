package io.ruthven.server.store;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Serves the files in the catalog, and of no other file, to peers and backups. Thread-safe. */
record FileServer(
        DataDirectory directory, FileCatalog catalog, Executor executor, Consumer<String> corruptionListener) {
    private static final int MAX_CHUNK_BYTES = 1 << 20;

    void listFiles(Request.ListFiles request, boolean isLeader, Responder responder) {
        FileListing listing = catalog.getListing();
        long index = listing.checkpoint().metadata().index();
        if (index < request.minIndex()) {
            responder.fail(
                    ErrorCode.UNAVAILABLE,
                    "the newest checkpoint has index " + index + ", below minIndex " + request.minIndex());
        } else {
            executor.execute(() -> responder.respond(
                    new Response.Data(new FileListing(isLeader, listing.checkpoint(), listing.files()).toBytes())));
        }
    }

    void fetchFile(Request.FetchFile request, Responder responder) {
        SealedFileInfo file = catalog.getListing().files().get(request.name());
        if (file == null) {
            responder.fail(ErrorCode.NOT_FOUND, "file " + request.name() + " is not retained or is being repaired");
        } else if (request.offset() < 0
                || request.length() <= 0
                || request.length() > Math.min(MAX_CHUNK_BYTES, file.size() - request.offset())
                || (request.offset() | request.length()) % DataFile.BLOCK_BYTES != 0) {
            responder.fail(
                    ErrorCode.MALFORMED_REQUEST,
                    "offset " + request.offset() + " and length " + request.length() + " are not whole blocks of "
                            + file.name() + " totalling at most " + MAX_CHUNK_BYTES + " bytes");
        } else {
            executor.execute(() -> responder.respond(readChunk(file, request)));
        }
    }

    private Response readChunk(SealedFileInfo info, Request.FetchFile request) {
        try (SealedFile file = SealedFile.reopen(directory, info)) {
            return new Response.Data(file.readChunk(request.offset(), request.length()));
        } catch (CorruptFileException | UncheckedIOException e) {
            corruptionListener.accept(request.name());
            return new Response.Failure(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()));
        }
    }
}
