package io.ruthven.eod;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.history.HistoryFilter;
import java.time.LocalDate;
import java.util.List;
import java.util.function.Function;

/**
 * The portfolio of a trade date: the bookings at or below a cut's position whose trade date is at most that date. It is
 * the cut minus its later-dated changes, in the cut format, so that everything that reads a cut reads it too.
 */
public final class TradeDateView {
    private TradeDateView() {}

    /** Blocks while it reads the history. The view may be {@code cut} itself, so it is valid until that is closed. */
    public static Cut computeView(Cut cut, LocalDate tradeDate, JobContext context) {
        List<SourceStatistics> sources = cut.decodeSources();
        List<OpenDate> laterDates = OpenDate.groupSources(sources, tradeDate::isBefore);
        if (laterDates.isEmpty()) {
            return cut;
        }
        RowTable rows = new RowTable(cut);
        MarkConverter marks = new MarkConverter(context);
        context.openHistory()
                .scanRange(
                        OpenDate.findFirstPosition(laterDates),
                        OpenDate.findLastPosition(laterDates),
                        HistoryFilter.ofDatesAfter(tradeDate),
                        Function.identity(),
                        entries -> entries.forEach(entry -> {
                            entry.changes().forEach(rows::subtractChange);
                            marks.undoEntry(entry);
                        }));

        CutBuilder builder = new CutBuilder();
        builder.addSection(
                CutSection.SOURCES,
                sources.stream()
                        .filter(source -> !source.tradeDate().isAfter(tradeDate))
                        .toList(),
                SourceStatistics::encode);
        builder.addSection(CutSection.INSTRUMENTS, cut.decodeInstruments(), Instrument::encode);
        builder.addSection(CutSection.ACCOUNTS, cut.decodeAccounts(), Account::encode);
        builder.addSection(CutSection.MARKS, marks.convertMarks(cut.decodeMarks()), Mark::encode);
        builder.addSection(CutSection.EXCHANGE_RATES, cut.decodeExchangeRates(), ExchangeRate::encode);
        rows.drainTo(builder);
        return builder.buildCut(cut.getHeader());
    }
}
