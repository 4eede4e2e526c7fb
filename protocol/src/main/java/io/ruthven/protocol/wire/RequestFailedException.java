package io.ruthven.protocol.wire;

import java.util.concurrent.CompletionException;

/** Carries a {@link Response.Failure} through a call stack or a future. */
public class RequestFailedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public RequestFailedException(ErrorCode code, String message) {
        super(message);
        this.code = code;
    }

    /** Converts the failure of a future. Any other cause concerns this replica alone, so another may succeed. */
    public static RequestFailedException fromCause(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof RequestFailedException requestFailure
                ? requestFailure
                : new RequestFailedException(ErrorCode.UNAVAILABLE, String.valueOf(cause));
    }

    public ErrorCode getCode() {
        return code;
    }

    public Response.Failure toFailure() {
        return new Response.Failure(code, String.valueOf(getMessage()));
    }
}
