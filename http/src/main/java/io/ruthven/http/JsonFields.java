package io.ruthven.http;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.InputField;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads one object of a request body. An error names the field's path and value. */
final class JsonFields {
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

    InputField getField(CsvColumn column) {
        List<String> names =
                column.names().stream().filter(object::has).limit(2).toList();
        requestedNames.addAll(names);
        String name = (names.isEmpty() ? column.names() : names).get(0);
        return createField(name, names.size() < 2 ? null : createField(names.get(1), null));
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
