package io.ruthven.cli.load;

import io.ruthven.cli.framework.UsageException;
import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvException;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.Split;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Refuses marks whose date is in doubt, because the date decides their units and whether they become live. */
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

    private static final Pattern DATE_IN_NAME = Pattern.compile("(?<!\\d)(\\d{4})[-_.]?(\\d\\d)[-_.]?(\\d\\d)");

    private static final Pattern UTC_TIME =
            Pattern.compile("(?i).+[ T-](?<time>\\d\\d:[\\d:.]+) ?(Z|UTC|GMT|\\+00(:?00)?)");

    /** {@code date} applies if every UTC time in the column is midnight, and {@code marketDate} otherwise. */
    private record RowDate(LocalDate date, LocalDate marketDate, String location) {}

    /** The date that the cluster gives all marks of the version. */
    private final LocalDate versionDate;

    private final Map<Integer, RowDate> otherDatesByInstrumentId = new HashMap<>();
    private Supplier<String> describeLocation = () -> "";
    private @Nullable CsvField dateField;
    private final @Nullable OffsetDateTime asOf;
    private final OffsetDateTime now;

    private boolean hasUtcTimeOfDay;
    private @Nullable LocalDate latestDate;
    private @Nullable CsvException latestDateError;

    /** {@code now} has the offset of this machine's time zone. */
    MarksDateCheck(@Nullable OffsetDateTime asOf, OffsetDateTime now) {
        this.asOf = asOf;
        this.now = now;
        versionDate = (asOf != null ? asOf : now.withOffsetSameInstant(ZoneOffset.UTC)).toLocalDate();
        if (asOf != null && asOf.isAfter(now.plusDays(MAX_DAYS_AHEAD))) {
            throw new UsageException("--as-of " + asOf + " is more than " + MAX_DAYS_AHEAD + " days in the future");
        }
    }

    /** Selects the date column of {@code input}, if it has one. */
    void selectColumn(CsvInput input) {
        dateField = input.getField(DATE);
        describeLocation = () -> input.getFileName() + ", line " + input.getLineNumber();
    }

    /** Records the date of the current row, which may be that of an instrument's last trade. */
    void observeRow(int instrumentId) {
        CsvField field = Objects.requireNonNull(dateField);
        LocalDate date = field.isEmpty() ? null : findDate(field);
        if (date == null) {
            if (asOf == null && !field.isEmpty()) {
                throw field.createError("cannot tell the date of the marks; pass --as-of");
            }
            return;
        }
        recordDate(instrumentId, date, findUtcTime(field, date));
        LocalDate localDate = findLocalDate(field).orElse(date);
        if (latestDate == null || localDate.isAfter(latestDate)) {
            latestDate = localDate;
            latestDateError = field.createError("the latest marks are not of today, " + now.toLocalDate()
                    + "; pass --as-of with the time at which they were observed");
        }
    }

    /** Returns, by instrument ID, the dates of the rows that do not have the version's date. */
    Map<Integer, LocalDate> getOtherDates() {
        return otherDatesByInstrumentId.entrySet().stream()
                .filter(entry -> !resolveDate(entry.getValue()).equals(versionDate))
                .collect(Collectors.toMap(Map.Entry::getKey, entry -> resolveDate(entry.getValue())));
    }

    /** Call it after the last row. {@code splits} supplies the booked splits. */
    void checkMarks(List<Mark> marks, Supplier<List<BookedAction<Split>>> splits) {
        LocalDate localDate = asOf == null ? now.toLocalDate() : versionDate;
        if (asOf == null && latestDateError != null && !localDate.equals(latestDate)) {
            throw latestDateError;
        }
        if (localDate.equals(versionDate) && otherDatesByInstrumentId.isEmpty()) {
            return;
        }
        for (BookedAction<Split> booked : splits.get()) {
            int instrumentId = booked.action().instrumentId();
            LocalDate exDate = booked.action().id().tradeDate();
            String subject = "instrument " + instrumentId + " has a split on " + exDate;
            RowDate row = otherDatesByInstrumentId.get(instrumentId);
            if (row != null && resolveDate(row).isBefore(exDate) != versionDate.isBefore(exDate)) {
                throw new UsageException(
                        row.location() + ": " + subject + ", and the row has the date " + resolveDate(row)
                                + " but the version " + versionDate
                                + "; load that row in a base version with its own --as-of, or pass --ignore-column for the dates if it has the version's units");
            }
            if (localDate.isBefore(exDate) != versionDate.isBefore(exDate)
                    && marks.stream().anyMatch(mark -> mark.instrumentId() == instrumentId)) {
                throw new UsageException(subject + ", and the date is " + localDate + " here but " + versionDate
                        + " in UTC; pass --as-of with the market's offset");
            }
        }
    }

    /**
     * Refuses undated marks whose version or file is named after an ended trade date, if they would replace marks that were
     * loaded after that date's close. {@code summaryReader} is called only for such a name.
     */
    void checkNames(String versionName, Path file, Supplier<LedgerSummary> summaryReader) {
        Set<String> namedDates = DATE_IN_NAME
                .matcher(versionName + " " + file.getFileName())
                .results()
                .map(date -> date.group(1) + "-" + date.group(2) + "-" + date.group(3))
                .collect(Collectors.toSet());
        if (asOf != null
                || namedDates.isEmpty()
                || namedDates.contains(now.toLocalDate().toString())) {
            return;
        }
        LedgerSummary summary = summaryReader.get();
        List<String> versions = summary.marksVersions();
        if (versions.isEmpty() || versions.contains(versionName)) {
            return;
        }
        String liveVersion = versions.get(versions.size() - 1);
        for (CutInfo cut : summary.endOfDayCuts()) {
            LocalDate date = Objects.requireNonNull(cut.endOfDay()).tradeDate();
            if (namedDates.contains(date.toString())
                    && !List.of(liveVersion, versionName).contains(cut.marksVersion())) {
                throw new UsageException("marks version '" + versionName + "' or its file " + file
                        + " is named after the ended trade date " + date
                        + ", and would replace the later live version '" + liveVersion
                        + "'; pass --as-of with the time at which the marks were observed");
            }
        }
    }

    /**
     * A time in UTC takes the market's offset from {@code asOf}. Midnight may instead be the date of a daily bar, unless it equals
     * {@code asOf}.
     */
    private void recordDate(int instrumentId, LocalDate writtenDate, @Nullable Instant utcTime) {
        LocalDate date = writtenDate;
        LocalDate marketDate = writtenDate;
        if (asOf != null && utcTime != null) {
            marketDate = LocalDate.ofInstant(utcTime, asOf.getOffset());
            hasUtcTimeOfDay |= !utcTime.truncatedTo(ChronoUnit.DAYS).equals(utcTime);
            if (utcTime.equals(asOf.toInstant())) {
                date = marketDate;
            }
        }
        if (!date.equals(versionDate) || !marketDate.equals(versionDate)) {
            otherDatesByInstrumentId.put(instrumentId, new RowDate(date, marketDate, describeLocation.get()));
        }
    }

    private LocalDate resolveDate(RowDate row) {
        return hasUtcTimeOfDay ? row.marketDate() : row.date();
    }

    private static @Nullable Instant findUtcTime(CsvField field, LocalDate date) {
        try {
            Matcher matcher = UTC_TIME.matcher(field.getText());
            return matcher.matches()
                    ? date.atTime(LocalTime.parse(matcher.group("time"))).toInstant(ZoneOffset.UTC)
                    : null;
        } catch (DateTimeParseException e) {
            return null;
        }
    }

    /** Returns the date on this machine of a time that has an offset. */
    private Optional<LocalDate> findLocalDate(CsvField field) {
        try {
            return field.getText().contains(":")
                    ? Optional.of(field.getInstant().atOffset(now.getOffset()).toLocalDate())
                    : Optional.empty();
        } catch (CsvException e) {
            return Optional.empty();
        }
    }

    /** Returns the date as it is written. */
    private static @Nullable LocalDate findDate(CsvField field) {
        try {
            return field.findTimestamp()
                    .map(time -> time.localTime().toLocalDate())
                    .orElseGet(field::getDate);
        } catch (CsvException e) {
            return null;
        }
    }
}
