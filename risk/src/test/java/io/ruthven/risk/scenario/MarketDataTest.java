package io.ruthven.risk.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalDate;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class MarketDataTest {
    private static final LocalDate MONDAY = LocalDate.of(2026, 3, 2);

    @Test
    void cutBeforeTheTradingOfItsDateUsesNoPriceOfThatDate() {
        assertThat(findLastPriceDate(MONDAY.plusDays(1), MONDAY)).isEqualTo(MONDAY);
        assertThat(findLastPriceDate(MONDAY, MONDAY.minusDays(3))).isBefore(MONDAY);
        assertThat(findLastPriceDate(MONDAY, MONDAY.minusDays(3), MONDAY)).isEqualTo(MONDAY);
    }

    @Test
    @Tag("known-issue")
    void cutWithANightSessionUsesNoPriceOfThatSessionsDate() {
        LocalDate lastDate = findLastPriceDate(MONDAY.plusDays(1), MONDAY, MONDAY.plusDays(1));
        assertThatThrownBy(() -> assertThat(lastDate).isEqualTo(MONDAY))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("2026-03-03");
    }

    private static LocalDate findLastPriceDate(LocalDate cutDate, LocalDate... openDates) {
        return MarketData.findLastPriceDate(cutDate, new TreeSet<>(List.of(openDates)));
    }
}
