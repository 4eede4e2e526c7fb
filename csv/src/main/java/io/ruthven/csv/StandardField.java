package io.ruthven.csv;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.function.Function;
import java.util.regex.Pattern;

/** A field that a program has written, so numbers and dates have only their standard spelling. */
public abstract class StandardField implements InputField {
    protected static final int MAX_VALUE_LENGTH = 256;

    private static final Pattern INTEGER = Pattern.compile("0|-?[1-9]\\d*");

    private record ParsedDate(String text, LocalDate value) {}

    /** Nearly every fill has the date of its predecessor. */
    private static volatile ParsedDate lastDate = new ParsedDate(LocalDate.EPOCH.toString(), LocalDate.EPOCH);

    /** Returns whether the input declares the value as a number of any kind. */
    protected abstract boolean hasNumericType();

    protected abstract boolean hasFloatingPointType();

    @Override
    public boolean hasExactIds() {
        return true;
    }

    @Override
    public boolean isNumber() {
        return hasNumericType() || INTEGER.matcher(getText()).matches();
    }

    @Override
    public String getIdText() {
        if (hasFloatingPointType()) {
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
        int number = parseValue(Integer::parseInt, "a 32-bit integer");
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

    private <T> T parseValue(Function<String, T> parser, String expected) {
        try {
            return parser.apply(getText());
        } catch (IllegalArgumentException | DateTimeException | ArithmeticException e) {
            throw createError("expected " + expected);
        }
    }
}
