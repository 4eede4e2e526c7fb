package io.ruthven.protocol.wire;

import java.util.Locale;

/** Why a request failed. The ordinal is the wire value, so new constants go last. */
public enum ErrorCode {
    MALFORMED_REQUEST(false),
    FORBIDDEN(false),
    NOT_LEADER(true),
    /** The replica is recovering, behind or without a quorum. */
    UNAVAILABLE(true),
    OVERLOADED(true),
    DISK_FULL(true),
    MEMORY_FULL(true),
    /** The cluster's log does not contain the {@link Watermark} that the client presented. */
    HISTORY_CONFLICT(false),
    CUT_NOT_FOUND(false),
    CUT_EXPIRED(false),
    NOT_FOUND(false),
    /** The request is valid but the cluster's state does not permit it. */
    FAILED_PRECONDITION(false),
    /** The server holds no copy of the requested slice. */
    NOT_ASSIGNED(true);

    private final boolean retryable;

    ErrorCode(boolean retryable) {
        this.retryable = retryable;
    }

    /** Returns whether the same request may succeed later or at another replica. */
    public boolean isRetryable() {
        return retryable;
    }

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
