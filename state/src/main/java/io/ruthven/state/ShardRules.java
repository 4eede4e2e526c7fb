package io.ruthven.state;

import io.ruthven.protocol.command.AssignCopy;
import io.ruthven.protocol.command.HeaderReport;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SliceReport;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.CutCatalog;
import io.ruthven.state.catalog.CutReports;
import io.ruthven.state.catalog.ReferenceCatalog;
import io.ruthven.state.catalog.ShardCatalog;
import java.util.Collections;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides and applies the commands that place slices on shard servers, and the reports that confirm a sharded cut. */
final class ShardRules {
    private final ReplicatedState state;
    private final Catalogs catalogs;
    private final int requiredReportCount;

    /** The root that the current command has confirmed. */
    private @Nullable CutRoot confirmedRoot;

    ShardRules(ReplicatedState state, int requiredReportCount) {
        this.state = state;
        this.catalogs = state.getCatalogs();
        this.requiredReportCount = requiredReportCount;
    }

    /** Without an instrument there has never been a row, so no row has to move. */
    Result startSharding(StartSharding start) {
        ShardCatalog shards = catalogs.findCopies();
        if (shards != null) {
            return shards.getMap().getSliceCount() == start.sliceCount()
                    ? Result.ofDuplicate(getPosition())
                    : Result.ofConflict(getPosition());
        }
        ReferenceCatalog reference = catalogs.getReference();
        if (!reference.getInstruments().isEmpty()
                || reference.getAccountIds().getIdCount() > 0
                || !reference.getRetiredIds().isEmpty()
                || catalogs.getCuts().hasCuts()) {
            return Result.ofRejected(Reason.CLUSTER_NOT_EMPTY);
        }
        state.startSharding(start);

        return Result.ofApplied(getPosition());
    }

    Result registerShard(RegisterShard registration) {
        return applyIfSharded(shards -> {
            RegisterShard current = shards.findRegistration(registration.shardId());
            if (registration.equals(current)) {
                return Result.ofDuplicate(getPosition());
            }
            if (current != null && registration.observedPosition() <= current.observedPosition()) {
                return Result.ofRejected(Reason.STALE_INCARNATION);
            }
            if (current != null
                    && !current.failureDomain().equals(registration.failureDomain())
                    && !shards.getMap().listSlices(registration.shardId()).isEmpty()) {
                return Result.ofConflict(getPosition());
            }
            shards.registerShard(registration);
            shards.getDurability().clearServer(registration.shardId());
            return Result.ofApplied(getPosition());
        });
    }

    Result assignCopy(AssignCopy assignment) {
        return applyIfSharded(shards -> {
            if (Collections.max(assignment.slices()) >= shards.getMap().getSliceCount()) {
                return Result.ofRejected(Reason.SLICE_NOT_ASSIGNED);
            }
            if (assignment.slices().stream().allMatch(slice -> shards.hasCopy(assignment.shardId(), slice))) {
                return Result.ofDuplicate(getPosition());
            }
            shards.assignCopies(assignment);
            shards.getDurability().clearSlices(assignment.slices(), getPosition());
            return Result.ofApplied(getPosition());
        });
    }

    /** A report counts as a whole or not at all. */
    Result addSliceReport(SliceReport report) {
        return applyIfSharded(shards -> {
            RegisterShard registration = shards.findRegistration(report.shardId());
            if (registration == null || !registration.incarnation().equals(report.incarnation())) {
                return Result.ofRejected(Reason.STALE_INCARNATION);
            }
            if (!report.pieces().stream().allMatch(piece -> shards.hasCopy(report.shardId(), piece.slice()))) {
                return Result.ofRejected(Reason.SLICE_NOT_ASSIGNED);
            }
            CutReports reports = findReports(report.position());
            if (reports == null) {
                return explainLateReport(report.position());
            }
            if (!reports.hasExpectedDigests(report)) {
                return Result.ofRejected(Reason.DIGEST_MISMATCH);
            }
            return report.pieces().stream().anyMatch(reports::contradictsConfirmed)
                    ? Result.ofConflict(report.position())
                    : updateReports(shards, report.position(), reports.withSliceReport(report));
        });
    }

    Result addHeaderReport(HeaderReport report) {
        return applyIfSharded(shards -> {
            CutReports reports = findReports(report.position());
            if (reports == null) {
                return explainLateReport(report.position());
            }
            return reports.contradictsConfirmed(report)
                    ? Result.ofConflict(report.position())
                    : updateReports(
                            shards,
                            report.position(),
                            reports.withHeaderReport(
                                    report, catalogs.getLog().resolveReportCount(requiredReportCount)));
        });
    }

    /** Returns null unless the cut at {@code position} is sharded, retained and unconfirmed. */
    @Nullable
    CutReports findReports(long position) {
        ShardCatalog shards = catalogs.findCopies();
        return shards != null && catalogs.getCuts().isUnconfirmed(position) ? shards.findReports(position) : null;
    }

    /** Returns the root that the current command has confirmed, once, or null. */
    @Nullable
    CutRoot pollConfirmedRoot() {
        CutRoot root = confirmedRoot;
        confirmedRoot = null;
        return root;
    }

    private Result updateReports(ShardCatalog shards, long cutPosition, @Nullable CutReports changedReports) {
        if (changedReports == null) {
            return Result.ofDuplicate(cutPosition);
        }
        shards.putReports(changedReports);
        confirmedRoot = changedReports.findRoot();
        if (confirmedRoot != null) {
            catalogs.confirmCut(confirmedRoot);
            state.getRecorder().recordCutRoot(confirmedRoot);
        }
        return Result.ofApplied(getPosition());
    }

    /** The catalog keeps only the checksum of a confirmed cut, so the sender must compare its pieces with the root. */
    private Result explainLateReport(long cutPosition) {
        CutCatalog cuts = catalogs.getCuts();
        if (cuts.findCut(cutPosition) != null) {
            return Result.ofDuplicate(cutPosition);
        }
        return Result.ofRejected(cuts.isReleased(cutPosition) ? Reason.CUT_EXPIRED : Reason.CUT_NOT_FOUND);
    }

    private Result applyIfSharded(Function<ShardCatalog, Result> rule) {
        ShardCatalog shards = catalogs.findCopies();
        return shards == null ? Result.ofRejected(Reason.NOT_SHARDED) : rule.apply(shards);
    }

    private long getPosition() {
        return catalogs.getLog().getPosition();
    }
}
