package io.ruthven.rows.cut;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.SplitEntry;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.position.PositionSnapshot;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The immutable state at the position of a cut. Its receiver either renders it or calls {@link #discard}.
 *
 * @param previousEndOfDayPosition the position of the latest earlier end-of-day cut, or 0
 * @param sources in ascending order of trade date, then source
 * @param instruments in ascending order of ID; the same object while unchanged, so that its encoding is reused
 * @param accounts likewise
 * @param attributes which only format 2 renders
 * @param splits lists the splits of format 2, on any thread
 * @param isSharded whether shard servers render the accounts and the rows
 * @param bucketDigests the row digests that the rules have computed
 */
public record CutSource(
        CutInfo info,
        long previousEndOfDayPosition,
        List<SourceStatistics> sources,
        Collection<Instrument> instruments,
        Collection<Account> accounts,
        AttributeTables attributes,
        @Nullable MarksVersion marks,
        CompletionStage<PositionSnapshot> positions,
        Supplier<List<SplitEntry>> splits,
        boolean isSharded,
        long[] bucketDigests) {
    private static final MarksVersion NO_MARKS = MarksVersion.ofChunks("", List.of(), List.of());

    /** Creates the source of an unsharded cut without attributes, splits and digests. */
    public CutSource(
            CutInfo info,
            long previousEndOfDayPosition,
            List<SourceStatistics> sources,
            Collection<Instrument> instruments,
            Collection<Account> accounts,
            @Nullable MarksVersion marks,
            CompletionStage<PositionSnapshot> positions) {
        this(
                info,
                previousEndOfDayPosition,
                sources,
                instruments,
                accounts,
                AttributeTables.EMPTY,
                marks,
                positions,
                List::of,
                false,
                new long[Slices.BUCKET_COUNT]);
    }

    /** Returns the same state as a cut of {@code formatVersion}. */
    public CutSource withFormat(int formatVersion) {
        CutInfo changed = new CutInfo(
                info.position(),
                info.clusterId(),
                info.requestId(),
                info.timestampMicros(),
                formatVersion,
                info.marksVersion(),
                info.endOfDay(),
                info.rowCount(),
                info.checksum());
        return new CutSource(
                changed,
                previousEndOfDayPosition,
                sources,
                instruments,
                accounts,
                attributes,
                marks,
                positions,
                splits,
                isSharded,
                bucketDigests);
    }

    MarksVersion getMarksOrEmpty() {
        return Objects.requireNonNullElse(marks, NO_MARKS);
    }

    CutHeader createHeader(Map<CutSection, Integer> entryCounts) {
        return new CutHeader(
                info.clusterId(),
                info.position(),
                info.timestampMicros(),
                previousEndOfDayPosition,
                getMarksOrEmpty().name(),
                entryCounts);
    }

    /** Closes the position snapshot without rendering it. */
    public void discard() {
        positions.thenAccept(PositionSnapshot::close);
    }
}
