package io.ruthven.server.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.RowReport;
import io.ruthven.protocol.command.RowReport.Part;
import io.ruthven.protocol.command.RowValue;
import io.ruthven.protocol.command.RowValues;
import io.ruthven.protocol.command.RowValues.Progress;
import io.ruthven.protocol.command.WatchRows;
import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.slice.SliceMap;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReportCollectorTest {
    private static final SliceMap MAP = new SliceMap(List.of(List.of(4, 5, 6), List.of(5, 6, 7)));

    private final ReportCollector collector = new ReportCollector(
            9, new WatchRows(List.of(WatchTarget.ofInstrument(1))), WatchRows.MAX_ROW_COUNT, new long[] {70, 71});

    @Test
    void everyPartNeedsEqualValuesFromTwoAssignedServers() {
        Part first = createPart(0, 0, 2, RowReport.MAX_ROW_COUNT);
        Part second = createPart(0, 1, 2, 1);
        Part empty = createPart(1, 0, 1, 0);
        addReport(5, first, second, empty);
        addReport(5, second);
        addReport(7, second, empty);
        addReport(4, first, createPart(0, 1, 2, 2));
        assertThat(collector.getProgress()).isEqualTo(Progress.PENDING);

        addReport(6, second);

        assertThat(collector.createCommands())
                .containsExactly(
                        new RowValues(9, Progress.PENDING, first.rows(), List.of()),
                        new RowValues(9, Progress.LOADED, second.rows(), List.of()));
    }

    @Test
    void equalPartsWithAnotherDigestThanTheLeadersCountForNothing() {
        for (int shardId : List.of(5, 6)) {
            addReport(shardId, createPart(0, 0, 1, 1), new Part(1, 0, 1, 70, List.of(), List.of()));
        }

        assertThat(collector.getProgress()).isEqualTo(Progress.PENDING);
    }

    @Test
    void watchIsOversizedIfTwoServersSaySo() {
        for (int shardId : List.of(4, 4, 5)) {
            assertThat(collector.getProgress()).isEqualTo(Progress.PENDING);
            collector.addReport(new RowReport(9, shardId, new UUID(0, 0), true, List.of()), MAP);
        }

        assertThat(collector.createCommands())
                .containsExactly(new RowValues(9, Progress.OVERSIZED, List.of(), List.of()));
    }

    @Test
    void watchIsOversizedIfItsSlicesTogetherAre() {
        int partCount = WatchRows.MAX_ROW_COUNT / RowReport.MAX_ROW_COUNT / 2 + 1;
        for (int index = 0; index < 2 * partCount; index++) {
            Part part = createPart(index % 2, index / 2, partCount, RowReport.MAX_ROW_COUNT);
            addReport(5, part);
            addReport(6, part);
        }

        assertThat(collector.getProgress()).isEqualTo(Progress.OVERSIZED);
    }

    private void addReport(int shardId, Part... parts) {
        collector.addReport(new RowReport(9, shardId, new UUID(0, 0), false, List.of(parts)), MAP);
    }

    private static Part createPart(int slice, int partIndex, int partCount, int rowCount) {
        List<RowValue> rows = IntStream.range(0, rowCount)
                .mapToObj(row -> new RowValue(RowKey.pack(partIndex * RowReport.MAX_ROW_COUNT + row, 1), 1, 0, 0, 1, 1))
                .toList();
        return new Part(slice, partIndex, partCount, 70 + slice, rows, List.of());
    }
}
