package io.ruthven.eod;

import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Set;

/**
 * The parameters of an {@link EndOfDayJob}.
 *
 * @param marksVersion empty for the latest version or, in a restatement, for that of the earlier revision
 * @param finishedSources the sources that are known to have no unsent booking of a date before {@code tradeDate}
 */
public record EndOfDayRequest(
        LocalDate tradeDate,
        Path outputDirectory,
        String marksVersion,
        Set<Option> options,
        Set<Integer> finishedSources) {
    public enum Option {
        /** Pins a new revision even if the date has one. */
        RESTATE,
        /** Accepts a date without fills, and closes every earlier date, even one that a source has not finished. */
        CONFIRM,
        /** Retires no expired instrument. */
        KEEP_EXPIRED,
        /** Also retires the flat rows of live instruments. */
        RETIRE_FLAT_ROWS
    }

    public EndOfDayRequest {
        options = Set.copyOf(options);
        finishedSources = Set.copyOf(finishedSources);
    }

    public EndOfDayRequest(LocalDate tradeDate, Path outputDirectory, String marksVersion, Set<Option> options) {
        this(tradeDate, outputDirectory, marksVersion, options, Set.of());
    }

    boolean hasOption(Option option) {
        return options.contains(option);
    }
}
