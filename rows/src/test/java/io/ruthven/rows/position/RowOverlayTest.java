package io.ruthven.rows.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.RowCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowOverlayTest {
    private static final int INSTRUMENT_COUNT = 7;

    /** Full-range amounts make sums wrap and carry. The largest case has several parts. */
    @ParameterizedTest
    @CsvSource({"0, 0", "0, 50", "50, 0", "300, 300", "60000, 40000"})
    void mergeEqualsATableThatHasAllRows(int baseCount, int changeCount) throws IOException {
        SplittableRandom random = new SplittableRandom(baseCount + changeCount);
        int accountCount = 1 + Math.max(baseCount, changeCount) / 4;
        PositionStore expected = createTable();
        addRandomDeltas(random, accountCount, baseCount, List.of(expected));
        ByteArrayOutputStream checkpoint = new ByteArrayOutputStream();
        expected.takeSnapshot().join().writeTo(checkpoint, 4, 0);
        PositionStore changes = createTable();
        RowOverlay overlay = new RowOverlay(changes);
        changes.readFrom(new ByteArrayInputStream(checkpoint.toByteArray()));
        for (int round = 1; round <= 3 && changeCount > 0; round++) {
            int instrumentId = round % 2 + 1;
            int[] accountIds = IntStream.rangeClosed(1, accountCount)
                    .filter(accountId -> expected.findBalance(accountId, instrumentId) != null && random.nextBoolean())
                    .toArray();
            List.of(expected, changes).forEach(table -> table.removeRows(instrumentId, accountIds));
            addRandomDeltas(random, accountCount, changeCount / 3, List.of(expected, changes));
        }
        assertThat(changes.countRows()).isLessThanOrEqualTo(changeCount);

        PackedRows actual = overlay.mergeRows(
                new ByteArrayInputStream(checkpoint.toByteArray()),
                changes.takeSnapshot().join(),
                rowCount -> {});

        PositionSnapshot snapshot = expected.takeSnapshot().join();
        assertThat(actual.getSummary(5)).isEqualTo(snapshot.recomputeSummary(5));
        assertThat(encodeParts(actual)).isEqualTo(encodeParts(snapshot));
    }

    private static PositionStore createTable() {
        return new PositionStore(PositionSettings.createSmall(2), Runnable::run);
    }

    private static void addRandomDeltas(
            SplittableRandom random, int accountCount, int deltaCount, List<PositionStore> tables) {
        for (int index = 0; index < deltaCount; index++) {
            int accountId = 1 + random.nextInt(accountCount);
            int instrumentId = 1 + random.nextInt(INSTRUMENT_COUNT);
            long[] amounts = random.longs(3)
                    .map(amount -> amount >> (random.nextInt(2) * 60))
                    .toArray();
            tables.forEach(table -> table.addDelta(accountId, instrumentId, 1, amounts[0], amounts[1], amounts[2]));
        }
    }

    private static byte[] encodeParts(CutRows rows) {
        ByteWriter output = new ByteWriter();
        for (long firstRow = 0; firstRow < rows.getRowCount(); firstRow += RowCodec.CHUNK_ROW_COUNT) {
            rows.encodeRows(firstRow, (int) Math.min(RowCodec.CHUNK_ROW_COUNT, rows.getRowCount() - firstRow), output);
        }
        return output.toByteArray();
    }
}
