package io.ruthven.csv.json;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.InputField;
import io.ruthven.csv.InputRow;
import io.ruthven.csv.KeyKind;
import io.ruthven.csv.booking.Columns;
import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.csv.booking.SignedQuantity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** Reads one JSON object. An error names the field's path and value. */
public final class JsonFields implements InputRow {
    /** The readers of these columns compare the meaning of two names. Any other values must have equal text. */
    private static final Set<CsvColumn> COMPARED_COLUMNS = Set.of(
            ReferenceIndex.ACCOUNT_COLUMN,
            ReferenceIndex.INSTRUMENT_COLUMN,
            SignedQuantity.SIDE,
            Columns.QUANTITY,
            Columns.PRICE,
            Columns.CURRENCY,
            Columns.MULTIPLIER);

    private static final Comparator<JsonField> STATED_FIRST =
            Comparator.comparing(JsonField::isEmpty).thenComparing(field -> !field.isPresent());

    /** Above the largest batch of fills. A tree needs about 100 bytes per token, however short its text. */
    private static final int MAX_TOKEN_COUNT = 50_000;

    private static final Map<Integer, ObjectReader> READERS_BY_TOKEN_COUNT = new ConcurrentHashMap<>();

    private final JsonNode object;
    private final String path;
    private final Set<String> requestedNames = new HashSet<>();

    private JsonFields(JsonNode object, String path) {
        this.object = object;
        this.path = path;
        if (!object.isObject()) {
            throw createError("expected a JSON object");
        }
    }

    /** Parses the object in {@code bytes}, which error messages call {@code path}. */
    public static JsonFields parseObject(byte[] bytes, String path) {
        return parseObject(bytes, path, MAX_TOKEN_COUNT);
    }

    public static JsonFields parseObject(byte[] bytes, String path, int maxTokenCount) {
        try {
            return new JsonFields(
                    READERS_BY_TOKEN_COUNT
                            .computeIfAbsent(maxTokenCount, JsonFields::createReader)
                            .readTree(bytes),
                    path);
        } catch (StreamConstraintsException e) {
            throw new JsonInputException("the " + path + " exceeds a limit: " + e.getOriginalMessage(), true);
        } catch (NumberFormatException e) {
            throw new JsonInputException("the " + path + " has a number that is out of range: " + e.getMessage());
        } catch (JacksonException e) {
            throw new JsonInputException("the " + path + " is not valid JSON: " + e.getOriginalMessage());
        }
    }

    private static ObjectReader createReader(int maxTokenCount) {
        return JsonMapper.builder(JsonFactory.builder()
                        .streamReadConstraints(StreamReadConstraints.builder()
                                .maxTokenCount(maxTokenCount)
                                .build())
                        .build())
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .enable(
                        DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS,
                        DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .build()
                .readerFor(JsonNode.class);
    }

    public boolean hasField(String name) {
        return object.has(name);
    }

    public JsonFields checkNames(Set<String> allowedNames) {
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
    @Override
    public InputField getField(CsvColumn column) {
        List<JsonField> fields = new ArrayList<>(1);
        for (String name : column.names()) {
            JsonNode value = object.get(name);
            if (value != null) {
                fields.add(new JsonField(path, name, value, null));
                requestedNames.add(name);
            }
        }
        if (fields.isEmpty()) {
            return new JsonField(path, column.names().get(0), MissingNode.getInstance(), null);
        }
        fields.sort(STATED_FIRST);
        JsonField first = fields.get(0);
        if (fields.size() == 1 || fields.get(1).isEmpty()) {
            return first;
        }
        for (int index = 1; index < fields.size(); index++) {
            JsonField other = fields.get(index);
            if (!other.isEmpty()
                    && !other.hasText(first.getText())
                    && (index > 1 || !COMPARED_COLUMNS.contains(column) || areBothIds(first, other))) {
                throw other.createError(
                        "this contradicts field " + first.getName() + " with the value " + first.getValue());
            }
        }
        return createField(first.getName(), fields.get(1));
    }

    private static boolean areBothIds(JsonField first, JsonField second) {
        return first.getKeyKind() == KeyKind.ID
                && second.getKeyKind() != KeyKind.NAME
                && second.getValue().isNumber();
    }

    public Optional<String> findText(String name) {
        return Optional.of(createField(name, null))
                .filter(JsonField::isPresent)
                .map(field -> field.getValue().asString());
    }

    /** Returns the fields of an object of strings. A null is an empty string. */
    public Map<String, String> getTextsByName(String name) {
        JsonFields nested = new JsonFields(object.path(name), path + "." + name);
        Map<String, String> texts = new HashMap<>();
        for (Map.Entry<String, JsonNode> field : nested.object.properties()) {
            if (!field.getValue().isString() && !field.getValue().isNull()) {
                throw nested.createError("field " + field.getKey() + " must be a string or null");
            }
            texts.put(
                    field.getKey(),
                    field.getValue().isNull() ? "" : field.getValue().asString());
        }
        return texts;
    }

    /** Like {@link #getObjects}, but the array may be empty or absent. */
    public List<JsonFields> findObjects(String name) {
        JsonNode array = object.path(name);
        return array.isMissingNode() || (array.isArray() && array.isEmpty()) ? List.of() : getObjects(name);
    }

    public List<JsonFields> getObjects(String name) {
        JsonNode array = object.path(name);
        if (!array.isArray() || array.isEmpty()) {
            throw createError("field " + name + " must be a non-empty array");
        }
        return IntStream.range(0, array.size())
                .mapToObj(index -> new JsonFields(array.get(index), name + "[" + index + "]"))
                .toList();
    }

    @Override
    public JsonInputException createError(String problem) {
        return new JsonInputException(path + ": " + problem);
    }

    private JsonField createField(String name, @Nullable JsonField synonym) {
        return new JsonField(path, name, object.path(name), synonym);
    }
}
