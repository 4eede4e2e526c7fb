package io.ruthven.eod;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class RetiredInstrumentFinderTest {
    @Test
    void searchesTheRecentCutsFirstAndThenAnEvenSample() {
        assertThat(selectAges(128)).hasSize(128).doesNotHaveDuplicates().startsWith(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 127);
        List<Integer> ages = selectAges(1800);
        for (int age = 0; age < 1800; age++) {
            assertThat(ages)
                    .containsAnyElementsOf(
                            IntStream.range(age, age + 16).boxed().toList());
        }
    }

    @Test
    @Tag("known-issue")
    void searchesTheOnlyCutOfAnOldInstrument() {
        assertThatThrownBy(() -> assertThat(selectAges(1800)).contains(1000))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("could not find");
    }

    private static List<Integer> selectAges(int cutCount) {
        return RetiredInstrumentFinder.selectSearchOrder(
                IntStream.range(0, cutCount).boxed().toList());
    }
}
