package io.ruthven.client.snapshot;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;

/** The rows or accounts of a snapshot differ from the confirmed cut. Whatever was computed from them is void. */
public final class DivergenceException extends RequestFailedException {
    private static final long serialVersionUID = 1;

    DivergenceException(long position) {
        super(
                ErrorCode.FAILED_PRECONDITION,
                "the snapshot at position " + position + " differs from the confirmed cut");
    }
}
