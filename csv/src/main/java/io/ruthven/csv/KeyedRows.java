package io.ruthven.csv;

import java.util.LinkedHashMap;
import java.util.Map;

/** Collects rows by key. A repeated row is accepted; two rows with one key and different values are ambiguous. */
public final class KeyedRows<K, V> {
    private record Row<V>(long lineNumber, V value) {}

    private final CsvField keyField;
    private final Map<K, Row<V>> rows = new LinkedHashMap<>();

    public KeyedRows(CsvField keyField) {
        this.keyField = keyField;
    }

    /** Adds the input's current row. */
    public void addRow(K key, V value) {
        Row<V> earlier = rows.putIfAbsent(key, new Row<>(keyField.getLineNumber(), value));
        if (earlier != null && !earlier.value().equals(value)) {
            throw keyField.createError(describeRepeat("line " + earlier.lineNumber()));
        }
    }

    /** Describes a row that contradicts the one at {@code firstLocation}. */
    public static String describeRepeat(String firstLocation) {
        return firstLocation
                + " has the same key and different contents; if only some rows are input, pass --select-rows HEADER=VALUE";
    }

    /** Returns the values by key, in file order. */
    public Map<K, V> toMap() {
        Map<K, V> values = new LinkedHashMap<>();
        rows.forEach((key, row) -> values.put(key, row.value()));
        return values;
    }
}
