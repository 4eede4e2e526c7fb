package io.ruthven.csv;

import io.ruthven.csv.CsvOptions.DateOrder;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.Month;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the dates of one column, which has one order of day and month. A value such as 01/02/2024 is valid in both
 * orders, so the order comes from the user or from the column's other values.
 */
final class DateParser {
    private static final String REMEDY = "write it as YYYY-MM-DD, or pass --date-order dmy or --date-order mdy";
    private static final int MONTH_COUNT = 12;
    /** POSIX strptime reads the years 69 to 99 as 19xx and the others as 20xx. */
    private static final int CENTURY_PIVOT = 69;

    private static final List<Pattern> UNAMBIGUOUS_SYNTAXES = List.of(
            compileSyntax("(?<year>\\d{4})[-/.](?<month>\\d{1,2}|[a-z]{3,9})[-/.](?<day>\\d{1,2})"),
            compileSyntax("(?<year>(?:19|20)\\d\\d)(?<month>\\d\\d)(?<day>\\d\\d)"),
            compileSyntax("(?<day>\\d{1,2})[-/ ]?(?<month>[a-z]{3,9})[-/ ]?(?<year>\\d{4}|\\d\\d)"),
            compileSyntax("(?<month>[a-z]{3,9})\\.? (?<day>\\d{1,2}),? (?<year>\\d{4})"));
    private static final Pattern YEAR_LAST_SYNTAX = compileSyntax(
            "(?<first>\\d{1,2})(?<separator>[-/.])(?<second>\\d{1,2})\\k<separator>(?<year>\\d{4}|\\d\\d)");

    private final @Nullable DateOrder statedOrder;
    private final Supplier<Optional<DateOrder>> columnScanner;
    /** Shared by the parsers of all segments of the column. */
    private final AtomicReference<@Nullable DateOrder> columnOrder;

    private char[] previousText = {};
    private LocalDate previousDate = LocalDate.EPOCH;

    DateParser(
            @Nullable DateOrder statedOrder,
            AtomicReference<@Nullable DateOrder> columnOrder,
            Supplier<Optional<DateOrder>> columnScanner) {
        this.statedOrder = statedOrder;
        this.columnOrder = columnOrder;
        this.columnScanner = columnScanner;
    }

    /** Throws {@link IllegalArgumentException} for an invalid or ambiguous value. A repeated value is parsed once. */
    LocalDate parseDate(char[] characters, int offset, int length) {
        if (!Arrays.equals(characters, offset, offset + length, previousText, 0, previousText.length)) {
            previousDate = parseText(new String(characters, offset, length));
            previousText = Arrays.copyOfRange(characters, offset, offset + length);
        }
        return previousDate;
    }

    /** Returns the order under which {@code text} is a date, if there is exactly one. */
    static Optional<DateOrder> findImpliedOrder(String text) {
        Matcher matcher = YEAR_LAST_SYNTAX.matcher(text);
        // A time may follow.
        if (!matcher.lookingAt()) {
            return Optional.empty();
        }
        if (Integer.parseInt(matcher.group("second")) > MONTH_COUNT) {
            return Optional.of(DateOrder.MDY);
        }
        boolean dayFirst = Integer.parseInt(matcher.group("first")) > MONTH_COUNT
                || matcher.group("separator").equals(".");
        // With a two-digit year, 15/11/26 may also start with the year.
        return dayFirst && matcher.group("year").length() == 4 ? Optional.of(DateOrder.DMY) : Optional.empty();
    }

    private LocalDate parseText(String text) {
        for (Pattern syntax : UNAMBIGUOUS_SYNTAXES) {
            Matcher matcher = syntax.matcher(text);
            if (matcher.matches()) {
                return createDate(matcher.group("year"), matcher.group("month"), matcher.group("day"));
            }
        }
        Matcher matcher = YEAR_LAST_SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    text.matches("\\d{5}([.,]\\d+)?")
                            ? "a spreadsheet serial number depends on the workbook's date system; format the column as YYYY-MM-DD"
                            : "expected a date, such as 2024-01-31");
        }
        String year = matcher.group("year");
        String first = matcher.group("first");
        String second = matcher.group("second");
        boolean symmetric = year.length() == 4 && Integer.parseInt(first) == Integer.parseInt(second);
        return symmetric || resolveOrder(text) == DateOrder.MDY
                ? createDate(year, first, second)
                : createDate(year, second, first);
    }

    private DateOrder resolveOrder(String text) {
        if (statedOrder != null) {
            return statedOrder;
        }
        Optional<DateOrder> implied = findImpliedOrder(text);
        DateOrder order = columnOrder.get();
        if (order == null) {
            DateOrder inferred = implied.or(columnScanner)
                    .orElseThrow(() -> new IllegalArgumentException(
                            "ambiguous date: the order of day and month is unknown; " + REMEDY));
            order = Objects.requireNonNullElse(columnOrder.compareAndExchange(null, inferred), inferred);
        }
        if (implied.isPresent() && implied.get() != order) {
            throw new IllegalArgumentException(
                    "the order of day and month differs from that of earlier rows; " + REMEDY);
        }
        return order;
    }

    private static LocalDate createDate(String year, String month, String day) {
        int yearNumber = Integer.parseInt(year);
        if (year.length() == 2) {
            yearNumber += yearNumber < CENTURY_PIVOT ? 2000 : 1900;
        }
        try {
            return LocalDate.of(yearNumber, parseMonth(month), Integer.parseInt(day));
        } catch (DateTimeException e) {
            throw new IllegalArgumentException(
                    "no such date: year " + yearNumber + ", month " + month + ", day " + day, e);
        }
    }

    private static Month parseMonth(String text) {
        if (Character.isDigit(text.charAt(0))) {
            return Month.of(Integer.parseInt(text));
        }
        return Arrays.stream(Month.values())
                .filter(month -> month.name().startsWith(text.toUpperCase(Locale.ROOT)))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("'" + text + "' is not an English month name"));
    }

    /** Databases and pandas append midnight to a date. Any other time of day leaves the trade date open to doubt. */
    private static Pattern compileSyntax(String date) {
        return Pattern.compile(
                date + "(?:[ T]0?0:00(?::00(?:\\.0+)?)?(?:Z|[-+]\\d\\d:\\d\\d)?)?", Pattern.CASE_INSENSITIVE);
    }
}
