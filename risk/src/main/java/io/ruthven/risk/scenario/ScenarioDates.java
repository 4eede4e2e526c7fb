package io.ruthven.risk.scenario;

import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;

/** Scenario s is the change from {@code startDates[s]} to {@code endDates[s]}. Both lists ascend. */
public record ScenarioDates(List<LocalDate> startDates, List<LocalDate> endDates) {
    /** Above the longest regular closure of an exchange, the 10 to 12 days of the Lunar New Year. */
    private static final int MAX_STEP_DAYS = 13;

    /** Selects up to {@code window} of the latest steps between {@code dates}. A gap of weeks is no daily change. */
    static ScenarioDates selectSteps(List<LocalDate> dates, int window) {
        List<Integer> ends = IntStream.range(1, dates.size())
                .filter(end -> !isGap(dates, end))
                .boxed()
                .toList();
        List<Integer> latest = ends.subList(Math.max(0, ends.size() - window), ends.size());
        return new ScenarioDates(
                latest.stream().map(end -> dates.get(end - 1)).toList(),
                latest.stream().map(dates::get).toList());
    }

    static List<String> describeGaps(List<LocalDate> dates) {
        return IntStream.range(1, dates.size())
                .filter(end -> isGap(dates, end))
                .mapToObj(end -> dates.get(end - 1) + " to " + dates.get(end))
                .toList();
    }

    /** Returns whether a scenario starts before {@code exDate} and does not end before it. */
    boolean crossesDate(LocalDate exDate) {
        return IntStream.range(0, endDates.size())
                .anyMatch(s ->
                        startDates.get(s).isBefore(exDate) && !endDates.get(s).isBefore(exDate));
    }

    LocalDate getLastDate() {
        return endDates.get(endDates.size() - 1);
    }

    public int getScenarioCount() {
        return endDates.size();
    }

    private static boolean isGap(List<LocalDate> dates, int end) {
        return dates.get(end - 1).plusDays(MAX_STEP_DAYS).isBefore(dates.get(end));
    }
}
