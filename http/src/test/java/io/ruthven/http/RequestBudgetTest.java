package io.ruthven.http;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.http.RequestBudget.Pool;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestBudgetTest {
    @Test
    void longPollsTakeNoSlotOfFillsOrMetrics() {
        RequestBudget budget = new RequestBudget();
        IntStream.range(0, 224).forEach(index -> budget.admitRequest(Pool.fromPath("/v1/changes")));

        assertThatThrownBy(() -> budget.admitRequest(Pool.fromPath("/v1/changes")))
                .isInstanceOf(ApiException.class);
        for (String path : List.of("/v1/fills", "/metrics", "/ready")) {
            assertThatCode(() -> budget.admitRequest(Pool.fromPath(path)).close())
                    .doesNotThrowAnyException();
        }
    }
}
