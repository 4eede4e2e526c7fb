package io.ruthven.monitor.web;

import io.ruthven.monitor.limit.Limit;
import io.ruthven.monitor.limit.LimitReading;
import io.ruthven.monitor.limit.LimitStatus;
import io.ruthven.monitor.limit.Measure;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** A limit in a response or an event. */
record LimitBody(
        String name,
        String scope,
        String key,
        String symbol,
        Measure measure,
        @Nullable BigDecimal warning,
        BigDecimal limit,
        LimitStatus status,
        @Nullable BigDecimal value,
        @Nullable Long sincePosition) {
    static LimitBody of(LimitReading reading) {
        Limit limit = reading.limit();
        return new LimitBody(
                limit.name(),
                limit.scope(),
                limit.key(),
                limit.symbol(),
                limit.measure(),
                limit.warning(),
                limit.limit(),
                reading.status(),
                reading.value(),
                reading.sincePosition() == 0 ? null : reading.sincePosition());
    }
}
