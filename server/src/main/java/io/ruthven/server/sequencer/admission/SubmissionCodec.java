package io.ruthven.server.sequencer.admission;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.CommandPermissions;
import io.ruthven.protocol.wire.Request.Submit;
import io.ruthven.protocol.wire.SubmitHeader;
import io.ruthven.runtime.Clock;
import io.ruthven.server.copy.CopyFilter;
import io.ruthven.state.StateMachine;
import io.ruthven.state.prepare.BatchParser;
import io.ruthven.state.prepare.FillResolver;
import io.ruthven.state.prepare.RetryFinder;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What the {@link SubmissionPipeline}s of one session loop share: the stages, and the objects that they reuse. */
public final class SubmissionCodec {
    private static final int MAX_SPARE_COUNT = 1024;
    private static final int MAX_SPARE_BYTES = 4 << 20;

    /** 32,768 commands, which a loop prepares in about 20 ms. */
    private static final long CONTENTION_WINDOW_BYTES = 32_768 * PreparationBudget.BYTES_PER_COMMAND;

    private record Stages(FillResolver resolver, RetryFinder retryFinder) {}

    /** Reaches the session loop from any thread. */
    final Executor loop;

    final Executor fromSequencer;
    final Executor toSequencer;
    final CopyFilter copyFilter;
    final PreparationBudget budget;

    /** For submissions with boundary commands, which take so long to decide that fills must not wait for their memory. */
    final PreparationBudget boundaryBudget;

    /** The same for administrators, whom the cut requests of readers must not delay. */
    final PreparationBudget administrationBudget;

    /**
     * A far lower limit than {@link #budget}, while many sessions submit. With a frame of each in preparation, an overloaded
     * loop would take so long for one iteration that its clients change route and send everything again.
     */
    final PreparationBudget contentionWindow = new PreparationBudget(CONTENTION_WINDOW_BYTES);

    final LookupMonitor lookups = new LookupMonitor();
    int replayLookupCount;
    boolean isContended;

    private final Admission admission;
    private final Clock clock;

    private final ResponseEncoder responseEncoder;
    private final BatchParser parser = new BatchParser();
    private final ArrayDeque<Submission> spareSubmissions = new ArrayDeque<>();
    private final ArrayDeque<SubmittedBatch> spareBatches = new ArrayDeque<>();
    private int spareBytes;
    private volatile @Nullable Stages stages;

    SubmissionCodec(
            Admission admission,
            CopyFilter copyFilter,
            long maxPreparedBytes,
            Clock clock,
            Executor loop,
            Executor fromSequencer,
            Executor toSequencer) {
        this.admission = admission;
        this.copyFilter = copyFilter;
        budget = new PreparationBudget(maxPreparedBytes);
        boundaryBudget = new PreparationBudget(maxPreparedBytes);
        administrationBudget = new PreparationBudget(maxPreparedBytes);
        this.responseEncoder = new ResponseEncoder(copyFilter);
        this.clock = clock;
        this.loop = loop;
        this.fromSequencer = fromSequencer;
        this.toSequencer = toSequencer;
    }

    /** Reports whether many sessions of the loop submit. */
    public void setContended(boolean isContended) {
        this.isContended = isContended;
    }

    /** Returns whether many sessions submit more commands than the loop may have in preparation. */
    public boolean isOverloaded() {
        return contentionWindow.isExhausted();
    }

    /** Runs on the sequencer, which itself resolves the batches that arrive while {@code state} is null. */
    void setState(@Nullable StateMachine state) {
        stages = state == null ? null : new Stages(state.createResolver(), state.createRetryFinder());
    }

    Submission decodeSubmission(
            SubmitHeader request, ByteReader frame, CommandPermissions permissions, boolean mayRemoveCopies) {
        Submission submission = takeSubmission();
        submission.arrivalNs = clock.getMonotonicNs();
        submission.request.copyFields(request);
        int byteCount = frame.getRemaining();
        if (byteCount == 0 || byteCount > Submit.MAX_COMMAND_BYTES) {
            throw new MalformedDataException(
                    "a submission has " + byteCount + " bytes of commands; expected 1 to " + Submit.MAX_COMMAND_BYTES);
        }
        submission.commandCount = mayRemoveCopies
                ? copyFilter.removeCopies(frame, permissions, submission.copies, submission.commands)
                : copyFilter.keepCopies(frame, permissions, submission.copies, submission.commands);
        if (submission.commandCount > Submit.MAX_COMMAND_COUNT) {
            throw new MalformedDataException("a submission has " + submission.commandCount + " commands; the limit is "
                    + Submit.MAX_COMMAND_COUNT);
        }
        if (submission.copies.getCount() > 0) {
            submission.unfilteredCommands.writeRaw(frame.getArray(), frame.getOffset() - byteCount, byteCount);
        }
        ByteWriter commands = submission.commands;
        submission.boundaryCommandCount = submission.copies.hasOnlyFills()
                ? 0
                : SubmittedBatch.countBoundaryCommands(
                        submission.unpreparedCommands.wrap(commands.getArray(), 0, commands.getLength()));
        submission.unpreparedCommands.wrap(commands.getArray(), 0, commands.getLength());
        return submission;
    }

    /** Prepares the next batch. Returns it if a reader thread now holds it for a lookup, and otherwise null. */
    @Nullable
    SubmittedBatch prepareBatch(Submission submission) {
        SubmittedBatch batch = spareBatches.isEmpty() ? new SubmittedBatch(loop) : spareBatches.pop();
        Stages current = stages;
        if (submission.batches.isEmpty()) {
            // Not at the frame's arrival: after a long wait for the budget, every early result would count as outdated.
            submission.lookupPosition = current == null ? 0 : current.retryFinder.getCompletedPosition();
        }
        batch.parseCommands(submission, parser);
        if (current == null) {
            return null;
        }
        batch.resolveCommands(current.resolver);
        if (!current.retryFinder.answerRetries(batch.commands, batch.onLookupDone)) {
            return batch;
        }
        batch.publishFills(copyFilter);
        return null;
    }

    /** Also recycles a decided submission. */
    ByteWriter encodeResponse(Submission submission, int protocolVersion) {
        ByteWriter response = responseEncoder.encodeResponse(submission, protocolVersion);
        if (submission.failure == null) {
            recycleSubmission(submission);
        }
        return response;
    }

    private Submission takeSubmission() {
        if (spareSubmissions.isEmpty()) {
            return new Submission(this, admission);
        }
        spareBytes -= spareSubmissions.element().getRetainedBytes();
        return spareSubmissions.pop();
    }

    private void recycleSubmission(Submission submission) {
        for (int index = 0; index < submission.batches.size() && spareBatches.size() < MAX_SPARE_COUNT; index++) {
            SubmittedBatch batch = submission.batches.get(index);
            batch.clear();
            spareBatches.push(batch);
        }
        int byteCount = submission.getRetainedBytes();
        if (spareSubmissions.size() < MAX_SPARE_COUNT && spareBytes + byteCount <= MAX_SPARE_BYTES) {
            submission.clear();
            spareSubmissions.push(submission);
            spareBytes += byteCount;
        }
    }
}
