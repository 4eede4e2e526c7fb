package io.ruthven.server.sequencer.admission;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.command.CommandPermissions;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.protocol.wire.Response.PartialResults;
import io.ruthven.protocol.wire.SubmitHeader;
import io.ruthven.state.prepare.PreparedBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Takes the submissions of one connection to the sequencer, in order. It runs on the session loop, where it removes
 * copies, prepares the other commands and answers retries. While a retry's original is read from disk, only this
 * connection waits.
 */
public final class SubmissionPipeline {
    /** Bounds how long a large frame delays the other connections of the loop. */
    private static final int MAX_BATCHES_PER_TURN = 4;

    private static final int MAX_LOOKUP_COUNT = 16;

    /** A replay's lookup reads many blocks. Beyond this many on one loop, each connection has only one at a time. */
    private static final int MAX_LOOP_REPLAY_LOOKUP_COUNT = 12;

    final SubmissionQueue queue;
    private final SubmissionCodec codec;
    private final int protocolVersion;
    private final ObjIntConsumer<ByteWriter> responder;
    private final ArrayDeque<Submission> unprepared = new ArrayDeque<>();

    /** These precede {@link #unprepared}, and the first waits for a lookup. */
    private final ArrayDeque<Submission> prepared = new ArrayDeque<>();

    private final List<PreparationBudget> awaitedBudgets = new ArrayList<>();
    private final Runnable turnTask = this::runScheduledTurn;
    private boolean isTurnScheduled;
    private int reservedCommandCount;
    private int lookupCount;
    private int replayLookupCount;
    private long statedClientId;
    private Long boundClientId = 0L;

    /** The unanswered submissions with a command other than a fill, which may change the result of a later copy. */
    private int mixedSubmissionCount;

    /** {@code responder} receives each encoded response, which is valid during the call, with the cost of its submission. */
    public SubmissionPipeline(
            SubmissionCodec codec,
            String principal,
            CommandPermissions permissions,
            int protocolVersion,
            ObjIntConsumer<ByteWriter> responder) {
        this.queue = new SubmissionQueue(principal, permissions);
        this.codec = codec;
        this.protocolVersion = protocolVersion;
        this.responder = responder;
    }

    /**
     * Copies {@code request} and its {@code commands}. An invalid command is rejected on its own.
     *
     * @throws MalformedDataException if the boundaries between the commands cannot be determined
     */
    public void addSubmission(long requestId, SubmitHeader request, ByteReader commands, int cost) {
        Submission submission = codec.decodeSubmission(request, commands, queue.permissions, mixedSubmissionCount == 0);
        mixedSubmissionCount += submission.copies.hasOnlyFills() ? 0 : 1;
        submission.boundClientId = bindClientId(request.getSequence().clientId());
        submission.setPipeline(this);
        submission.requestId = requestId;
        submission.cost = cost;
        unprepared.add(submission);
        advanceSubmissions();
    }

    /** Marks the session as forwarded by a learner, before its first submission. */
    public void markAsFromLearner() {
        queue.isFromLearner = true;
    }

    void completeLookup(SubmittedBatch batch) {
        countLookups(batch, -1);
        codec.lookups.removeLookup(batch);
        batch.publishFills(codec.copyFilter);
        advanceSubmissions();
    }

    void sendResponse(Submission submission) {
        mixedSubmissionCount -= submission.copies.hasOnlyFills() ? 0 : 1;
        int commandCount = countReservedCommands(submission);
        int windowCommandCount = submission.windowCommandCount;
        PreparationBudget budget = selectBudget(submission);
        responder.accept(codec.encodeResponse(submission, protocolVersion), submission.cost);
        reservedCommandCount -= commandCount;
        budget.releaseCommands(commandCount);
        codec.contentionWindow.releaseCommands(windowCommandCount);
        if (reservedCommandCount == 0 && !awaitedBudgets.isEmpty()) {
            advanceSubmissions();
        }
    }

    void sendPartialResults(long requestId, PartialResults results) {
        if (protocolVersion >= PartialResults.MIN_PROTOCOL_VERSION) {
            ByteWriter frame = new ByteWriter();
            new Frame(requestId, results).encode(frame);
            responder.accept(frame, 0);
        }
    }

    /** Derives an ID that no other principal can state. A learner may name any principal, so its clients get other IDs. */
    private Long bindClientId(long clientId) {
        if (clientId != statedClientId) {
            ByteWriter key = new ByteWriter()
                    .writeLong(clientId)
                    .writeBoolean(queue.isFromLearner)
                    .writeString(queue.principal);
            statedClientId = clientId;
            boundClientId = new ByteReader(Sha256.createDigest().digest(key.toByteArray())).readLong();
        }
        return boundClientId;
    }

    private void runScheduledTurn() {
        isTurnScheduled = false;
        advanceSubmissions();
    }

    private void advanceSubmissions() {
        for (int batchCount = 0; !isTurnScheduled && !unprepared.isEmpty() && canStartLookup(); batchCount++) {
            if (batchCount == MAX_BATCHES_PER_TURN) {
                isTurnScheduled = true;
                codec.loop.execute(turnTask);
            } else if (!unprepared.element().batches.isEmpty() || tryReserveBudget(unprepared.element())) {
                prepareNextBatch();
            } else {
                break;
            }
        }
        while (!prepared.isEmpty() && prepared.element().lookupCount == 0) {
            codec.toSequencer.execute(prepared.remove().admissionTask);
        }
    }

    /** A connection may always have one batch, so that the backlogs of others do not delay it. */
    private boolean tryReserveBudget(Submission submission) {
        int commandCount = countReservedCommands(submission);
        PreparationBudget budget = selectBudget(submission);
        // The reports of a shard server must not queue behind the fills of every gateway.
        boolean usesWindow = codec.isContended
                && submission.boundaryCommandCount == 0
                && queue.permissions.allowsCategory(CommandType.Category.TRADE);
        if (reservedCommandCount + commandCount > PreparedBatch.MAX_COMMAND_COUNT
                && (waitIfExhausted(budget) || (usesWindow && waitIfExhausted(codec.contentionWindow)))) {
            return false;
        }
        reservedCommandCount += commandCount;
        budget.reserveCommands(commandCount);
        submission.windowCommandCount = usesWindow ? submission.commandCount : 0;
        codec.contentionWindow.reserveCommands(submission.windowCommandCount);
        return true;
    }

    /** Returns whether {@code budget} is exhausted, in which case this pipeline continues when it is its turn. */
    private boolean waitIfExhausted(PreparationBudget budget) {
        if (budget.isExhausted() && !awaitedBudgets.contains(budget)) {
            awaitedBudgets.add(budget);
            budget.addWaiter(() -> {
                awaitedBudgets.remove(budget);
                advanceSubmissions();
            });
        }
        return budget.isExhausted();
    }

    private PreparationBudget selectBudget(Submission submission) {
        if (submission.boundaryCommandCount == 0) {
            return codec.budget;
        }
        return queue.permissions.allowsCategory(CommandType.Category.ADMINISTRATION)
                ? codec.administrationBudget
                : codec.boundaryBudget;
    }

    private static int countReservedCommands(Submission submission) {
        return PreparationBudget.countReservedCommands(submission.commandCount, submission.boundaryCommandCount);
    }

    private boolean canStartLookup() {
        return lookupCount < MAX_LOOKUP_COUNT
                && (replayLookupCount == 0 || codec.replayLookupCount < MAX_LOOP_REPLAY_LOOKUP_COUNT);
    }

    private void prepareNextBatch() {
        SubmittedBatch batch = codec.prepareBatch(unprepared.element());
        if (batch != null) {
            countLookups(batch, 1);
            codec.lookups.addLookup(batch);
            if (batch.isLikelyReplay()) {
                leaveWindow(batch.getSubmission());
            }
        }
        if (unprepared.element().isPrepared()) {
            prepared.add(unprepared.remove());
        }
    }

    /** A replay waits for the disk, and must not make other connections wait with it. */
    private void leaveWindow(Submission submission) {
        int commandCount = submission.windowCommandCount;
        submission.windowCommandCount = 0;
        if (commandCount > 0) {
            // The release resumes waiting pipelines, which must not reenter this one.
            codec.loop.execute(() -> codec.contentionWindow.releaseCommands(commandCount));
        }
    }

    private void countLookups(SubmittedBatch batch, int change) {
        batch.getSubmission().lookupCount += change;
        lookupCount += change;
        if (batch.isLikelyReplay()) {
            replayLookupCount += change;
            codec.replayLookupCount += change;
        }
    }
}
