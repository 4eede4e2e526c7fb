package io.ruthven.shard;

import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.protocol.wire.SliceStatus.PastCut;
import io.ruthven.rows.cut.RenderedPiece;
import io.ruthven.rows.slice.SliceSnapshot;
import io.ruthven.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Tracks the past cuts that await this server's pieces, and reports those. Runs on the client's loop. */
final class PastCutReporter {
    /** A slice that is still unconfirmed this long after an attempt is rebuilt again, since the log may have dropped its report. */
    private static final long RETRY_DELAY_NS = 10_000_000_000L;

    private record Attempt(long position, int slice) {}

    private final ClusterLink link;
    private final EventLoop loop;
    private final BiConsumer<Long, Integer> onWrongPiece;
    private final Set<Attempt> recentAttempts = new HashSet<>();

    /** {@code onWrongPiece} receives the position and the slice of a piece that the log has refused. */
    PastCutReporter(ClusterLink link, BiConsumer<Long, Integer> onWrongPiece) {
        this.link = link;
        this.onWrongPiece = onWrongPiece;
        loop = link.getClient().getLoop();
    }

    /** Returns whether a slice of this server is unconfirmed in the past cut at {@code position}. */
    boolean isAwaited(long position) {
        return link.getStatus().pastCuts().stream().anyMatch(cut -> cut.position() == position);
    }

    /** Returns the oldest cut that has unconfirmed slices without a recent attempt, with only those slices. */
    @Nullable
    PastCut findDueCut() {
        return link.getStatus().pastCuts().stream()
                .map(cut -> new PastCut(
                        cut.position(),
                        cut.slices().stream()
                                .filter(slice -> !recentAttempts.contains(new Attempt(cut.position(), slice)))
                                .toList()))
                .filter(cut -> !cut.slices().isEmpty())
                .findFirst()
                .orElse(null);
    }

    void recordAttempt(long position, List<Integer> slices) {
        if (isAwaited(position)) {
            List<Attempt> attempts =
                    slices.stream().map(slice -> new Attempt(position, slice)).toList();
            recentAttempts.addAll(attempts);
            expireAttempts(position, attempts);
        }
    }

    /** Does nothing unless the cut is awaited. Both maps are by slice. */
    void reportPieces(long position, Map<Integer, RenderedPiece> pieces, Map<Integer, SliceSnapshot> snapshots) {
        if (!isAwaited(position)) {
            return;
        }
        // A wrong temporary copy says nothing about the served one.
        DivergedCopies diverged = new DivergedCopies((slice, description) -> onWrongPiece.accept(position, slice));
        CutReporter reporter = new CutReporter(
                new CutReporter.Context(loop, link.getClient()::submit, link.getRegistration(), diverged),
                position,
                pieces.size(),
                reported -> link.refreshStatus());
        pieces.forEach((slice, piece) -> piece.getHash()
                .thenAccept(hash -> loop.execute(() -> {
                    SliceSnapshot closed = Objects.requireNonNull(snapshots.get(slice));
                    reporter.addPiece(new SlicePiece(slice, hash, closed.getSummary()), closed.getChangeDigest());
                })));
    }

    /** Repeats no slice while others have had no attempt, or a long rebuild would never end. */
    private void expireAttempts(long position, List<Attempt> attempts) {
        loop.schedule(RETRY_DELAY_NS, () -> {
            PastCut due = findDueCut();
            if (due != null && due.position() == position) {
                expireAttempts(position, attempts);
            } else {
                attempts.forEach(recentAttempts::remove);
            }
        });
    }
}
