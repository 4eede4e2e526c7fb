package io.ruthven.rows.slice;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.cut.AccountEntry;
import io.ruthven.protocol.cut.ChunkWriter;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutPiece;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.cut.PieceSection;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.cut.SectionWriter;
import io.ruthven.protocol.number.Int128;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.rows.cut.PieceRenderer;
import io.ruthven.rows.cut.RenderedPiece;
import io.ruthven.rows.position.Balance;
import io.ruthven.rows.position.PagePool;
import io.ruthven.rows.position.RowDates;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SliceTest {
    private record Row(long quantity, Int128 cash) {
        Row addRow(Row other) {
            return new Row(
                    quantity + other.quantity,
                    Int128.valueOf(cash.toBigInteger().add(other.cash.toBigInteger())));
        }
    }

    private final Random random = new Random(1);
    private final Slice slice = new Slice(new PagePool());
    private final NavigableMap<Long, Row> rows = new TreeMap<>();
    private final NavigableMap<Integer, AccountEntry> accounts = new TreeMap<>();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final PieceRenderer renderer = new PieceRenderer(tasks::add, 2, new PartPool(1 << 24), () -> {});

    /** Accounts of a few rows, and accounts that span pages and parts. */
    @ParameterizedTest
    @CsvSource({"9000, 8", "3, 20000"})
    void pieceAndSummaryEqualThoseOfAModelAtTheSnapshot(int accountCount, int instrumentCount) {
        for (int round = 0; round < 6; round++) {
            SliceSummary expectedSummary = computeExpectedSummary();
            PieceHash expectedHash = computeExpectedHash();
            assertThat(slice.getSummary()).isEqualTo(expectedSummary);
            SliceSnapshot snapshot = slice.takeSnapshot();

            applyRandomChanges(accountCount, instrumentCount, round == 3 ? 0.95 : 0.1);

            assertThat(snapshot.recomputeSummary()).isEqualTo(expectedSummary);
            RenderedPiece piece = renderer.renderSlice(snapshot);
            runTasks();
            assertThat(piece.getHash()).isCompletedWithValue(expectedHash);
            assertThat(snapshot.getSummary()).isEqualTo(expectedSummary);
            piece.release();
        }
        assertThat(rows).hasSizeGreaterThan(2 * RowCodec.CHUNK_ROW_COUNT);
        accounts.forEach((id, entry) -> assertThat(slice.findAccount(id)).isEqualTo(entry));
        assertThat(slice.findAccount(accountCount + 1)).isNull();
    }

    @Test
    void snapshotsOfSlicesThatShareAPoolCloseInAnyOrder() {
        PagePool pool = new PagePool();
        List<Slice> slices = List.of(new Slice(pool), new Slice(pool), new Slice(pool));
        List<SliceSnapshot> snapshots = new ArrayList<>();
        for (int round = 0; round < 300; round++) {
            Slice changedSlice = slices.get(random.nextInt(slices.size()));
            for (int count = 0; count < 200; count++) {
                changedSlice.addDelta(RowKey.pack(1, 1 + random.nextInt(5000)), 1, 0, 1, 0, random.nextInt(1000));
            }
            snapshots.add(changedSlice.takeSnapshot());
            while (snapshots.size() > random.nextInt(12)) {
                SliceSnapshot snapshot = snapshots.remove(random.nextInt(snapshots.size()));
                assertThat(snapshot.recomputeSummary()).isEqualTo(snapshot.getSummary());
                snapshot.close();
            }
        }
    }

    @Test
    void summaryEqualsTheSpecifiedVector() {
        slice.putAccount(new Account(7, "a", ""));
        slice.addDelta(RowKey.pack(7, 300), 1, 0, 100, -1, -1_012_500_000_000L);

        assertThat(slice.getSummary())
                .isEqualTo(new SliceSummary(1, 521800101618560502L, 896502519241028840L + 817069001917384504L));
    }

    @Test
    void rowsKeepTheirDatesAndScalesWhenPagesSplitAndMerge() {
        int scales = 63 * 256 + 18;
        for (int id = 1; id <= 2000; id++) {
            slice.addDelta(RowKey.pack(1, id), RowDates.encodeOpening(id - 1), scales - id % 7, 1, 0, 0);
            slice.addDelta(RowKey.pack(1, id), 65_535, scales - id % 7, 0, 0, 2);
        }
        for (int id = 1; id <= 2000; id++) {
            if (id % 50 != 1) {
                slice.removeRow(RowKey.pack(1, id));
            }
        }
        slice.clearOpening(RowKey.pack(1, 51), 50);
        slice.clearOpening(RowKey.pack(1, 100), 100); // The next row was opened on that day.

        for (int id = 1; id <= 2000; id += 50) {
            int firstDate = id == 51 ? 50 : RowDates.encodeOpening(id - 1);
            assertThat(slice.findBalance(RowKey.pack(1, id))).isEqualTo(new Balance(1, 0, 2, firstDate, 65_535));
            assertThat(slice.findScales(RowKey.pack(1, id))).isEqualTo(scales - id % 7);
        }
        assertThat(slice.findScales(RowKey.pack(1, 2))).isNull();
    }

    @Test
    void changeOfAMissingRowOrAccountFails() {
        slice.addDelta(RowKey.pack(1, 3), 1, 0, 1, 0, 0);
        slice.setAttributes(5, Attributes.NONE);

        assertThatThrownBy(() -> slice.removeRow(RowKey.pack(1, 2))).hasMessageContaining("account 1 and instrument 2");
        assertThatThrownBy(slice::getSummary).hasMessageContaining("account 5");
    }

    @Test
    void layoutHasTheHashesOfUnchangedAccountPartsBeforeTheRender() {
        for (int id = 1; id <= 20_000; id++) {
            slice.putAccount(new Account(id, "a" + id, ""));
        }
        renderer.renderSlice(slice.takeSnapshot());
        runTasks();
        slice.putAccount(new Account(9000, "renamed", ""));
        slice.addDelta(RowKey.pack(1, 3), 1, 0, 1, 0, 0);

        List<Optional<PieceHash>> hashes =
                renderer.renderSlice(slice.takeSnapshot()).getLayout().partHashes();

        assertThat(hashes).hasSizeGreaterThan(5).filteredOn(Optional::isEmpty).hasSize(2);
    }

    @Test
    void expeditedSliceRendersFirst() {
        slice.addDelta(RowKey.pack(1, 3), 1, 0, 1, 0, 0);
        List<Integer> order = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            int pieceIndex = index;
            RenderedPiece piece = renderer.renderSlice(slice.takeSnapshot());
            piece.getContents().thenRun(() -> order.add(pieceIndex));
            if (index == 2) {
                piece.expediteRender();
            }
        }
        runTasks();

        assertThat(order).containsExactly(2, 0, 1);
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private void applyRandomChanges(int accountCount, int instrumentCount, double removedFraction) {
        for (int count = 0; count < 35_000; count++) {
            int accountId = 1 + random.nextInt(accountCount);
            long key = RowKey.pack(accountId, 1 + random.nextInt(instrumentCount));
            long cashLow = random.nextLong() >> random.nextInt(64);
            Row delta = new Row(
                    random.nextLong() >> random.nextInt(64),
                    new Int128(random.nextInt(20) == 0 ? random.nextInt() : cashLow >> 63, cashLow));
            slice.addDelta(key, 1, 0, delta.quantity, delta.cash.high(), delta.cash.low());
            rows.merge(key, delta, Row::addRow);
            if (random.nextInt(4) == 0) {
                changeAccount(accountId);
            }
        }
        for (long key : List.copyOf(rows.keySet())) {
            if (random.nextDouble() < removedFraction) {
                slice.removeRow(key);
                rows.remove(key);
            }
        }
    }

    private void changeAccount(int accountId) {
        AccountEntry old = accounts.get(accountId);
        if (old == null || random.nextBoolean()) {
            Account account = new Account(accountId, "a" + random.nextInt(), "d".repeat(random.nextInt(200)));
            slice.putAccount(account);
            accounts.put(accountId, new AccountEntry(account, old == null ? Attributes.NONE : old.attributes()));
        } else {
            Attributes changes =
                    new Attributes(List.of(new Attributes.Entry(random.nextInt(3), "v".repeat(random.nextInt(3)))));
            slice.setAttributes(accountId, changes);
            accounts.put(
                    accountId, new AccountEntry(old.account(), old.attributes().withChanges(changes)));
        }
    }

    private SliceSummary computeExpectedSummary() {
        long rowDigest = 0;
        long membershipDigest = 0;
        for (Map.Entry<Long, Row> entry : rows.entrySet()) {
            Row row = entry.getValue();
            rowDigest = RowDigest.addTerms(
                    rowDigest, RowDigest.computeRowTerm(entry.getKey(), row.quantity, row.cash.high(), row.cash.low()));
            membershipDigest = RowDigest.addTerms(membershipDigest, RowDigest.computeMembershipTerm(entry.getKey()));
        }
        for (AccountEntry account : accounts.values()) {
            ByteWriter writer = new ByteWriter();
            account.encode(writer);
            membershipDigest = RowDigest.addTerms(
                    membershipDigest, RowDigest.computeAccountTerm(writer.getArray(), 0, writer.getLength()));
        }
        return new SliceSummary(rows.size(), rowDigest, membershipDigest);
    }

    private PieceHash computeExpectedHash() {
        List<CutPart> parts = new ArrayList<>(SectionWriter.encodeParts(
                PieceSection.ACCOUNTS, accounts.values(), AccountEntry::getId, AccountEntry::encode));
        List<Map.Entry<Long, Row>> entries = List.copyOf(rows.entrySet());
        for (int start = 0; start < entries.size(); start += RowCodec.CHUNK_ROW_COUNT) {
            int rowCount = Math.min(RowCodec.CHUNK_ROW_COUNT, entries.size() - start);
            ByteWriter writer = new ByteWriter();
            PieceSection.ROWS.writePrefix(writer, rowCount);
            ChunkWriter chunk = new ChunkWriter(writer, rowCount);
            long previousKey = 0;
            for (Map.Entry<Long, Row> entry : entries.subList(start, start + rowCount)) {
                Row row = entry.getValue();
                chunk.encodeRow(previousKey, entry.getKey(), row.quantity, row.cash.high(), row.cash.low());
                previousKey = entry.getKey();
            }
            parts.add(CutPart.of(writer.toByteArray()));
        }
        return new CutPiece(parts).computeHash();
    }
}
