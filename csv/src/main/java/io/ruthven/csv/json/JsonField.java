package io.ruthven.csv.json;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.InputField;
import io.ruthven.csv.StandardField;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A string or number of a JSON object. */
final class JsonField extends StandardField {
    /** Bounded, because the names are those of columns and not of the input. */
    private static final Map<String, String> NORMALIZED_NAMES = new ConcurrentHashMap<>();

    private final String objectPath;
    private final String name;
    private final JsonNode value;
    private final @Nullable JsonField synonym;

    JsonField(String objectPath, String name, JsonNode value, @Nullable JsonField synonym) {
        if (!value.isMissingNode()
                && !value.isNull()
                && ((!value.isString() && !value.isNumber()) || value.asString().length() > MAX_VALUE_LENGTH)) {
            throw new JsonInputException(objectPath + ": field " + name + " must be a string or number of at most "
                    + MAX_VALUE_LENGTH + " characters");
        }
        this.objectPath = objectPath;
        this.name = name;
        this.value = value;
        this.synonym = synonym;
    }

    String getName() {
        return name;
    }

    JsonNode getValue() {
        return value;
    }

    @Override
    public boolean isPresent() {
        return !value.isMissingNode() && !value.isNull();
    }

    @Override
    public boolean isEmpty() {
        return !isPresent() || value.asString().isEmpty();
    }

    @Override
    public String getNormalizedName() {
        return NORMALIZED_NAMES.computeIfAbsent(name, CsvColumn::normalizeName);
    }

    @Override
    public @Nullable InputField getSynonym() {
        return synonym;
    }

    @Override
    protected boolean hasNumericType() {
        return value.isNumber();
    }

    @Override
    protected boolean hasFloatingPointType() {
        return value.isFloatingPointNumber();
    }

    @Override
    public String getText() {
        if (isEmpty()) {
            throw new JsonInputException(objectPath + ": field " + name + " is missing");
        }
        return value.asString();
    }

    @Override
    public JsonInputException createError(String problem) {
        return new JsonInputException(
                objectPath + ": field " + name + " has the invalid value " + value + ": " + problem);
    }
}
