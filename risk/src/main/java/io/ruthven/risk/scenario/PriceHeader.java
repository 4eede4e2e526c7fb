package io.ruthven.risk.scenario;

import io.ruthven.csv.ColumnMapping;
import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.CsvOptions;
import io.ruthven.csv.MappingRule;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the date column and the symbol of every other column in the header of a {@link DateTable}. */
final class PriceHeader {
    static final CsvColumn DATE = CsvColumn.ofText("date", "trade_date");

    /** Vendors' names for the closing price, best first. */
    static final List<String> PRICE_FIELDS = List.of("adjclose", "adjustedclose", "close", "pxlast", "last");

    private PriceHeader() {}

    /** Opens {@code file}. Of several columns named like a date, the first holds the dates and the others are symbols. */
    static CsvInput openInput(FileSnapshot file, CsvOptions options) {
        CsvInput input = file.openInput(options, List.of(DATE));
        List<String> dateHeaders = input.getColumnNames().stream()
                .filter(name -> CsvColumn.normalizeName(name).matches("(trade)?date"))
                .toList();
        if (dateHeaders.size() <= 1) {
            return input;
        }
        input.close();
        List<MappingRule> rules = options.mapping().rules();
        ColumnMapping mapping =
                new ColumnMapping(List.of(new MappingRule(dateHeaders.get(0), MappingRule.Kind.READ, "", "date")));
        return file.openInput(options.withMapping(mapping.withOverrides(rules)), List.of(DATE));
    }

    /** Returns each column's symbol, normalized like a field, or an empty string if it holds no prices. */
    static List<String> readSymbols(CsvInput input) {
        List<List<String>> upperRows = input.getUpperHeaderRows();
        List<String> names = switch (upperRows.size()) {
            case 0 -> input.getColumnNames();
            case 1 -> upperRows.get(0);
            default -> selectPriceColumns(input, upperRows);
        };
        return names.stream().map(CsvField::normalizeText).toList();
    }

    private static List<String> selectPriceColumns(CsvInput input, List<List<String>> upperRows) {
        for (String priceField : PRICE_FIELDS) {
            for (int row = 0; row < 2 && upperRows.size() == 2; row++) {
                List<String> fields = upperRows.get(row).stream()
                        .map(CsvColumn::normalizeName)
                        .toList();
                List<String> symbols = upperRows.get(1 - row);
                if (fields.contains(priceField) && fields.size() == symbols.size()) {
                    return IntStream.range(0, fields.size())
                            .mapToObj(index -> fields.get(index).equals(priceField) ? symbols.get(index) : "")
                            .toList();
                }
            }
        }
        throw input.createHeaderError(
                "a multi-row header needs one row of symbols and one of fields such as Close or Adj Close");
    }
}
