package io.ruthven.monitor.limit;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvException;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.CsvOptions;
import io.ruthven.csv.booking.Currencies;
import io.ruthven.monitor.book.Field;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The limits of one file. They apply as a whole or not at all. */
public record LimitsFile(String fileName, List<Limit> limits) {
    public static final LimitsFile EMPTY = new LimitsFile("", List.of());

    private static final int MAX_LIMIT_COUNT = 2_000_000;
    private static final int MAX_DIGIT_COUNT = 38;

    private static final CsvColumn SCOPE = CsvColumn.ofText("scope");
    private static final CsvColumn KEY = CsvColumn.ofText("key").asOptional();
    private static final CsvColumn SYMBOL = CsvColumn.ofText("symbol").asOptional();
    private static final CsvColumn MEASURE = CsvColumn.ofText("measure");
    private static final CsvColumn WARNING =
            CsvColumn.ofNumber("warning", "warning_level").asOptional();
    private static final CsvColumn LIMIT = CsvColumn.ofNumber("limit");
    private static final CsvColumn NAME = CsvColumn.ofText("name").asOptional();
    private static final CsvColumn CURRENCY = CsvColumn.ofText("currency").asOptional();

    private static final Map<String, Measure> MEASURES =
            Stream.of(Measure.values()).collect(Collectors.toMap(Measure::toString, measure -> measure));

    /** Throws a {@link CsvException} that names the line and the field. {@link LimitIndex} checks the keys. */
    public static LimitsFile readFile(Path file, CsvOptions options) {
        List<CsvColumn> columns = List.of(SCOPE, KEY, SYMBOL, MEASURE, WARNING, LIMIT, NAME, CURRENCY);
        try (CsvInput input = CsvInput.open(file, options, columns)) {
            Map<CsvColumn, CsvField> fields = new HashMap<>();
            columns.forEach(column -> fields.put(column, input.getField(column)));
            input.listUndeclaredFields()
                    .forEach(field -> options.notices()
                            .accept(file + ": the column " + field.getQuotedHeader() + " is not read"));
            Map<List<Object>, Limit> limits = new LinkedHashMap<>();
            while (input.nextRow()) {
                Limit limit = parseRow(input, column -> Objects.requireNonNull(fields.get(column)));
                Limit earlier = limits.putIfAbsent(limit.getIdentity(), limit);
                if (earlier != null) {
                    throw input.getField(MEASURE)
                            .createError(
                                    "line " + earlier.lineNumber() + " has the same scope, key, symbol and measure");
                }
                if (limits.size() > MAX_LIMIT_COUNT) {
                    throw input.createError("a file has at most " + MAX_LIMIT_COUNT + " limits");
                }
            }
            return new LimitsFile(input.getFileName(), List.copyOf(limits.values()));
        }
    }

    CsvException createError(Limit limit, String fieldName, Object value, String problem) {
        return new CsvException(fileName + ", line " + limit.lineNumber() + ", field " + fieldName + ", value '" + value
                + "': " + problem);
    }

    private static Limit parseRow(CsvInput input, Function<CsvColumn, CsvField> fields) {
        String scope = Field.normalizeName(fields.apply(SCOPE).getText());
        CsvField key = fields.apply(KEY);
        if (scope.equals(Limit.FIRM) != key.isEmpty()) {
            throw key.isPresent()
                    ? key.createError(key.isEmpty() ? "scope " + scope + " needs a key" : "scope firm has no key")
                    : input.createError("scope " + scope + " needs the column key");
        }
        BigDecimal limit = parseLevel(fields.apply(LIMIT));
        BigDecimal warning = fields.apply(WARNING).isEmpty() ? null : parseLevel(fields.apply(WARNING));
        if (warning != null && warning.compareTo(limit) > 0) {
            throw fields.apply(WARNING).createError("the warning level exceeds the limit " + limit.toPlainString());
        }
        return new Limit(
                input.getLineNumber(),
                getOptionalText(fields.apply(NAME)),
                scope.equals("account") ? "account_name" : scope,
                getOptionalText(key),
                getOptionalText(fields.apply(SYMBOL)),
                parseMeasure(fields.apply(MEASURE)),
                warning,
                limit,
                fields.apply(CURRENCY).isEmpty() ? "" : Currencies.parseCode(fields.apply(CURRENCY)));
    }

    private static Measure parseMeasure(CsvField field) {
        Measure measure = MEASURES.get(Field.normalizeName(field.getText()));
        return measure != null ? measure : field.getChoice(MEASURES);
    }

    private static BigDecimal parseLevel(CsvField field) {
        BigDecimal level = field.getDecimal();
        if (level.signum() < 0) {
            throw field.createError("expected at least 0; a loss and a short position count as positive");
        }
        if (level.precision() > MAX_DIGIT_COUNT || Math.abs(level.scale()) > MAX_DIGIT_COUNT) {
            throw field.createError("expected at most " + MAX_DIGIT_COUNT + " digits");
        }
        return level;
    }

    private static String getOptionalText(CsvField field) {
        return field.isEmpty() ? "" : field.getText();
    }
}
