package io.ruthven.server.sequencer.admission;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Response.PartialResults;
import io.ruthven.protocol.wire.SubmitHeader;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.server.copy.CopyList;
import io.ruthven.state.client.DeferredClients;
import io.ruthven.state.client.SequenceRange;
import io.ruthven.state.prepare.BatchParser;
import io.ruthven.state.prepare.PreparedBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One submitted frame. A session loop prepares it; from then until it is answered, only the sequencer uses it. The loop
 * reuses a submission unless it has failed, in which case the sequencer may still hold its batches.
 */
final class Submission {
    final SubmitHeader request = new SubmitHeader();
    final CopyList copies = new CopyList();

    /** The commands other than {@link #copies}. */
    final ByteWriter commands = new ByteWriter();

    /** All commands, if any of them is a copy. */
    final ByteWriter unfilteredCommands = new ByteWriter(0);

    final ByteReader unpreparedCommands = new ByteReader(commands.getArray());
    final List<SubmittedBatch> batches = new ArrayList<>(1);
    final Runnable admissionTask;
    long requestId;
    long arrivalNs;
    int cost;

    /** The client ID of {@link #request}, bound to the principal. It is boxed once per client, not per lookup. */
    Long boundClientId = 0L;

    /** Every lookup of a repeat includes this log position. */
    long lookupPosition;

    /** Includes the copies. */
    int commandCount;

    /** See {@link SubmittedBatch#countBoundaryCommands}. */
    int boundaryCommandCount;

    /** The number of commands, without the copies, in {@link #batches}. */
    int preparedCount;

    /** What the submission has reserved of {@link SubmissionCodec#contentionWindow}. */
    int windowCommandCount;

    /** The number of batches that a reader thread holds. */
    int lookupCount;

    Watermark watermark = Watermark.NONE;

    @Nullable
    Failure failure;

    private final SubmissionCodec codec;
    private final Runnable responseTask = this::sendResponse;
    private @Nullable SubmissionPipeline pipeline;

    /** Set once a batch has waited for rows. */
    private @Nullable PartialResultEncoder partialResults;

    private int nextBatchLimit = PreparedBatch.MAX_COMMAND_COUNT;
    private int completedBatchCount;
    private boolean isAnswered;

    Submission(SubmissionCodec codec, Admission admission) {
        this.codec = codec;
        admissionTask = () -> admission.addSubmission(this);
    }

    SubmissionPipeline getPipeline() {
        return Objects.requireNonNull(pipeline);
    }

    void setPipeline(SubmissionPipeline pipeline) {
        this.pipeline = pipeline;
    }

    SubmissionQueue getQueue() {
        return getPipeline().queue;
    }

    /** Returns the ID under which the state machine defers this submission. */
    long getClientId() {
        return request.getSequence().isPresent() ? boundClientId : DeferredClients.ANONYMOUS_CLIENT_ID;
    }

    /** A submission of only copies has one empty batch. */
    boolean isPrepared() {
        return !batches.isEmpty() && !unpreparedCommands.hasRemaining();
    }

    int getRetainedBytes() {
        return commands.getArray().length + unfilteredCommands.getArray().length;
    }

    /** Tests the copies that follow the first {@code admittedCount} other commands. Runs on the sequencer. */
    boolean hasAmendedCopy(int admittedCount) {
        return copies.getCount() > 0
                && codec.copyFilter.getTable().hasAmendedOriginal(copies, countAdmittedCopies(admittedCount));
    }

    /** Returns whether the first batch must not leave out its copies, because their originals may never apply. */
    boolean hasSkippedOriginal(int admittedCount, Deferrals deferrals) {
        return admittedCount == 0 && copies.getCount() > 0 && copies.hasSkippedOriginal(deferrals::isDeferred);
    }

    /** Makes a deferral of the client of an undecided original skip this submission too. Returns the bytes written. */
    int encodeDependencies(ByteWriter ranges, int entryIndex) {
        int start = ranges.getLength();
        if (copies.getCount() > 0) {
            copies.forEachUndecidedClient(originalClientId -> {
                if (originalClientId != getClientId()) {
                    SequenceRange.encodeDependency(ranges, getClientId(), originalClientId, entryIndex);
                }
            });
        }
        return ranges.getLength() - start;
    }

    void releaseRows() {
        batches.forEach(batch -> batch.rows.releaseLease());
    }

    private int countAdmittedCopies(int admittedCount) {
        return copies.countCopiesBefore(admittedCount - 1, 0);
    }

    /**
     * Replaces the batches from {@code batchIndex} on, which must be in no queue, by batches that also have their copies as
     * ordinary commands. Runs on the sequencer.
     */
    void restoreCopies(int batchIndex) {
        parseAgain(batchIndex, batches.get(batchIndex).getStartIndex());
    }

    /** Makes the first batch of the next {@link #parseAgain} from {@code startIndex} end after {@code count} commands and the copies among them. */
    void limitNextBatch(int startIndex, int count) {
        int copyCount = copies.countCopiesBefore(startIndex + count, 0) - countAdmittedCopies(startIndex);
        nextBatchLimit = Math.min(PreparedBatch.MAX_COMMAND_COUNT, count + copyCount);
    }

    /** Returns how many commands the next batch may have. */
    int takeBatchLimit() {
        int limit = nextBatchLimit;
        nextBatchLimit = PreparedBatch.MAX_COMMAND_COUNT;
        return limit;
    }

    /** Does {@link #restoreCopies}, given that the earlier batches have {@code retainedCount} commands. */
    void parseAgain(int batchIndex, int retainedCount) {
        List<SubmittedBatch> replaced = batches.subList(batchIndex, batches.size());
        preparedCount = retainedCount;
        replaced.forEach(SubmittedBatch::recordRefusal);
        replaced.clear();
        copies.truncateCopies(countAdmittedCopies(preparedCount));
        ByteWriter allCommands = unfilteredCommands.getLength() > 0 ? unfilteredCommands : commands;
        unpreparedCommands.wrap(allCommands.getArray(), 0, allCommands.getLength());
        for (int index = 0; index < preparedCount + copies.getCount(); index++) {
            unpreparedCommands.skip(unpreparedCommands.readVarInt(unpreparedCommands.getRemaining()));
        }
        BatchParser parser = new BatchParser();
        while (!isPrepared()) {
            new SubmittedBatch(codec.loop).parseCommands(this, parser);
        }
    }

    /** Counts one batch as decided. After the last, returns true and passes the submission back to the session loop. */
    boolean completeBatch(Watermark applied) {
        if (!isAnswered) {
            watermark = applied;
        }
        if (++completedBatchCount < batches.size()) {
            sendPartialResults();
            return false;
        }
        if (!isAnswered) {
            scheduleResponse();
        }
        return true;
    }

    /** Reports that a batch waits for rows. From now on, the client gets the results of each batch once it is decided. */
    void recordWait() {
        if (partialResults == null) {
            partialResults = new PartialResultEncoder(this);
            sendPartialResults();
        }
    }

    private void sendPartialResults() {
        PartialResults results =
                partialResults == null || isAnswered ? null : partialResults.encodeNewResults(completedBatchCount);
        if (results != null) {
            // The response follows on the same executor, so this submission has not been reused by then.
            codec.fromSequencer.execute(() -> getPipeline().sendPartialResults(requestId, results));
        }
    }

    /** Fails this submission and the rest of its attempt, which must not overtake it. */
    void fail(Failure cause) {
        getQueue().refuseAttempt(request.getAttempt(), cause);
        if (!isAnswered) {
            failure = cause;
            scheduleResponse();
        }
    }

    void clear() {
        copies.clear();
        commands.clear();
        unfilteredCommands.clear();
        batches.clear();
        pipeline = null;
        watermark = Watermark.NONE;
        preparedCount = 0;
        completedBatchCount = 0;
        partialResults = null;
        isAnswered = false;
    }

    private void sendResponse() {
        getPipeline().sendResponse(this);
    }

    private void scheduleResponse() {
        isAnswered = true;
        codec.fromSequencer.execute(responseTask);
    }
}
