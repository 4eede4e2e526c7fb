package io.ruthven.state;

import io.ruthven.protocol.command.AdvanceLogTime;
import io.ruthven.protocol.command.AssignCopy;
import io.ruthven.protocol.command.BindIdRecipe;
import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommitDatedMarks;
import io.ruthven.protocol.command.CommitMarks;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CreatePastCut;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.DefineSource;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.DescribeCut;
import io.ruthven.protocol.command.DismissPending;
import io.ruthven.protocol.command.DurabilityCommand;
import io.ruthven.protocol.command.EndOfDay;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.FinishDate;
import io.ruthven.protocol.command.FreezeDates;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.HeaderReport;
import io.ruthven.protocol.command.InvalidCommandException;
import io.ruthven.protocol.command.MarkRead;
import io.ruthven.protocol.command.MarksChunk;
import io.ruthven.protocol.command.MigrationCommand;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutAccounts;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.Resend;
import io.ruthven.protocol.command.RestoreMarks;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.protocol.command.SetRetention;
import io.ruthven.protocol.command.SliceReport;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.command.UpdateAccount;
import io.ruthven.protocol.command.UpdateInstrument;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.state.booking.Ledger;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.CutCatalog;
import io.ruthven.state.catalog.LogState;
import io.ruthven.state.catalog.MarksCatalog;
import io.ruthven.state.catalog.ReferenceCatalog;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides and applies the commands that are not bookings. */
final class AdminCommandHandler {
    private final ReplicatedState state;
    private final Catalogs catalogs;
    private final LogState log;
    private final CutCatalog cuts;
    private final MarksCatalog marks;
    private final EndOfDayRules endOfDayRules;
    private final ShardRules shardRules;
    private final MigrationRules migrationRules;
    private final int requiredReportCount;

    private record CutKind(String marksVersion, int formatVersion) {}

    /** The cuts that the current log entry has taken with the marks version that was requested last; null outside an entry. */
    private @Nullable Map<CutKind, Long> sharedCuts;

    AdminCommandHandler(ReplicatedState state, ShardRules shardRules, int requiredReportCount) {
        this.state = state;
        this.catalogs = state.getCatalogs();
        this.log = catalogs.getLog();
        this.cuts = catalogs.getCuts();
        this.marks = catalogs.getMarks();
        this.endOfDayRules = new EndOfDayRules(state, this::createEndOfDayCut);
        this.shardRules = shardRules;
        this.migrationRules = new MigrationRules(state, this::addCheckpoint);
        this.requiredReportCount = requiredReportCount;
    }

    MigrationRules getMigrationRules() {
        return migrationRules;
    }

    /** Records forms that readers of release 0.2.0 decode: an update as its whole definition, a deletion without its flag. */
    Result applyAndRecord(Command command, String principal) {
        if (!RecordLimit.fitsRecord(command)) {
            return Result.ofRejected(Reason.MALFORMED);
        }
        if (command instanceof DeleteHistory deletion) {
            return recordResult(new DeleteHistory(deletion.position()), applyCommand(deletion), principal);
        }
        if (command instanceof Resend || command instanceof BindIdRecipe) {
            // No cut depends on it, so its record is that of a command without an effect.
            return recordResult(new AdvanceLogTime(), applyCommand(command), principal);
        }
        if (command instanceof SetAttributes change) {
            // A reader of the history may start at any record, so the record has the indexes of the names.
            Result result = applyCommand(change);
            return recordResult(
                    result.isSuccess() ? new AttributeRules(catalogs).addNameIndexes(change) : change,
                    result,
                    principal);
        }
        Command recorded = command;
        ReferenceCatalog reference = catalogs.getReference();
        if (command instanceof UpdateAccount update) {
            recorded = new PutAccount(state.getLedger().mergeAccount(update));
        } else if (command instanceof UpdateInstrument update) {
            try {
                recorded = new PutInstrument(update.mergeInto(
                        reference.findInstrument(update.instrument().id())));
            } catch (InvalidCommandException e) {
                return recordResult(
                        new PutInstrument(update.instrument()), Result.ofRejected(Reason.MALFORMED), principal);
            }
        }
        Result result = recordResult(recorded, applyCommand(recorded), principal);
        if (log.getPosition() == log.getVersion3Position()) {
            state.getLedger().repairTradeDates(result, principal);
        }
        return result;
    }

    private Result recordResult(Command command, Result result, String principal) {
        state.getRecorder().recordCommand(command, result, principal);
        return result;
    }

    private Result applyCommand(Command command) {
        Ledger ledger = state.getLedger();
        return switch (command.getType()) {
            case PUT_INSTRUMENT -> ledger.putInstrument(((PutInstrument) command).instrument());
            case PUT_ACCOUNT -> applyAction(() -> ledger.putAccount(((PutAccount) command).account()));
            case PUT_ACCOUNTS ->
                applyAction(() -> ((PutAccounts) command).listAccounts().forEach(ledger::putAccount));
            case SET_ATTRIBUTES -> new AttributeRules(catalogs).setAttributes((SetAttributes) command);
            case MARKS_CHUNK ->
                applyUnlessDecided(command, marks.checkChunk((MarksChunk) command, catalogs.getReference()));
            case COMMIT_MARKS, COMMIT_DATED_MARKS ->
                applyUnlessDecided(command, marks.checkCommit(toDatedCommit(command), getOldestPosition()));
            case RESTORE_MARKS -> applyUnlessDecided(command, marks.checkFragment((RestoreMarks) command));
            case CREATE_CUT -> createCut((CreateCut) command);
            case CREATE_PAST_CUT, CREATE_FORMAT_2_PAST_CUT -> createPastCut((CreatePastCut) command);
            case DESCRIBE_CUT -> describeCut((DescribeCut) command);
            case ADVANCE_LOG_TIME -> Result.ofApplied(log.getPosition());
            case RELEASE_CUT ->
                selectResult(catalogs.releaseCut(((ReleaseCut) command).position()), Reason.CUT_NOT_FOUND);
            case SET_RETENTION -> applyAction(() -> setRetention((SetRetention) command));
            case PIN_END_OF_DAY -> endOfDayRules.pinEndOfDay((PinEndOfDay) command);
            case FREEZE_DATES -> endOfDayRules.freezeDates((FreezeDates) command);
            case CLOSE_DATES -> endOfDayRules.closeDates((CloseDates) command);
            case DISMISS_PENDING ->
                selectResult(ledger.dismissPending(((DismissPending) command).amendmentId()), Reason.PENDING_NOT_FOUND);
            case GENESIS -> applyAction(() -> applyGenesis((Genesis) command));
            case CHECKPOINT -> applyAction(this::addCheckpoint);
            case DEFINE_SOURCE -> new SourceRules(catalogs).defineSource((DefineSource) command);
            case FINISH_DATE -> new SourceRules(catalogs).finishDate((FinishDate) command);
            case BIND_ID_RECIPE ->
                new SourceRules(catalogs).bindIdRecipe((BindIdRecipe) command, ledger.getSourceStatistics());
            case RESET_LOG_TIME -> applyAction(this::resetLogTime);
            case CHECKSUM_REPORT -> addReport((ChecksumReport) command);
            case DELETE_HISTORY, DELETE_UNUSED_HISTORY -> deleteHistory((DeleteHistory) command);
            case RESEND ->
                applyAction(() -> catalogs.setSources(catalogs.getSources().withResend((Resend) command)));
            case START_SHARDING -> shardRules.startSharding((StartSharding) command);
            case START_MIGRATION, DESCRIBE_LOCAL_ROWS, DROP_LOCAL_ROWS, ABANDON_MIGRATION ->
                migrationRules.applyCommand((MigrationCommand) command);
            case REGISTER_SHARD -> shardRules.registerShard((RegisterShard) command);
            case MARK_READ, MARK_LOOKUP -> markRead((MarkRead) command);
            case ASSIGN_COPY -> shardRules.assignCopy((AssignCopy) command);
            case CHECKPOINT_SLICES,
                    FILE_REPORT,
                    HELD_REPORT,
                    REMOVE_COPY,
                    RETRACT_HELD,
                    JOIN_COPIES,
                    PRESSURE_REPORT,
                    DRAIN_SHARD ->
                DurabilityRules.applyCommand(catalogs, (DurabilityCommand) command, this::addCheckpoint);
            case SLICE_REPORT -> shardRules.addSliceReport((SliceReport) command);
            case HEADER_REPORT -> shardRules.addHeaderReport((HeaderReport) command);
            case WATCH_ROWS, ROW_VALUES, RELEASE_ROWS, RESUME_CLIENT, ROW_REPORT ->
                throw new IllegalArgumentException(command.getType() + " belongs to the rules of watches");
            case STAGE_CHANGES, COMMIT_ACTION ->
                throw new IllegalArgumentException(command.getType() + " belongs to the rules of staged plans");
            case UPDATE_INSTRUMENT, UPDATE_ACCOUNT ->
                throw new IllegalArgumentException(command.getType() + " must be merged into its definition");
            case FILL,
                    CANCEL,
                    CORRECTION,
                    GROUP,
                    OPENING_POSITION,
                    OPENING_BATCH,
                    ADJUSTMENT,
                    TRANSFER,
                    EXPIRY,
                    SPLIT,
                    CHECKED_CANCEL,
                    CHECKED_CORRECTION,
                    DELIVERING_EXPIRY,
                    REVERSAL,
                    RETIREMENT,
                    QUANTITY_CANCEL,
                    ALIASED_GROUP -> throw new IllegalArgumentException(command.getType() + " is a booking");
        };
    }

    private Result markRead(MarkRead marker) {
        if (!isSharded()) {
            return Result.ofRejected(Reason.NOT_SHARDED);
        }
        int instrumentId = marker.selection() instanceof Selection.Rows rows ? rows.instrumentId() : 0;
        return selectResult(
                instrumentId == 0 || catalogs.getReference().hasInstrument(instrumentId), Reason.UNKNOWN_INSTRUMENT);
    }

    private boolean isSharded() {
        return catalogs.findShards() != null;
    }

    /** Repeats the effect of an applied command on the contents of cuts, without deciding it again. */
    void replayCommand(Command command) {
        switch (command.getType()) {
            case MARKS_CHUNK -> marks.stageChunk((MarksChunk) command);
            case COMMIT_MARKS, COMMIT_DATED_MARKS ->
                marks.commitVersion(toDatedCommit(command), catalogs.getReference());
            case RESTORE_MARKS -> marks.restoreFragment((RestoreMarks) command);
            case CREATE_CUT -> addCut((CreateCut) command, null);
            case PIN_END_OF_DAY -> endOfDayRules.createPinnedCut((PinEndOfDay) command);
            case FREEZE_DATES -> endOfDayRules.applyFreeze((FreezeDates) command);
            case CLOSE_DATES -> endOfDayRules.applyClosing((CloseDates) command);
            case CHECKPOINT_SLICES,
                    FILE_REPORT,
                    HELD_REPORT,
                    REMOVE_COPY,
                    RETRACT_HELD,
                    JOIN_COPIES,
                    PRESSURE_REPORT,
                    DRAIN_SHARD -> {}
            case MARK_READ, MARK_LOOKUP -> {}
            // The checkpoint of a drop is retained, so no replay passes one.
            case START_MIGRATION, DESCRIBE_LOCAL_ROWS, DROP_LOCAL_ROWS, ABANDON_MIGRATION -> {}
            case RELEASE_CUT, SET_RETENTION, DELETE_HISTORY, CHECKPOINT, CHECKSUM_REPORT, DESCRIBE_CUT -> {}
            case WATCH_ROWS, ROW_VALUES, RELEASE_ROWS, RESUME_CLIENT, ROW_REPORT, STAGE_CHANGES, COMMIT_ACTION -> {}
            case DELETE_UNUSED_HISTORY,
                    RESEND,
                    DEFINE_SOURCE,
                    FINISH_DATE,
                    BIND_ID_RECIPE,
                    SLICE_REPORT,
                    HEADER_REPORT -> {}
            // The others are replayed as they were applied. That switch is exhaustive, and refuses bookings and
            // updates.
            default -> applyCommand(command);
        }
    }

    /** Returns the name of the marks version that the history must supply before {@code command} applies, if any. */
    Optional<String> findMarksToRestore(Command command) {
        return Optional.of(getRequiredMarks(command))
                .filter(name -> !name.isEmpty() && log.hasFeature(Feature.DATED_MARKS) && !marks.isLoaded(name))
                .filter(name -> marks.findCommitPosition(name) > getOldestPosition());
    }

    private String getRequiredMarks(Command command) {
        if (command instanceof CreateCut request) {
            return request.marksVersion();
        }
        if (command instanceof PinEndOfDay pin) {
            CutInfo restated =
                    pin.restate() && pin.marksVersion().isEmpty() ? cuts.findEndOfDay(pin.tradeDate()) : null;
            return restated == null ? pin.marksVersion() : restated.marksVersion();
        }
        return command instanceof CommitDatedMarks commit ? commit.baseVersion() : "";
    }

    private static CommitDatedMarks toDatedCommit(Command command) {
        return command instanceof CommitMarks commit
                ? new CommitDatedMarks(commit, "", null)
                : (CommitDatedMarks) command;
    }

    void beginSharedCuts() {
        sharedCuts = log.hasFeature(Feature.SHARED_CUTS) ? new HashMap<>() : null;
    }

    private Result createCut(CreateCut request) {
        Result decided = checkCut(request);
        if (decided != null || sharedCuts == null) {
            return applyUnlessDecided(request, decided);
        }
        CutKind kind = new CutKind(request.marksVersion(), request.formatVersion());
        Long sharedPosition = sharedCuts.get(kind);
        if (sharedPosition != null) {
            cuts.addAlias(request.requestId(), sharedPosition);
            return Result.ofDuplicate(sharedPosition);
        }
        sharedCuts.keySet().removeIf(other -> !other.marksVersion().equals(kind.marksVersion()));
        sharedCuts.put(kind, log.getPosition());
        return applyAction(() -> addCut(request, null));
    }

    /** Returns the result of {@code request} if it must not be applied, or null. */
    private @Nullable Result checkCut(CreateCut request) {
        String marksVersion = request.marksVersion();
        CutInfo existing = cuts.findCutByRequestId(request.requestId());
        if (existing != null) {
            boolean hasSameFormat =
                    request.formatVersion() == existing.formatVersion() || !log.hasFeature(Feature.CUT_FORMAT_2);
            return hasSameFormat && (marksVersion.isEmpty() || marksVersion.equals(existing.marksVersion()))
                    ? Result.ofDuplicate(existing.position())
                    : Result.ofConflict(existing.position());
        }
        boolean isFormat2 = request.formatVersion() == CutRoot.FORMAT_VERSION && log.hasFeature(Feature.CUT_FORMAT_2);
        if (!isFormat2 && request.formatVersion() != CreateCut.FORMAT_VERSION) {
            return Result.ofRejected(Reason.UNSUPPORTED_VERSION);
        }
        if (!isFormat2 && isSharded()) {
            return Result.ofRejected(Reason.CUT_FORMAT_2_REQUIRED);
        }
        return marksVersion.isEmpty() || marks.isLoaded(marksVersion)
                ? null
                : Result.ofRejected(marks.explainAbsence(marksVersion, getOldestPosition()));
    }

    private void addCut(CreateCut request, @Nullable EndOfDay endOfDay) {
        String marksVersion = marks.resolveName(request.marksVersion());
        marks.recordUse(marksVersion);
        cuts.releaseExpiredCuts(log.getTimestampMicros());
        catalogs.addCut(describeRequest(log.getPosition(), request, marksVersion, endOfDay));
    }

    private CutInfo describeRequest(
            long position, CreateCut request, String marksVersion, @Nullable EndOfDay endOfDay) {
        return new CutInfo(
                position,
                Objects.requireNonNull(log.getGenesis()).clusterId(),
                request.requestId(),
                log.getTimestampMicros(),
                request.formatVersion(),
                marksVersion,
                endOfDay,
                0,
                "");
    }

    /** The cut has the time of its request and no marks until a {@link DescribeCut} corrects them. */
    private Result createPastCut(CreatePastCut request) {
        long position = request.position();
        CutInfo existing = cuts.findCutByRequestId(request.requestId());
        if (existing != null) {
            return existing.position() == position
                    ? Result.ofDuplicate(position)
                    : Result.ofConflict(existing.position());
        }
        if (position >= log.getPosition()) {
            return Result.ofRejected(Reason.POSITION_IN_FUTURE);
        }
        if (position < getOldestPosition() && cuts.findCut(position) == null) {
            return Result.ofRejected(Reason.HISTORY_DELETED);
        }
        boolean isFormat2 = request.prefersFormat2() && position >= log.getVersion4Position();
        boolean isSharded = catalogs.isShardedAt(position);
        if (isSharded
                && position < Objects.requireNonNull(catalogs.findShards()).getStartPosition()) {
            return Result.ofRejected(Reason.UNSUPPORTED_WHEN_SHARDED);
        }
        if (isSharded && !isFormat2 && cuts.findCut(position) == null) {
            return Result.ofRejected(Reason.CUT_FORMAT_2_REQUIRED);
        }
        CreateCut cut =
                new CreateCut(request.requestId(), "", isFormat2 ? CutRoot.FORMAT_VERSION : CreateCut.FORMAT_VERSION);
        return catalogs.addPastCut(describeRequest(position, cut, "", null))
                ? Result.ofDuplicate(position)
                : Result.ofRejected(Reason.CUT_EXPIRED);
    }

    private Result describeCut(DescribeCut description) {
        CutInfo cut = cuts.isRecentPastCut(description.position()) ? cuts.findCut(description.position()) : null;
        if (cut == null || cut.isConfirmed()) {
            return Result.ofDuplicate(description.position());
        }
        return applyAction(() -> cuts.putCut(new CutInfo(
                cut.position(),
                description.clusterId(),
                cut.requestId(),
                description.timestampMicros(),
                cut.formatVersion(),
                description.marksVersion(),
                null,
                0,
                "")));
    }

    /** Creates the cut and a checkpoint at its position, so that it is never rebuilt by replay. */
    private Result createEndOfDayCut(CreateCut request, EndOfDay endOfDay) {
        Result decided = checkCut(request);
        if (decided != null) {
            return decided;
        }
        addCut(request, endOfDay);
        return applyAction(this::addCheckpoint);
    }

    private void setRetention(SetRetention retention) {
        cuts.setRetentionSeconds(retention.periodSeconds());
        catalogs.releaseExpiredCuts();
    }

    private Result deleteHistory(DeleteHistory deletion) {
        if (deletion.position() > catalogs.getClosedDates().archivedPosition()) {
            return Result.ofRejected(Reason.HISTORY_NOT_ARCHIVED);
        }
        CutInfo retainedCut = deletion.releasesCuts() ? null : cuts.findUnpinnedCutBefore(deletion.position());
        if (retainedCut != null) {
            return Result.ofConflict(retainedCut.position());
        }
        catalogs.deleteHistory(deletion.position());
        return applyAction(this::addCheckpoint);
    }

    private void applyGenesis(Genesis genesis) {
        int previousVersion = log.getVersion();
        state.applyGenesis(genesis);
        if (previousVersion == 1 && log.getVersion() > 1) {
            catalogs.upgradeToVersion2();
        }
    }

    private void addCheckpoint() {
        state.getLedger().getStaging().discardPlan();
        catalogs.addCheckpoint(state.getRecorder().pollMaxEpochDay());
    }

    private long getOldestPosition() {
        return catalogs.getCheckpoints().getOldestPosition();
    }

    private Result applyUnlessDecided(Command command, @Nullable Result decided) {
        return decided != null ? decided : applyAction(() -> replayCommand(command));
    }

    private void resetLogTime() {
        log.resetTime();
        catalogs.limitTimestamps();
        state.getLedger().limitSourceTimestamps(log.getTimestampMicros());
    }

    private Result addReport(ChecksumReport report) {
        if (catalogs.isShardedAt(report.position()) && report.subject() == ChecksumReport.Subject.CUT) {
            return Result.ofRejected(Reason.UNSUPPORTED_WHEN_SHARDED);
        }
        String confirmed = catalogs.findChecksum(report.subject(), report.position());
        if (confirmed == null) {
            return Result.ofRejected(Reason.CUT_NOT_FOUND);
        }
        if (!confirmed.isEmpty()) {
            return confirmed.equals(report.checksum())
                    ? Result.ofDuplicate(report.position())
                    : Result.ofConflict(report.position());
        }
        return applyAction(() -> catalogs.addReport(report, requiredReportCount));
    }

    private Result applyAction(Runnable action) {
        action.run();
        return Result.ofApplied(log.getPosition());
    }

    private Result selectResult(boolean applied, Reason rejectionReason) {
        return applied ? Result.ofApplied(log.getPosition()) : Result.ofRejected(rejectionReason);
    }
}
