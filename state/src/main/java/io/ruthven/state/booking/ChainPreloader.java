package io.ruthven.state.booking;

import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.FillId;
import io.ruthven.state.booking.ChainStore.Link;
import io.ruthven.state.prepare.PreparedBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads into the history's cache the records that amendments will need, so that apply does not block for the disk. */
final class ChainPreloader {
    /** Apply reads the revisions of a longer chain itself. */
    private static final int MAX_REVISION = 3;

    private static final CompletableFuture<Void> COMPLETED = CompletableFuture.allOf();

    private final HistoryRecorder recorder;

    ChainPreloader(HistoryRecorder recorder) {
        this.recorder = recorder;
    }

    /** The future completes on the sequencer, perhaps at once. */
    CompletableFuture<Void> preloadChains(PreparedBatch batch) {
        if (batch.hasOnlyFills()) {
            return COMPLETED;
        }
        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (int index = 0; index < batch.getCommandCount(); index++) {
            if (!batch.hasOnlyFills(index) && !batch.hasEarlyResult(index)) {
                for (Booking booking : IdentityCheck.getBookings(batch.getCommand(index))) {
                    if (booking instanceof Amendment amendment) {
                        recorder.prefetchKeys(amendment);
                        reads.add(preloadChain(amendment.originalId()));
                    }
                }
            }
        }
        return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new));
    }

    CompletableFuture<Void> preloadChain(FillId id) {
        return recorder.findBookingAsync(id).thenCompose(booking -> {
            if (booking.isEmpty()) {
                return COMPLETED;
            }
            return HistoryRecorder.isFill(booking.get()) ? preloadRevisions(id, 1) : preloadRoot(id);
        });
    }

    private CompletableFuture<Void> preloadRoot(FillId amendmentId) {
        return recorder.findChainAsync(amendmentId, ChainStore.LINK_REVISION)
                .thenCompose(link ->
                        link.isPresent() ? preloadChain(Link.decode(link.get()).rootId()) : COMPLETED);
    }

    private CompletableFuture<Void> preloadRevisions(FillId rootId, int revision) {
        return recorder.findChainAsync(rootId, revision)
                .thenCompose(state -> state.isPresent() && revision < MAX_REVISION
                        ? preloadRevisions(rootId, revision + 1)
                        : COMPLETED);
    }
}
