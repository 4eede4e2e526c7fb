package io.ruthven.client.cut;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;

/** The download of a cut failed. If the code is retryable, pass {@link #getPosition} to {@link CutClient#getCut}. */
public final class CutFailedException extends RequestFailedException {
    private static final long serialVersionUID = 1;

    private final long position;

    CutFailedException(long position, ErrorCode code, String message) {
        super(code, message);
        this.position = position;
    }

    /** Returns the log position of the cut. */
    public long getPosition() {
        return position;
    }
}
