package io.ruthven.client.changes;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutManifest;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Int128;
import io.ruthven.protocol.wire.PositionRow;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RowTableTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Long, PositionRow> expected = new TreeMap<>();
    private final RowTable table = new RowTable(createEmptyCut());

    /** Covers split and emptied pages, rows of every length, and chunks that start within a page and an account. */
    @Test
    void rendersTheBytesOfTheCutFormatAfterRandomChanges() {
        for (int round = 0; round < 3; round++) {
            applyChanges(IntStream.range(0, 40_000)
                    .mapToObj(index -> new RowChange(
                            1 + random.nextInt(100),
                            1 + random.nextInt(1 << random.nextInt(1, 31)),
                            drawAmount(50),
                            drawAmount(60).multiply(drawAmount(60))))
                    .toList());
            assertRendersExpectedRows();

            applyChanges(expected.values().stream()
                    .filter(row -> row.accountId() % 20 < 5 || random.nextInt(4) == 0)
                    .map(row -> new RowChange(
                            row.accountId(),
                            row.instrumentId(),
                            row.quantity().negate(),
                            row.cash().negate(),
                            true))
                    .toList());
            assertRendersExpectedRows();
        }
    }

    @Test
    void acceptsAmountsBeyondTheScalesOfTheLastCut() {
        table.setInstruments(List.of(new Instrument(1, "ETH", "USD", BigDecimal.ONE, 2, 18)));

        table.applyEvents(List.of(new ChangeEvent(1, 0, List.of(new RowChange(1, 1, BigDecimal.TEN, BigDecimal.ONE)))));

        assertThat(listQuantities()).containsExactly("10");
    }

    @Test
    void acceptsAnEventWhoseIntermediateSumExceeds64Bits() {
        List<RowChange> changes = Stream.of("6.000000000000000001", "5", "1", "-4")
                .map(quantity -> new RowChange(1, 1, new BigDecimal(quantity), BigDecimal.ONE))
                .toList();

        table.applyEvents(List.of(new ChangeEvent(1, 0, changes)));

        assertThat(listQuantities()).containsExactly("8.000000000000000001");
    }

    private List<String> listQuantities() {
        List<String> quantities = new ArrayList<>();
        table.forEachRow(0, Long.MAX_VALUE, row -> quantities.add(row.quantity().toPlainString()));
        return quantities;
    }

    private void applyChanges(List<RowChange> changes) {
        table.applyEvents(List.of(new ChangeEvent(1, 0, changes)));
        for (RowChange change : changes) {
            expected.merge(
                    RowKey.pack(change.accountId(), change.instrumentId()),
                    new PositionRow(change.accountId(), change.instrumentId(), change.quantity(), change.cash()),
                    (old, added) -> change.removed()
                            ? null
                            : new PositionRow(
                                    old.accountId(),
                                    old.instrumentId(),
                                    old.quantity().add(added.quantity()),
                                    old.cash().add(added.cash())));
        }
    }

    private void assertRendersExpectedRows() {
        List<PositionRow> rows = new ArrayList<>();
        table.forEachRow(0, Long.MAX_VALUE, rows::add);
        assertThat(rows).isEqualTo(List.copyOf(expected.values()));

        List<Supplier<CutPart>> tasks = table.createRenderTasks(new PartPool(0));
        assertThat(tasks).hasSize(CutSection.ROWS.countParts(rows.size()));
        for (int index = 0; index < tasks.size(); index++) {
            int firstRow = index * RowCodec.CHUNK_ROW_COUNT;
            CutPart chunk =
                    encodeChunk(rows.subList(firstRow, firstRow + CutSection.ROWS.countEntries(index, rows.size())));
            assertThat(tasks.get(index).get().digest()).isEqualTo(chunk.digest());
        }
    }

    private BigDecimal drawAmount(int maxBitCount) {
        return BigDecimal.valueOf(random.nextLong() >> random.nextInt(Long.SIZE - maxBitCount, Long.SIZE));
    }

    private static CutPart encodeChunk(List<PositionRow> rows) {
        RowBatch batch = new RowBatch();
        for (PositionRow row : rows) {
            Int128 cash = Int128.valueOf(row.cash().toBigIntegerExact());
            batch.addRow(
                    RowKey.pack(row.accountId(), row.instrumentId()),
                    row.quantity().longValueExact(),
                    cash.high(),
                    cash.low());
        }
        ByteWriter writer = new ByteWriter();
        CutSection.ROWS.writePrefix(writer, rows.size());
        RowCodec.encodeRows(batch, writer);
        return CutPart.of(writer.toByteArray());
    }

    private static Cut createEmptyCut() {
        Map<CutSection, Integer> entryCounts = new TreeMap<>();
        Arrays.stream(CutSection.values()).forEach(section -> entryCounts.put(section, 0));
        CutHeader header = new CutHeader(new UUID(1, 1), 1, 0, 0, "", entryCounts);
        return new Cut(CutManifest.of(header, List.of(header.toPart())), List.of(header.toPart()), null);
    }
}
