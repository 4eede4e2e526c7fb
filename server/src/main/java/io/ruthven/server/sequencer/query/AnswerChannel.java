package io.ruthven.server.sequencer.query;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.state.history.HistoryDeletedException;
import io.ruthven.storage.file.CorruptFileException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The way from the query workers to the client that awaits the answer at {@code watermark}. */
record AnswerChannel(Watermark watermark, Responder responder, Executor workers) {
    /** A file may be damaged, or deleted during a long answer. The client then asks again. */
    void runOnWorker(Runnable task) {
        workers.execute(() -> {
            try {
                task.run();
            } catch (RequestFailedException e) {
                responder.respond(e.toFailure());
            } catch (CorruptFileException | HistoryDeletedException e) {
                responder.fail(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()));
            }
        });
    }

    /** Runs {@code onSent} on a worker once the connection has taken the fragment, and never if it does not. */
    void sendFragment(byte[] fragment, Runnable onSent) {
        responder.respond(new Response.Answer(watermark, false, fragment), () -> runOnWorker(onSent));
    }

    /** Runs {@code onQueued} once the budget for unsent responses counts {@code fragment}. */
    void sendLastFragment(byte[] fragment, Runnable onQueued) {
        responder.respond(new Response.Answer(watermark, true, fragment), onQueued);
    }

    void sendWhenComplete(CompletableFuture<byte[]> answer) {
        var unused = answer.whenComplete((bytes, failure) -> {
            if (failure == null) {
                sendLastFragment(bytes);
            } else {
                responder.respond(RequestFailedException.fromCause(failure).toFailure());
            }
        });
    }

    void sendLastFragment(byte[] fragment) {
        responder.respond(new Response.Answer(watermark, true, fragment));
    }
}
