package io.ruthven.risk.scenario;

import java.time.LocalDate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The rows of a price history that a report may use.
 *
 * @param dates in ascending order
 * @param holidays those on which no held instrument has a price
 */
public record ScenarioCalendar(List<LocalDate> dates, Set<LocalDate> holidays, int window) {
    /** Returns the calendar of the instruments of both, which must be of one price history. */
    public ScenarioCalendar merge(ScenarioCalendar other) {
        Set<LocalDate> commonHolidays = new HashSet<>(holidays);
        commonHolidays.retainAll(other.holidays);
        return new ScenarioCalendar(dates, commonHolidays, window);
    }

    /**
     * Skips the holidays. If too few rows remain, the histories are too short rather than closed, and no row is skipped, so
     * that each instrument reports its first missing price. The result may still have fewer than {@code window} scenarios.
     */
    public ScenarioDates selectDates() {
        ScenarioDates steps = ScenarioDates.selectSteps(
                dates.stream().filter(date -> !holidays.contains(date)).toList(), window);
        return steps.getScenarioCount() == window ? steps : ScenarioDates.selectSteps(dates, window);
    }
}
