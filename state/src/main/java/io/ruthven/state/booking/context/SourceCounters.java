package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.OpeningBatch;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.rows.collection.KeyIndexer;
import io.ruthven.state.prepare.FillList;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Accumulates {@link SourceStatistics} without allocation per fill. */
public final class SourceCounters {
    private final long hashSeed;
    private final List<Counter> counters = new ArrayList<>();

    private final Map<Integer, List<Integer>> epochDaysBySource = new HashMap<>();

    /** Maps (epoch day, source) to an index of {@code counters}. */
    private KeyIndexer indexes;

    /** The counter that each source has used last. A source mostly books one date. */
    private @Nullable Counter[] latestCounters = new Counter[0];

    private static final class Counter {
        final int epochDay;
        final int source;
        final long firstPosition;

        /** Unscaled sums by scale. One that would overflow moves to {@code carriedQuantity}. */
        final long[] quantitySums = new long[Decimals.MAX_SCALE + 1];

        BigDecimal carriedQuantity = BigDecimal.ZERO;
        long fillCount;
        long lastPosition;
        long lastTimestampMicros;

        Counter(int epochDay, int source, long firstPosition) {
            this.epochDay = epochDay;
            this.source = source;
            this.firstPosition = firstPosition;
        }

        void addQuantity(long unscaledQuantity, int scale) {
            long quantity = Math.abs(unscaledQuantity);
            if (quantitySums[scale] + quantity < 0) {
                carriedQuantity = carriedQuantity.add(BigDecimal.valueOf(quantitySums[scale], scale));
                quantitySums[scale] = 0;
            }
            quantitySums[scale] += quantity;
        }

        void addBookings(int count, long position, long timestampMicros) {
            fillCount += count;
            lastPosition = position;
            lastTimestampMicros = timestampMicros;
        }

        SourceStatistics toStatistics() {
            BigDecimal total = carriedQuantity;
            for (int scale = 0; scale < quantitySums.length; scale++) {
                if (quantitySums[scale] != 0) {
                    total = total.add(BigDecimal.valueOf(quantitySums[scale], scale));
                }
            }
            return new SourceStatistics(
                    LocalDate.ofEpochDay(epochDay),
                    source,
                    fillCount,
                    total,
                    firstPosition,
                    lastPosition,
                    lastTimestampMicros);
        }
    }

    public SourceCounters(List<SourceStatistics> initialStatistics, long hashSeed) {
        this.hashSeed = hashSeed;
        this.indexes = new KeyIndexer(hashSeed);
        initialStatistics.forEach(this::restoreCounter);
    }

    /** Counts the fills from {@code start} to {@code end} exclusive, which have consecutive positions. */
    public void countFills(FillList fills, int start, int end, long firstPosition, long timestampMicros) {
        int index = start;
        while (index < end) {
            int first = index;
            Counter counter =
                    getCounter(fills.getEpochDay(first), fills.getSource(first), firstPosition + first - start);
            do {
                counter.addQuantity(fills.getUnscaledQuantity(index), fills.getQuantityScale(index));
                index++;
            } while (index < end && fills.hasSameDateAndSource(index, first));
            counter.addBookings(index - first, firstPosition + index - start - 1, timestampMicros);
        }
    }

    /** Every entry extends the range of positions of its date and source. A continuation or retirement adds no booking. */
    public void countEntry(Booking booking, boolean isContinuation, long position, long timestampMicros) {
        boolean isCounted = !isContinuation && !(booking instanceof Retirement);
        Counter counter = getCounter(booking.id().getEpochDay(), booking.id().source(), position);
        if (isCounted && booking instanceof Fill fill) {
            BigDecimal quantity = fill.execution().quantity();
            counter.addQuantity(Decimals.getUnscaledLong(quantity), quantity.scale());
        }
        int bookingCount = booking instanceof OpeningBatch batch ? batch.rows().getRowCount() : 1;
        counter.addBookings(isCounted ? bookingCount : 0, position, timestampMicros);
    }

    /** Does {@link #countEntry} for the own entry of an amendment or an opening position. */
    void countBooking(int epochDay, int source, long position, long timestampMicros) {
        getCounter(epochDay, source, position).addBookings(1, position, timestampMicros);
    }

    /** Does {@link #countEntry} for a continuation. */
    public void countContinuation(int epochDay, int source, long position, long timestampMicros) {
        getCounter(epochDay, source, position).addBookings(0, position, timestampMicros);
    }

    /** Returns the open dates on which {@code source} has bookings, in no particular order. */
    public List<Integer> getEpochDays(int source) {
        return epochDaysBySource.getOrDefault(source, List.of());
    }

    /** Returns the position of the first booking of each open date that has one. */
    public NavigableMap<Integer, Long> getFirstPositions() {
        NavigableMap<Integer, Long> firstPositions = new TreeMap<>();
        counters.forEach(counter -> firstPositions.merge(counter.epochDay, counter.firstPosition, Math::min));
        return firstPositions;
    }

    /** Returns the statistics ordered by trade date, then source. */
    public List<SourceStatistics> getStatistics() {
        return counters.stream()
                .map(Counter::toStatistics)
                .sorted(Comparator.comparing(SourceStatistics::tradeDate).thenComparingInt(SourceStatistics::source))
                .toList();
    }

    /** Returns the statistics of one source, in no particular order. */
    public List<SourceStatistics> listStatistics(int source) {
        return getEpochDays(source).stream()
                .map(epochDay -> getStatistics(epochDay, source))
                .toList();
    }

    /** Requires that {@code source} has a booking on that open date. */
    public SourceStatistics getStatistics(int epochDay, int source) {
        return counters.get(indexes.findIndex(packKey(epochDay, source))).toStatistics();
    }

    public void limitTimestamps(long maxMicros) {
        counters.forEach(counter -> counter.lastTimestampMicros = Math.min(counter.lastTimestampMicros, maxMicros));
    }

    public void removeDatesBefore(int epochDay) {
        List<Counter> remaining = counters.stream()
                .filter(counter -> counter.epochDay >= epochDay)
                .toList();
        counters.clear();
        epochDaysBySource.clear();
        latestCounters = new Counter[0];
        indexes = new KeyIndexer(hashSeed);
        remaining.forEach(this::addCounter);
    }

    private void restoreCounter(SourceStatistics statistics) {
        Counter counter =
                getCounter((int) statistics.tradeDate().toEpochDay(), statistics.source(), statistics.firstPosition());
        counter.carriedQuantity = statistics.quantityTotal();
        counter.fillCount = statistics.fillCount();
        counter.lastPosition = statistics.lastPosition();
        counter.lastTimestampMicros = statistics.lastTimestampMicros();
    }

    private Counter getCounter(int epochDay, int source, long position) {
        if (source >= latestCounters.length) {
            latestCounters = Arrays.copyOf(latestCounters, 2 * source + 1);
        }
        Counter counter = latestCounters[source];
        if (counter == null || counter.epochDay != epochDay) {
            int index = indexes.findIndex(packKey(epochDay, source));
            counter = index == KeyIndexer.NO_INDEX
                    ? addCounter(new Counter(epochDay, source, position))
                    : counters.get(index);
            latestCounters[source] = counter;
        }
        return counter;
    }

    private Counter addCounter(Counter counter) {
        indexes.addKey(packKey(counter.epochDay, counter.source));
        counters.add(counter);
        epochDaysBySource
                .computeIfAbsent(counter.source, source -> new ArrayList<>())
                .add(counter.epochDay);
        return counter;
    }

    private static int packKey(int epochDay, int source) {
        return (epochDay << Short.SIZE) | source;
    }
}
