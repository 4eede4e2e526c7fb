package io.ruthven.server.sequencer.admission;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.Response.PartialResults;
import io.ruthven.server.copy.CopyList;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the results of the decided batches of one submission whose later batches wait for rows. It runs on the
 * sequencer, which may parse those later batches again.
 */
final class PartialResultEncoder {
    private final Submission submission;
    private final ByteWriter results = new ByteWriter();
    private int batchCount;
    private int resultCount;
    private int copyCount;

    PartialResultEncoder(Submission submission) {
        this.submission = submission;
    }

    /** Returns the results that no earlier call has returned, or null. A copy after the last command may still be restored. */
    @Nullable
    PartialResults encodeNewResults(int completedBatchCount) {
        results.clear();
        for (; batchCount < completedBatchCount; batchCount++) {
            submission.batches.get(batchCount).commands.emitResults(this::writeBatchResult);
        }
        return results.getLength() == 0 ? null : new PartialResults(submission.watermark, results.toByteArray());
    }

    private void writeBatchResult(Status status, long position, Reason reason) {
        CopyList copies = submission.copies;
        while (copies.getSubmissionIndex(copyCount) == resultCount) {
            copies.emitResult(copyCount++, this::writeResult);
        }
        writeResult(status, position, reason);
    }

    private void writeResult(Status status, long position, Reason reason) {
        new Result(status, position, reason).encode(results);
        resultCount++;
    }
}
