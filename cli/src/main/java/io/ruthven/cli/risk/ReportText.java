package io.ruthven.cli.risk;

import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.TextPrinter;
import io.ruthven.protocol.command.Account;
import io.ruthven.risk.report.RiskFigures;
import io.ruthven.risk.report.RiskFigures.Contributor;
import io.ruthven.risk.report.RiskReport;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** The terminal form of a report: amounts rounded to cents, and only the accounts with the highest value at risk. */
final class ReportText {
    private ReportText() {}

    static void printReport(PrintWriter out, RiskReport report, EndOfDayBaseline baseline) {
        int accountLimit = report.settings().contributorCount();
        List<JsonObject> rows = new ArrayList<>();
        rows.add(describeScope("firm", report.firm(), report.listAccounts(), baseline));
        report.desks()
                .forEach(desk ->
                        rows.add(describeScope("desk " + desk.desk(), desk.figures(), desk.accounts(), baseline)));
        report.accounts().stream()
                .sorted(Comparator.comparingDouble(risk -> -risk.figures().valueAtRisk()))
                .limit(accountLimit)
                .map(risk -> describeScope(
                        "account " + risk.account().name(), risk.figures(), List.of(risk.account()), baseline))
                .forEach(rows::add);
        TextPrinter.printObject(
                out,
                ReportJson.describeInputs(report, baseline)
                        .put("risk", rows)
                        .put(
                                "top_instruments",
                                describeContributors(report.firm().topInstruments()))
                        .put("top_accounts", describeContributors(report.firm().topAccounts())));
        if (report.accounts().size() > accountLimit) {
            out.println("The " + accountLimit + " accounts with the highest value at risk are shown; --json lists all "
                    + report.accounts().size() + ".");
        }
    }

    static String formatAmount(Number amount) {
        return new DecimalFormat("#,##0.00", DecimalFormatSymbols.getInstance(Locale.ROOT)).format(amount);
    }

    private static JsonObject describeScope(
            String scope, RiskFigures figures, List<Account> accounts, EndOfDayBaseline baseline) {
        BigDecimal profitSinceEndOfDay = baseline.computeProfitSince(figures, accounts);
        return new JsonObject()
                .put("scope", scope)
                .put("profit", formatAmount(figures.amounts().profit()))
                .put("profit_since_eod", profitSinceEndOfDay == null ? null : formatAmount(profitSinceEndOfDay))
                .put("gross_exposure", formatAmount(figures.amounts().grossExposure()))
                .put("net_exposure", formatAmount(figures.amounts().netExposure()))
                .put("var", formatAmount(figures.valueAtRisk()))
                .put("es", formatAmount(figures.expectedShortfall()));
    }

    private static List<JsonObject> describeContributors(List<Contributor> contributors) {
        return contributors.stream()
                .map(contributor -> new JsonObject()
                        .put("name", contributor.name())
                        .put("share_of_firm_es", formatAmount(contributor.expectedShortfall())))
                .toList();
    }
}
