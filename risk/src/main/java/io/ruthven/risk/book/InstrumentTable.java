package io.ruthven.risk.book;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.IdIndex;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The instruments of a cut, which are identified by their index in order of ID. Immutable. */
public final class InstrumentTable {
    private final List<Instrument> instruments;
    private final IdIndex idIndex;
    private final List<String> currencies;
    private final int[] currencyIndexes;

    InstrumentTable(List<Instrument> instruments) {
        this.instruments = instruments;
        idIndex = new IdIndex(
                "instrument", instruments.stream().mapToInt(Instrument::id).toArray());
        currencies = instruments.stream()
                .map(Instrument::currency)
                .distinct()
                .sorted()
                .toList();
        Map<String, Integer> indexesByCurrency = new HashMap<>();
        currencies.forEach(currency -> indexesByCurrency.put(currency, indexesByCurrency.size()));
        currencyIndexes = instruments.stream()
                .mapToInt(instrument -> indexesByCurrency.getOrDefault(instrument.currency(), 0))
                .toArray();
    }

    public List<Instrument> listInstruments() {
        return instruments;
    }

    public int getCount() {
        return instruments.size();
    }

    public Instrument getInstrument(int index) {
        return instruments.get(index);
    }

    /** Throws {@link io.ruthven.protocol.MalformedDataException} if no instrument has {@code id}. */
    public int getIndex(int id) {
        return idIndex.getIndex(id);
    }

    public @Nullable Instrument findInstrument(int id) {
        int index = Collections.binarySearch(
                new ListView<>(getCount(), rank -> instruments.get(rank).id()), id);
        return index < 0 ? null : instruments.get(index);
    }

    /** Returns the currencies of all instruments in ascending order. */
    public List<String> listCurrencies() {
        return currencies;
    }

    /** Returns the index of the currency of {@code instrument} in {@link #listCurrencies}. */
    public int getCurrencyIndex(int instrument) {
        return currencyIndexes[instrument];
    }
}
