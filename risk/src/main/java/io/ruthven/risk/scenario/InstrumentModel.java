package io.ruthven.risk.scenario;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.CsvOptions;
import io.ruthven.csv.KeyedRows;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * How one instrument's scenarios follow from the price history.
 *
 * @param absolute whether a scenario adds the day's price difference to the mark instead of applying the day's return
 * @param proxy the symbol whose history replaces the instrument's own, or an empty string
 */
record InstrumentModel(boolean absolute, String proxy) {
    static final InstrumentModel DEFAULT = new InstrumentModel(false, "");

    private static final CsvColumn SYMBOL = CsvColumn.ofText("symbol", "ticker");
    private static final Map<String, Boolean> PRICE_CHANGES = Map.of("relative", false, "absolute", true);

    /** Returns the models by symbol. */
    static Map<String, InstrumentModel> readModels(Path file, CsvOptions options) {
        try (CsvInput input = CsvInput.open(file, options, List.of(SYMBOL))) {
            CsvField symbol = input.getField(SYMBOL);
            CsvField priceChange = input.getField(CsvColumn.ofText("price_change"));
            CsvField proxy = input.getField(CsvColumn.ofText("proxy"));
            if (!priceChange.isPresent() && !proxy.isPresent()) {
                throw input.createHeaderError("the header has neither the column price_change nor the column proxy");
            }
            KeyedRows<String, InstrumentModel> models = new KeyedRows<>(symbol);
            while (input.nextRow()) {
                models.addRow(
                        symbol.getText(),
                        new InstrumentModel(
                                !priceChange.isEmpty() && priceChange.getChoice(PRICE_CHANGES),
                                proxy.isEmpty() ? "" : proxy.getText()));
            }
            return models.toMap();
        }
    }
}
