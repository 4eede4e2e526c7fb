package io.ruthven.http;

import java.time.DateTimeException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Reads one object of a request body. An error names the field's path and value; an unknown field is an error. */
final class JsonFields {
    private static final int MAX_VALUE_LENGTH = 256;

    private final JsonNode object;
    private final String path;

    JsonFields(JsonNode object, String path, Set<String> allowedNames) {
        this.object = object;
        this.path = path;
        if (!object.isObject()) {
            throw createError("expected a JSON object");
        }
        for (String name : object.propertyNames()) {
            if (!allowedNames.contains(name)) {
                throw createError("unknown field " + name);
            }
        }
    }

    /** Parses a string or a number. A number keeps its exact decimal value. */
    <T> Optional<T> findValue(String name, Function<String, T> parser) {
        if (!object.hasNonNull(name)) {
            return Optional.empty();
        }
        JsonNode value = object.get(name);
        if ((!value.isString() && !value.isNumber()) || value.asString().length() > MAX_VALUE_LENGTH) {
            throw createError(
                    "field " + name + " must be a string or number of at most " + MAX_VALUE_LENGTH + " characters");
        }
        try {
            return Optional.of(parser.apply(value.asString()));
        } catch (IllegalArgumentException | DateTimeException | ArithmeticException e) {
            throw createError("field " + name + " has the invalid value " + value);
        }
    }

    <T> T getValue(String name, Function<String, T> parser) {
        return findValue(name, parser).orElseThrow(() -> createError("field " + name + " is missing"));
    }

    List<JsonFields> getObjects(String name, Set<String> allowedNames) {
        JsonNode array = object.path(name);
        if (!array.isArray() || array.isEmpty()) {
            throw createError("field " + name + " must be a non-empty array");
        }
        return IntStream.range(0, array.size())
                .mapToObj(index -> new JsonFields(array.get(index), name + "[" + index + "]", allowedNames))
                .toList();
    }

    ApiException createError(String problem) {
        return ApiException.ofBadRequest(path + ": " + problem);
    }
}
