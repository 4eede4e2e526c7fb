package io.ruthven.cli.load;

import io.ruthven.csv.CsvField;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the fields of an instrument or an account, of which an update may omit some. */
final class DefinitionFields {
    private DefinitionFields() {}

    /** Returns the property of {@code current} if {@code field} is absent or empty, unless {@code --value} states it. */
    static <T, V> V mergeField(
            CsvField field,
            @Nullable T current,
            Predicate<V> isCurrentValue,
            Function<T, V> property,
            Function<CsvField, V> parser) {
        V value = current == null || isStated(field) ? parser.apply(field) : property.apply(current);
        if (current != null && field.isMissingValueMarker() && !isCurrentValue.test(value)) {
            field.refuseMissingValueMarker();
        }
        return value;
    }

    /** Returns the keys of the {@code fields} that the current row states. */
    static <K> Set<K> selectStated(Map<K, CsvField> fields) {
        return fields.entrySet().stream()
                .filter(entry -> isStated(entry.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    static boolean isStated(CsvField field) {
        return !field.isEmpty() || (field.isPresent() && field.getIndex() < 0);
    }
}
