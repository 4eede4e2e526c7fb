package io.ruthven.client.read;

import io.ruthven.protocol.wire.ReadPage;
import java.util.concurrent.CompletableFuture;

/** Internal: the servers that keep one paged read. */
public interface PageSource {
    /** The pages of a slice are requested in order. */
    CompletableFuture<ReadPage> fetchPage(int slice, int pageIndex);

    /** Lets the servers drop the read. Idempotent. */
    void close();
}
