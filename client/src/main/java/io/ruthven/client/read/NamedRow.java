package io.ruthven.client.read;

import io.ruthven.protocol.wire.PositionRow;
import org.jspecify.annotations.Nullable;

/**
 * A row of a desk or instrument read.
 *
 * @param accountName as it was at the position of the read
 * @param symbol as it is now; null if the instrument has been retired since
 */
public record NamedRow(
        PositionRow row, String accountName, @Nullable String symbol) {}
