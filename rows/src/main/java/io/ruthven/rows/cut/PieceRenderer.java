package io.ruthven.rows.cut;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.rows.position.CutRows;
import io.ruthven.rows.slice.SliceSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/** Renders the parts of pieces in parallel, on voters and on shard servers. Thread-safe. */
public final class PieceRenderer {
    /** Each worker reuses one buffer, which stays in its L2 cache. */
    private final Queue<ByteWriter> idleWriters = new ConcurrentLinkedQueue<>();

    /** The slices whose parts a client waits for. Every worker renders them before its own job. */
    private final Queue<RenderJob> requestedJobs = new ConcurrentLinkedQueue<>();

    private final Executor workers;
    private final int parallelism;
    private final PartPool pool;
    private final Runnable afterPart;

    /** A piece occupies at most {@code parallelism} tasks of {@code workers}. They call {@code afterPart} between parts. */
    public PieceRenderer(Executor workers, int parallelism, PartPool pool, Runnable afterPart) {
        this.workers = workers;
        this.parallelism = parallelism;
        this.pool = pool;
        this.afterPart = afterPart;
    }

    /**
     * Starts to render and returns at once. Slices render in the order of the calls, after those that were expedited.
     * {@code snapshot} is closed after the last part, whatever the readers do.
     */
    public RenderedPiece renderSlice(SliceSnapshot snapshot) {
        RenderedPiece piece = renderOpenSlice(snapshot);
        piece.getContents().thenRun(snapshot::close);
        return piece;
    }

    /** Does the same, but leaves {@code snapshot} open. The caller may close it after the last part. */
    public RenderedPiece renderOpenSlice(SliceSnapshot snapshot) {
        RenderJob job = new RenderJob();
        RenderedPiece piece =
                planOpenRows(job, job.addParts(snapshot.accounts()), snapshot.rows(), () -> requestedJobs.add(job));
        startWorkers(job, parallelism);
        return piece;
    }

    /** Adds the tasks for {@code rows} to {@code job}, and returns the piece in which they follow {@code leadingParts}. */
    RenderedPiece planRows(
            RenderJob job, List<CompletableFuture<CutPart>> leadingParts, CutRows rows, Runnable expediter) {
        RenderedPiece piece = planOpenRows(job, leadingParts, rows, expediter);
        piece.getContents().thenRun(rows::close);
        return piece;
    }

    private RenderedPiece planOpenRows(
            RenderJob job, List<CompletableFuture<CutPart>> leadingParts, CutRows rows, Runnable expediter) {
        List<CompletableFuture<CutPart>> parts = new ArrayList<>(leadingParts);
        parts.addAll(job.addSection(CutSection.ROWS, Math.toIntExact(rows.getRowCount()), (firstRow, count, writer) -> {
            rows.encodeRows(firstRow, count, writer);
            return pool.copyPart(writer.getArray(), 0, writer.getLength());
        }));
        return new RenderedPiece(parts, leadingParts.size(), pool, expediter);
    }

    /** Returns a piece without rows. */
    RenderedPiece createPiece(List<CompletableFuture<CutPart>> parts, Runnable expediter) {
        return new RenderedPiece(parts, parts.size(), pool, expediter);
    }

    void startWorkers(RenderJob job, int workerCount) {
        if (workerCount > 0) {
            workers.execute(() -> runJob(job, workerCount));
        }
    }

    /** Wakes the other workers as a binary tree, because each wake-up costs the waking thread a system call. */
    void runJob(RenderJob job, int workerCount) {
        for (int remaining = Math.min(workerCount, job.getTaskCount()); remaining > 1; remaining -= remaining / 2) {
            startWorkers(job, remaining / 2);
        }
        ByteWriter writer = idleWriters.poll();
        if (writer == null) {
            writer = new ByteWriter();
        }
        while (tryRenderRequestedPart(writer) || job.tryRenderPart(writer)) {
            afterPart.run();
        }
        idleWriters.add(writer);
    }

    private boolean tryRenderRequestedPart(ByteWriter writer) {
        for (RenderJob job = requestedJobs.peek(); job != null; job = requestedJobs.peek()) {
            if (job.tryRenderPart(writer)) {
                return true;
            }
            requestedJobs.remove(job);
        }
        return false;
    }
}
