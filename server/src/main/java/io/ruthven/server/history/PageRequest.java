package io.ruthven.server.history;

import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryDeletedException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A page that starts at {@code fromPosition} and ends by {@code toPosition}.
 *
 * @param isStream whether the reader follows the log. It must read faster than the log grows, so its scan does not pause
 *     between disk reads and serves other streams too
 */
record PageRequest(
        FillHistory history,
        long fromPosition,
        long toPosition,
        long appliedPosition,
        boolean isStream,
        Supplier<PageBuilder> builderFactory,
        CompletableFuture<ScannedPage> page) {

    /** With a {@code deletion}, the page ends after the deleted positions. */
    record ScannedPage(byte[] bytes, @Nullable HistoryDeletedException deletion) {}

    /** Returns whether the scan for this request passes the start of {@code other}, and may answer it. */
    boolean canServe(PageRequest other) {
        return isStream
                && other.isStream
                && history.equals(other.history)
                && fromPosition <= other.fromPosition
                && other.fromPosition <= toPosition;
    }
}
