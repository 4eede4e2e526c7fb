package io.ruthven.cli.load;

import io.ruthven.cli.framework.UsageException;
import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.Timestamp;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.Split;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Takes the time of a marks version from {@code --as-of} or its rows. The date decides the marks' units and whether they become live. */
final class MarksDateCheck {
    private static final CsvColumn DATE = CsvColumn.ofText(
                    "date",
                    "as_of",
                    "as_of_date",
                    "trade_date",
                    "price_date",
                    "mark_date",
                    "close_date",
                    "business_date",
                    "valuation_date",
                    "timestamp")
            .asOptional();

    /** Beyond any trade date that {@code eod} accepts, and short of a mistyped year. */
    private static final int MAX_DAYS_AHEAD = 30;

    private static final Pattern TIME_WITHOUT_DATE = Pattern.compile("(?i)T?\\d{1,2}:\\d\\d[-+:.\\dZ]*( ?[AP]M)?");

    /** {@code time} is null unless the row states an instant. */
    private record RowDate(LocalDate writtenDate, @Nullable OffsetDateTime time, long lineNumber) {}

    private final Map<Integer, RowDate> datesByInstrumentId = new HashMap<>();
    private final boolean isTimeStated;
    private final OffsetDateTime now;
    /** Null stands for the log time of the first load. */
    private @Nullable OffsetDateTime asOf;

    private @Nullable CsvInput input;
    private @Nullable CsvField dateField;
    private boolean hasTimeOfDay;

    /**
     * @param asOfOption a time, {@code now}, or null
     * @param now has the offset of this machine's time zone
     */
    MarksDateCheck(@Nullable String asOfOption, OffsetDateTime now) {
        this.now = now;
        isTimeStated = asOfOption != null;
        try {
            asOf = asOfOption == null || asOfOption.equalsIgnoreCase("now") ? null : EpochMicros.parseTime(asOfOption);
        } catch (IllegalArgumentException e) {
            throw new UsageException("--as-of: " + e.getMessage());
        }
    }

    /** Selects the date column of {@code marksInput}, if it has one. */
    void selectColumn(CsvInput marksInput) {
        input = marksInput;
        dateField = marksInput.getField(DATE);
    }

    /** Records the date of the current row, which may be that of an instrument's last trade. */
    void observeRow(int instrumentId) {
        CsvField field = Objects.requireNonNull(dateField);
        if (field.isEmpty()
                || field.isMissingValueMarker()
                || TIME_WITHOUT_DATE.matcher(field.getText()).matches()) {
            return;
        }
        CsvInput rows = Objects.requireNonNull(input);
        Timestamp timestamp = field.findTimestamp().orElse(null);
        OffsetDateTime time = timestamp == null
                ? null
                : timestamp.findTime(rows.getTimeZone()).orElse(null);
        hasTimeOfDay |= time != null && !time.toLocalTime().equals(LocalTime.MIDNIGHT);
        datesByInstrumentId.put(
                instrumentId,
                new RowDate(
                        timestamp == null
                                ? field.getDate()
                                : timestamp.localTime().toLocalDate(),
                        time,
                        rows.getLineNumber()));
    }

    /**
     * Call it after the last row. Returns the version's time, or null for the time of its load.
     *
     * @param needsDate says whether marks without any date could replace later ones
     */
    @Nullable
    OffsetDateTime resolveTime(BooleanSupplier needsDate) {
        if (!isTimeStated && datesByInstrumentId.isEmpty() && needsDate.getAsBoolean()) {
            throw new UsageException(getFileName() + " has no date, so its marks could replace later ones; pass --as-of"
                    + " with the time at which they were observed, or --as-of now, or --column date=HEADER");
        }
        if (!isTimeStated) {
            asOf = datesByInstrumentId.values().stream()
                    .map(this::estimateTime)
                    .max(OffsetDateTime.timeLineOrder())
                    .filter(latest -> !latest.equals(now))
                    .orElse(null);
        }
        if (asOf != null && asOf.isAfter(now.plusDays(MAX_DAYS_AHEAD))) {
            throw new UsageException(
                    "the time of the marks, " + asOf + ", is more than " + MAX_DAYS_AHEAD + " days in the future");
        }
        return asOf;
    }

    /** Returns, by instrument ID, the dates of the rows that do not have the version's date. */
    Map<Integer, LocalDate> getOtherDates() {
        return datesByInstrumentId.entrySet().stream()
                .filter(entry -> !resolveDate(entry.getValue()).equals(getVersionDate()))
                .collect(Collectors.toMap(Map.Entry::getKey, entry -> resolveDate(entry.getValue())));
    }

    /** Refuses a mark whose units are in doubt. Call it after {@link #resolveTime}. */
    void checkMarks(List<Mark> marks, Supplier<List<BookedAction<Split>>> splits) {
        LocalDate versionDate = getVersionDate();
        LocalDate localDate = asOf == null ? now.toLocalDate() : versionDate;
        if (localDate.equals(versionDate) && getOtherDates().isEmpty()) {
            return;
        }
        for (BookedAction<Split> booked : splits.get()) {
            int instrumentId = booked.action().instrumentId();
            LocalDate exDate = booked.action().id().tradeDate();
            String subject = "instrument " + instrumentId + " has a split on " + exDate;
            RowDate row = datesByInstrumentId.get(instrumentId);
            if (row != null && resolveDate(row).isBefore(exDate) != versionDate.isBefore(exDate)) {
                throw new UsageException(
                        getFileName() + ", line " + row.lineNumber() + ": " + subject + ", and the row has the date "
                                + resolveDate(row) + " but the version " + versionDate
                                + "; load that row in a base version with its own --as-of, or pass --ignore-column for the dates if it has the version's units");
            }
            if (localDate.isBefore(exDate) != versionDate.isBefore(exDate)
                    && marks.stream().anyMatch(mark -> mark.instrumentId() == instrumentId)) {
                throw new UsageException(subject + ", and the date is " + localDate + " here but " + versionDate
                        + " in UTC; pass --as-of with the market's offset");
            }
        }
    }

    /** Returns the date that the cluster gives all marks of the version. */
    private LocalDate getVersionDate() {
        return (asOf != null ? asOf : now.withOffsetSameInstant(ZoneOffset.UTC)).toLocalDate();
    }

    /** Without a time of day, returns the time of the row's date that is closest to {@link #now}. */
    private OffsetDateTime estimateTime(RowDate row) {
        ZoneId zone = Objects.requireNonNull(input).getDateZone();
        if (row.time() != null && hasTimeOfDay) {
            return zone == null
                    ? row.time()
                    : row.time().atZoneSameInstant(zone).toOffsetDateTime();
        }
        ZonedDateTime start = row.writtenDate().atStartOfDay(zone == null ? now.getOffset() : zone);
        OffsetDateTime end = start.plusDays(1).minusSeconds(1).toOffsetDateTime();
        if (now.isAfter(end)) {
            return end;
        }
        return now.isBefore(start.toOffsetDateTime()) ? start.toOffsetDateTime() : now;
    }

    /** A time in UTC takes the market's offset. If every time is midnight, as in daily bars, they are dates, unless equal to the version's. */
    private LocalDate resolveDate(RowDate row) {
        OffsetDateTime time = row.time();
        if (time == null || !(hasTimeOfDay || (asOf != null && time.isEqual(asOf)))) {
            return row.writtenDate();
        }
        ZoneId zone = Objects.requireNonNull(input).getDateZone();
        if (zone == null && asOf != null && time.getOffset().equals(ZoneOffset.UTC)) {
            zone = asOf.getOffset();
        }
        return zone == null ? row.writtenDate() : LocalDate.ofInstant(time.toInstant(), zone);
    }

    private String getFileName() {
        return Objects.requireNonNull(input).getFileName();
    }
}
