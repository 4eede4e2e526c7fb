package io.ruthven.risk.report;

import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.risk.scenario.ScenarioCalendar;
import io.ruthven.risk.scenario.ScenarioDates;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a range of slices adds to a report. A worker cannot know what other slices hold, so it selects the currency and the
 * scenario dates as if every instrument were held, and records what a reducer needs to check that selection.
 *
 * @param rowCount that of {@code slices}, before any condition
 * @param parameters by name, the inputs that a {@link RiskReport} does not state
 * @param fallbackCurrency the report's currency unless the book has exactly one, or one is stated
 * @param calendar that of the instruments that these slices hold
 * @param unusedConditions those on accounts that no account of these slices meets
 * @param desks in key order, including the one with an empty name
 * @param groupNames the normalized name of each label of a group's key
 */
public record SliceTotals(
        SliceRange slices,
        int sliceCount,
        long rowCount,
        Map<String, String> parameters,
        Set<String> heldCurrencies,
        String fallbackCurrency,
        ScenarioDates scenarioDates,
        ScenarioCalendar calendar,
        Set<String> unusedConditions,
        List<ScopeTotals> desks,
        List<String> groupNames,
        List<ScopeTotals> groups) {}
