package io.ruthven.risk.compare;

import io.ruthven.export.Valuation;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.cut.RowKey;
import java.math.BigDecimal;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rows that differ between two cuts, compared by value, since the cuts may define an instrument differently. */
public final class CutDiff {
    /** How a row differs. */
    public enum Kind {
        ADDED,
        REMOVED,
        CHANGED
    }

    /** A row's contents; zero for a missing row. */
    public record Amounts(BigDecimal quantity, BigDecimal cash) {
        static final Amounts ZERO = new Amounts(BigDecimal.ZERO, BigDecimal.ZERO);

        boolean differsFrom(Amounts other) {
            return quantity.compareTo(other.quantity) != 0 || cash.compareTo(other.cash) != 0;
        }
    }

    /** One differing row. */
    public record Change(int accountId, Instrument instrument, Kind kind, Amounts from, Amounts to) {}

    private final Cut from;
    private final Cut to;
    private final Valuation fromInstruments;
    private final Valuation toInstruments;
    private final Set<Integer> rescaledIds = new HashSet<>();

    /** Requires two whole cuts, or the same slices of equally divided ones. */
    public CutDiff(Cut from, Cut to) {
        if (from.getSliceCount() != to.getSliceCount() || !from.getSlices().equals(to.getSlices())) {
            from.requireAllSlices("a comparison of different slices");
            to.requireAllSlices("a comparison of different slices");
        }
        this.from = from;
        this.to = to;
        fromInstruments = new Valuation(from);
        toInstruments = new Valuation(to);
        Map<Integer, Instrument> earlierInstruments = fromInstruments.getInstruments().stream()
                .collect(Collectors.toMap(Instrument::id, Function.identity()));
        for (Instrument later : toInstruments.getInstruments()) {
            Instrument earlier = earlierInstruments.getOrDefault(later.id(), later);
            if (earlier.quantityScale() != later.quantityScale() || earlier.getCashScale() != later.getCashScale()) {
                rescaledIds.add(later.id());
            }
        }
    }

    /** Returns the changes lazily, in key order. */
    public Stream<Change> streamChanges() {
        RowCursor fromRows = from.openCursor();
        RowCursor toRows = to.openCursor();
        fromRows.advance();
        toRows.advance();
        return Stream.generate(() -> findNextChange(fromRows, toRows))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow);
    }

    private Optional<Change> findNextChange(RowCursor fromRows, RowCursor toRows) {
        while (fromRows.getKey() != RowCursor.END_KEY || toRows.getKey() != RowCursor.END_KEY) {
            if (fromRows.getKey() == toRows.getKey() && areEncodedAlike(fromRows, toRows)) {
                fromRows.advance();
                toRows.advance();
                continue;
            }
            long key = Math.min(fromRows.getKey(), toRows.getKey());
            Kind kind = key < fromRows.getKey() ? Kind.ADDED : key < toRows.getKey() ? Kind.REMOVED : Kind.CHANGED;
            Amounts before = kind == Kind.ADDED ? Amounts.ZERO : consumeRow(fromRows, fromInstruments);
            Amounts after = kind == Kind.REMOVED ? Amounts.ZERO : consumeRow(toRows, toInstruments);
            if (kind != Kind.CHANGED || before.differsFrom(after)) {
                Valuation instruments = kind == Kind.REMOVED ? fromInstruments : toInstruments;
                Instrument instrument = instruments.getInstrument(RowKey.getInstrumentId(key));
                return Optional.of(new Change(RowKey.getAccountId(key), instrument, kind, before, after));
            }
        }
        return Optional.empty();
    }

    /** Recognizes most unchanged rows without decimal arithmetic. */
    private boolean areEncodedAlike(RowCursor fromRows, RowCursor toRows) {
        return fromRows.getQuantity() == toRows.getQuantity()
                && fromRows.getCash().equals(toRows.getCash())
                && !rescaledIds.contains(fromRows.getInstrumentId());
    }

    private static Amounts consumeRow(RowCursor rows, Valuation instruments) {
        Instrument instrument = instruments.getInstrument(rows.getInstrumentId());
        Amounts amounts = new Amounts(
                BigDecimal.valueOf(rows.getQuantity(), instrument.quantityScale()),
                new BigDecimal(rows.getCash().toBigInteger(), instrument.getCashScale()));
        rows.advance();
        return amounts;
    }
}
