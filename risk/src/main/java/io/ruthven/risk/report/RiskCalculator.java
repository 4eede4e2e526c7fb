package io.ruthven.risk.report;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutContents;
import io.ruthven.protocol.cut.InvalidSelectionException;
import io.ruthven.protocol.cut.RowSelection;
import io.ruthven.risk.book.AccountTable;
import io.ruthven.risk.book.InstrumentTable;
import io.ruthven.risk.book.TableCache;
import io.ruthven.risk.report.RiskReport.DeskRisk;
import io.ruthven.risk.report.RiskReport.GroupRisk;
import io.ruthven.risk.scenario.CutDates;
import io.ruthven.risk.scenario.InstrumentScenarios;
import io.ruthven.risk.scenario.MarketData;
import io.ruthven.risk.scenario.MissingDataException;
import io.ruthven.risk.scenario.RetiredInstruments;
import io.ruthven.risk.scenario.ScenarioCalendar;
import io.ruthven.risk.scenario.ScenarioDates;
import io.ruthven.risk.scenario.ScenarioSet;
import io.ruthven.risk.scenario.SeriesIndex;
import io.ruthven.risk.scenario.SplitHistory;
import io.ruthven.risk.valuation.Prices;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Historical simulation with a linear model. A desk's and the firm's figures come from summed scenario vectors. No figure
 * leaves a position out: one that would need a missing input is absent.
 *
 * <p>An instance keeps what it has derived from the reference data of the latest cut. Thread-safe, so the workers of one
 * process can share one.
 */
public final class RiskCalculator {
    /** Each takes 8 bytes per scenario, in memory and in a file. */
    private static final int MAX_GROUP_VECTOR_COUNT = 250_000;

    /** What a report's scenarios take from the holdings. */
    private record Basis(String currency, ScenarioDates dates) {}

    private final MarketData marketData;
    private final RiskSettings settings;
    private final RetiredInstruments retired;
    private final TableCache tables = new TableCache();
    private final Memo<SeriesIndex> seriesIndexes = new Memo<>();
    private final Memo<ScenarioDates> defaultDates = new Memo<>();
    private final Memo<ScenarioSet> scenarioSets = new Memo<>();
    private final Memo<TailSeeds> tailSeeds = new Memo<>();
    private final Memo<ScenarioMatrix> matrices = new Memo<>();
    private final AtomicLong marksGeneration = new AtomicLong();

    /** The basis of all instruments, and that of the held ones, in the latest whole report. */
    private volatile Map<Basis, Basis> heldBases = Map.of();

    /** Also accepts the overrides of {@code retired} instruments, and lists them. */
    public RiskCalculator(MarketData marketData, RiskSettings settings, RetiredInstruments retired) {
        this.marketData = marketData;
        this.settings = settings;
        this.retired = retired;
    }

    public static RiskReport computeReport(Cut cut, SplitHistory splits, MarketData marketData, RiskSettings settings) {
        return new RiskCalculator(marketData, settings, RetiredInstruments.NONE)
                .computeReport(cut, cut.getChecksum(), cut.decodeSources(), splits);
    }

    /** Reports on a whole cut or snapshot, which may be closed afterwards. */
    public RiskReport computeReport(
            CutContents cut, String checksum, List<SourceStatistics> sources, SplitHistory splits) {
        cut.requireAllSlices("a risk report");
        Run run = new Run(cut, checksum, sources, splits);
        // The rows decide the basis, which seldom changes. Assuming it saves a pass over them.
        Basis defaultBasis = run.selectDefaultBasis();
        Basis assumedBasis = heldBases.getOrDefault(defaultBasis, defaultBasis);
        RowPass pass = run.evaluateRows(assumedBasis, true);
        Basis heldBasis = new Basis(
                run.selectCurrency(pass.holdings.listCurrencies()),
                run.createCalendar(pass.holdings).selectDates());
        heldBases = Map.of(defaultBasis, heldBasis);
        return run.describeWholeBook(heldBasis.equals(assumedBasis) ? pass : run.evaluateRows(heldBasis, true));
    }

    /**
     * Reports on the slices of a cut or snapshot, which may be closed afterwards.
     *
     * @param checksum empty for a snapshot
     * @param keepsAccountVectors whether {@link RiskFigures#scenarioProfits} is available for accounts
     */
    public SliceReport computeSlices(
            CutContents cut,
            String checksum,
            List<SourceStatistics> sources,
            SplitHistory splits,
            boolean keepsAccountVectors) {
        Run run = new Run(cut, checksum, sources, splits);
        boolean retainsRows = keepsAccountVectors || !settings.groupNames().isEmpty();
        Basis basis = run.selectDefaultBasis();
        return run.describeSlices(run.evaluateRows(basis, retainsRows), basis.dates);
    }

    /** Makes the next report do the work of new marks, as a benchmark with constant marks requires. */
    public void discardMarks() {
        marksGeneration.incrementAndGet();
    }

    /** The inputs of one report. */
    private final class Run {
        private final CutContents cut;
        private final String checksum;
        private final List<SourceStatistics> sources;
        private final SplitHistory splits;
        private final CutDates cutDates;
        private final List<ExchangeRate> rates;
        private final AccountTable accounts;
        private final Selection selection;
        private final InstrumentTable instruments;
        private final SeriesIndex seriesIndex;

        Run(CutContents cut, String checksum, List<SourceStatistics> sources, SplitHistory splits) {
            this.cut = cut;
            this.checksum = checksum;
            this.sources = sources;
            this.splits = splits;
            cutDates = CutDates.of(cut.getHeader(), sources);
            rates = cut.decodeExchangeRates();
            accounts = tables.getAccounts(cut);
            selection = new Selection(RowSelection.evaluateConditions(cut, settings.conditions()), accounts);
            instruments = tables.getInstruments(cut);
            seriesIndex = seriesIndexes.getValue(
                    List.of(instruments, splits),
                    () -> new SeriesIndex(marketData, instruments.listInstruments(), splits, retired));
        }

        /** Returns the basis of a book that holds every instrument. */
        Basis selectDefaultBasis() {
            LocalDate lastDate = cutDates.findLastPriceDate();
            List<String> currencies = selection.rows.includesAllInstruments()
                    ? instruments.listCurrencies()
                    : IntStream.range(0, instruments.getCount())
                            .filter(selection.rows::includesInstrument)
                            .mapToObj(index -> instruments.getInstrument(index).currency())
                            .toList();
            return new Basis(
                    selectCurrency(new HashSet<>(currencies)),
                    defaultDates.getValue(
                            List.of(seriesIndex, lastDate),
                            () -> seriesIndex
                                    .createCalendar(selection.rows::includesInstrument, lastDate)
                                    .selectDates()));
        }

        String selectCurrency(Set<String> bookCurrencies) {
            return Objects.requireNonNullElseGet(
                    settings.currency(), () -> Prices.selectCurrency(bookCurrencies, rates));
        }

        ScenarioCalendar createCalendar(Holdings holdings) {
            return seriesIndex.createCalendar(holdings::hasOpenPosition, cutDates.findLastPriceDate());
        }

        RowPass evaluateRows(Basis basis, boolean retainsRows) {
            ScenarioSet scenarios = scenarioSets.getValue(
                    List.of(seriesIndex, cutDates, basis.dates),
                    () -> new ScenarioSet(seriesIndex, cutDates, basis.dates));
            TailSeeds seeds = tailSeeds.getValue(List.of(scenarios), () -> new TailSeeds(scenarios, settings));
            ScenarioMatrix matrix = matrices.getValue(
                    List.of(scenarios, basis.currency, TableCache.identifyMarks(cut), marksGeneration.get()),
                    () -> new ScenarioMatrix(
                            instruments,
                            new Prices(TableCache.decodeMarks(cut), rates, basis.currency),
                            scenarios,
                            seeds,
                            settings.constantRateCurrencies()));
            return new RowPass(cut, matrix, accounts, selection, settings, retainsRows);
        }

        RiskReport describeWholeBook(RowPass pass) {
            int scenarioCount = pass.matrix.scenarioCount;
            List<RowPass.Desk> desks = pass.listDesks();
            List<Totals> deskTotals = desks.stream()
                    .map(desk -> Totals.addTotals(desk.totals().sliceTotals(), scenarioCount))
                    .toList();
            List<Totals> totals = new ArrayList<>(List.of(Totals.addTotals(deskTotals, scenarioCount)));
            totals.addAll(deskTotals);
            List<int[]> members = new ArrayList<>(List.of(selection.accountIndexes));
            desks.forEach(desk -> members.add(desk.accountIndexes()));
            List<@Nullable RiskFigures> figures = ContributorFinder.describeScopes(pass, settings, totals, members);
            List<DeskRisk> deskRisks = new ArrayList<>();
            for (int index = 0; index < desks.size(); index++) {
                RowPass.Desk desk = desks.get(index);
                if (!desk.getName().isEmpty()) {
                    deskRisks.add(new DeskRisk(desk.getName(), listAccounts(desk), figures.get(1 + index)));
                }
            }
            deskRisks.sort(Comparator.comparing(DeskRisk::desk));
            List<GroupRisk> groups = List.of();
            if (!settings.groupNames().isEmpty()) {
                RowGroups rowGroups = new RowGroups(cut, pass, settings.groupNames());
                groups = rowGroups.mapGroups(
                        group -> GroupRisk.ofTotals(rowGroups.listNames(), group, settings, scenarioCount));
            }
            return createReport(pass, listOverrides(pass), figures.get(0), deskRisks, groups);
        }

        SliceReport describeSlices(RowPass pass, ScenarioDates dates) {
            List<RowPass.Desk> desks = pass.listDesks();
            Map<String, List<Account>> accountsByDesk = new LinkedHashMap<>();
            desks.forEach(desk -> accountsByDesk.put(desk.getName(), listAccounts(desk)));
            RowGroups groups = settings.groupNames().isEmpty() ? null : new RowGroups(cut, pass, settings.groupNames());
            if (groups != null && groups.countVectors() > MAX_GROUP_VECTOR_COUNT) {
                throw new InvalidSelectionException("grouping slices " + cut.getSlices() + " by "
                        + String.join(", ", groups.listNames()) + " exceeds the limit of " + MAX_GROUP_VECTOR_COUNT
                        + " vectors, of which each group has one per slice");
            }
            Map<String, String> parameters = new TreeMap<>(marketData.describeParameters());
            parameters.put("the open trade dates", cutDates.openDates().toString());
            SliceTotals totals = new SliceTotals(
                    cut.getSlices(),
                    cut.getSliceCount(),
                    cut.getLocalRowCount(),
                    parameters,
                    pass.holdings.listCurrencies(),
                    Prices.selectCurrency(Set.of(), rates),
                    dates,
                    createCalendar(pass.holdings),
                    selection.rows.listUnusedConditions(),
                    desks.stream().map(RowPass.Desk::totals).toList(),
                    groups == null ? List.of() : groups.listNames(),
                    groups == null ? List.of() : groups.mapGroups(group -> group));
            return new SliceReport(createReport(pass, Map.of(), null, List.of(), List.of()), totals, accountsByDesk);
        }

        private RiskReport createReport(
                RowPass pass,
                Map<Instrument, InstrumentScenarios> overrides,
                @Nullable RiskFigures firm,
                List<DeskRisk> desks,
                List<GroupRisk> groups) {
            return new RiskReport(
                    cut.getHeader(),
                    checksum,
                    sources,
                    marketData.getChecksums(),
                    pass.matrix.scenarios.getDates(),
                    splits,
                    settings,
                    pass.matrix.prices.getCurrency(),
                    overrides,
                    seriesIndex.getRetiredOverrides(),
                    new MissingInputs(cut.getHeader(), pass.matrix.prices, splits)
                            .listInputs(pass.matrix, pass.holdings),
                    firm,
                    desks,
                    pass.results.listRisks(selection.accountIndexes),
                    groups,
                    selection.rows.includesAllInstruments());
        }

        private List<Account> listAccounts(RowPass.Desk desk) {
            return accounts.listAccounts(desk.accountIndexes());
        }

        private Map<Instrument, InstrumentScenarios> listOverrides(RowPass pass) {
            Map<Instrument, InstrumentScenarios> overrides = new LinkedHashMap<>();
            for (int index = 0; index < instruments.getCount(); index++) {
                if (pass.holdings.hasOpenPosition(index) && seriesIndex.isOverridden(index)) {
                    try {
                        overrides.put(instruments.getInstrument(index), pass.matrix.getScenarios(index));
                    } catch (MissingDataException e) {
                        // The missing inputs list it.
                    }
                }
            }
            return overrides;
        }
    }
}
