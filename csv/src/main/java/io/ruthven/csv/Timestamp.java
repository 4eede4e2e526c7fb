package io.ruthven.csv;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A date with a time of day, as a file writes it. {@code offset} is null if the text has none. */
public record Timestamp(LocalDateTime localTime, @Nullable ZoneOffset offset) {
    private static final Pattern SYNTAX = Pattern.compile(
            "(?<date>.{6,20}?)(?:,? +|[T;-])(?<hour>\\d{1,2}):(?<rest>\\d\\d(?::\\d\\d(?:[.,]\\d{1,9})?)?)"
                    + " *(?<half>[AP]M)? *(?<offset>Z|UTC|GMT|[-+]\\d\\d(?::?\\d\\d)?)?",
            Pattern.CASE_INSENSITIVE);
    private static final Pattern COMPACT_SYNTAX = Pattern.compile("(\\d{8})[; T-](\\d\\d)(\\d\\d)(\\d\\d)");
    /** Seconds or milliseconds of the years 2001 to 2065. */
    private static final Pattern UNIX_TIME = Pattern.compile("[12]\\d{9}(\\d{3})?");

    private static final int UNIX_SECONDS_DIGIT_COUNT = 10;
    private static final int HOURS_PER_HALF_DAY = 12;

    /** Returns nothing if {@code text} has no time of day. Throws {@link IllegalArgumentException} if a part is invalid. */
    static Optional<Timestamp> parseText(String text, Function<String, LocalDate> dateParser) {
        boolean hasColon = text.indexOf(':') >= 0;
        if (!hasColon && UNIX_TIME.matcher(text).matches()) {
            Instant instant = Instant.EPOCH.plus(
                    Long.parseLong(text),
                    text.length() == UNIX_SECONDS_DIGIT_COUNT ? ChronoUnit.SECONDS : ChronoUnit.MILLIS);
            return Optional.of(new Timestamp(LocalDateTime.ofInstant(instant, ZoneOffset.UTC), ZoneOffset.UTC));
        }
        Matcher matcher =
                SYNTAX.matcher(hasColon ? text : COMPACT_SYNTAX.matcher(text).replaceFirst("$1 $2:$3:$4"));
        if (!matcher.matches()) {
            return Optional.empty();
        }
        try {
            LocalTime time = LocalTime.parse("00:" + matcher.group("rest").replace(',', '.'))
                    .withHour(parseHour(matcher.group("hour"), matcher.group("half")));
            String offset = matcher.group("offset");
            return Optional.of(new Timestamp(
                    dateParser.apply(matcher.group("date")).atTime(time),
                    offset == null
                            ? null
                            : Character.isLetter(offset.charAt(0)) ? ZoneOffset.UTC : ZoneOffset.of(offset)));
        } catch (DateTimeException e) {
            throw new IllegalArgumentException("no such time: " + e.getMessage(), e);
        }
    }

    /** Returns the time with its offset, unless both that and {@code timeZone} are absent. */
    public Optional<OffsetDateTime> findTime(@Nullable ZoneId timeZone) {
        return Optional.ofNullable(offset != null ? offset : timeZone)
                .map(zone -> localTime.atZone(zone).toOffsetDateTime());
    }

    private static int parseHour(String digits, @Nullable String half) {
        int hour = Integer.parseInt(digits);
        return half == null || hour > HOURS_PER_HALF_DAY
                ? hour
                : hour % HOURS_PER_HALF_DAY + (half.toUpperCase(Locale.ROOT).equals("PM") ? HOURS_PER_HALF_DAY : 0);
    }
}
