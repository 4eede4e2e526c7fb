package io.ruthven.cli.risk;

import static io.ruthven.cli.risk.ReportText.formatAmount;

import io.ruthven.cli.framework.JsonObject;
import io.ruthven.risk.report.RiskFigures;
import io.ruthven.risk.report.RiskReport;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one run of {@link RiskWatcher}: a report, an error, or both if the report is incomplete.
 *
 * @param elapsed from the start of the run until its report was durable, or until it failed
 * @param previousFirm the firm's figures in the last successful report
 */
public record RiskRun(
        Status status,
        Instant startTime,
        Duration elapsed,
        Path reportFile,
        @Nullable RiskReport report,
        @Nullable BigDecimal profitSinceEndOfDay,
        @Nullable RiskFigures previousFirm,
        @Nullable String error) {
    public enum Status {
        OK,
        /** The figures are right, but the run took longer than the interval. */
        LATE,
        /** The price history ends more than 5 days before both the cut and its latest trade date, or the marks are as old. */
        STALE,
        /** Some accounts, their desks and the firm have no figures. */
        INCOMPLETE,
        FAILED;

        /** Returns the status of {@code report}, however long it took. */
        static Status classifyReport(RiskReport report) {
            if (!report.isComplete()) {
                return INCOMPLETE;
            }
            return report.isHistoryBehindBookings() || report.areMarksStale() ? STALE : OK;
        }

        static Status classifyRun(RiskReport report, Duration elapsed, Duration interval) {
            Status status = classifyReport(report);
            return status == OK && elapsed.compareTo(interval) > 0 ? LATE : status;
        }
    }

    /** Returns a summary without the desks and accounts. */
    public JsonObject toJson() {
        JsonObject json = new JsonObject()
                .put("status", status)
                .put("start_time", startTime)
                .put("elapsed_ms", elapsed.toMillis())
                .put("report_file", reportFile.getFileName());
        RiskFigures firm = report == null ? null : report.firm();
        if (report == null || firm == null) {
            return json.put("error", error);
        }
        return json.put("position", report.cutHeader().position())
                .put("currency", report.currency())
                .put("price_history_stale", report.isHistoryStale())
                .put("marks_stale", report.areMarksStale())
                .put(
                        "firm",
                        new JsonObject()
                                .put("profit", firm.amounts().profit())
                                .put("profit_since_eod", profitSinceEndOfDay)
                                .put("var", firm.valueAtRisk())
                                .put("es", firm.expectedShortfall()));
    }

    public String formatSummary() {
        String prefix = startTime + " " + status + " after " + elapsed.toMillis() + " ms: ";
        RiskFigures firm = report == null ? null : report.firm();
        if (report == null || firm == null) {
            return prefix + error;
        }
        String change = previousFirm == null
                ? ""
                : String.format(Locale.ROOT, " (%+,.2f)", firm.valueAtRisk() - previousFirm.valueAtRisk());
        return prefix + "cut " + report.cutHeader().position()
                + (profitSinceEndOfDay == null ? "" : ", profit since eod " + formatAmount(profitSinceEndOfDay))
                + ", profit " + formatAmount(firm.amounts().profit()) + ", VaR " + formatAmount(firm.valueAtRisk())
                + change + ", ES " + formatAmount(firm.expectedShortfall()) + " " + report.currency()
                + ReportText.describeStaleInputs(report).stream()
                        .map(warning -> "; " + warning)
                        .collect(Collectors.joining());
    }
}
