package io.ruthven.risk.partial;

import java.math.BigDecimal;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The profits at the last end of day.
 *
 * @param profitsByDesk has the desks all of whose accounts have one; an empty name stands for the accounts without a desk
 * @param unavailableReason why some or all desks have none
 */
public record DeskBaselines(
        Map<String, BigDecimal> profitsByDesk, @Nullable String unavailableReason) {}
