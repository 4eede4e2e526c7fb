package io.ruthven.protocol.wire;

/** Carries a {@link Response.Failure} through a call stack or a future. */
public class RequestFailedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    public RequestFailedException(ErrorCode code, String message) {
        super(message);
        this.code = code;
    }

    public ErrorCode getCode() {
        return code;
    }

    public Response.Failure toFailure() {
        return new Response.Failure(code, String.valueOf(getMessage()));
    }
}
