package io.ruthven.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Slabs;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.feed.ChangeCodec;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.runtime.nio.NioPlatform;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SliceCopiesTest {
    private static final int SLICE_COUNT = 64;
    private static final int ROWS_PER_SLICE = 6400;

    /** Ascending inserts fill the pages, in which a row then takes about 30 bytes. */
    private static final int MIN_BYTES_PER_ROW = 29;

    private static final int MAX_BYTES_PER_ROW = 36;

    @Test
    void rowThreadAllocatesAtMostOneSlabBeyondItsRows() {
        List<Integer> slices = IntStream.range(0, SLICE_COUNT).boxed().toList();
        DivergedCopies diverged = new DivergedCopies((slice, description) -> {});
        try (NioPlatform platform = new NioPlatform()) {
            SliceCopies copies = new SliceCopies(platform, Runnable::run, 1, SLICE_COUNT, diverged);
            Map<Integer, SliceCopies.Copy> bySlice =
                    slices.stream().collect(Collectors.toMap(slice -> slice, copies::createEmptyCopy));
            long initialBytes = applySections(copies, bySlice, List.of());

            long finalBytes = applySections(
                    copies,
                    bySlice,
                    slices.stream().map(SliceCopiesTest::encodeRows).toList());

            long rowCount = (long) SLICE_COUNT * ROWS_PER_SLICE;
            assertThat(diverged.isEmpty()).isTrue();
            assertThat(finalBytes - initialBytes)
                    .isBetween(rowCount * MIN_BYTES_PER_ROW - Slabs.BYTES, rowCount * MAX_BYTES_PER_ROW + Slabs.BYTES);
        }
    }

    /** Returns all bytes that the row thread has allocated, after it has applied {@code sections}. */
    private static long applySections(
            SliceCopies copies, Map<Integer, SliceCopies.Copy> bySlice, List<FeedPage.Section> sections) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        CompletableFuture<Long> allocatedBytes = new CompletableFuture<>();
        copies.applyPage(
                bySlice,
                new FeedPage(0, 1, 1, true, sections, null),
                List.of(),
                () -> allocatedBytes.complete(threads.getCurrentThreadAllocatedBytes()));
        return allocatedBytes.join();
    }

    private static FeedPage.Section encodeRows(int slice) {
        ByteWriter writer = new ByteWriter();
        ChangeCodec codec = new ChangeCodec(writer);
        for (int instrumentId = 1; instrumentId <= ROWS_PER_SLICE; instrumentId++) {
            codec.addDelta(RowKey.pack(slice + 1, instrumentId), 1, 0, 100, 0, 1000);
        }
        return new FeedPage.Section(slice, writer.getArray(), 0, writer.getLength());
    }
}
