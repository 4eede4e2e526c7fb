package io.ruthven.state;

import static io.ruthven.state.Commands.OPTION;
import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static io.ruthven.state.Commands.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.history.EncodedChanges;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.state.history.HistoryRecord;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Measures the live heap at the start and the end of a late split's scan, whose records are generated on demand. */
class SplitHeapTest {
    private static final int AMENDMENT_COUNT = 300_000;

    private final List<Long> liveBytes = new ArrayList<>();
    private int recordCount;

    @Test
    void scanRetainsNoAmendmentOfAnotherInstrument() {
        StateFixture state = new StateFixture();
        state.replaceCursors(() -> this::generateRecord);

        state.requireApplied(
                createFill("today", "1", "1"), new Split(createBackOfficeId("split"), STOCK, 2, 1, "2 for 1"));

        assertThat(liveBytes).hasSize(2);
        assertThat((liveBytes.get(1) - liveBytes.get(0)) / AMENDMENT_COUNT)
                .as("retained bytes per amendment")
                .isLessThan(32);
    }

    private HistoryRecord generateRecord() {
        if (recordCount % AMENDMENT_COUNT == 0) {
            System.gc();
            liveBytes.add(
                    ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
        }
        if (recordCount++ == AMENDMENT_COUNT) {
            return null;
        }
        Fill original = createFill(createId("f" + recordCount), OPTION, "2", "0");
        ByteWriter value = new ByteWriter();
        HistoryEntry.writeHead(
                value,
                0,
                "",
                new Correction(createId("c" + recordCount), original.id(), original.execution()),
                Result.ofApplied(recordCount));
        HistoryEntry.writeTail(value, EncodedChanges.of(List.of(createRow(OPTION, "1", "0"))), 0, false);
        return new HistoryRecord()
                .wrap(recordCount, original.id().getEpochDay(), value.getArray(), 0, 0, value.getLength());
    }
}
