package io.ruthven.cli.framework;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** The command line's duration syntax. */
public final class Durations {
    private static final Pattern SYNTAX = Pattern.compile("(\\d+(?:\\.\\d+)?) ?(us|ms|s|m|h|d)");

    private Durations() {}

    /** Parses a number with a unit, such as {@code 500ms} or {@code 1.5s}. Only zero may omit the unit. */
    public static Duration parseDuration(String text) {
        if (text.equals("0")) {
            return Duration.ZERO;
        }
        Matcher matcher = SYNTAX.matcher(text.toLowerCase(Locale.ROOT));
        if (!matcher.matches()) {
            throw new TypeConversionException(
                    "'" + text + "' is not a duration; expected a number and a unit (us, ms, s, m, h, d), such as 5s");
        }
        if (text.endsWith("M")) {
            throw new TypeConversionException("the unit M in '" + text
                    + "' could mean months or minutes; use d for days, such as 180d, or m for minutes");
        }
        TimeUnit unit = switch (matcher.group(2)) {
            case "us" -> TimeUnit.MICROSECONDS;
            case "ms" -> TimeUnit.MILLISECONDS;
            case "s" -> TimeUnit.SECONDS;
            case "m" -> TimeUnit.MINUTES;
            case "h" -> TimeUnit.HOURS;
            default -> TimeUnit.DAYS;
        };
        BigDecimal nanos = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unit.toNanos(1)));
        if (nanos.toBigInteger().bitLength() > 62) {
            throw new TypeConversionException("duration '" + text + "' exceeds the limit of 146 years");
        }
        return Duration.ofNanos(nanos.longValue());
    }
}
