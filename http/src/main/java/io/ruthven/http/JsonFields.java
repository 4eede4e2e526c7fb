package io.ruthven.http;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.InputField;
import io.ruthven.csv.KeyKind;
import io.ruthven.csv.booking.Columns;
import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.csv.booking.SignedQuantity;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads one object of a request body. An error names the field's path and value. */
final class JsonFields {
    /** The readers of these columns compare the meaning of two names. Any other values must have equal text. */
    private static final Set<CsvColumn> COMPARED_COLUMNS = Set.of(
            ReferenceIndex.ACCOUNT_COLUMN,
            ReferenceIndex.INSTRUMENT_COLUMN,
            SignedQuantity.SIDE,
            Columns.QUANTITY,
            Columns.PRICE,
            Columns.CURRENCY,
            Columns.MULTIPLIER);

    private final JsonNode object;
    private final String path;
    private final Set<String> requestedNames = new HashSet<>();

    JsonFields(JsonNode object, String path) {
        this.object = object;
        this.path = path;
        if (!object.isObject()) {
            throw createError("expected a JSON object");
        }
    }

    JsonFields checkNames(Set<String> allowedNames) {
        for (String name : object.propertyNames()) {
            if (!allowedNames.contains(name)) {
                throw createError("unknown field " + name);
            }
        }
        return this;
    }

    /** Refuses a field that {@link #getField} has not returned. */
    void checkAllRequested() {
        checkNames(requestedNames);
    }

    /** Returns the first name of {@code column} that has a value, with the second as its synonym.  */
    InputField getField(CsvColumn column) {
        List<JsonField> fields = column.names().stream()
                .filter(object::has)
                .map(name -> createField(name, null))
                .sorted(Comparator.comparing(JsonField::isEmpty).thenComparing(field -> !field.isPresent()))
                .toList();
        if (fields.isEmpty()) {
            return createField(column.names().get(0), null);
        }
        fields.forEach(field -> requestedNames.add(field.name()));
        JsonField first = fields.get(0);
        if (fields.size() == 1 || fields.get(1).isEmpty()) {
            return first;
        }
        for (int index = 1; index < fields.size(); index++) {
            JsonField other = fields.get(index);
            if (!other.isEmpty()
                    && !other.hasText(first.getText())
                    && (index > 1 || !COMPARED_COLUMNS.contains(column) || areBothIds(first, other))) {
                throw other.createError("this contradicts field " + first.name() + " with the value " + first.value());
            }
        }
        return createField(first.name(), fields.get(1));
    }

    private static boolean areBothIds(JsonField first, JsonField second) {
        return first.getKeyKind() == KeyKind.ID
                && second.getKeyKind() != KeyKind.NAME
                && second.value().isNumber();
    }

    Optional<String> findText(String name) {
        return Optional.of(createField(name, null))
                .filter(JsonField::isPresent)
                .map(field -> field.value().asString());
    }

    List<JsonFields> getObjects(String name) {
        JsonNode array = object.path(name);
        if (!array.isArray() || array.isEmpty()) {
            throw createError("field " + name + " must be a non-empty array");
        }
        return IntStream.range(0, array.size())
                .mapToObj(index -> new JsonFields(array.get(index), name + "[" + index + "]"))
                .toList();
    }

    ApiException createError(String problem) {
        return ApiException.ofBadRequest(path + ": " + problem);
    }

    private JsonField createField(String name, @Nullable JsonField synonym) {
        return new JsonField(path, name, object.path(name), synonym);
    }
}
