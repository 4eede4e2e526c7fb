package io.ruthven.server.store;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.VerifiedDirectory;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the intact blocks of sealed files, and of no other file, to peers and backups. It needs no loaded state, so
 * replicas that are all damaged can repair each other. Thread-safe.
 *
 * @param archiveExecutor reads archived files, so that an unreachable archive delays no other transfer
 */
record FileServer(
        VerifiedDirectory directory,
        FileCatalog catalog,
        Executor executor,
        Executor archiveExecutor,
        Consumer<String> corruptionListener) {
    /** Below the frame limit. Only the listing of a version 1 checkpoint grows. */
    private static final int MAX_LISTING_BYTES = 4_000_000;

    void listFiles(Request.ListFiles request, boolean isBusy, Responder responder) {
        executor.execute(() -> responder.respond(encodeListing(request.minIndex(), isBusy)));
    }

    void fetchFile(Request.FetchFile request, Responder responder) {
        Executor lookupExecutor = directory.isColdFile(request.name()) ? executor : Runnable::run;
        lookupExecutor.execute(() -> {
            try {
                fetchFile(request, directory.findExpectedFile(request.name()), responder);
            } catch (CorruptFileException e) {
                responder.fail(ErrorCode.NOT_FOUND, String.valueOf(e.getMessage()));
            }
        });
    }

    private void fetchFile(Request.FetchFile request, @Nullable SealedFileInfo file, Responder responder) {
        if (file == null) {
            responder.fail(ErrorCode.NOT_FOUND, "file " + request.name() + " is not retained");
            return;
        }
        Response.Failure refusal = FileDownload.checkRange(request, file.size());
        if (refusal != null) {
            responder.respond(refusal);
        } else {
            executor.execute(() -> {
                Executor reader = directory.hasFile(file.name()) ? Runnable::run : archiveExecutor;
                reader.execute(() -> responder.respond(readChunk(request)));
            });
        }
    }

    private Response encodeListing(long minIndex, boolean isBusy) {
        FileListing listing = catalog.getListing();
        long index = listing.checkpoint().metadata().index();
        if (index < minIndex) {
            return new Response.Failure(
                    ErrorCode.UNAVAILABLE, "the newest checkpoint has index " + index + ", below minIndex " + minIndex);
        }
        byte[] bytes = new FileListing(isBusy, listing.checkpoint(), listing.files()).toBytes();
        return bytes.length <= MAX_LISTING_BYTES
                ? new Response.Data(bytes)
                : new Response.Failure(
                        ErrorCode.FAILED_PRECONDITION,
                        "listing " + listing.files().size() + " files needs state machine version 2");
    }

    private Response readChunk(Request.FetchFile request) {
        try {
            return new Response.Data(directory.readChunk(request.name(), request.offset(), request.length()));
        } catch (CorruptFileException | UncheckedIOException e) {
            corruptionListener.accept(request.name());
            return new Response.Failure(ErrorCode.NOT_FOUND, String.valueOf(e.getMessage()));
        }
    }
}
