package io.ruthven.monitor.limit;

import io.ruthven.monitor.book.AccountBaselines;
import io.ruthven.monitor.book.Totals;
import io.ruthven.risk.valuation.RowSums;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A set of rows that has limits, and its sums. */
final class Cell {
    static final int PREFETCH_DEPTH = 3;

    final int index;
    final List<LimitCheck> checks = new ArrayList<>(2);
    AccountBaselines.Sum baseline = AccountBaselines.UNKNOWN.startSum();
    boolean sumsQuantity;

    /** Whether the sums have changed since the limits were checked. */
    boolean isChanged;

    private @Nullable Totals totals;

    Cell(int index) {
        this.index = index;
    }

    /** Requires that the cell was valued. */
    Totals getTotals() {
        return Objects.requireNonNull(totals);
    }

    /** Loads the objects up to {@code depth} references away into the cache, and returns a value that depends on them. */
    double prefetchSums(int depth) {
        if (depth < 2) {
            return depth == 0 ? index : checks.size() + (getTotals().isValued() ? 1 : 0);
        }
        RowSums sums = getTotals().getSums();
        return sums.estimateCash()
                + sums.estimateNegativeExposure()
                + checks.get(0).sincePosition
                + checks.get(checks.size() - 1).sincePosition;
    }

    void setTotals(Totals totals) {
        this.totals = totals;
    }
}
