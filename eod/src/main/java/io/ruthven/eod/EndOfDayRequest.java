package io.ruthven.eod;

import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Set;

/**
 * The parameters of an {@link EndOfDayJob}.
 *
 * @param marksVersion empty for the latest version or, in a restatement, for that of the earlier revision
 */
public record EndOfDayRequest(LocalDate tradeDate, Path outputDirectory, String marksVersion, Set<Option> options) {
    public enum Option {
        /** Pins a new revision even if the date has one. */
        RESTATE,
        /** Accepts a date without fills, closing more than one open date, and freezing dates that still receive fills. */
        CONFIRM,
        /** Retires no expired instrument. */
        KEEP_EXPIRED,
        /** Also retires the flat rows of live instruments. */
        RETIRE_FLAT_ROWS
    }

    public EndOfDayRequest {
        options = Set.copyOf(options);
    }

    boolean hasOption(Option option) {
        return options.contains(option);
    }
}
