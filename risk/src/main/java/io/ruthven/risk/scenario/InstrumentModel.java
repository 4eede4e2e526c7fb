package io.ruthven.risk.scenario;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.CsvOptions;
import io.ruthven.csv.KeyedRows;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one instrument's scenarios follow from the price history.
 *
 * @param absolute whether a scenario adds the day's price difference to the mark instead of applying the day's return
 * @param proxy the column that replaces the instrument's own, or an empty string
 * @param splitAdjusted whether the column is adjusted through its last row, or not at all; null if it is like the other columns
 */
record InstrumentModel(
        boolean absolute, String proxy, @Nullable Boolean splitAdjusted) {
    static final InstrumentModel DEFAULT = new InstrumentModel(false, "", null);

    private static final CsvColumn INSTRUMENT_ID =
            CsvColumn.ofText("instrument_id").asOptional();
    private static final CsvColumn SYMBOL = CsvColumn.ofText("symbol", "ticker").asOptional();
    private static final CsvColumn KEY = CsvColumn.ofText("symbol", "ticker", "instrument_id");
    private static final Map<String, Boolean> PRICE_CHANGES = Map.of("relative", false, "absolute", true);
    private static final Map<String, Boolean> BOOLEANS = Map.of("yes", true, "true", true, "no", false, "false", false);

    /** The contents of a model file. A row that has an instrument ID applies to that instrument alone. */
    record Table(Map<Integer, InstrumentModel> byInstrumentId, Map<String, InstrumentModel> bySymbol) {
        static final Table EMPTY = new Table(Map.of(), Map.of());
    }

    static Table readModels(FileSnapshot file, CsvOptions options) {
        try (CsvInput input = file.openInput(options, List.of(KEY))) {
            CsvField instrumentId = input.getField(INSTRUMENT_ID);
            CsvField symbol = input.getField(SYMBOL);
            CsvField priceChange = input.getField(CsvColumn.ofText("price_change"));
            CsvField proxy = input.getField(CsvColumn.ofText("proxy"));
            CsvField splitAdjusted = input.getField(CsvColumn.ofText("split_adjusted"));
            if (!priceChange.isPresent() && !proxy.isPresent() && !splitAdjusted.isPresent()) {
                throw input.createHeaderError(
                        "the header has none of the columns price_change, proxy and split_adjusted");
            }
            KeyedRows<Integer, InstrumentModel> byInstrumentId = new KeyedRows<>(instrumentId);
            KeyedRows<String, InstrumentModel> bySymbol = new KeyedRows<>(symbol);
            while (input.nextRow()) {
                InstrumentModel model = new InstrumentModel(
                        !priceChange.isEmpty() && priceChange.getChoice(PRICE_CHANGES),
                        proxy.isEmpty() ? "" : proxy.getText(),
                        splitAdjusted.isEmpty() ? null : splitAdjusted.getChoice(BOOLEANS));
                if (instrumentId.isEmpty()) {
                    bySymbol.addRow(symbol.getText(), model);
                } else {
                    byInstrumentId.addRow(instrumentId.getInt(1, Integer.MAX_VALUE), model);
                }
            }
            return new Table(byInstrumentId.toMap(), bySymbol.toMap());
        }
    }
}
