package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The first chunk of the marks of each recent end of day, newest first, by which an undated copy of an old close is recognized. */
record CloseSamples(List<MarksVersion.Chunk> samples) {
    static final CloseSamples EMPTY = new CloseSamples(List.of());

    private static final int MAX_SAMPLE_COUNT = 8;

    /** Fewer distinct prices can return to their close together by chance. */
    private static final int MIN_REPEATED_PRICE_COUNT = 8;

    CloseSamples withClose(MarksVersion close) {
        return new CloseSamples(Stream.concat(close.chunks().stream().limit(1), samples.stream())
                .limit(MAX_SAMPLE_COUNT)
                .toList());
    }

    /** Returns whether {@code marks} would change most prices of a sample from those of {@code live} back to that close. */
    boolean isRepeatedBy(MarksVersion marks, MarksVersion live) {
        return samples.stream().anyMatch(sample -> {
            Set<Mark> repeated = new HashSet<>(sample.decodeMarks());
            repeated.retainAll(decodeOverlap(marks, sample));
            Set<Integer> movedIds = decodeOverlap(live, sample).stream()
                    .filter(mark -> !repeated.contains(mark))
                    .map(Mark::instrumentId)
                    .collect(Collectors.toSet());
            repeated.removeIf(mark -> !movedIds.contains(mark.instrumentId()));
            return 2 * repeated.size() > sample.markCount()
                    && repeated.stream().map(Mark::price).distinct().count() >= MIN_REPEATED_PRICE_COUNT;
        });
    }

    void encode(ByteWriter writer) {
        writer.writeList(samples, MarksVersion.Chunk::encode);
    }

    static CloseSamples decode(ByteReader reader) {
        return new CloseSamples(reader.readList(MarksVersion.Chunk::decode));
    }

    /** Two chunks bound the work, and cover a sample of about the same instruments. */
    private static Set<Mark> decodeOverlap(MarksVersion version, MarksVersion.Chunk sample) {
        return version.chunks().stream()
                .filter(chunk -> chunk.firstInstrumentId() <= sample.lastInstrumentId()
                        && chunk.lastInstrumentId() >= sample.firstInstrumentId())
                .limit(2)
                .flatMap(chunk -> chunk.decodeMarks().stream())
                .collect(Collectors.toSet());
    }
}
