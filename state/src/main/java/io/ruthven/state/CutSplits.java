package io.ruthven.state;

import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.RetiredSplit;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.cut.SplitEntry;
import io.ruthven.state.catalog.ReferenceCatalog;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Lists the splits that a cut of format 2 holds. */
final class CutSplits {
    private CutSplits() {}

    /** Returns the splits that are not reversed, also those of retired instruments if their symbol was kept. */
    static List<SplitEntry> listEntries(ReferenceCatalog reference) {
        Stream<SplitEntry> live = reference.getActions().getAllSplits().stream().map(split -> toEntry(split, ""));
        Stream<SplitEntry> retired = reference.getActions().getRemovedSplits().stream()
                .filter(split -> reference.isRetired(split.action().instrumentId()))
                .flatMap(split ->
                        RetiredSplit.findSymbol(split.action()).map(symbol -> toEntry(split, symbol)).stream());
        return Stream.concat(live, retired)
                .sorted(Comparator.comparingInt(SplitEntry::instrumentId).thenComparingLong(SplitEntry::position))
                .toList();
    }

    private static SplitEntry toEntry(BookedAction<Split> booked, String retiredSymbol) {
        Split split = booked.action();
        return new SplitEntry(
                split.instrumentId(),
                LocalDate.ofEpochDay(booked.getEpochDay()),
                split.numerator(),
                split.denominator(),
                booked.position(),
                retiredSymbol);
    }
}
