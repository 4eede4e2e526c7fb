package io.ruthven.server.sequencer.admission;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandPermissions;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.CommitDatedMarks;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.server.copy.CopyFilter;
import io.ruthven.server.copy.CopyList;
import io.ruthven.server.copy.CopyTable;
import io.ruthven.server.copy.PublishedBatch;
import io.ruthven.server.sequencer.apply.Applier;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.state.StateMachine;
import io.ruthven.state.booking.context.RecordDecoder;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.PreloadedRecords;
import io.ruthven.state.prepare.BatchParser;
import io.ruthven.state.prepare.FillResolver;
import io.ruthven.state.prepare.PreparedBatch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive commands of one submission that enter the same log entry: the unit of fairness between connections. A
 * command whose result is known beforehand, because it is invalid or already applied, is left out of the entry.
 */
public final class SubmittedBatch {
    private static final BitSet BOUNDARY_TYPE_CODES = Arrays.stream(CommandType.values())
            .filter(type -> type.mayChangeManyRows() || type.takesCheckpoint() || isCut(type) || mayUnloadMarks(type))
            .mapToInt(CommandType::getCode)
            .collect(BitSet::new, BitSet::set, BitSet::or);

    public final PreparedBatch commands = new PreparedBatch();

    final BatchRows rows = new BatchRows();
    final BatchRetries retries = new BatchRetries(this, commands);

    /** Returns the batch from a reader thread to its session loop. */
    final Runnable onLookupDone;

    int length;

    /** Set at admission: whether the batch may create a cut. A repeat of the latest request does not count. */
    boolean startsCut;

    private @Nullable Submission submission;

    /** The number of commands in the submission's earlier batches. */
    private int startIndex;

    private int offset;
    private @Nullable PublishedBatch published;

    /** Set from the admission of a back-office booking, whose decision that table awaits. */
    private @Nullable CopyTable awaitingCopyTable;

    /** The position of the first logged command; 0 if no log entry has applied this batch. */
    private long firstPosition;

    private boolean isLikelyReplay;
    private boolean addsData;
    private boolean hasBackOfficeBooking;
    private boolean hasCut;
    private boolean hasReport;
    private boolean hasPastCut;
    private boolean namesMarks;
    private boolean mayUnloadMarks;
    private boolean needsPrincipal;
    private boolean startsEntry;
    private boolean hasAction;
    private boolean endsEntry;
    private boolean hasOnlyTrades = true;
    private @Nullable CompletableFuture<Void> catalogReads;

    SubmittedBatch(Executor sessionLoop) {
        Runnable completion = () -> getSubmission().getPipeline().completeLookup(this);
        onLookupDone = () -> sessionLoop.execute(completion);
    }

    /** Returns how many of {@code commands} may make {@link #parseCommands} end a batch that is not full. */
    static int countBoundaryCommands(ByteReader commands) {
        int count = 0;
        while (commands.hasRemaining()) {
            int length = commands.readVarInt(commands.getRemaining());
            int typeOffset = commands.skip(length);
            count += length > 0 && BOUNDARY_TYPE_CODES.get(Byte.toUnsignedInt(commands.getArray()[typeOffset])) ? 1 : 0;
        }
        return count;
    }

    /** Makes this empty batch the next one of {@code owner}. */
    void parseCommands(Submission owner, BatchParser parser) {
        submission = owner;
        startIndex = owner.preparedCount;
        ByteReader input = owner.unpreparedCommands;
        CommandPermissions permissions = owner.getQueue().permissions;
        needsPrincipal = permissions.needsFillAttribution();
        offset = input.getOffset();
        commands.reset(input.getArray(), offset);
        int maxCommandCount = owner.takeBatchLimit();
        for (int index = 0;
                index < maxCommandCount && input.hasRemaining() && !endsEntry && !hasCut && !mayUnloadMarks;
                index++) {
            CommandType type = parser.parseCommand(input, commands);
            if (index > 0 && type != null && type.mayChangeManyRows()) {
                int actionOffset = commands.removeLastCommand();
                input.wrap(input.getArray(), actionOffset, input.getOffset() + input.getRemaining() - actionOffset);
                break;
            }
            Reason reason = commands.validateCommand(index, permissions);
            if (type != null && reason == Reason.NONE) {
                recordType(type);
                hasBackOfficeBooking |= type.getCategory() != CommandType.Category.TRADE
                        && commands.getCommand(index) instanceof BackOfficeBooking;
                namesMarks |=
                        type.getCategory() != CommandType.Category.TRADE && namesMarks(commands.getCommand(index));
            } else {
                commands.setEarlyResult(index, Result.ofRejected(reason));
            }
        }
        length = input.getOffset() - offset;
        owner.batches.add(this);
        owner.preparedCount += commands.getCommandCount();
    }

    void resolveCommands(FillResolver resolver) {
        resolver.resolveBatch(commands);
        isLikelyReplay = commands.isLikelyReplay();
    }

    /** Follows the search for retries, so that no copy refers to one of those. */
    void publishFills(CopyFilter copyFilter) {
        published = isLikelyReplay ? null : copyFilter.publishBatch(commands, offset, length);
    }

    void clear() {
        commands.clear();
        rows.clear();
        submission = null;
        published = null;
        firstPosition = 0;
        retries.clear();
        catalogReads = null;
        hasOnlyTrades = true;
        isLikelyReplay = false;
        addsData = false;
        hasBackOfficeBooking = false;
        awaitingCopyTable = null;
        hasCut = false;
        hasReport = false;
        hasPastCut = false;
        namesMarks = false;
        mayUnloadMarks = false;
        startsEntry = false;
        hasAction = false;
        endsEntry = false;
    }

    Submission getSubmission() {
        return Objects.requireNonNull(submission);
    }

    int getStartIndex() {
        return startIndex;
    }

    boolean isLikelyReplay() {
        return isLikelyReplay;
    }

    /** Reports the batch to {@code copyTable} as it enters the open log entry. */
    void recordAdmission(CopyTable copyTable) {
        if (hasBackOfficeBooking) {
            awaitingCopyTable = copyTable;
            copyTable.admitBackOfficeBatch();
        }
        if (copyTable.hasBackOfficeBookingAfter(getSubmission().lookupPosition)) {
            // A copy cannot inherit a rejection, so the log must decide it.
            unpublishFills();
        } else if (published != null) {
            published.setClientId(getSubmission().getClientId());
        }
        copyTable.admitBatch(commands, published);
    }

    /** Makes the copies of this batch's fills ordinary commands, unless they are already admitted. */
    void unpublishFills() {
        if (published != null) {
            published.markRefused();
            published = null;
        }
    }

    void recordRefusal() {
        unpublishFills();
        rows.releaseLease();
    }

    void failSubmission(Failure failure) {
        recordRefusal();
        getSubmission().fail(failure);
    }

    void applyCommands(StateMachine state) {
        firstPosition = state.getPosition() + 1;
        state.applyBatch(commands, getLoggedPrincipal());
        if (!state.getClients().getDeferred().isEmpty()) {
            rows.recordSkippedCommands(commands, getSubmission().getClientId(), firstPosition, state);
        }
        if (published != null && !rows.isSkipped()) {
            published.recordResults(commands, firstPosition, state);
        }
    }

    boolean hasApplied() {
        return firstPosition != 0;
    }

    private void recordType(CommandType type) {
        addsData |= type.addsData();
        hasOnlyTrades &= type.getCategory() == CommandType.Category.TRADE;
        hasReport |= type.getCategory() == CommandType.Category.SHARD;
        hasPastCut |= isPastCut(type);
        hasCut |= isCut(type);
        mayUnloadMarks |= mayUnloadMarks(type);
        needsPrincipal |= type != CommandType.FILL;
        startsEntry |= type.mayChangeManyRows();
        hasAction |= type.mayChangeManyRows() && type != CommandType.REVERSAL;
        endsEntry = type.takesCheckpoint();
    }

    public boolean hasOnlyTrades() {
        return hasOnlyTrades;
    }

    /** Returns whether the batch only requests a cut, or has a shard server's report, for which cuts and watches wait. */
    boolean isUrgent() {
        return hasReport || (hasCut && commands.getCommandCount() == 1);
    }

    public boolean addsData() {
        return addsData;
    }

    /** Returns whether the last command may need a marks version other than the live one to be loaded. */
    boolean namesMarks() {
        return namesMarks;
    }

    private static boolean namesMarks(@Nullable Command command) {
        return command instanceof PinEndOfDay
                || (command instanceof CreateCut cut && !cut.marksVersion().isEmpty())
                || (command instanceof CommitDatedMarks commit
                        && !commit.baseVersion().isEmpty());
    }

    boolean mayUnloadMarks() {
        return mayUnloadMarks;
    }

    private static boolean mayUnloadMarks(CommandType type) {
        return type == CommandType.COMMIT_MARKS
                || type == CommandType.COMMIT_DATED_MARKS
                || type == CommandType.CLOSE_DATES;
    }

    private static boolean isCut(CommandType type) {
        return type == CommandType.CREATE_CUT || isPastCut(type);
    }

    private static boolean isPastCut(CommandType type) {
        return type == CommandType.CREATE_PAST_CUT || type == CommandType.CREATE_FORMAT_2_PAST_CUT;
    }

    public boolean hasPastCut() {
        return hasPastCut;
    }

    /** Returns the marks version that the batch's request for a new cut names, or null if it has no such request. */
    @Nullable
    String findCutMarksVersion() {
        return hasCut && commands.getCommand(commands.getCommandCount() - 1) instanceof CreateCut cut
                ? cut.marksVersion()
                : null;
    }

    /** Returns the request for a new cut, if that is the batch's only command. */
    @Nullable
    CreateCut findSoleCutRequest() {
        return hasCut && commands.getCommandCount() == 1 && commands.getCommand(0) instanceof CreateCut cut
                ? cut
                : null;
    }

    public boolean hasCut() {
        return hasCut;
    }

    /** Only at the start of an entry can the {@link ActionPlanner} take a split or an expiry off the sequencer. */
    boolean startsEntry() {
        return startsEntry;
    }

    /** Returns whether the first command is known to be a corporate action or the reversal of one. */
    boolean hasAction() {
        return hasAction;
    }

    /** Requires {@link BatchRetries#hasCheckedRepeats}. An original that was not found may be an action that is yet to apply. */
    void classifyReversal() {
        PreloadedRecords records = commands.getPreloadedRecords();
        if (startsEntry && !hasAction && records != null && commands.getCommand(0) instanceof Reversal reversal) {
            HistoryRecord record = records.findRecord(reversal.originalId(), PreloadedRecords.BOOKING_REVISION);
            HistoryEntry original = record == null ? null : RecordDecoder.decodeEntry(record);
            hasAction = original != null && original.command() instanceof CorporateAction;
            startsEntry = original == null || hasAction;
        }
    }

    boolean endsEntry() {
        return endsEntry;
    }

    /** A fill's source identifies its gateway, so only other commands pay for the principal's name in the log. */
    String getLoggedPrincipal() {
        return needsPrincipal ? getSubmission().getQueue().principal : "";
    }

    /** Starts the catalog reads that admission and apply need, and returns true until they are complete. */
    boolean isAwaitingCatalog(Applier applier) {
        if (hasOnlyTrades || !applier.isReadyToLead()) {
            return false;
        }
        if (catalogReads == null) {
            catalogReads = applier.getCatalogPreloader().preloadBatch(applier.getState(), commands);
        }
        return !catalogReads.isDone();
    }

    /** See {@link BatchRetries#checkRepeats}. */
    void checkRepeats(StateMachine state) {
        if (published != null) {
            published.markChecking();
        }
        retries.checkRepeats(state);
    }

    /** Requires that the batch is decided. The copies of a submission count as preceding its first batch. */
    void recordResends(ResendTracker resends, long appliedPosition) {
        long previousPosition = firstPosition == 0 ? appliedPosition : firstPosition - 1;
        CopyList copies = getSubmission().copies;
        if (startIndex == 0 && copies.getCount() > 0) {
            resends.recordResend(copies.getLastEpochDay(), copies.getLastSource(), previousPosition);
        }
        resends.recordDuplicates(commands, previousPosition);
    }

    /** Reports that the entry of the batch is decided at or below {@code position}, even if it has skipped commands. */
    void recordDecision(long position) {
        if (awaitingCopyTable != null) {
            awaitingCopyTable.completeBackOfficeBatch(position);
        }
    }

    /** Reports the batch as decided, which answers its submission if it is the last. */
    void complete(Watermark applied, long nowNs, ReplicaListener listener) {
        rows.releaseLease();
        if (published != null) {
            published.markDecided();
        }
        int batchEligibleCount = commands.getCommandCount();
        for (int index = commands.findSingleApplyCommand(0);
                index < commands.getCommandCount();
                index = commands.findSingleApplyCommand(index + 1)) {
            listener.onResults(commands.getStatus(index), 1);
            batchEligibleCount--;
        }
        listener.onResults(Status.APPLIED, batchEligibleCount);
        Submission owner = getSubmission();
        if (owner.completeBatch(applied)) {
            listener.onResults(Status.DUPLICATE, owner.copies.getCount());
            listener.onSubmissionAnswered(owner.commandCount, nowNs - owner.arrivalNs);
        }
    }
}
