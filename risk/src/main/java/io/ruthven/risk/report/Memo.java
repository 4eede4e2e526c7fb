package io.ruthven.risk.report;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The value that was computed for the latest key. Other threads wait for a computation. */
final class Memo<V> {
    private List<?> key = List.of();
    private @Nullable V value;

    synchronized V getValue(List<?> newKey, Supplier<V> computation) {
        if (value == null || !newKey.equals(key)) {
            // The old value may be as large as the new one.
            value = null;
            value = ParallelLoop.computeInPool(computation);
            key = newKey;
        }
        return value;
    }
}
