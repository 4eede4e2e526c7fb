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
import io.ruthven.rows.position.CutRows;
import io.ruthven.rows.position.PackedRows;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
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
 * @param sliceDigests the sum of each slice's row digest and change digest if shard servers render the slices; otherwise empty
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
        CompletionStage<? extends CutRows> positions,
        Supplier<List<SplitEntry>> splits,
        long[] sliceDigests,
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
            CompletionStage<? extends CutRows> positions) {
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
                new long[0],
                new long[Slices.BUCKET_COUNT]);
    }

    public boolean isSharded() {
        return sliceDigests.length > 0;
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
                sliceDigests,
                bucketDigests);
    }

    /** Returns the same state with {@code rows} in place of its own, which the caller closes. */
    public CutSource withRows(PackedRows rows) {
        return new CutSource(
                info,
                previousEndOfDayPosition,
                sources,
                instruments,
                accounts,
                attributes,
                marks,
                CompletableFuture.completedFuture(rows),
                splits,
                sliceDigests,
                rows.getBucketDigests());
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
        positions.thenAccept(CutRows::close);
    }
}
