package io.ruthven.loadgen.workload;

import java.time.LocalDate;

/**
 * Names an unbounded sequence of fills. Any number of {@link FillCursor}s, on any thread, read the same fills from it.
 *
 * @param id the source in each fill's identity
 */
public record FillSource(
        Book book, LocalDate tradeDate, int id, KeyPattern keyPattern, IdFormat idFormat, AmendmentMix amendments) {
    public FillSource(Book book, LocalDate tradeDate, int id, KeyPattern keyPattern, IdFormat idFormat) {
        this(book, tradeDate, id, keyPattern, idFormat, AmendmentMix.NONE);
    }
}
