package io.ruthven.tables.publish;

import io.ruthven.export.CutDescription;
import io.ruthven.protocol.ClusterIds;
import io.ruthven.protocol.cut.SliceCoverage;
import io.ruthven.protocol.slice.SliceRange;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The rules that every {@link Destination} shares. {@code location} names one in messages. */
final class Publications {
    /** A restored cluster repeats log positions, but not times. */
    static final Comparator<CutDescription> OLDEST_FIRST =
            Comparator.comparing(CutDescription::timestamp).thenComparingLong(CutDescription::position);

    private Publications() {}

    static void requireSameCut(String location, CutDescription stored, CutDescription cut) throws IOException {
        if (!stored.checksum().equals(cut.checksum())) {
            throw new IOException(location + " holds another cut at position " + cut.position() + ", with checksum "
                    + stored.checksum() + " from cluster " + stored.clusterId() + "; publish a new cut");
        }
    }

    static void requireSameLineage(String location, CutDescription stored, CutDescription cut) throws IOException {
        if (!ClusterIds.haveSameLineage(stored.clusterId(), cut.clusterId())) {
            throw new IOException(location + " holds the cuts of cluster " + stored.clusterId()
                    + ", from which cluster " + cut.clusterId() + " was not restored; use another destination");
        }
    }

    static IOException describeAbsentCut(String location, long position) {
        return new IOException(location + " holds no slice of the cut at position " + position);
    }

    static void requireAllSlices(String location, CutDescription cut, Map<Integer, Long> rowCountsBySlice)
            throws IOException {
        SliceCoverage coverage = new SliceCoverage();
        try {
            for (int slice : rowCountsBySlice.keySet()) {
                coverage.addSlices(cut.checksum(), cut.sliceCount(), new SliceRange(slice, slice));
            }
            coverage.requireComplete();
        } catch (IllegalArgumentException | IllegalStateException e) {
            throw new IOException(
                    "cannot finish the cut at position " + cut.position() + " in " + location + ": " + e.getMessage(),
                    e);
        }
        long rowCount =
                rowCountsBySlice.values().stream().mapToLong(Long::longValue).sum();
        if (rowCount != cut.rowCount()) {
            throw new IOException(location + " holds " + rowCount + " rows of the cut at position " + cut.position()
                    + ", expected " + cut.rowCount());
        }
    }

    /**
     * Returns the positions of all but the newest {@code keptCount} published cuts, and of the unfinished cuts before all of
     * those. {@code current} always stays.
     */
    static List<Long> selectExpiredPositions(
            CutDescription current, int keptCount, Collection<CutDescription> published, Collection<Long> unfinished) {
        List<Long> newestFirst = published.stream()
                .sorted(OLDEST_FIRST.reversed())
                .map(CutDescription::position)
                .toList();
        long firstKeptPosition = newestFirst.stream().limit(keptCount).reduce(current.position(), Math::min);
        return Stream.concat(
                        newestFirst.stream().skip(keptCount),
                        unfinished.stream().filter(position -> position < firstKeptPosition))
                .filter(position -> position != current.position())
                .distinct()
                .toList();
    }
}
