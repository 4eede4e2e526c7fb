package io.ruthven.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapMonitorTest {
    private static final long LIMIT_BYTES = 1200L << 20;

    private final List<Boolean> reports = new ArrayList<>();
    private long usedBytes;
    private long youngBytes;
    private final CompletableFuture<Void> collection = new CompletableFuture<>();
    private final HeapMonitor monitor = new HeapMonitor(
            new HeapMonitor.Heap(() -> usedBytes + youngBytes, () -> usedBytes, () -> collection),
            () -> LIMIT_BYTES,
            reports::add);

    @ParameterizedTest
    @ValueSource(longs = {10, 450, 4000})
    void reportsLowMemoryWithin20MebibytesOfTheLimit(long growthBytesPerMicrosecond) {
        long delayNs = monitor.takeSample();
        while (reports.isEmpty() && usedBytes < 2 * LIMIT_BYTES) {
            usedBytes += TimeUnit.NANOSECONDS.toMicros(delayNs) * growthBytesPerMicrosecond;
            delayNs = monitor.takeSample();
        }

        assertThat(reports).containsExactly(true);
        assertThat(usedBytes - LIMIT_BYTES).isBetween(1L, 20L << 20);
    }

    @Test
    void limitLeavesRoomForAdmittedFillsAndAnEndOfDay() {
        assertThat(HeapMonitor.computeLimitBytes(1000L << 20, 0)).isEqualTo(700L << 20);
        assertThat(HeapMonitor.computeLimitBytes(20_000L << 20, 0)).isEqualTo(15_552L << 20);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.26, 0.45})
    void stopsFillsWhileACutOfAllRowsStillFits(double cutBytesPerHeapByte) {
        long maxHeapBytes = 24L << 30;
        HeapMonitor rowMonitor = new HeapMonitor(
                new HeapMonitor.Heap(() -> usedBytes, () -> usedBytes, () -> collection),
                () -> HeapMonitor.computeLimitBytes(maxHeapBytes, (long) (usedBytes * cutBytesPerHeapByte)),
                reports::add);
        while (reports.isEmpty()) {
            usedBytes += 16 << 20;
            rowMonitor.takeSample();
        }
        assertThat(usedBytes * (1 + cutBytesPerHeapByte) / maxHeapBytes).isBetween(0.85, 0.92);
    }

    @Test
    void youngGenerationStopsFillsOnlyIfItSurvivesACollection() {
        usedBytes = LIMIT_BYTES - 1;
        youngBytes = 2;
        monitor.takeSample();
        monitor.takeSample();
        assertThat(reports).isEmpty();

        collection.complete(null);
        monitor.takeSample();
        monitor.takeSample();
        assertThat(reports).containsExactly(true);

        youngBytes = 0;
        monitor.takeSample();
        assertThat(reports).containsExactly(true, false);
    }

    @Test
    void samplesRarelyFarBelowTheLimit() {
        assertThat(monitor.takeSample()).isGreaterThan(TimeUnit.MILLISECONDS.toNanos(250));
        assertThat(reports).isEmpty();
    }
}
