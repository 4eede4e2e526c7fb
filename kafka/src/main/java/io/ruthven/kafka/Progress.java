package io.ruthven.kafka;

import io.ruthven.client.HistoryToken;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The metadata of a committed offset: the current resume point, and older ones to return to after a restore. Their
 * distances grow with their age, so a rewind repeats a bounded multiple of the work that the restore lost.
 *
 * @param clusterId the cluster that has the last point
 * @param uncertainEnd after a rewind, the records before this offset may be in the backup; otherwise 0
 * @param points oldest first; the first is the initial offset and is never removed
 */
public record Progress(String topicId, UUID clusterId, long uncertainEnd, List<ResumePoint> points) {
    private static final String FORMAT = "ruthven-1";
    private static final int HEADER_FIELD_COUNT = 4;

    /** At most 60 characters each, within the 4,096 of the broker's default {@code offset.metadata.max.bytes}. */
    static final int MAX_POINT_COUNT = 32;

    /** Returns progress that starts at {@code offset} and depends on no cluster. */
    public static Progress startAt(String topicId, long offset) {
        return new Progress(topicId, new UUID(0, 0), 0, List.of(new ResumePoint(offset, 0, 0)));
    }

    /** Returns nothing for metadata that another program wrote. */
    public static Optional<Progress> parseMetadata(String metadata) {
        List<String> fields = List.of(metadata.split(" ", -1));
        if (fields.size() <= HEADER_FIELD_COUNT || !fields.get(0).equals(FORMAT)) {
            return Optional.empty();
        }
        try {
            List<ResumePoint> points = fields.stream()
                    .skip(HEADER_FIELD_COUNT)
                    .map(field -> field.split(":", -1))
                    .map(numbers -> new ResumePoint(
                            Long.parseLong(numbers[0]), Long.parseLong(numbers[1]), Long.parseLong(numbers[2])))
                    .toList();
            return Optional.of(
                    new Progress(fields.get(1), UUID.fromString(fields.get(2)), Long.parseLong(fields.get(3)), points));
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            return Optional.empty();
        }
    }

    public String formatMetadata() {
        return points.stream()
                .map(point -> point.offset() + ":" + point.position() + ":" + point.term())
                .collect(Collectors.joining(
                        " ", FORMAT + " " + topicId + " " + clusterId + " " + uncertainEnd + " ", ""));
    }

    public long getOffset() {
        return points.get(points.size() - 1).offset();
    }

    /** Adds a point. {@code token} must cover all work before {@code offset}, and the history of the earlier points. */
    public Progress advanceTo(long offset, HistoryToken token) {
        List<ResumePoint> extended = new ArrayList<>(points);
        extended.add(new ResumePoint(offset, token.position(), token.term()));
        if (extended.size() > MAX_POINT_COUNT) {
            extended.remove(findDensestIndex(extended));
        }
        return new Progress(topicId, token.clusterId(), uncertainEnd, List.copyOf(extended));
    }

    /** Returns the inner point whose removal leaves the smallest gap relative to its distance from the last point. */
    private static int findDensestIndex(List<ResumePoint> points) {
        long lastOffset = points.get(points.size() - 1).offset();
        int densestIndex = 1;
        double minRatio = Double.MAX_VALUE;
        for (int index = 1; index < points.size() - 1; index++) {
            long gapEnd = points.get(index + 1).offset();
            double ratio = (gapEnd - points.get(index - 1).offset()) / (lastOffset - gapEnd + 1.0);
            if (ratio < minRatio) {
                minRatio = ratio;
                densestIndex = index;
            }
        }
        return densestIndex;
    }
}
