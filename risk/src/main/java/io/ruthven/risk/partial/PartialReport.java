package io.ruthven.risk.partial;

import io.ruthven.protocol.cut.SnapshotReceipt;
import io.ruthven.risk.report.RiskReport;
import io.ruthven.risk.report.SliceTotals;
import org.jspecify.annotations.Nullable;

/**
 * What one worker sends to the reducer.
 *
 * @param inputs a report whose figures are not used. Its sources count only if the worker has slice 0
 * @param receipt null unless the rows are those of a snapshot
 */
public record PartialReport(
        RiskReport inputs,
        SliceTotals totals,
        DeskBaselines baselines,
        @Nullable SnapshotReceipt receipt) {
    /** A report on slices lists only this many missing inputs, those of the lowest IDs. */
    public static final int MAX_MISSING_INPUT_COUNT = 1000;
}
