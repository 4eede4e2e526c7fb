package io.ruthven.server.sequencer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PreparationBudgetTest {
    @Test
    void resumesWaitersInOrderWhileCommandsFit() {
        PreparationBudget budget = new PreparationBudget(32 << 20);
        List<Integer> resumed = new ArrayList<>();
        budget.reserveCommands(400_000);
        assertThat(budget.isExhausted()).isTrue();
        for (int number : List.of(1, 2, 3)) {
            budget.addWaiter(() -> {
                resumed.add(number);
                budget.reserveCommands(200_000);
            });
        }

        budget.releaseCommands(400_000);

        assertThat(resumed).containsExactly(1, 2);
    }
}
