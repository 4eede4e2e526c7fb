package io.ruthven.risk.partial;

import io.ruthven.risk.report.RiskReport;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * The sum of the partial reports of all slices.
 *
 * @param report has no accounts, contributors or overrides. Its checksum is empty for a snapshot
 * @param snapshotChecksum null for a cut
 * @param firmBaseline the firm's profit at the last end of day, if all accounts have one
 */
public record CombinedReport(
        RiskReport report,
        @Nullable String snapshotChecksum,
        long rowCount,
        DeskBaselines baselines,
        @Nullable BigDecimal firmBaseline) {}
