package io.ruthven.risk.partial;

import io.ruthven.protocol.cut.SliceCoverage;
import io.ruthven.protocol.cut.SnapshotCoverage;
import io.ruthven.protocol.cut.SnapshotReceipt;
import io.ruthven.risk.report.MissingInput;
import io.ruthven.risk.report.RiskFigures;
import io.ruthven.risk.report.RiskReport;
import io.ruthven.risk.report.RiskReport.DeskRisk;
import io.ruthven.risk.report.RiskReport.GroupRisk;
import io.ruthven.risk.report.RiskSettings;
import io.ruthven.risk.report.ScopeTotals;
import io.ruthven.risk.report.ScopeTotals.Label;
import io.ruthven.risk.report.SliceTotals;
import io.ruthven.risk.report.Totals;
import io.ruthven.risk.scenario.ScenarioCalendar;
import io.ruthven.risk.scenario.ScenarioDates;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds partial reports of one cut or snapshot, with equal inputs and each slice exactly once. It adds in slice order, as
 * the report on a whole cut does, so the figures have the same bits for any division and any order of arrival.
 */
public final class RiskCombiner {
    private final SliceCoverage cutCoverage = new SliceCoverage();
    private final SnapshotCoverage snapshotCoverage = new SnapshotCoverage();
    private final SortedMap<Integer, PartialReport> partialsByFirstSlice = new TreeMap<>();

    private String firstOrigin = "";
    private Map<String, Object> expectedInputs = Map.of();

    /**
     * {@code origin} names the partial in messages.
     *
     * @throws CombineException with no effect, if it conflicts with an earlier one
     */
    public void addPartial(String origin, PartialReport partial) {
        Map<String, Object> inputs = describeInputs(partial);
        expectedInputs.forEach((name, expected) -> {
            Object actual = inputs.get(name);
            if (!expected.equals(actual)) {
                throw new CombineException(origin + " and " + firstOrigin + " differ in " + name
                        + (expected instanceof String || expected instanceof Number
                                ? ": '" + actual + "' and '" + expected + "'"
                                : ""));
            }
        });
        SliceTotals totals = partial.totals();
        SnapshotReceipt receipt = partial.receipt();
        try {
            if (receipt != null) {
                snapshotCoverage.addReceipt(receipt);
            } else {
                cutCoverage.addSlices(partial.inputs().cutChecksum(), totals.sliceCount(), totals.slices());
            }
        } catch (IllegalArgumentException e) {
            throw new CombineException(origin + ": " + e.getMessage());
        }
        if (partialsByFirstSlice.isEmpty()) {
            firstOrigin = origin;
            expectedInputs = inputs;
        }
        partialsByFirstSlice.put(totals.slices().first(), partial);
    }

    public boolean hasAllSlices() {
        return !partialsByFirstSlice.isEmpty()
                && streamTotals().mapToInt(totals -> totals.slices().getCount()).sum()
                        == getFirstPartial().totals().sliceCount();
    }

    /** Throws {@link CombineException} if a slice is missing, or if a report on the whole cut would have other scenarios. */
    public CombinedReport combinePartials() {
        String snapshotChecksum = requireAllSlices();
        RiskReport inputs = getFirstPartial().inputs();
        requireUsedConditions(inputs);
        requireCurrency(inputs);
        requireScenarioDates(inputs);

        RiskSettings settings = inputs.settings();
        int scenarioCount = inputs.scenarioDates().size();
        List<Totals> deskTotals = new ArrayList<>();
        List<DeskRisk> desks = new ArrayList<>();
        for (ScopeTotals desk : mergeScopes(SliceTotals::desks)) {
            Totals totals = Totals.addTotals(desk.sliceTotals(), scenarioCount);
            deskTotals.add(totals);
            if (!getDeskName(desk).isEmpty()) {
                desks.add(new DeskRisk(getDeskName(desk), List.of(), RiskFigures.ofTotals(totals, settings)));
            }
        }
        desks.sort(Comparator.comparing(DeskRisk::desk));
        List<String> groupNames = getFirstPartial().totals().groupNames();
        RiskReport report = new RiskReport(
                inputs.cutHeader(),
                inputs.cutChecksum(),
                inputs.sources(),
                inputs.marketDataChecksums(),
                inputs.scenarioDates(),
                inputs.splits(),
                settings,
                inputs.currency(),
                Map.of(),
                inputs.retiredOverrides(),
                mergeMissingInputs(),
                RiskFigures.ofTotals(Totals.addTotals(deskTotals, scenarioCount), settings),
                desks,
                List.of(),
                mergeScopes(SliceTotals::groups).stream()
                        .map(group -> GroupRisk.ofTotals(groupNames, group, settings, scenarioCount))
                        .toList(),
                inputs.hasWholeAccounts());
        DeskBaselines baselines = mergeBaselines();
        boolean hasFirmBaseline = baselines.profitsByDesk().size() == deskTotals.size()
                && (baselines.unavailableReason() == null || !deskTotals.isEmpty());
        return new CombinedReport(
                report,
                snapshotChecksum,
                streamTotals().mapToLong(SliceTotals::rowCount).sum(),
                baselines,
                hasFirmBaseline
                        ? baselines.profitsByDesk().values().stream().reduce(BigDecimal.ZERO, BigDecimal::add)
                        : null);
    }

    /** Returns, by a name for messages, all that workers must agree on. The identity of a snapshot is checked by its receipt. */
    private static Map<String, Object> describeInputs(PartialReport partial) {
        RiskReport report = partial.inputs();
        RiskSettings settings = report.settings();
        Map<String, Object> inputs = new LinkedHashMap<>();
        inputs.put("the position", report.cutHeader().position());
        inputs.put("the kind of rows", partial.receipt() == null ? "cut" : "snapshot");
        inputs.put("the cut's checksum", report.cutChecksum());
        for (String role : List.of("prices", "model", "scenario_profits")) {
            inputs.put(
                    "the checksum of --" + role.replace('_', '-'),
                    report.marketDataChecksums().getOrDefault(role, ""));
        }
        inputs.putAll(new TreeMap<>(partial.totals().parameters()));
        inputs.put("--window", report.scenarioDates().size());
        inputs.put("--confidence", settings.confidence().stripTrailingZeros());
        inputs.put("--es-confidence", settings.shortfallConfidence().stripTrailingZeros());
        inputs.put("--currency", Objects.toString(settings.currency(), ""));
        inputs.put("--constant-rate", String.join(",", new TreeSet<>(settings.constantRateCurrencies())));
        inputs.put("--where", String.join(" ", settings.conditions()));
        inputs.put("--group-by", String.join(",", partial.totals().groupNames()));
        inputs.put("the date of the marks", Objects.toString(report.splits().marksDate(), ""));
        inputs.put("the list of splits", report.splits());
        inputs.put("the currency", report.currency());
        inputs.put("the scenario dates", partial.totals().scenarioDates());
        return inputs;
    }

    /** Returns the checksum of a snapshot, or null for a cut. */
    private @Nullable String requireAllSlices() {
        try {
            if (partialsByFirstSlice.isEmpty() || getFirstPartial().receipt() == null) {
                cutCoverage.requireComplete();
                return null;
            }
            return snapshotCoverage.requireComplete();
        } catch (IllegalStateException e) {
            throw new CombineException(String.valueOf(e.getMessage()));
        }
    }

    private void requireUsedConditions(RiskReport inputs) {
        for (String condition : getFirstPartial().totals().unusedConditions()) {
            if (streamTotals().allMatch(totals -> totals.unusedConditions().contains(condition))) {
                throw new CombineException(
                        "no account of cut " + inputs.cutHeader().position() + " has " + condition);
            }
        }
    }

    private void requireCurrency(RiskReport inputs) {
        Set<String> held = new TreeSet<>();
        streamTotals().forEach(totals -> held.addAll(totals.heldCurrencies()));
        String expected = held.size() == 1
                ? held.iterator().next()
                : getFirstPartial().totals().fallbackCurrency();
        if (inputs.settings().currency() == null && !expected.equals(inputs.currency())) {
            throw new CombineException("the workers selected the currency " + inputs.currency()
                    + " from the instruments, but the balances of all slices select " + expected
                    + "; pass --currency to each worker");
        }
    }

    private void requireScenarioDates(RiskReport inputs) {
        ScenarioCalendar calendar = streamTotals()
                .map(SliceTotals::calendar)
                .reduce(ScenarioCalendar::merge)
                .orElseThrow();
        ScenarioDates expected = calendar.selectDates();
        ScenarioDates actual = getFirstPartial().totals().scenarioDates();
        if (!expected.equals(actual)) {
            List<LocalDate> holidays = Stream.concat(actual.startDates().stream(), actual.endDates().stream())
                    .filter(calendar.holidays()::contains)
                    .distinct()
                    .sorted()
                    .limit(10)
                    .toList();
            throw new CombineException(
                    "in the rows of --prices for " + holidays + ", only instruments that no slice of cut "
                            + inputs.cutHeader().position() + " holds have a price, which a worker cannot know;"
                            + " remove those rows, or the columns of those instruments");
        }
    }

    /** Returns each desk or group once, in key order, with the totals of all its slices and the spelling of the lowest ID. */
    private List<ScopeTotals> mergeScopes(Function<SliceTotals, List<ScopeTotals>> scopesGetter) {
        Map<List<Label>, List<Totals>> totalsByKey = new TreeMap<>(ScopeTotals.KEY_ORDER);
        List<Map<String, Label>> labelsByDimension = new ArrayList<>();
        streamTotals().map(scopesGetter).flatMap(List::stream).forEach(scope -> {
            totalsByKey.computeIfAbsent(scope.key(), key -> new ArrayList<>()).addAll(scope.sliceTotals());
            for (int dimension = 0; dimension < scope.key().size(); dimension++) {
                if (dimension == labelsByDimension.size()) {
                    labelsByDimension.add(new TreeMap<>(String.CASE_INSENSITIVE_ORDER));
                }
                Label label = scope.key().get(dimension);
                labelsByDimension
                        .get(dimension)
                        .merge(label.value(), label, BinaryOperator.minBy(Comparator.comparingInt(Label::ownerId)));
            }
        });
        List<ScopeTotals> merged = new ArrayList<>();
        totalsByKey.forEach((key, totals) -> merged.add(new ScopeTotals(
                IntStream.range(0, key.size())
                        .mapToObj(dimension -> labelsByDimension
                                .get(dimension)
                                .getOrDefault(key.get(dimension).value(), key.get(dimension)))
                        .toList(),
                totals)));
        return merged;
    }

    private List<MissingInput> mergeMissingInputs() {
        SortedMap<Integer, MissingInput> inputsById = new TreeMap<>();
        for (PartialReport partial : partialsByFirstSlice.values()) {
            partial.inputs()
                    .missingInputs()
                    .forEach(input -> inputsById.putIfAbsent(input.instrument().id(), input));
        }
        return inputsById.values().stream()
                .limit(PartialReport.MAX_MISSING_INPUT_COUNT)
                .toList();
    }

    private DeskBaselines mergeBaselines() {
        Map<String, BigDecimal> profitsByDesk = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        Set<String> incompleteDesks = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        String reason = null;
        for (PartialReport partial : partialsByFirstSlice.values()) {
            reason = reason != null ? reason : partial.baselines().unavailableReason();
            for (ScopeTotals desk : partial.totals().desks()) {
                BigDecimal profit = partial.baselines().profitsByDesk().get(getDeskName(desk));
                if (profit == null) {
                    incompleteDesks.add(getDeskName(desk));
                } else {
                    profitsByDesk.merge(getDeskName(desk), profit, BigDecimal::add);
                }
            }
        }
        incompleteDesks.forEach(profitsByDesk::remove);
        return new DeskBaselines(profitsByDesk, reason);
    }

    private static String getDeskName(ScopeTotals desk) {
        return desk.key().get(0).value();
    }

    private PartialReport getFirstPartial() {
        return partialsByFirstSlice.values().iterator().next();
    }

    private Stream<SliceTotals> streamTotals() {
        return partialsByFirstSlice.values().stream().map(PartialReport::totals);
    }
}
