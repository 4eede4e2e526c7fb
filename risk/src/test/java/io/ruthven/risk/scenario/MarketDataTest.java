package io.ruthven.risk.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class MarketDataTest {
    private static final LocalDate MONDAY = LocalDate.of(2026, 3, 2);

    @Test
    void cutBeforeTheTradingOfItsDateUsesNoPriceOfThatDate() {
        assertThat(findLastPriceDate(MONDAY.plusDays(1), MONDAY)).isEqualTo(MONDAY);
        assertThat(findLastPriceDate(MONDAY, MONDAY.minusDays(3))).isBefore(MONDAY);
        assertThat(findLastPriceDate(MONDAY, MONDAY.minusDays(3), MONDAY)).isEqualTo(MONDAY);
    }

    private static LocalDate findLastPriceDate(LocalDate cutDate, LocalDate... openDates) {
        return new CutDates(cutDate, new TreeSet<>(List.of(openDates))).findLastPriceDate();
    }
}
