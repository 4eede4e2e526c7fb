package io.ruthven.state;

import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommitMarks;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.DismissPending;
import io.ruthven.protocol.command.EndOfDay;
import io.ruthven.protocol.command.FreezeDates;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.MarksChunk;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SetRetention;
import io.ruthven.protocol.command.Status;
import io.ruthven.state.booking.Ledger;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.CutCatalog;
import io.ruthven.state.catalog.LogState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides and applies the commands that are not bookings. */
final class AdminCommandHandler {
    private final ReplicatedState state;
    private final Catalogs catalogs;
    private final LogState log;
    private final CutCatalog cuts;
    private final EndOfDayRules endOfDayRules;
    private final int requiredReportCount;

    AdminCommandHandler(ReplicatedState state, int requiredReportCount) {
        this.state = state;
        this.catalogs = state.getCatalogs();
        this.log = catalogs.getLog();
        this.cuts = catalogs.getCuts();
        this.endOfDayRules = new EndOfDayRules(state, this::createEndOfDayCut);
        this.requiredReportCount = requiredReportCount;
    }

    Result applyCommand(Command command) {
        Ledger ledger = state.getLedger();
        return switch (command.getType()) {
            case PUT_INSTRUMENT ->
                selectResult(
                        ledger.putInstrument(((PutInstrument) command).instrument()), Reason.INSTRUMENT_HAS_POSITIONS);
            case PUT_ACCOUNT -> applyAction(() -> ledger.putAccount(((PutAccount) command).account()));
            case MARKS_CHUNK ->
                catalogs.getMarks().stageChunk((MarksChunk) command, catalogs.getReference(), log.getPosition());
            case COMMIT_MARKS -> catalogs.getMarks().commitVersion((CommitMarks) command, log.getPosition());
            case CREATE_CUT -> createCut((CreateCut) command, null);
            case RELEASE_CUT -> selectResult(cuts.releaseCut(((ReleaseCut) command).position()), Reason.CUT_NOT_FOUND);
            case SET_RETENTION -> applyAction(() -> setRetention((SetRetention) command));
            case PIN_END_OF_DAY -> endOfDayRules.pinEndOfDay((PinEndOfDay) command);
            case FREEZE_DATES -> endOfDayRules.freezeDates((FreezeDates) command);
            case CLOSE_DATES -> endOfDayRules.closeDates((CloseDates) command);
            case DISMISS_PENDING ->
                selectResult(ledger.dismissPending(((DismissPending) command).amendmentId()), Reason.PENDING_NOT_FOUND);
            case GENESIS -> applyAction(() -> state.applyGenesis((Genesis) command));
            case CHECKPOINT -> applyAction(this::addCheckpoint);
            case CHECKSUM_REPORT -> addReport((ChecksumReport) command);
            default -> throw new IllegalArgumentException(command.getType() + " is a booking");
        };
    }

    private Result createCut(CreateCut request, @Nullable EndOfDay endOfDay) {
        CutInfo existing = cuts.findCutByRequestId(request.requestId());
        if (existing != null) {
            return request.marksVersion().isEmpty() || request.marksVersion().equals(existing.marksVersion())
                    ? Result.ofDuplicate(existing.position())
                    : Result.ofConflict(existing.position());
        }
        if (request.formatVersion() != CreateCut.FORMAT_VERSION) {
            return Result.ofRejected(Reason.UNSUPPORTED_VERSION);
        }
        MarksVersion marks = catalogs.getMarks().findVersion(request.marksVersion());
        if (marks == null && !request.marksVersion().isEmpty()) {
            return Result.ofRejected(Reason.UNKNOWN_MARKS_VERSION);
        }
        cuts.releaseExpiredCuts(log.getTimestampMicros());
        cuts.putCut(new CutInfo(
                log.getPosition(),
                Objects.requireNonNull(log.getGenesis()).clusterId(),
                request.requestId(),
                log.getTimestampMicros(),
                request.formatVersion(),
                marks == null ? "" : marks.name(),
                endOfDay,
                0,
                ""));
        return Result.ofApplied(log.getPosition());
    }

    /** Creates the cut and a checkpoint at its position, so that it is never rebuilt by replay. */
    private Result createEndOfDayCut(CreateCut request, EndOfDay endOfDay) {
        Result result = createCut(request, endOfDay);
        if (result.status() == Status.APPLIED) {
            addCheckpoint();
        }
        return result;
    }

    private void setRetention(SetRetention retention) {
        cuts.setRetentionSeconds(retention.periodSeconds());
        cuts.releaseExpiredCuts(log.getTimestampMicros());
    }

    private void addCheckpoint() {
        cuts.releaseExpiredCuts(log.getTimestampMicros());
        catalogs.getCheckpoints()
                .addCheckpoint(
                        log.getPosition(), state.getRecorder().pollMaxEpochDay(), cuts, catalogs.getClosedDates());
    }

    private Result addReport(ChecksumReport report) {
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
