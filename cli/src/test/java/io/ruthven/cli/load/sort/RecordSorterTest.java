package io.ruthven.cli.load.sort;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordSorterTest {
    private static final int MAX_RUN_BYTES = 200_000;

    private record Entry(int partition, long key, long value) {}

    @ParameterizedTest
    @ValueSource(longs = {1, 3, 50_000, Long.MAX_VALUE})
    void sortsSkewedPartitionsInRunsOfBoundedSize(long keyCount) throws IOException {
        SplittableRandom random = new SplittableRandom(keyCount);
        List<Entry> entries = IntStream.range(0, 100_000)
                .mapToObj(index -> new Entry(random.nextInt(100) == 0 ? 2 : 0, random.nextLong(keyCount), index))
                .toList();
        List<Entry> sorted = new ArrayList<>();

        try (RecordSorter sorter = new RecordSorter(3, MAX_RUN_BYTES)) {
            RecordSorter.Writer writer = sorter.openWriter();
            entries.forEach(
                    entry -> writer.addRecord(entry.partition, entry.key, new ByteWriter().writeLong(entry.value)));
            writer.flush();
            sorter.readRuns(3, Function.identity(), run -> {
                assertThat(run.getRecordCount()).isLessThan(MAX_RUN_BYTES / 32);
                for (int index = 0; index < run.getRecordCount(); index++) {
                    sorted.add(new Entry(
                            run.getPartition(),
                            run.getKey(index),
                            run.openValue(index).readLong()));
                }
            });
        }

        assertThat(sorted)
                .isEqualTo(entries.stream()
                        .sorted(Comparator.comparingInt(Entry::partition).thenComparingLong(Entry::key))
                        .toList());
    }
}
