package io.ruthven.monitor.limit;

import io.ruthven.monitor.book.Field;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One row of a limits file.
 *
 * @param scope {@link #FIRM} or the name of a field
 * @param symbol restricts the rows of the scope, unless it is empty
 * @param currency that of the amounts, or empty if the file does not state it
 */
public record Limit(
        long lineNumber,
        String name,
        String scope,
        String key,
        String symbol,
        Measure measure,
        @Nullable BigDecimal warning,
        BigDecimal limit,
        String currency) {
    public static final String FIRM = "firm";

    /** Returns what is equal for two limits on the same value. */
    List<Object> getIdentity() {
        return List.of(scope, Field.foldCase(key), Field.foldCase(symbol), measure);
    }
}
