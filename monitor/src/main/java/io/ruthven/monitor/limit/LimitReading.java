package io.ruthven.monitor.limit;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * A limit with its status and exact value at one log position.
 *
 * @param value null if it is unknown
 * @param sincePosition the position at which this monitor first found the status
 */
public record LimitReading(
        Limit limit, LimitStatus status, @Nullable BigDecimal value, long sincePosition) {}
