package io.ruthven.protocol.command;

import java.util.Optional;

/**
 * In the table of removed splits, the reason of a split is replaced when its instrument is retired. It then carries the
 * symbol, which a price history may still have as a column, in a form that clients of every protocol version decode.
 */
public final class RetiredSplit {
    private static final String REASON_PREFIX = "retired with the symbol ";

    private RetiredSplit() {}

    public static Split addSymbol(Split split, String symbol) {
        return new Split(
                split.id(), split.instrumentId(), split.numerator(), split.denominator(), REASON_PREFIX + symbol);
    }

    public static Optional<String> findSymbol(Split split) {
        return Optional.of(split.reason())
                .filter(reason -> reason.startsWith(REASON_PREFIX))
                .map(reason -> reason.substring(REASON_PREFIX.length()));
    }
}
