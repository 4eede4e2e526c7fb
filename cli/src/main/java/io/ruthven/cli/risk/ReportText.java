package io.ruthven.cli.risk;

import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.TextPrinter;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.risk.report.Amounts;
import io.ruthven.risk.report.RiskFigures;
import io.ruthven.risk.report.RiskFigures.Contributor;
import io.ruthven.risk.report.RiskReport;
import io.ruthven.risk.report.RiskReport.GroupRisk;
import io.ruthven.risk.report.SliceReport;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The terminal form of a report: the results first, amounts rounded to cents, and the start of each long list. */
final class ReportText {
    private ReportText() {}

    static void printReport(PrintWriter out, RiskReport report, EndOfDayBaseline baseline) {
        int limit = report.settings().contributorCount();
        out.println("Cut " + report.cutHeader().position()
                + report.settings().conditions().stream()
                        .map(condition -> ", " + condition)
                        .collect(Collectors.joining())
                + ", in " + report.currency() + (report.isComplete() ? "" : ": INCOMPLETE"));
        printTable(
                out, "firm", List.of(describeScope("firm", report.firm(), baseline.computeFirmProfit(report))), limit);
        printTable(out, "missing", ReportJson.describeMissingInputs(report.missingInputs()), limit);
        printTable(
                out,
                "groups by value at risk",
                report.groups().stream()
                        .sorted(Comparator.comparingDouble(GroupRisk::valueAtRisk)
                                .reversed())
                        .map(ReportText::describeGroup),
                report.groups().size(),
                limit);
        printTable(
                out,
                "desks by value at risk",
                report.desks().stream()
                        .sorted(Comparator.comparingDouble(desk -> getSortKey(desk.figures())))
                        .map(desk -> describeScope(desk.desk(), desk.figures(), baseline.computeDeskProfit(desk)))
                        .toList(),
                limit);
        printAccounts(out, report, baseline);
        RiskFigures firm = report.firm();
        if (firm != null) {
            printTable(out, "top_instruments", describeContributors(firm.topInstruments()), limit);
            printTable(out, "top_accounts", describeContributors(firm.topAccounts()), limit);
        }
        printTable(
                out,
                "sources by age",
                ReportJson.describeSources(report, Comparator.comparingLong(SourceStatistics::lastPosition)),
                limit);
        printTable(out, "overrides", ReportJson.describeOverrides(report), limit);
        printTable(
                out,
                "retired_overrides",
                report.retiredOverrides().stream()
                        .map(name -> new JsonObject().put("name", name))
                        .toList(),
                limit);
        TextPrinter.printObject(out, new JsonObject().put("inputs", ReportJson.describeInputs(report, baseline)));
    }

    static void printSlices(PrintWriter out, SliceReport slices, EndOfDayBaseline baseline) {
        RiskReport report = slices.report();
        out.println("Cut " + report.cutHeader().position() + ", slices "
                + slices.totals().slices() + " of " + slices.totals().sliceCount() + ", in " + report.currency()
                + (report.isComplete() ? "" : ": INCOMPLETE"));
        printTable(
                out,
                "missing",
                ReportJson.describeMissingInputs(report.missingInputs()),
                report.settings().contributorCount());
        printAccounts(out, report, baseline);
    }

    private static void printAccounts(PrintWriter out, RiskReport report, EndOfDayBaseline baseline) {
        int limit = report.settings().contributorCount();
        printTable(
                out,
                "accounts by value at risk",
                report.listRiskiestAccounts(limit).stream()
                        .map(risk -> describeScope(
                                risk.account().name(),
                                risk.figures(),
                                baseline.computeAccountProfit(risk.account(), risk.figures()))),
                report.accounts().size(),
                limit);
    }

    static List<String> describeStaleInputs(RiskReport report) {
        List<String> warnings = new ArrayList<>();
        if (report.isHistoryStale()) {
            warnings.add("the price history is stale: it ends on " + report.getLastScenarioDate() + ", "
                    + report.getHistoryAgeDays() + " days before the cut");
        }
        if (report.areMarksStale()) {
            warnings.add("the marks are stale: version '" + report.cutHeader().marksVersion() + "' is of "
                    + report.splits().marksDate());
        }
        return warnings;
    }

    static String formatAmount(Number amount) {
        return new DecimalFormat("#,##0.00", DecimalFormatSymbols.getInstance(Locale.ROOT)).format(amount);
    }

    private static void printTable(PrintWriter out, String title, List<JsonObject> rows, int limit) {
        printTable(out, title, rows.stream(), rows.size(), limit);
    }

    private static void printTable(PrintWriter out, String title, Stream<JsonObject> rows, int rowCount, int limit) {
        if (rowCount > 0) {
            TextPrinter.printObject(
                    out, new JsonObject().put(title, rows.limit(limit).toList()));
        }
        if (rowCount > limit) {
            out.println("  and " + (rowCount - limit) + " more, which --json lists");
        }
    }

    /** Sorts the scopes without figures first, and then by descending value at risk. */
    private static double getSortKey(@Nullable RiskFigures figures) {
        return figures == null ? Double.NEGATIVE_INFINITY : -figures.valueAtRisk();
    }

    private static JsonObject describeScope(
            String name, @Nullable RiskFigures figures, @Nullable BigDecimal profitSinceEndOfDay) {
        JsonObject row = new JsonObject().put("name", name);
        if (figures == null) {
            return row.put("profit_since_eod", "incomplete");
        }
        row.put("profit_since_eod", profitSinceEndOfDay == null ? null : formatAmount(profitSinceEndOfDay));
        return putFigures(row, figures.amounts(), figures.valueAtRisk(), figures.expectedShortfall());
    }

    private static JsonObject describeGroup(GroupRisk group) {
        JsonObject row = new JsonObject()
                .put(
                        "name",
                        group.key().entrySet().stream()
                                .map(entry -> entry.getKey() + "=" + entry.getValue())
                                .collect(Collectors.joining(", ")));
        Amounts amounts = group.amounts();
        return amounts == null
                ? row.put("profit", "incomplete")
                : putFigures(row, amounts, group.valueAtRisk(), group.expectedShortfall());
    }

    private static JsonObject putFigures(
            JsonObject row, Amounts amounts, double valueAtRisk, double expectedShortfall) {
        return row.put("profit", formatAmount(amounts.profit()))
                .put("gross_exposure", formatAmount(amounts.grossExposure()))
                .put("net_exposure", formatAmount(amounts.netExposure()))
                .put("var", formatAmount(valueAtRisk))
                .put("es", formatAmount(expectedShortfall));
    }

    private static List<JsonObject> describeContributors(List<Contributor> contributors) {
        return contributors.stream()
                .map(contributor -> new JsonObject()
                        .put("name", contributor.name())
                        .put("share_of_firm_es", formatAmount(contributor.expectedShortfall())))
                .toList();
    }
}
