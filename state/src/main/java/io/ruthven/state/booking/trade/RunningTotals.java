package io.ruthven.state.booking.trade;

import io.ruthven.state.booking.context.Delta;
import io.ruthven.state.booking.context.OverflowGuard;
import io.ruthven.state.booking.context.RowTotal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The rows as a growing list of staged deltas would leave them. Each row is read once, and each delta added once. */
final class RunningTotals {
    private final OverflowGuard book;
    private final List<Delta> stagedDeltas;
    private final Map<Long, RowTotal> totals = new HashMap<>();
    private int includedCount;

    RunningTotals(OverflowGuard book, List<Delta> stagedDeltas) {
        this.book = book;
        this.stagedDeltas = stagedDeltas;
    }

    /** Throws {@link RejectionException} if staging {@code addedDeltas} would leave one of their rows out of range. */
    void checkOverflow(List<Delta> addedDeltas) {
        totals.putAll(book.sumDeltas(stagedDeltas.subList(includedCount, stagedDeltas.size()), totals));
        includedCount = stagedDeltas.size();
        book.sumDeltas(addedDeltas, totals).values().forEach(RowTotal::rejectIfOutOfRange);
    }
}
