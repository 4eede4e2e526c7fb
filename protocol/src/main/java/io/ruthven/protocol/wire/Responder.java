package io.ruthven.protocol.wire;

/** Answers one request, exactly once, from any thread. */
@FunctionalInterface
public interface Responder {
    /**
     * Sends {@code response}, then runs {@code onCopied}, also if the connection has closed. For a fragment of an answer
     * other than the last, {@code onCopied} instead asks for the next fragment, and never runs if the answer is abandoned.
     */
    void respond(Response response, Runnable onCopied);

    default void respond(Response response) {
        respond(response, () -> {});
    }

    default void fail(ErrorCode code, String message) {
        respond(new Response.Failure(code, message));
    }
}
