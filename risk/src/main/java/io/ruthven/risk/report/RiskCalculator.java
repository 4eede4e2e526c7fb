package io.ruthven.risk.report;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowSelection;
import io.ruthven.risk.report.RiskFigures.Contributor;
import io.ruthven.risk.report.RiskReport.AccountRisk;
import io.ruthven.risk.report.RiskReport.DeskRisk;
import io.ruthven.risk.report.RiskReport.GroupRisk;
import io.ruthven.risk.scenario.CutDates;
import io.ruthven.risk.scenario.MarketData;
import io.ruthven.risk.scenario.RetiredInstruments;
import io.ruthven.risk.scenario.ScenarioSet;
import io.ruthven.risk.scenario.SplitHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Historical simulation with a linear model. A desk's and the firm's figures come from summed scenario vectors. */
public final class RiskCalculator {
    /** Sums are split at fixed boundaries, so their rounding does not depend on the thread count. */
    private static final int ACCOUNTS_PER_PARTIAL_SUM = 1024;

    private static final String NO_DESK = "";

    private record Sum(Amounts amounts, double[] scenarioProfits) {
        Sum(RiskFigures figures) {
            this(figures.amounts(), figures.scenarioProfits());
        }
    }

    private final Portfolio portfolio;
    private final MissingInputs missing;
    private final AccountValuation valuation;
    private final ScenarioSet scenarios;
    private final CurrencyScenarios currencies;
    private final ScenarioMatrix matrix;
    private final int scenarioCount;
    private final int contributorCount;
    private final LossTail.Size varSize;
    private final LossTail.Size shortfallSize;
    private final AccountRisk[] accounts;

    private RiskCalculator(
            Cut cut,
            Portfolio portfolio,
            SplitHistory splits,
            MarketData marketData,
            RiskSettings settings,
            RetiredInstruments retired) {
        this.portfolio = portfolio;
        missing = new MissingInputs(portfolio);
        valuation = new AccountValuation(cut, portfolio, settings.currency(), splits, missing);
        scenarios = new ScenarioSet(
                marketData,
                portfolio.instruments,
                index -> portfolio.hasOpenPosition[index],
                splits,
                retired,
                CutDates.of(cut));
        currencies = new CurrencyScenarios(portfolio, valuation, scenarios, settings.constantRateCurrencies(), missing);
        matrix = new ScenarioMatrix(portfolio, valuation, scenarios, currencies, missing);
        scenarioCount = scenarios.getDates().size();
        contributorCount = settings.contributorCount();
        varSize = LossTail.Size.of(scenarioCount, settings.confidence());
        shortfallSize = LossTail.Size.of(scenarioCount, settings.shortfallConfidence());
        accounts = new AccountRisk[portfolio.accounts.size()];
    }

    /** No figure leaves a position out: one that would need a missing input is absent. */
    public static RiskReport computeReport(Cut cut, SplitHistory splits, MarketData marketData, RiskSettings settings) {
        return computeReport(cut, splits, marketData, settings, RetiredInstruments.NONE);
    }

    /** Also accepts the overrides of {@code retired} instruments, and lists them. */
    public static RiskReport computeReport(
            Cut cut, SplitHistory splits, MarketData marketData, RiskSettings settings, RetiredInstruments retired) {
        RowSelection selection = RowSelection.evaluateConditions(cut, settings.conditions());
        Portfolio portfolio = Portfolio.decodeCut(cut).selectRows(selection);
        List<GroupRisk> groups = List.of();
        if (!settings.groupNames().isEmpty()) {
            // The same rows need the same inputs, and so get the same currency.
            RowGroups rowGroups = RowGroups.groupRows(cut, selection, portfolio, settings.groupNames());
            groups = new RiskCalculator(cut, rowGroups.rows(), splits, marketData, settings, retired)
                    .computeGroups(rowGroups.keys());
        }
        RiskCalculator calculator = new RiskCalculator(cut, portfolio, splits, marketData, settings, retired);
        calculator.computeAccounts();
        List<DeskRisk> desks = calculator.computeDesks();
        return new RiskReport(
                cut.getHeader(),
                cut.getChecksum(),
                cut.decodeSources(),
                marketData.getChecksums(),
                calculator.scenarios.getDates(),
                splits,
                settings,
                calculator.valuation.getCurrency(),
                calculator.matrix.getOverrides(),
                calculator.scenarios.getRetiredOverrides(),
                calculator.missing.listInputs(),
                calculator.computeFirm(desks),
                desks.stream().filter(desk -> !desk.desk().equals(NO_DESK)).toList(),
                List.of(calculator.accounts),
                groups,
                selection.includesAllInstruments());
    }

    /** Requires the portfolio of {@link RowGroups}. */
    private List<GroupRisk> computeGroups(List<Map<String, String>> keys) {
        GroupRisk[] groups = new GroupRisk[keys.size()];
        ParallelLoop.forEachIndex(groups.length, group -> groups[group] = computeGroup(group, keys.get(group)));
        Arrays.sort(groups, Comparator.comparing(GroupRisk::key, RowGroups.KEY_ORDER));
        return List.of(groups);
    }

    private GroupRisk computeGroup(int group, Map<String, String> key) {
        if (missing.affectsAccount(group)) {
            return new GroupRisk(key, null, Double.NaN, Double.NaN);
        }
        double[] profits = matrix.computeAccountProfits(group);
        LossTail tail = new LossTail(profits, varSize, shortfallSize);
        return new GroupRisk(key, valuation.valueAccount(group), tail.getValueAtRisk(), tail.computeShortfall(profits));
    }

    private void computeAccounts() {
        // A pass of its own, because the scenarios would evict the marks from the CPU cache.
        Amounts[] amounts = new Amounts[accounts.length];
        ParallelLoop.forEachIndex(amounts.length, account -> amounts[account] = valuation.valueAccount(account));
        ParallelLoop.forEachIndex(amounts.length, account -> computeAccount(account, amounts[account]));
    }

    private void computeAccount(int account, Amounts amounts) {
        if (missing.affectsAccount(account)) {
            accounts[account] = new AccountRisk(portfolio.accounts.get(account), null);
            return;
        }
        double[] profits = matrix.computeAccountProfits(account);

        LossTail tail = new LossTail(profits, varSize, shortfallSize);
        LowestValues instruments = new LowestValues(1);
        for (int row = portfolio.firstRows[account]; row < portfolio.firstRows[account + 1]; row++) {
            matrix.offerContribution(
                    instruments,
                    portfolio.instrumentIndexes[row],
                    (double) portfolio.quantities[row],
                    currencies.getExposedValue(row),
                    tail);
        }
        accounts[account] = new AccountRisk(
                portfolio.accounts.get(account),
                new RiskFigures(
                        amounts,
                        tail.getValueAtRisk(),
                        tail.computeShortfall(profits),
                        profits,
                        listInstruments(instruments),
                        List.of()));
    }

    /** The accounts without a desk form the desk {@link #NO_DESK}. */
    private List<DeskRisk> computeDesks() {
        Map<String, List<Integer>> membersByDesk = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (int account = 0; account < accounts.length; account++) {
            membersByDesk
                    .computeIfAbsent(portfolio.accounts.get(account).desk(), desk -> new ArrayList<>())
                    .add(account);
        }
        return List.copyOf(membersByDesk.entrySet()).parallelStream()
                .map(desk -> new DeskRisk(
                        desk.getKey(),
                        desk.getValue().stream().map(portfolio.accounts::get).toList(),
                        describeGroup(desk.getValue(), () -> sumAccounts(desk.getValue()))))
                .sorted(Comparator.comparing(DeskRisk::desk))
                .toList();
    }

    private @Nullable RiskFigures computeFirm(List<DeskRisk> desks) {
        return describeGroup(
                IntStream.range(0, accounts.length).boxed().toList(),
                () -> addSums(desks.stream()
                        .map(desk -> new Sum(Objects.requireNonNull(desk.figures())))
                        .toList()));
    }

    private RiskFigures getFigures(int account) {
        return Objects.requireNonNull(accounts[account].figures());
    }

    /** Returns null if one of {@code members} has no figures. */
    private @Nullable RiskFigures describeGroup(List<Integer> members, Supplier<Sum> sumSupplier) {
        if (members.stream().anyMatch(account -> accounts[account].figures() == null)) {
            return null;
        }
        Sum sum = sumSupplier.get();
        double[] profits = sum.scenarioProfits();
        LossTail tail = new LossTail(profits, varSize, shortfallSize);
        ForkJoinTask<List<Contributor>> topAccounts =
                ForkJoinTask.adapt(() -> findTopAccounts(members, tail)).fork();
        return new RiskFigures(
                sum.amounts(),
                tail.getValueAtRisk(),
                tail.computeShortfall(profits),
                profits,
                findTopInstruments(members, tail),
                topAccounts.join());
    }

    private Sum sumAccounts(List<Integer> members) {
        List<Sum> summands = members.size() <= ACCOUNTS_PER_PARTIAL_SUM
                ? members.stream().map(account -> new Sum(getFigures(account))).toList()
                : List.of(members.subList(0, members.size() / 2), members.subList(members.size() / 2, members.size()))
                        .parallelStream()
                        .map(this::sumAccounts)
                        .toList();
        return addSums(summands);
    }

    private Sum addSums(List<Sum> summands) {
        Amounts amounts = Amounts.ZERO;
        double[] profits = new double[scenarioCount];
        for (Sum summand : summands) {
            amounts = amounts.add(summand.amounts());
            ScenarioMatrix.addScaled(profits, 1, summand.scenarioProfits());
        }
        return new Sum(amounts, profits);
    }

    private List<Contributor> findTopInstruments(List<Integer> members, LossTail tail) {
        double[] netQuantities = new double[portfolio.instruments.size()];
        double[] exposedValues = new double[netQuantities.length];
        for (int account : members) {
            for (int row = portfolio.firstRows[account]; row < portfolio.firstRows[account + 1]; row++) {
                netQuantities[portfolio.instrumentIndexes[row]] += (double) portfolio.quantities[row];
                if (currencies.hasRateRisk()) {
                    exposedValues[portfolio.instrumentIndexes[row]] += currencies.getExposedValue(row);
                }
            }
        }
        LowestValues instruments = new LowestValues(contributorCount);
        for (int instrument = 0; instrument < netQuantities.length; instrument++) {
            matrix.offerContribution(
                    instruments, instrument, netQuantities[instrument], exposedValues[instrument], tail);
        }
        return listInstruments(instruments);
    }

    private List<Contributor> listInstruments(LowestValues negatedLosses) {
        List<Contributor> contributors = new ArrayList<>(negatedLosses.getCount());
        for (int rank = 0; rank < negatedLosses.getCount() && negatedLosses.getValue(rank) < 0; rank++) {
            Instrument instrument = portfolio.instruments.get(negatedLosses.getIndex(rank));
            contributors.add(new Contributor(instrument.id(), instrument.symbol(), -negatedLosses.getValue(rank)));
        }
        return contributors;
    }

    private List<Contributor> findTopAccounts(List<Integer> members, LossTail tail) {
        LowestValues negatedLosses = new LowestValues(contributorCount);
        for (int account : members) {
            negatedLosses.offerValue(-tail.computeShortfall(getFigures(account).scenarioProfits()), account);
        }
        List<Contributor> contributors = new ArrayList<>();
        for (int rank = 0; rank < negatedLosses.getCount() && negatedLosses.getValue(rank) < 0; rank++) {
            Account account = portfolio.accounts.get(negatedLosses.getIndex(rank));
            contributors.add(new Contributor(account.id(), account.name(), -negatedLosses.getValue(rank)));
        }
        return contributors;
    }
}
