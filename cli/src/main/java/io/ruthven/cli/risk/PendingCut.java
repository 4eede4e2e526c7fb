package io.ruthven.cli.risk;

import io.ruthven.client.snapshot.BookSnapshot;
import io.ruthven.protocol.cut.Cut;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A requested cut, and the snapshot at its position if a live book supplies one. Closing it closes both once they arrive. */
public record PendingCut(@Nullable CompletableFuture<BookSnapshot> snapshot, CompletableFuture<Cut> cut)
        implements AutoCloseable {
    @Override
    public void close() {
        if (snapshot != null) {
            var unused = snapshot.thenAccept(BookSnapshot::close);
        }
        var unused = cut.thenAccept(Cut::close);
    }
}
