package io.ruthven.csv.json;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.InputField;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A string or number of a JSON object. Programs write it, so numbers and dates have only their standard spelling. */
record JsonField(
        String objectPath,
        String name,
        JsonNode value,
        @Nullable JsonField synonym) implements InputField {
    private static final int MAX_VALUE_LENGTH = 256;
    private static final Pattern INTEGER = Pattern.compile("0|-?[1-9]\\d*");

    /** Bounded, because the names are those of columns and not of the input. */
    private static final Map<String, String> NORMALIZED_NAMES = new ConcurrentHashMap<>();

    private record ParsedDate(String text, LocalDate value) {}

    /** Nearly every fill has the date of its predecessor. */
    private static volatile ParsedDate lastDate = new ParsedDate(LocalDate.EPOCH.toString(), LocalDate.EPOCH);

    JsonField {
        if (!value.isMissingNode()
                && !value.isNull()
                && ((!value.isString() && !value.isNumber()) || value.asString().length() > MAX_VALUE_LENGTH)) {
            throw new JsonInputException(objectPath + ": field " + name + " must be a string or number of at most "
                    + MAX_VALUE_LENGTH + " characters");
        }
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
    public boolean hasExactIds() {
        return true;
    }

    @Override
    public boolean isNumber() {
        return value.isNumber() || INTEGER.matcher(getText()).matches();
    }

    @Override
    public String getText() {
        if (isEmpty()) {
            throw new JsonInputException(objectPath + ": field " + name + " is missing");
        }
        return value.asString();
    }

    @Override
    public String getIdText() {
        if (value.isFloatingPointNumber()) {
            throw createError("an ID must be a string or an integer");
        }
        return getText();
    }

    @Override
    public BigDecimal getDecimal() {
        return parseValue(BigDecimal::new, "a number, such as -1234.5");
    }

    @Override
    public int getInt(int minimum, int maximum) {
        int number = parseValue(Integer::valueOf, "a 32-bit integer");
        if (number < minimum || number > maximum) {
            throw createError("expected an integer from " + minimum + " to " + maximum);
        }
        return number;
    }

    @Override
    public LocalDate getDate() {
        String text = getText();
        ParsedDate date = lastDate;
        if (!date.text().equals(text)) {
            date = new ParsedDate(text, parseValue(LocalDate::parse, "a date, such as 2024-01-31"));
            lastDate = date;
        }
        return date.value();
    }

    @Override
    public Instant getInstant() {
        return parseValue(Instant::parse, "a time, such as 2024-01-31T14:30:00.25Z");
    }

    @Override
    public JsonInputException createError(String problem) {
        return new JsonInputException(
                objectPath + ": field " + name + " has the invalid value " + value + ": " + problem);
    }

    private <T> T parseValue(Function<String, T> parser, String expected) {
        try {
            return parser.apply(getText());
        } catch (IllegalArgumentException | DateTimeException | ArithmeticException e) {
            throw createError("expected " + expected);
        }
    }
}
