package io.ruthven.client.cut;

import io.ruthven.protocol.wire.ErrorCode;
import java.util.concurrent.CompletableFuture;

/** The download of a cut in either format, or of some of it. Thread-safe. */
interface Download {
    CompletableFuture<?> getResult();

    /** Checks the timeouts; called periodically until the result is done. */
    void onTick(long nowNs);

    void fail(ErrorCode code, String message);
}
