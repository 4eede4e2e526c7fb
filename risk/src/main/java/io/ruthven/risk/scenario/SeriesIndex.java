package io.ruthven.risk.scenario;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.risk.scenario.InstrumentScenarios.Method;
import io.ruthven.risk.scenario.MarketData.SeriesKey;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;

/** The series of market data of each instrument. Instruments that have one column, model and list of splits share one. Immutable. */
public final class SeriesIndex {
    static final int UNRESOLVED = -1;

    final MarketData marketData;
    final List<Instrument> instruments;
    final SplitHistory splits;
    final ColumnResolver resolver;
    final List<SeriesKey> keys = new ArrayList<>();

    /** By instrument, the index into {@link #keys}, or {@link #UNRESOLVED}. */
    final int[] keyIndexes;

    /** Throws {@link MissingDataException} if an override names none of {@code instruments}. */
    public SeriesIndex(
            MarketData marketData, List<Instrument> instruments, SplitHistory splits, RetiredInstruments retired) {
        this.marketData = marketData;
        this.instruments = instruments;
        this.splits = splits;
        resolver = new ColumnResolver(marketData, instruments, splits, retired);
        Map<SeriesKey, Integer> indexesByKey = new ConcurrentHashMap<>();
        keyIndexes = instruments.parallelStream()
                .mapToInt(instrument -> {
                    try {
                        SeriesKey key = resolver.resolveSeries(instrument);
                        Integer index = indexesByKey.get(key);
                        return index != null ? index : indexesByKey.computeIfAbsent(key, this::addKey);
                    } catch (MissingDataException e) {
                        // ScenarioSet states the cause if the instrument is held.
                        return UNRESOLVED;
                    }
                })
                .toArray();
    }

    /** Returns the IDs and symbols in the market data whose instruments are retired. */
    public List<String> getRetiredOverrides() {
        return resolver.getRetiredOverrides();
    }

    /** Returns whether an instrument has a series that is not its own relative price changes. */
    public boolean isOverridden(int instrumentIndex) {
        if (keyIndexes[instrumentIndex] == UNRESOLVED) {
            return false;
        }
        SeriesKey key = keys.get(keyIndexes[instrumentIndex]);
        return key.method() != Method.RELATIVE || !key.model().proxy().isEmpty();
    }

    /** Returns the calendar of the instruments that are held, up to {@code lastDate}. */
    public ScenarioCalendar createCalendar(IntPredicate isHeldByIndex, LocalDate lastDate) {
        BitSet heldKeys = new BitSet();
        for (int instrument = 0; instrument < keyIndexes.length; instrument++) {
            if (keyIndexes[instrument] != UNRESOLVED && isHeldByIndex.test(instrument)) {
                heldKeys.set(keyIndexes[instrument]);
            }
        }
        int[] heldColumns = heldKeys.stream()
                .mapToObj(keys::get)
                .filter(key -> key.method() != Method.SUPPLIED)
                .mapToInt(SeriesKey::columnIndex)
                .toArray();
        return marketData.createCalendar(heldColumns, lastDate);
    }

    private synchronized int addKey(SeriesKey key) {
        keys.add(key);
        return keys.size() - 1;
    }
}
