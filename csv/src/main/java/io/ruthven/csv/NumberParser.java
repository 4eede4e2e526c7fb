package io.ruthven.csv;

import static io.ruthven.csv.CsvOptions.DecimalSeparator.COMMA;
import static io.ruthven.csv.CsvOptions.DecimalSeparator.POINT;

import io.ruthven.csv.CsvOptions.DecimalSeparator;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the numbers of one file, which has one decimal separator. A value such as 1,234 is valid under both, so the
 * separator comes from the user or from the file's other values. In a comma-separated file, 1.234 has a decimal point.
 * Thread-safe.
 */
final class NumberParser {
    private static final int MAX_LENGTH = 100;
    private static final int MAX_LONG_DIGITS = 18;
    private static final String REMEDY = "pass --decimal-separator point or --decimal-separator comma";
    private static final Pattern POINT_SYNTAX = compileSyntax('.', ',');
    private static final Pattern COMMA_SYNTAX = compileSyntax(',', '.');
    private static final Pattern NON_DIGIT = Pattern.compile("\\D");

    private final boolean commaSeparatedFile;
    private final Supplier<Optional<DecimalSeparator>> fileScanner;
    private volatile @Nullable DecimalSeparator separator;
    private boolean fileScanned;

    NumberParser(
            @Nullable DecimalSeparator separator,
            boolean commaSeparatedFile,
            Supplier<Optional<DecimalSeparator>> fileScanner) {
        this.separator = separator;
        this.commaSeparatedFile = commaSeparatedFile;
        this.fileScanner = fileScanner;
    }

    /** Throws {@link IllegalArgumentException} for an invalid or ambiguous value. */
    BigDecimal parseNumber(String text) {
        BigDecimal withPoint = parseWithSyntax(text, POINT_SYNTAX);
        BigDecimal withComma = parseWithSyntax(text, COMMA_SYNTAX);
        if (withPoint == null && withComma == null) {
            throw new IllegalArgumentException(
                    "expected a number of at most " + MAX_LENGTH + " characters, such as -1234.5");
        }
        if (withPoint != null && withComma != null && withPoint.compareTo(withComma) == 0) {
            return withPoint;
        }
        DecimalSeparator resolved = resolveSeparator(text)
                .orElseThrow(() -> new IllegalArgumentException("ambiguous number: " + withPoint
                        + " with a decimal point, " + withComma + " with a decimal comma; " + REMEDY));
        BigDecimal value = resolved == POINT ? withPoint : withComma;
        if (value == null) {
            throw new IllegalArgumentException(
                    "the file's decimal separator is a " + resolved.name().toLowerCase(Locale.ROOT)
                            + ", which this value contradicts; correct it, or " + REMEDY);
        }
        return value;
    }

    static boolean isNumber(String text) {
        return !Character.isLetter(text.charAt(0))
                && (parseWithSyntax(text, POINT_SYNTAX) != null || parseWithSyntax(text, COMMA_SYNTAX) != null);
    }

    /** Returns the separator under which {@code text} is a number, if there is exactly one. */
    static Optional<DecimalSeparator> findImpliedSeparator(String text) {
        if (text.indexOf('.') < 0 && text.indexOf(',') < 0) {
            return Optional.empty();
        }
        String number = CurrencySign.removeSign(text);
        boolean validWithPoint = matchSyntax(number, POINT_SYNTAX) != null;
        boolean validWithComma = matchSyntax(number, COMMA_SYNTAX) != null;
        return validWithPoint == validWithComma ? Optional.empty() : Optional.of(validWithPoint ? POINT : COMMA);
    }

    private synchronized Optional<DecimalSeparator> resolveSeparator(String text) {
        if (separator == null) {
            separator = findImpliedSeparator(text).orElse(commaSeparatedFile && text.contains(".") ? POINT : null);
        }
        if (separator == null && !fileScanned) {
            separator = fileScanner.get().orElse(null);
            fileScanned = true;
        }
        return Optional.ofNullable(separator);
    }

    /** The fast path: a minus sign, digits that fit a long, and the file's separator once that is known. */
    @Nullable
    BigDecimal parsePlainNumber(char[] characters, int offset, int length) {
        boolean negative = characters[offset] == '-';
        int start = negative ? offset + 1 : offset;
        int end = offset + length;
        if (start == end || end - start > MAX_LONG_DIGITS) {
            return null;
        }
        int separatorCharacter = separator == null ? -1 : separator == POINT ? '.' : ',';
        long unscaled = 0;
        int scale = 0;
        for (int i = start; i < end; i++) {
            char character = characters[i];
            if (character >= '0' && character <= '9') {
                unscaled = unscaled * 10 + character - '0';
            } else if (character == separatorCharacter && scale == 0 && i < end - 1) {
                scale = end - 1 - i;
            } else {
                return null;
            }
        }
        return BigDecimal.valueOf(negative ? -unscaled : unscaled, scale);
    }

    private static @Nullable BigDecimal parseWithSyntax(String text, Pattern syntax) {
        Matcher matcher = matchSyntax(text, syntax);
        if (matcher == null) {
            return null;
        }
        return new BigDecimal(matcher.group("sign")
                + NON_DIGIT.matcher(matcher.group("integer")).replaceAll("")
                + "." + Objects.requireNonNullElse(matcher.group("fraction"), "")
                + Objects.requireNonNullElse(matcher.group("exponent"), ""));
    }

    private static @Nullable Matcher matchSyntax(String text, Pattern syntax) {
        if (text.length() > MAX_LENGTH) {
            return null;
        }
        Matcher matcher = syntax.matcher(normalizeSign(text));
        return matcher.matches() ? matcher : null;
    }

    /** Rewrites the accounting forms "(5)" and "5-", and the typographic minus sign, as "-5". */
    private static String normalizeSign(String text) {
        if (text.startsWith("(") && text.endsWith(")")) {
            return "-" + text.substring(1, text.length() - 1);
        }
        return text.endsWith("-") ? "-" + text.substring(0, text.length() - 1) : text.replace('\u2212', '-');
    }

    /** Thousands are separated by {@code grouping}, a kind of space or an apostrophe, in groups of exactly three. */
    private static Pattern compileSyntax(char decimal, char grouping) {
        String groupedDigits =
                "[1-9]\\d{0,2}(?<grouping>[" + grouping + " \u00a0\u202f'\u2019])\\d{3}(?:\\k<grouping>\\d{3})*";
        return Pattern.compile("(?<sign>[-+]?)(?=[" + decimal + "]?\\d)(?<integer>\\d*|" + groupedDigits + ")" + "(?:["
                + decimal + "](?<fraction>\\d*))?(?<exponent>[eE][-+]?\\d{1,2})?");
    }
}
