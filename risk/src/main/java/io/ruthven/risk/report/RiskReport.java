package io.ruthven.risk.report;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.risk.book.ListView;
import io.ruthven.risk.scenario.InstrumentScenarios;
import io.ruthven.risk.scenario.SplitHistory;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The risk of one cut, with what identifies its inputs.
 *
 * @param missingInputs what the accounts without figures lack; their desks and the firm have no figures either
 * @param overrides the instruments whose scenarios are not their own relative price changes
 * @param retiredOverrides the IDs and symbols in the market data whose instruments are retired
 * @param desks in order of name; an account without a desk counts only for the firm
 * @param accounts every selected account, in order of ID
 * @param groups in order of key
 * @param hasWholeAccounts false if a condition omits some instruments
 */
public record RiskReport(
        CutHeader cutHeader,
        String cutChecksum,
        List<SourceStatistics> sources,
        Map<String, String> marketDataChecksums,
        List<LocalDate> scenarioDates,
        SplitHistory splits,
        RiskSettings settings,
        String currency,
        Map<Instrument, InstrumentScenarios> overrides,
        List<String> retiredOverrides,
        List<MissingInput> missingInputs,
        @Nullable RiskFigures firm,
        List<DeskRisk> desks,
        List<AccountRisk> accounts,
        List<GroupRisk> groups,
        boolean hasWholeAccounts) {
    /** From the Thursday before Easter to the Tuesday after it. */
    private static final int MAX_FRESH_HISTORY_DAYS = 5;

    public record DeskRisk(
            String desk, List<Account> accounts, @Nullable RiskFigures figures) {}

    /** The rows with the values {@code key}. {@code amounts} is null, and the losses are NaN, if one lacks an input. */
    public record GroupRisk(
            Map<String, String> key, @Nullable Amounts amounts, double valueAtRisk, double expectedShortfall) {
        /** {@code names} are those of the labels of {@code group}. */
        public static GroupRisk ofTotals(
                List<String> names, ScopeTotals group, RiskSettings settings, int scenarioCount) {
            Map<String, String> key = new LinkedHashMap<>();
            for (int index = 0; index < names.size(); index++) {
                key.put(names.get(index), group.key().get(index).value());
            }
            RiskFigures figures = RiskFigures.ofTotals(Totals.addTotals(group.sliceTotals(), scenarioCount), settings);
            return figures == null
                    ? new GroupRisk(key, null, Double.NaN, Double.NaN)
                    : new GroupRisk(key, figures.amounts(), figures.valueAtRisk(), figures.expectedShortfall());
        }
    }

    /** Returns this report with the checksum and the sources of its cut, whose {@code CutDates} it was computed for. */
    public RiskReport withCut(String checksum, List<SourceStatistics> cutSources) {
        return new RiskReport(
                cutHeader,
                checksum,
                cutSources,
                marketDataChecksums,
                scenarioDates,
                splits,
                settings,
                currency,
                overrides,
                retiredOverrides,
                missingInputs,
                firm,
                desks,
                accounts,
                groups,
                hasWholeAccounts);
    }

    public boolean isComplete() {
        return missingInputs.isEmpty();
    }

    public LocalDate getLastScenarioDate() {
        return scenarioDates.get(scenarioDates.size() - 1);
    }

    /** Returns the number of days from the last scenario to the cut's date in UTC. */
    public long getHistoryAgeDays() {
        return TimeUnit.MICROSECONDS.toDays(cutHeader.timestampMicros())
                - getLastScenarioDate().toEpochDay();
    }

    public boolean isHistoryStale() {
        return getHistoryAgeDays() > MAX_FRESH_HISTORY_DAYS;
    }

    /** Unlike {@link #isHistoryStale}, this is false for a book of past trade dates with the prices of those dates. */
    public boolean isHistoryBehindBookings() {
        LocalDate lastFreshDate = getLastScenarioDate().plusDays(MAX_FRESH_HISTORY_DAYS);
        return isHistoryStale()
                && (sources.isEmpty()
                        || sources.stream()
                                .anyMatch(source -> source.tradeDate().isAfter(lastFreshDate)));
    }

    /** Returns whether the marks are much older than the cut and also than its bookings or the price history. */
    public boolean areMarksStale() {
        LocalDate marksDate = splits.marksDate();
        if (marksDate == null) {
            return false;
        }
        LocalDate lastFreshDate = marksDate.plusDays(MAX_FRESH_HISTORY_DAYS);
        return TimeUnit.MICROSECONDS.toDays(cutHeader.timestampMicros()) > lastFreshDate.toEpochDay()
                && (getLastScenarioDate().isAfter(lastFreshDate)
                        || sources.stream()
                                .anyMatch(source -> source.tradeDate().isAfter(lastFreshDate)));
    }

    /** Returns up to {@code count} accounts: those without figures first, and then by descending value at risk. */
    public List<AccountRisk> listRiskiestAccounts(int count) {
        LowestValues negatedLosses = new LowestValues(count);
        for (int index = 0; index < accounts.size(); index++) {
            double loss = accounts.get(index).getValueAtRisk();
            negatedLosses.offerValue(Double.isNaN(loss) ? Double.NEGATIVE_INFINITY : -loss, index);
        }
        return new ListView<>(negatedLosses.getCount(), rank -> accounts.get(negatedLosses.getIndex(rank)));
    }

    public List<Account> listAccounts() {
        return new ListView<>(accounts.size(), index -> accounts.get(index).account());
    }
}
