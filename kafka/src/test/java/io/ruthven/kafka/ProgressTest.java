package io.ruthven.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.HistoryToken;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ProgressTest {
    private static final UUID CLUSTER_ID = new UUID(1, 2);
    private static final String TOPIC_ID = "cnV0aHZlbi1rYWZrYS10ZQ";

    /** A week of commits, two per second. */
    @Test
    void rewindRepeatsABoundedMultipleOfTheLostWork() {
        long commitCount = 1_200_000;
        Progress progress = Progress.startAt(TOPIC_ID, 0);
        for (long offset = 1; offset <= commitCount; offset++) {
            progress = progress.advanceTo(offset, new HistoryToken(CLUSTER_ID, offset, 1));
        }
        List<ResumePoint> points = progress.points();
        assertThat(points).hasSize(Progress.MAX_POINT_COUNT).startsWith(new ResumePoint(0, 0, 0));
        for (int index = 1; index < points.size(); index++) {
            long minLostCount = commitCount - points.get(index).offset() + 1;
            assertThat(commitCount - points.get(index - 1).offset()).isLessThanOrEqualTo(3 * minLostCount);
        }
    }

    @Test
    void longestMetadataFitsTheBrokersDefaultLimit() {
        Progress progress = new Progress(TOPIC_ID, CLUSTER_ID, Long.MAX_VALUE, List.of(new ResumePoint(0, 0, 0)));
        for (long distance = 100; distance >= 0; distance--) {
            progress = progress.advanceTo(
                    Long.MAX_VALUE - distance, new HistoryToken(CLUSTER_ID, Long.MAX_VALUE - distance, Long.MAX_VALUE));
        }
        assertThat(progress.formatMetadata()).hasSizeLessThan(4096);
        assertThat(Progress.parseMetadata(progress.formatMetadata())).contains(progress);
    }

    @Test
    void foreignMetadataIsNoProgress() {
        String header = "ruthven-1 " + TOPIC_ID + " " + CLUSTER_ID + " 0";
        assertThat(List.of("", "host-7", header, header + " 1:2", header + " a:b:c"))
                .allMatch(metadata -> Progress.parseMetadata(metadata).isEmpty());
    }
}
