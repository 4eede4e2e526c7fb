package io.ruthven.monitor.limit;

import io.ruthven.monitor.book.AccountBaselines;
import io.ruthven.monitor.book.Totals;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A set of rows that has limits, and its sums. */
final class Cell {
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

    void setTotals(Totals totals) {
        this.totals = totals;
    }
}
