package io.ruthven.csv.table;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.InputField;
import io.ruthven.csv.KeyKind;
import io.ruthven.csv.StandardField;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** The value of one column at the current index of a {@link TableRow}. A null of the sender is an empty value. */
final class TableField extends StandardField {
    /** A 64-bit float preserves every decimal of this many significant digits. */
    private static final int MAX_FLOAT_DIGITS = 15;

    private final TableRow row;
    private final String name;
    private final String normalizedName;
    private final KeyKind keyKind;
    private final @Nullable TableColumn column;
    private final @Nullable TableField synonym;

    /** {@code column} is null if the table lacks it. */
    TableField(TableRow row, String name, @Nullable TableColumn column, @Nullable TableField synonym) {
        this.row = row;
        this.name = name;
        this.column = column;
        this.synonym = synonym;
        normalizedName = CsvColumn.normalizeName(name);
        keyKind = super.getKeyKind();
    }

    @Override
    public boolean isPresent() {
        return column != null;
    }

    @Override
    public boolean isEmpty() {
        return column == null || column.getLength(row.getIndex()) == 0;
    }

    @Override
    public String getNormalizedName() {
        return normalizedName;
    }

    @Override
    public KeyKind getKeyKind() {
        return keyKind;
    }

    @Override
    public @Nullable InputField getSynonym() {
        return synonym;
    }

    @Override
    protected boolean hasNumericType() {
        return hasType(TableColumn.Type.EXACT_NUMBER) || hasType(TableColumn.Type.FLOAT);
    }

    @Override
    protected boolean hasFloatingPointType() {
        return hasType(TableColumn.Type.FLOAT);
    }

    @Override
    public String getText() {
        return hasType(TableColumn.Type.INSTANT) ? getInstant().toString() : getEncodedText();
    }

    @Override
    public Instant getInstant() {
        if (!hasType(TableColumn.Type.INSTANT)) {
            return super.getInstant();
        }
        String text = getEncodedText();
        try {
            return Instant.EPOCH.plus(Long.parseLong(text), ChronoUnit.MICROS);
        } catch (NumberFormatException e) {
            throw createError(text, "expected microseconds since the epoch");
        }
    }

    @Override
    public BigDecimal getDecimal() {
        BigDecimal value = super.getDecimal();
        if (hasFloatingPointType()
                && (value.precision() > MAX_FLOAT_DIGITS
                        || (long) value.precision() - value.scale() > MAX_FLOAT_DIGITS)) {
            throw createError("a float preserves only " + MAX_FLOAT_DIGITS
                    + " digits; round the column, or pass decimals or strings");
        }
        return value;
    }

    @Override
    public TableInputException createError(String problem) {
        return createError(isEmpty() ? "" : getText(), problem);
    }

    private TableInputException createError(String text, String problem) {
        return row.createError("column " + name + " has the invalid value '" + text + "': " + problem);
    }

    private String getEncodedText() {
        if (column == null) {
            throw row.createError("the table has no column " + name);
        }
        String text = column.getText(row.getIndex());
        if (text.isEmpty()) {
            throw row.createError("column " + name + " is null or empty");
        }
        if (text.length() > MAX_VALUE_LENGTH) {
            throw createError(
                    text.substring(0, MAX_VALUE_LENGTH) + "...",
                    "expected at most " + MAX_VALUE_LENGTH + " characters");
        }
        return text;
    }

    private boolean hasType(TableColumn.Type type) {
        return column != null && column.type() == type;
    }
}
