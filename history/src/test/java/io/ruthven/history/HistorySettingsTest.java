package io.ruthven.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistorySettingsTest {
    @ParameterizedTest
    @CsvSource({"1,27", "8,27", "9,28", "17,28", "18,29", "500,29"})
    void largerHeapKeepsBlockPointersForMoreEntries(long heapGibibytes, int expectedBits) {
        HistorySettings settings = HistorySettings.DEFAULT.withBlockPointersForHeap(heapGibibytes << 30);

        assertThat(settings.maxBlockPointerCount()).isEqualTo((1L << expectedBits) - 1);
    }
}
