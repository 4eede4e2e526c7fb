package io.ruthven.client.cut;

import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.wire.ErrorCode;
import java.util.concurrent.CompletableFuture;

/** The download of one cut, in either format. Thread-safe. */
interface Download {
    CompletableFuture<Cut> getResult();

    /** Checks the timeouts; called periodically until the result is done. */
    void onTick(long nowNs);

    void fail(ErrorCode code, String message);
}
