package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.UnitRatio;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Consecutive marks with their origins. Versions share the blocks in which they do not differ. */
final class MarkBlock {
    record Entry(Mark mark, MarkOrigin origin) {}

    /** The result of {@link #convertUnits}, valid while the reference data has these two objects and the state machine this version. */
    private record Conversion(
            ActionCatalog actions, Object retiredIds, int version, Optional<MarksVersion.Chunk> chunk) {}

    private final MarksVersion.Chunk chunk;

    /** One for each mark, or one for all. */
    private final List<MarkOrigin> origins;

    private final long lastEpochDay;

    private @Nullable Conversion conversion;

    MarkBlock(MarksVersion.Chunk chunk, List<MarkOrigin> origins) {
        this.chunk = chunk;
        this.origins = origins;
        lastEpochDay = origins.stream().mapToLong(MarkOrigin::epochDay).max().orElse(-1);
    }

    /** Returns the date of the newest mark, or a negative number if no mark has one. */
    long getLastEpochDay() {
        return lastEpochDay;
    }

    static MarkBlock of(List<Entry> entries) {
        return new MarkBlock(
                MarksVersion.Chunk.of(entries.stream().map(Entry::mark).toList()),
                entries.stream().map(Entry::origin).toList());
    }

    MarkBlock withRowDates(Map<Integer, Long> epochDaysByInstrumentId) {
        Map<MarkOrigin, MarkOrigin> distinctOrigins = new HashMap<>();
        List<MarkOrigin> dated = decodeEntries().stream()
                .map(entry -> entry.origin()
                        .withRowEpochDay(epochDaysByInstrumentId.getOrDefault(
                                entry.mark().instrumentId(), entry.origin().rowEpochDay())))
                .map(origin -> distinctOrigins.computeIfAbsent(origin, key -> key))
                .toList();
        return new MarkBlock(chunk, distinctOrigins.size() == 1 ? List.of(dated.get(0)) : dated);
    }

    MarksVersion.Chunk getChunk() {
        return chunk;
    }

    List<Entry> decodeEntries() {
        List<Mark> marks = chunk.decodeMarks();
        return IntStream.range(0, marks.size())
                .mapToObj(index -> new Entry(marks.get(index), origins.get(index % origins.size())))
                .toList();
    }

    /** Does {@link MarkSet#convertUnits} for this block. The result is empty if no mark remains. */
    Optional<MarksVersion.Chunk> convertUnits(ReferenceCatalog reference, int version) {
        Object retiredIds = reference.getRetiredIds();
        if (conversion == null
                || conversion.actions() != reference.getActions()
                || conversion.retiredIds() != retiredIds
                || conversion.version() != version) {
            List<Mark> marks = decodeEntries().stream()
                    .filter(entry -> !reference.isRetired(entry.mark().instrumentId()))
                    .flatMap(entry -> convertMark(entry, reference.getActions(), version).stream())
                    .toList();
            conversion = new Conversion(
                    reference.getActions(),
                    retiredIds,
                    version,
                    marks.isEmpty() ? Optional.empty() : Optional.of(MarksVersion.Chunk.of(marks)));
        }
        return conversion.chunk();
    }

    void encode(ByteWriter writer) {
        chunk.encode(writer);
        MarkOrigin.encodeList(origins, writer);
    }

    static MarkBlock decode(ByteReader reader) {
        return new MarkBlock(MarksVersion.Chunk.decode(reader), MarkOrigin.decodeList(reader));
    }

    private static Optional<Mark> convertMark(Entry entry, ActionCatalog actions, int version) {
        Mark mark = entry.mark();
        UnitRatio ratio = UnitRatio.IDENTITY;
        for (BookedAction<Split> split : actions.getSplits(mark.instrumentId())) {
            MarkOrigin.Units units = entry.origin().findUnits(split, actions, version);
            if (units == MarkOrigin.Units.UNKNOWN) {
                return Optional.empty();
            }
            if (units == MarkOrigin.Units.OLD) {
                ratio = ratio.withSplit(split.action());
            }
        }
        return Feature.DATED_MARK_ROWS.isActiveIn(version) ? ratio.convertMark(mark) : ratio.convertExactly(mark);
    }
}
