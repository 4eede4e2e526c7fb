package io.ruthven.shard;

import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SliceReport;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports the pieces of one cut as they are rendered, and repeats each report until the log has decided it. */
final class CutReporter {
    /** What the reporters of one server share. */
    record Context(
            EventLoop loop,
            Function<Command, CompletableFuture<Result>> submitter,
            RegisterShard registration,
            DivergedCopies diverged) {}

    private static final Logger LOG = LoggerFactory.getLogger(CutReporter.class);

    /** Collects pieces for this long, because each report is a command that every voter applies and stores. */
    private static final long BATCH_DELAY_NS = 5_000_000;

    private static final long RETRY_DELAY_NS = 100_000_000;

    private final Context context;
    private final long position;
    private final int pieceCount;
    private final Consumer<List<SlicePiece>> onReported;
    private final List<SlicePiece> pieces = new ArrayList<>();
    private final Map<Integer, Long> changeDigests = new HashMap<>();
    private int sentCount;
    private int decidedCount;

    /** {@code onReported} receives all {@code pieceCount} pieces after the last result. */
    CutReporter(Context context, long position, int pieceCount, Consumer<List<SlicePiece>> onReported) {
        this.context = context;
        this.position = position;
        this.pieceCount = pieceCount;
        this.onReported = onReported;
    }

    /** Returns whether {@code piece} is the last. */
    boolean addPiece(SlicePiece piece, long changeDigest) {
        changeDigests.put(piece.slice(), changeDigest);
        pieces.add(piece);
        int unsentCount = pieces.size() - sentCount;
        if (pieces.size() == pieceCount || unsentCount == SliceReport.MAX_PIECE_COUNT) {
            sendUnsentPieces();
        } else if (unsentCount == 1) {
            context.loop.schedule(BATCH_DELAY_NS, this::sendUnsentPieces);
        }
        return pieces.size() == pieceCount;
    }

    private void sendUnsentPieces() {
        List<SlicePiece> batch = List.copyOf(pieces.subList(sentCount, pieces.size()));
        sentCount = pieces.size();
        if (!batch.isEmpty()) {
            sendReport(batch);
        }
    }

    private void sendReport(List<SlicePiece> batch) {
        RegisterShard registration = context.registration;
        long changeDigest = batch.stream()
                .map(SlicePiece::slice)
                .mapToLong(changeDigests::get)
                .sum();
        var unused = context.submitter
                .apply(new SliceReport(
                        position, registration.shardId(), registration.incarnation(), batch, changeDigest))
                .thenAccept(result -> context.loop.execute(() -> onResult(batch, result)));
    }

    private void onResult(List<SlicePiece> batch, Result result) {
        Reason reason = result.reason();
        boolean differs = result.status() == Status.CONFLICT || reason == Reason.DIGEST_MISMATCH;
        if (reason == Reason.STALE_INCARNATION) {
            throw new SupersededException(context.registration.shardId());
        } else if ((differs || reason == Reason.SLICE_NOT_ASSIGNED) && batch.size() > 1) {
            // The log decides a report as a whole, so only single pieces show which copy differs or is removed.
            batch.forEach(piece -> sendReport(List.of(piece)));
            return;
        } else if (differs) {
            context.diverged.addCopy(
                    batch.get(0).slice(), position, "the log refused its report: " + reason.getLabel());
        } else if (!result.isSuccess() && !isFinal(reason)) {
            LOG.warn(
                    "Repeating a report of cut {}, whose result was {}: {}",
                    position,
                    result.status().getLabel(),
                    reason.getLabel());
            context.loop.schedule(RETRY_DELAY_NS, () -> sendReport(batch));
            return;
        }
        decidedCount += batch.size();
        if (decidedCount == pieceCount) {
            onReported.accept(pieces);
        }
    }

    private static boolean isFinal(Reason reason) {
        return reason == Reason.CUT_EXPIRED || reason == Reason.CUT_NOT_FOUND || reason == Reason.SLICE_NOT_ASSIGNED;
    }
}
