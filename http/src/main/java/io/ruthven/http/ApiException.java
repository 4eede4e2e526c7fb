package io.ruthven.http;

import io.ruthven.protocol.wire.ErrorCode;
import java.net.HttpURLConnection;

/** Ends a request with an error status and the body {@code {"error": code, "message": text}}. */
final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int status;
    private final String code;

    record Body(String error, String message) {}

    ApiException(int status, String code, String message) {
        super(message);
        this.status = status;
        this.code = code;
    }

    ApiException(ErrorCode code, String message) {
        this(toStatus(code), code.getLabel(), message);
    }

    static ApiException ofBadRequest(String message) {
        return new ApiException(ErrorCode.MALFORMED_REQUEST, message);
    }

    static ApiException ofTooLarge(String message) {
        return new ApiException(HttpURLConnection.HTTP_ENTITY_TOO_LARGE, "too_large", message);
    }

    int getStatus() {
        return status;
    }

    boolean hasCode(ErrorCode expected) {
        return code.equals(expected.getLabel());
    }

    Body toBody() {
        return new Body(code, ErrorText.omitClassNames(String.valueOf(getMessage())));
    }

    private static int toStatus(ErrorCode code) {
        return switch (code) {
            case MALFORMED_REQUEST -> HttpURLConnection.HTTP_BAD_REQUEST;
            case FORBIDDEN -> HttpURLConnection.HTTP_FORBIDDEN;
            case CUT_NOT_FOUND, NOT_FOUND -> HttpURLConnection.HTTP_NOT_FOUND;
            case CUT_EXPIRED -> HttpURLConnection.HTTP_GONE;
            default -> code.isRetryable() ? HttpURLConnection.HTTP_UNAVAILABLE : HttpURLConnection.HTTP_CONFLICT;
        };
    }
}
