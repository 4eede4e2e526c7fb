package io.ruthven.cli.risk;

import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.JsonObject.FieldWriter;
import io.ruthven.cli.framework.JsonObject.Streamed;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.risk.book.ListView;
import io.ruthven.risk.partial.CombinedReport;
import io.ruthven.risk.report.AccountRisk;
import io.ruthven.risk.report.Amounts;
import io.ruthven.risk.report.MissingInput;
import io.ruthven.risk.report.RiskFigures;
import io.ruthven.risk.report.RiskFigures.Contributor;
import io.ruthven.risk.report.RiskReport;
import io.ruthven.risk.report.RiskReport.DeskRisk;
import io.ruthven.risk.report.RiskReport.GroupRisk;
import io.ruthven.risk.report.SliceReport;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** The JSON form of a report. It depends on the report's inputs alone; ages are measured at the cut's logged time. */
final class ReportJson {
    static final String MODEL_NOTE =
            "The model is linear: it has no gamma, vega or time decay unless --scenario-profits supplies them.";

    private static final Comparator<AccountRisk> BY_ACCOUNT_ID =
            Comparator.comparingInt(risk -> risk.account().id());
    private static final List<String> FIGURE_NAMES =
            List.of("profit", "profit_since_eod", "gross_exposure", "net_exposure", "var", "es");

    private final RiskReport report;
    private final EndOfDayBaseline baseline;
    private final @Nullable RiskReport previous;
    private final Map<String, @Nullable RiskFigures> previousDesks = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    /** {@code previous} is a report in the same currency to show the changes against. */
    ReportJson(RiskReport report, EndOfDayBaseline baseline, @Nullable RiskReport previous) {
        this.report = report;
        this.baseline = baseline;
        this.previous = previous;
        if (previous != null) {
            previous.desks().forEach(desk -> previousDesks.put(desk.desk(), desk.figures()));
        }
    }

    JsonObject toJson() {
        JsonObject json = describeStatus(report, baseline).put("overrides", describeOverrides(report));
        return putTotals(json).put("accounts", new ListView<>(report.accounts().size(), this::describeAccount));
    }

    /** Has no figures, because those of accounts can be too many for JSON, and the others need all slices. */
    static JsonObject describeSlices(SliceReport slices, EndOfDayBaseline baseline) {
        return describeStatus(slices.report(), baseline)
                .put("slices", slices.totals().slices())
                .put("slice_count", slices.totals().sliceCount())
                .put("row_count", slices.totals().rowCount())
                .put("account_count", slices.report().accounts().size());
    }

    static JsonObject describeCombined(CombinedReport combined) {
        EndOfDayBaseline baseline = EndOfDayBaseline.ofCombined(combined);
        JsonObject json = describeStatus(combined.report(), baseline).put("row_count", combined.rowCount());
        if (combined.snapshotChecksum() != null) {
            json.put("checksum", null).put("snapshot_checksum", combined.snapshotChecksum());
        }
        return new ReportJson(combined.report(), baseline, null).putTotals(json);
    }

    private static JsonObject describeStatus(RiskReport report, EndOfDayBaseline baseline) {
        return new JsonObject()
                .put("status", RiskRun.Status.classifyReport(report))
                .putAll(describeInputs(report, baseline))
                .put("missing", describeMissingInputs(report.missingInputs()));
    }

    private JsonObject putTotals(JsonObject json) {
        json.put("retired_overrides", report.retiredOverrides())
                .put("sources", describeSources(report, Comparator.comparingInt(SourceStatistics::source)));
        if (previous != null) {
            json.put("previous_position", previous.cutHeader().position());
        }
        if (!report.settings().groupNames().isEmpty()) {
            json.put(
                    "groups",
                    report.groups().stream().map(ReportJson::describeGroup).toList());
        }
        return json.put("firm", describeFirm())
                .put("desks", report.desks().stream().map(this::describeDesk).toList());
    }

    static JsonObject describeInputs(RiskReport report, EndOfDayBaseline baseline) {
        CutHeader header = report.cutHeader();
        List<LocalDate> dates = report.scenarioDates();
        JsonObject json = new JsonObject()
                .put("position", header.position())
                .put("checksum", report.cutChecksum())
                .put("cluster_id", header.clusterId())
                .put("cut_time", EpochMicros.toInstant(header.timestampMicros()))
                .put("marks_version", header.marksVersion().isEmpty() ? null : header.marksVersion())
                .put("marks_date", report.splits().marksDate())
                .put("marks_stale", report.areMarksStale())
                .put("currency", report.currency());
        report.marketDataChecksums().forEach((role, checksum) -> json.put(role + "_checksum", checksum));
        if (!report.settings().conditions().isEmpty()) {
            json.put("where", report.settings().conditions());
        }
        return json.put("model", MODEL_NOTE)
                .put("window", dates.size())
                .put("first_scenario_date", dates.get(0))
                .put("last_scenario_date", report.getLastScenarioDate())
                .put("price_history_age_days", report.getHistoryAgeDays())
                .put("price_history_stale", report.isHistoryStale())
                .put("split_count", report.splits().isKnown() ? report.splits().countSplits() : null)
                .put("constant_rates", new TreeSet<>(report.settings().constantRateCurrencies()))
                .put("confidence", report.settings().confidence())
                .put("es_confidence", report.settings().shortfallConfidence())
                .put("eod_position", header.previousEndOfDayPosition() == 0 ? null : header.previousEndOfDayPosition())
                .put("profit_since_eod_unavailable", baseline.unavailableReason());
    }

    static List<JsonObject> describeMissingInputs(List<MissingInput> inputs) {
        return inputs.stream()
                .map(input -> new JsonObject()
                        .put("instrument_id", input.instrument().id())
                        .put("symbol", input.instrument().symbol())
                        .put("reason", input.reason()))
                .toList();
    }

    private Streamed describeFirm() {
        return json -> putFigures(
                json, report.firm(), baseline.computeFirmProfit(report), previous == null ? null : previous.firm());
    }

    private static JsonObject describeGroup(GroupRisk group) {
        JsonObject key = new JsonObject();
        group.key().forEach(key::put);
        Amounts amounts = group.amounts();
        return new JsonObject()
                .put("key", key)
                .put("profit", amounts == null ? null : amounts.profit())
                .put("gross_exposure", amounts == null ? null : amounts.grossExposure())
                .put("net_exposure", amounts == null ? null : amounts.netExposure())
                .put("var", amounts == null ? null : group.valueAtRisk())
                .put("es", amounts == null ? null : group.expectedShortfall());
    }

    private Streamed describeDesk(DeskRisk desk) {
        return json -> putFigures(
                json.put("desk", desk.desk()),
                desk.figures(),
                baseline.computeDeskProfit(desk),
                previousDesks.get(desk.desk()));
    }

    private Streamed describeAccount(int index) {
        return json -> {
            AccountRisk risk = report.accounts().get(index);
            Account account = risk.account();
            json.put("account_id", account.id()).put("name", account.name()).put("desk", account.desk());
            RiskFigures figures = risk.figures();
            putFigures(
                    json, figures, baseline.computeAccountProfit(account, figures), findPreviousFigures(risk, index));
        };
    }

    /** An account keeps its index unless one with a lower ID was added. */
    private @Nullable RiskFigures findPreviousFigures(AccountRisk risk, int index) {
        List<AccountRisk> accounts = previous == null ? List.of() : previous.accounts();
        int previousIndex = index < accounts.size() && BY_ACCOUNT_ID.compare(accounts.get(index), risk) == 0
                ? index
                : Collections.binarySearch(accounts, risk, BY_ACCOUNT_ID);
        return previousIndex < 0 ? null : accounts.get(previousIndex).figures();
    }

    private void putFigures(
            FieldWriter json,
            @Nullable RiskFigures figures,
            @Nullable BigDecimal profitSinceEndOfDay,
            @Nullable RiskFigures earlier) {
        if (figures == null) {
            FIGURE_NAMES.forEach(name -> json.put(name, null));
            putTopInstruments(json, List.of());
            return;
        }
        json.put("profit", figures.amounts().profit())
                .put("profit_since_eod", profitSinceEndOfDay)
                .put("gross_exposure", figures.amounts().grossExposure())
                .put("net_exposure", figures.amounts().netExposure())
                .put("var", figures.valueAtRisk())
                .put("es", figures.expectedShortfall());
        if (earlier != null) {
            json.put("change", describeChange(figures, earlier));
        }
        if (!figures.topAccounts().isEmpty()) {
            json.put("top_accounts", describeContributors(figures.topAccounts(), "account_id", "name"));
        }
        putTopInstruments(json, figures.topInstruments());
    }

    /** A combined report has no contributors. */
    private void putTopInstruments(FieldWriter json, List<Contributor> instruments) {
        if (baseline.combined() == null) {
            json.put("top_instruments", describeContributors(instruments, "instrument_id", "symbol"));
        }
    }

    private static Streamed describeChange(RiskFigures figures, RiskFigures earlier) {
        return json -> json.put(
                        "profit",
                        figures.amounts().profit().subtract(earlier.amounts().profit()))
                .put("var", figures.valueAtRisk() - earlier.valueAtRisk())
                .put("es", figures.expectedShortfall() - earlier.expectedShortfall());
    }

    private static List<Streamed> describeContributors(
            List<Contributor> contributors, String idField, String nameField) {
        List<Streamed> objects = new ArrayList<>(contributors.size());
        for (Contributor contributor : contributors) {
            objects.add(json -> json.put(idField, contributor.id())
                    .put(nameField, contributor.name())
                    .put("es", contributor.expectedShortfall()));
        }
        return objects;
    }

    static List<JsonObject> describeOverrides(RiskReport report) {
        List<JsonObject> objects = new ArrayList<>();
        report.overrides()
                .forEach((instrument, scenarios) -> objects.add(new JsonObject()
                        .put("instrument_id", instrument.id())
                        .put("symbol", instrument.symbol())
                        .put("method", scenarios.method())
                        .put("proxy", scenarios.proxy().isEmpty() ? null : scenarios.proxy())));
        return objects;
    }

    static List<JsonObject> describeSources(RiskReport report, Comparator<SourceStatistics> order) {
        Map<Integer, SourceStatistics> latestBySource = new TreeMap<>();
        for (SourceStatistics statistics : report.sources()) {
            latestBySource.merge(
                    statistics.source(),
                    statistics,
                    BinaryOperator.maxBy(Comparator.comparingLong(SourceStatistics::lastPosition)));
        }
        return latestBySource.values().stream()
                .sorted(order)
                .map(latest -> new JsonObject()
                        .put("source", latest.source())
                        .put("trade_date", latest.tradeDate())
                        .put("last_position", latest.lastPosition())
                        .put("last_fill_time", EpochMicros.toInstant(latest.lastTimestampMicros()))
                        .put(
                                "age_seconds",
                                Math.max(0, report.cutHeader().timestampMicros() - latest.lastTimestampMicros()) / 1e6))
                .toList();
    }
}
