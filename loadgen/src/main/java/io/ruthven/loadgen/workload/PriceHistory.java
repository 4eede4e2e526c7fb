package io.ruthven.loadgen.workload;

import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A year of daily closing prices for a book: random walks with one common market factor. */
public final class PriceHistory {
    private static final int DATE_COUNT = 251;
    private static final double MARKET_VOLATILITY = 0.01;
    private static final double SPECIFIC_VOLATILITY = 0.015;

    private static final int MIN_SERIES_COUNT = 12_000;
    private static final int INSTRUMENTS_PER_SERIES = 40;

    private PriceHistory() {}

    /** Writes a {@code date} column and one column per symbol. */
    public static void writeCsv(Book book, long seed, Writer output) throws IOException {
        writeSeries(book, seed, book.getSize().instrumentCount(), Book.TRADE_DATE, output);
    }

    /** Writes columns for the first instruments, up to the day before {@code endDate}, and a model that makes them the others' proxies. */
    public static void writeSharedSeries(Book book, long seed, LocalDate endDate, Writer prices, Writer model)
            throws IOException {
        int instrumentCount = book.getSize().instrumentCount();
        int seriesCount =
                Math.min(instrumentCount, Math.max(MIN_SERIES_COUNT, instrumentCount / INSTRUMENTS_PER_SERIES));
        writeSeries(book, seed, seriesCount, endDate, prices);
        model.write("symbol,proxy\n");
        for (int index = seriesCount; index < instrumentCount; index++) {
            model.write(book.getSymbol(index) + "," + book.getSymbol(index % seriesCount) + "\n");
        }
    }

    private static void writeSeries(Book book, long seed, int seriesCount, LocalDate endDate, Writer output)
            throws IOException {
        double[] prices = IntStream.range(0, seriesCount)
                .mapToLong(book::getMark)
                .asDoubleStream()
                .toArray();
        output.write("date");
        for (int index = 0; index < prices.length; index++) {
            output.append(',').write(book.getSymbol(index));
        }
        SplittableRandom random = new SplittableRandom(seed);
        for (LocalDate date : listBusinessDays(endDate)) {
            output.append('\n').write(date.toString());
            double marketReturn = MARKET_VOLATILITY * random.nextGaussian();
            for (int index = 0; index < prices.length; index++) {
                prices[index] *= 1 + marketReturn + SPECIFIC_VOLATILITY * random.nextGaussian();
                output.append(',')
                        .write(BigDecimal.valueOf(Math.round(prices[index]), Book.PRICE_SCALE)
                                .toPlainString());
            }
        }
        output.write('\n');
    }

    private static List<LocalDate> listBusinessDays(LocalDate endDate) {
        return Stream.iterate(endDate.minusDays(1), date -> date.minusDays(1))
                .filter(date -> date.getDayOfWeek().compareTo(DayOfWeek.SATURDAY) < 0)
                .limit(DATE_COUNT)
                .sorted()
                .toList();
    }
}
