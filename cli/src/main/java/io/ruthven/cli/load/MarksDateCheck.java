package io.ruthven.cli.load;

import io.ruthven.cli.framework.UsageException;
import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvException;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.Split;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.function.Supplier;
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

    private final @Nullable OffsetDateTime asOf;
    private final OffsetDateTime now;

    private @Nullable LocalDate latestDate;
    private @Nullable CsvException latestDateError;

    /** {@code now} has the offset of this machine's time zone. */
    MarksDateCheck(@Nullable OffsetDateTime asOf, OffsetDateTime now) {
        this.asOf = asOf;
        this.now = now;
        if (asOf != null && asOf.isAfter(now.plusDays(MAX_DAYS_AHEAD))) {
            throw new UsageException("--as-of " + asOf + " is more than " + MAX_DAYS_AHEAD + " days in the future");
        }
    }

    /** Records the latest date in the rows of {@code input}. Other rows may have the older date of a last trade. */
    void observeRows(CsvInput input) {
        if (asOf != null) {
            return;
        }
        CsvField field = input.getField(DATE);
        input.addRowCheck(() -> {
            LocalDate date = field.isEmpty() ? null : readDate(field);
            if (date != null && (latestDate == null || date.isAfter(latestDate))) {
                latestDate = date;
                latestDateError = field.createError("the latest marks are not of today, " + now.toLocalDate()
                        + "; pass --as-of with the time at which they were observed");
            }
        });
    }

    /** Call it after the last row. {@code splits} supplies the booked splits. */
    void checkMarks(List<Mark> marks, Supplier<List<BookedAction<Split>>> splits) {
        if (asOf != null) {
            return;
        }
        LocalDate localDate = now.toLocalDate();
        if (latestDateError != null && !localDate.equals(latestDate)) {
            throw latestDateError;
        }
        LocalDate utcDate = now.withOffsetSameInstant(ZoneOffset.UTC).toLocalDate();
        if (localDate.equals(utcDate)) {
            return;
        }
        for (BookedAction<Split> booked : splits.get()) {
            Split split = booked.action();
            LocalDate exDate = split.id().tradeDate();
            if (localDate.isBefore(exDate) != utcDate.isBefore(exDate)
                    && marks.stream().anyMatch(mark -> mark.instrumentId() == split.instrumentId())) {
                throw new UsageException("instrument " + split.instrumentId() + " has a split on " + exDate
                        + ", and the date is " + localDate + " here but " + utcDate
                        + " in UTC; pass --as-of with the market's offset");
            }
        }
    }

    /** Returns the date of a date or a time. A local time starts with its date. */
    private LocalDate readDate(CsvField field) {
        String text = field.getText();
        try {
            return field.getInstant().atOffset(now.getOffset()).toLocalDate();
        } catch (CsvException e) {
            try {
                return LocalDate.parse(text.split("[ T]", 2)[0]);
            } catch (DateTimeParseException parseError) {
                return readFormattedDate(field);
            }
        }
    }

    private static LocalDate readFormattedDate(CsvField field) {
        try {
            return field.getDate();
        } catch (CsvException e) {
            throw field.createError("cannot tell the date of the marks; pass --as-of");
        }
    }
}
