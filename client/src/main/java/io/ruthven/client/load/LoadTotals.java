package io.ruthven.client.load;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of a bulk load. Every row has the result of its batch.
 *
 * @param failedRowCount the rows whose batch was rejected, in conflict or unknown
 * @param firstFailure describes the first such batch and its result
 * @param lastPosition the highest log position of a batch that has taken effect, or 0
 */
public record LoadTotals(
        long appliedRowCount,
        long duplicateRowCount,
        long failedRowCount,
        @Nullable String firstFailure,
        long lastPosition) {}
