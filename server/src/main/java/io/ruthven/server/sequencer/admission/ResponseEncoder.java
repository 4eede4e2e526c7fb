package io.ruthven.server.sequencer.admission;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.ResultSink;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.server.copy.CopyFilter;
import io.ruthven.server.copy.CopyList;

/** Merges the results of a submission's batches with those of its copies, on the session loop. */
final class ResponseEncoder {
    private final CopyFilter copyFilter;
    private final ByteWriter frame = new ByteWriter();
    private final ResultSink batchSink = this::writeBatchResult;
    private final ResultSink copySink = this::writeResult;
    private CopyList copies = new CopyList();
    private int protocolVersion;
    private int resultCount;
    private int copyCount;

    ResponseEncoder(CopyFilter copyFilter) {
        this.copyFilter = copyFilter;
    }

    /** Returns a frame that is valid until the next call. */
    ByteWriter encodeResponse(Submission submission, int version) {
        if (submission.failure != null) {
            new Frame(submission.requestId, submission.failure)
                    .downgradeTo(version)
                    .encode(frame);
            return frame;
        }
        protocolVersion = version;
        copies = submission.copies;
        resultCount = 0;
        copyCount = 0;
        copyFilter.setAppliedPosition(submission.watermark.position());
        Frame.beginResults(frame, submission.requestId, submission.watermark);
        writeFollowingCopies();
        for (int index = 0; index < submission.batches.size(); index++) {
            submission.batches.get(index).commands.emitResults(batchSink);
        }
        return frame;
    }

    private void writeBatchResult(Status status, long position, Reason reason) {
        writeResult(status, position, reason);
        writeFollowingCopies();
    }

    private void writeFollowingCopies() {
        while (copies.getSubmissionIndex(copyCount) == resultCount) {
            copies.emitResult(copyCount++, copySink);
        }
    }

    private void writeResult(Status status, long position, Reason reason) {
        new Result(status, position, reason.downgradeTo(protocolVersion)).encode(frame);
        resultCount++;
        if (status == Status.DUPLICATE) {
            copyFilter.recordDuplicate(position);
        }
    }
}
