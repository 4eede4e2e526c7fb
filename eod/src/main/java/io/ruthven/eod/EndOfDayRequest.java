package io.ruthven.eod;

import io.ruthven.export.ExportFormat;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.Slices;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of an {@link EndOfDayJob}.
 *
 * @param marksVersion empty for the latest version or, in a restatement, for that of the earlier revision
 * @param finishedSources the sources that are known to have no unsent booking of a date before {@code tradeDate}
 * @param slices null for whole exports, unless the directory already has some by slice. With only some of the cluster's
 *     slices, the job pins the cut and writes their exports, and a later one without a range does the rest
 */
public record EndOfDayRequest(
        LocalDate tradeDate,
        Path outputDirectory,
        String marksVersion,
        Set<Option> options,
        Set<Integer> finishedSources,
        @Nullable SliceRange slices,
        Set<ExportFormat> formats) {
    /** Stands for all slices, whatever their count. */
    public static final SliceRange ALL_SLICES = SliceRange.ofAll(Slices.BUCKET_COUNT);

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
        formats = Collections.unmodifiableSet(EnumSet.copyOf(formats));
    }

    public EndOfDayRequest(
            LocalDate tradeDate,
            Path outputDirectory,
            String marksVersion,
            Set<Option> options,
            Set<Integer> finishedSources) {
        this(
                tradeDate,
                outputDirectory,
                marksVersion,
                options,
                finishedSources,
                null,
                EnumSet.allOf(ExportFormat.class));
    }

    public EndOfDayRequest(LocalDate tradeDate, Path outputDirectory, String marksVersion, Set<Option> options) {
        this(tradeDate, outputDirectory, marksVersion, options, Set.of());
    }

    boolean hasOption(Option option) {
        return options.contains(option);
    }
}
