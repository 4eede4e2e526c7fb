package io.ruthven.cli.risk;

import static io.ruthven.cli.risk.ReportText.formatAmount;

import io.ruthven.cli.framework.JsonObject;
import io.ruthven.risk.report.RiskFigures;
import io.ruthven.risk.report.RiskReport;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one run of {@link RiskWatcher}: either a report or an error.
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
        @Nullable RiskFigures previousFirm,
        @Nullable String error) {
    public enum Status {
        OK,
        /** The figures are right, but the run took longer than the interval. */
        LATE,
        FAILED
    }

    /** Returns a summary without the desks and accounts. */
    public JsonObject toJson() {
        JsonObject json = new JsonObject()
                .put("status", status)
                .put("start_time", startTime)
                .put("elapsed_ms", elapsed.toMillis())
                .put("report_file", reportFile.getFileName());
        if (report == null) {
            return json.put("error", error);
        }
        RiskFigures firm = report.firm();
        return json.put("position", report.cutHeader().position())
                .put("currency", report.currency())
                .put(
                        "firm",
                        new JsonObject()
                                .put("profit", firm.amounts().profit())
                                .put("var", firm.valueAtRisk())
                                .put("es", firm.expectedShortfall()));
    }

    public String formatSummary() {
        String prefix = startTime + " " + status + " after " + elapsed.toMillis() + " ms: ";
        if (report == null) {
            return prefix + error;
        }
        RiskFigures firm = report.firm();
        String change = previousFirm == null
                ? ""
                : String.format(Locale.ROOT, " (%+,.2f)", firm.valueAtRisk() - previousFirm.valueAtRisk());
        return prefix + "cut " + report.cutHeader().position() + ", profit "
                + formatAmount(firm.amounts().profit()) + ", VaR " + formatAmount(firm.valueAtRisk()) + change + ", ES "
                + formatAmount(firm.expectedShortfall()) + " " + report.currency();
    }
}
